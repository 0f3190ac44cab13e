package qemu

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/qmp"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// State is the run state of a guest.
type State string

// The run states.
const (
	StateUnknown State = "unknown"
	StateRunning State = "running"
	// StateStopped leaves open whether the guest continues in this process or another.
	StateStopped State = "stopped"
	// StateSuspended is an operator's pause of a guest that has completely arrived in this process.
	StateSuspended State = "suspended"
)

// Follower derives the hypervisor's events from one QEMU process. It is safe for concurrent use.
type Follower struct {
	ID model.VMID

	address netip.Addr
	set     *Set
	agent   Agent
	process *process.Process
	// ctx ends when the follower does.
	ctx  context.Context
	stop context.CancelFunc

	// devices holds the interfaces of link, or none while those change.
	devices      atomic.Pointer[deviceList]
	deviceSignal wait.Signal

	// ListedAt is the time at which a control node has last had the VM on this host, or nil.
	ListedAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	link  *redirect.Link
	// isLinkIncomplete is set after a change of link has failed.
	isLinkIncomplete bool
	// record is immutable, and equals the follower's file.
	record *ovgatev1.QEMURecord
	// connections are those of the VM while it is not attached.
	connections conntrack.Table
	// lastConnectionList holds the arguments of AddConnections since the last first part.
	lastConnectionList []byte
	// finalConnections holds the encoded connections at the end of the follower.
	finalConnections []byte
	// stopWatching is not nil while the follower waits for the guest's first frame.
	stopWatching context.CancelFunc
	state        State
	// hasRun is set once state has been StateRunning.
	hasRun bool
	// mayHaveRun is set once the follower has announced the guest, and from the start if an earlier agent may have.
	mayHaveRun bool
	// isUnconnected is set while no agent has connected the guest of this process.
	isUnconnected bool
	// usedEpoch is the reserved epoch of the last offer under which the guest has stopped, or 0.
	usedEpoch uint64
}

func (f *Follower) startGoroutinesLocked() {
	goroutines := &f.set.goroutines
	if f.record.Domain == nil {
		goroutines.Go(f.followMonitor)
	}
	goroutines.Go(f.followDevices)
	goroutines.Go(f.repairFilters)
	goroutines.Go(f.repairDropChains)
	goroutines.Go(f.requestGrants)
	goroutines.Go(func() {
		if f.process.WaitForExit() {
			f.set.handleExit(f)
		}
	})
	goroutines.Go(func() {
		<-f.ctx.Done()
		f.process.Close()
		f.link.Close()
	})
}

func (f *Follower) followMonitor() {
	for isLogged := false; ; {
		err := qmp.Follow(f.ctx, f.GetRecord().Process.QmpSocket, func(isRunning bool) {
			isLogged = false
			if isRunning {
				f.SetState(StateRunning, "qmp")
			} else {
				f.SetState(StateStopped, "qmp")
			}
		})
		f.SetState(StateUnknown, "qmp")
		// An exiting QEMU closes its monitor first, which needs no warning.
		if !wait.Sleep(f.ctx, qmp.PollInterval) {
			return
		}
		if !isLogged {
			f.set.Logger.Warn("QMP is not connected; only the guest's frames show that it runs", "vm", f.ID, "error", err)
			isLogged = true
		}
	}
}

// SetState applies the guest's run state. trigger names its source.
func (f *Follower) SetState(state State, trigger string) {
	f.applyChange(func() error {
		f.state = state
		f.hasRun = f.hasRun || state == StateRunning
		if err := f.applyStateLocked(trigger); err != nil || !f.hasRun || !f.record.Domain.GetRestoredPaused() {
			return err
		}
		return f.changeRecordLocked(func(record *ovgatev1.QEMURecord) { record.Domain.RestoredPaused = false })
	})
}

func (f *Follower) applyStateLocked(trigger string) error {
	switch {
	case f.state == StateUnknown:
		return nil
	case f.state == StateRunning:
		return f.resumeLocked(trigger)
	case f.record.Destination != nil:
		return f.pauseLocked()
	case f.state == StateSuspended:
		return cmp.Or(f.activateLocked(trigger), f.suspendLocked())
	}
	return f.suspendLocked()
}

// runCommand runs command under the mutex, unless the follower has ended.
func (f *Follower) runCommand(command func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil {
		return fmt.Errorf("the QEMU process of VM %s or the agent has exited", f.ID)
	}
	return command()
}

// applyChange applies what QEMU or the guest has shown. The next poll repeats a change that fails.
func (f *Follower) applyChange(change func() error) {
	if err := f.runCommand(change); err != nil && f.ctx.Err() == nil {
		f.set.Logger.Warn("the state of a QEMU guest was not applied", "vm", f.ID, "error", err)
	}
}

// GetRecord returns the content of the follower's file, which the caller must not modify.
func (f *Follower) GetRecord() *ovgatev1.QEMURecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record
}

// GetState returns the argument of the last SetState.
func (f *Follower) GetState() State {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state
}

// GetFinalConnections returns the encoded connections with which a removed follower has ended.
func (f *Follower) GetFinalConnections() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.finalConnections
}

// HasEnded reports whether the process has exited or the follower was removed.
func (f *Follower) HasEnded() bool { return f.process.HasExited() || f.ctx.Err() != nil }

// IsAbandoned reports whether an ended follower has waited for its guest from its start to its end.
func (f *Follower) IsAbandoned() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record.ReceivedOffer != nil && !f.mayHaveRun && !f.hasRun
}

// activateLocked announces that the guest is here, as running. trigger names the evidence.
func (f *Follower) activateLocked(trigger string) error {
	entry := f.agent.GetEntry(f.ID)
	epoch := model.Epoch(f.record.Epoch)
	// An epoch that is not above the issued one means that the VM runs here already, or that the evidence predates its move.
	if entry.Role == placement.RolePaused {
		epoch = max(epoch, entry.Location.Epoch+1)
	} else if epoch <= entry.Location.Epoch {
		return nil
	}
	mac, _ := net.ParseMAC(f.record.Process.Mac) // A domain without an interface has none.
	port := tap.Config{File: f.link.File, Setup: f.link.Setup, MAC: mac, IsRedirected: true, ReachesGuest: f.checkHeldDevices, AllowsBypass: f.newBypassCheckLocked()}
	if err := f.agent.ConnectVM("activate_"+trigger, f.record.Vm, port, f.describeGuestLocked(), func(table *placement.Table, now time.Time) error {
		table.SetWithdrawnEpoch(f.ID, model.Epoch(f.record.WithdrawnEpoch))
		table.SetRestoredEpoch(f.ID, model.Epoch(f.record.RestoredEpoch))
		if entry.Role == placement.RoleRunning || uint64(epoch) == getAttachEpoch(f.record) {
			return cmp.Or(table.Attach(now, f.ID, epoch), f.reserveLocked(table, now))
		}
		// Sessions may be waiting, and Resume repeats its announcement quickly.
		return cmp.Or(table.Resume(now, placement.Transfer{VM: f.ID, Epoch: epoch, LacksSubscribers: true}), f.reserveLocked(table, now))
	}); err != nil {
		return err
	}
	f.set.RemoveDeparture(f.ID)
	f.mayHaveRun, f.isUnconnected = true, false
	f.connections = conntrack.Table{}
	f.lastConnectionList = nil
	f.stopWatchingLocked()
	f.set.Logger.Info("QEMU guest runs", "vm", f.ID, "epoch", epoch, "trigger", trigger)
	return nil
}

func (f *Follower) describeGuestLocked() Guest {
	guest := Guest{Connections: f.connections, Process: identifyProcess(f.record)}
	if offer := new(ovgatev1.Transfer); f.isUnconnected && proto.Unmarshal(f.record.ReceivedOffer, offer) == nil {
		guest.Source = wire.DecodeHost(offer.Source)
	}
	return guest
}

// resumeLocked announces that the guest runs here.
func (f *Follower) resumeLocked(trigger string) error {
	if err := f.activateLocked(trigger); err != nil || !f.agent.GetEntry(f.ID).Suspended {
		return err
	}
	f.stopWatchingLocked()
	f.set.Logger.Info("QEMU guest is no longer suspended", "vm", f.ID, "trigger", trigger)
	return f.agent.UpdateTable(func(table *placement.Table, now time.Time) error {
		table.EndSuspension(now, f.ID)
		return nil
	})
}

// suspendLocked announces that a guest without a destination has stopped, so that new sessions wait for it.
func (f *Follower) suspendLocked() error {
	// The state of an arriving guest may be older than its first frame. A domain keeps its epoch until its
	// offer is replaced, since a later one would void the spare grant.
	isArriving := f.record.ReceivedOffer != nil && (f.record.Domain != nil || !f.hasRun)
	if isArriving || (f.record.ReservedEpoch != 0 && !f.hasUnreservedEpochsLocked()) {
		return nil
	}
	isNew := false
	if err := f.agent.UpdateTable(func(table *placement.Table, now time.Time) error {
		isNew = table.Suspend(now, f.ID)
		return nil
	}); err != nil || !isNew {
		return err
	}
	f.set.Logger.Info("QEMU guest is suspended", "vm", f.ID)
	return f.watchFramesLocked()
}

// hasUnreservedEpochsLocked reports whether a pause and its abort stay below the reserved epoch.
func (f *Follower) hasUnreservedEpochsLocked() bool {
	return f.agent.GetEntry(f.ID).Location.Epoch+2 < model.Epoch(f.record.ReservedEpoch)
}

// pauseLocked announces that an offered guest has stopped, which lets the gateways hold their data.
// It does nothing once the epochs below the reserved one are spent.
func (f *Follower) pauseLocked() (err error) {
	entry := f.agent.GetEntry(f.ID)
	if entry.Role != placement.RoleRunning || f.record.Destination == nil || !f.hasUnreservedEpochsLocked() {
		return nil
	}
	if f.connections, err = f.agent.PauseVM(f.ID, wire.DecodeHost(f.record.Destination)); err != nil {
		return err
	}
	f.usedEpoch = f.record.ReservedEpoch
	f.agent.SendConnections(f.ID, wire.DecodeHost(f.record.Destination), f.connections.Encode())
	f.set.Logger.Info("QEMU guest has stopped", "vm", f.ID, "epoch", entry.Location.Epoch+1, "destination", f.record.Destination.Name)
	return f.watchFramesLocked()
}

// HandleArrival takes the word of the host destination that the guest has run there at epoch, and so has stopped here.
func (f *Follower) HandleArrival(destination string, epoch model.Epoch) {
	f.applyChange(func() error {
		if f.record.Destination.GetName() != destination || epoch < model.Epoch(f.record.ReservedEpoch) {
			return nil
		}
		return f.pauseLocked()
	})
}

func (f *Follower) stopWatchingLocked() {
	if f.stopWatching != nil {
		f.stopWatching()
		f.stopWatching = nil
	}
}

// watchFramesLocked resumes the VM at the guest's next frame, which only a running guest emits.
// An ARP request prompts that frame, and waits in the device's queue while the guest is stopped.
func (f *Follower) watchFramesLocked() error {
	f.stopWatchingLocked()
	ctx, stop := context.WithCancel(f.ctx)
	f.stopWatching = stop
	for _, guest := range f.link.ListInterfaces() {
		watcher, err := guest.WatchFrames()
		if err != nil {
			return err
		}
		if len(f.set.IngressRanges) > 0 && f.holdsDevices() {
			watcher.SendFrame(tap.NewARPRequest(f.set.IngressRanges[0].Masked().Addr().As4(), f.address.As4()))
		}
		f.set.goroutines.Go(func() {
			<-ctx.Done()
			watcher.Close()
		})
		f.set.goroutines.Go(func() { f.resumeAtFrame(ctx, watcher) })
	}
	return nil
}

func (f *Follower) resumeAtFrame(ctx context.Context, watcher *redirect.FrameWatcher) {
	if !watcher.WaitForFrame() {
		return
	}
	f.applyChange(func() error {
		if ctx.Err() != nil {
			return nil // Other evidence was first, and the guest may have stopped again.
		}
		if !f.holdsDevices() {
			return nil // The frame may be another guest's. connectDevicesLocked watches again.
		}
		return f.resumeLocked("frame")
	})
}

// release ends the follower and the VM's stay on this host. It announces no location, because the exit of
// a process does not tell a VM that was destroyed from one that runs elsewhere.
func (f *Follower) release() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stop()
	f.finalConnections = f.encodeConnectionsLocked()
	if f.record.Destination != nil {
		f.agent.KeepReplays(f.ID, f.record.Destination.Name)
		// There are connections only if the agent has missed the guest's stop.
		f.agent.SendConnections(f.ID, wire.DecodeHost(f.record.Destination), f.agent.EncodeConnections(f.ID))
	}
	return cmp.Or(f.agent.ReleaseVM(f.ID), f.link.RemoveFilters())
}

// SetMigrationPhase records the phase of a domain's migration, for the decision about the exit of its process.
func (f *Follower) SetMigrationPhase(phase ovgatev1.MigrationPhase) {
	f.applyChange(func() error {
		// A guest that waits on a destination has the same status as one that has stopped on a source.
		isArriving := phase == ovgatev1.MigrationPhase_MIGRATION_PHASE_SWITCHOVER && f.record.ReceivedOffer != nil
		if isArriving || phase == f.record.Domain.MigrationPhase {
			return nil
		}
		return f.changeRecordLocked(func(record *ovgatev1.QEMURecord) { record.Domain.MigrationPhase = phase })
	})
}
