package host

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/conntrack"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/host/process"
	"github.com/ovgate/ovgate/internal/host/qmp"
	"github.com/ovgate/ovgate/internal/host/redirect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wait"
)

// reservedEpochGap separates the epoch that an offer reserves from the source's.
//
// QEMU moves a guest without a handoff between the agents, and each agent learns of it late or
// never. So the destination announces the reserved epoch, and only once its guest has run. The
// source spends two epochs on each stop that ends without a move, and stays below the reserved one.
// Whatever it has announced, and in whichever order, the destination's location outranks it.
const reservedEpochGap = 1000

// follower derives the hypervisor's events from one QEMU process.
type follower struct {
	agent   *Agent
	vm      VM
	process *process.Process
	link    *redirect.Link
	port    TAPPort
	// ctx ends when the follower does.
	ctx  context.Context
	stop context.CancelFunc

	mutex sync.Mutex
	// record is immutable, and equals the follower's file.
	record *ovgatev1.QEMURecord
	// connections are those of the VM while it is not attached.
	connections conntrack.Table
	// stopWatching is not nil while the follower waits for the guest's first frame.
	stopWatching context.CancelFunc
	// qemuState is the last one that QMP reported, or empty without a connection.
	qemuState string
}

// startGoroutines follows the process, and calls handleExit when it has exited.
func (f *follower) startGoroutines(handleExit func()) {
	f.agent.goroutines.Go(f.followMonitor)
	f.agent.goroutines.Go(func() {
		if f.process.WaitForExit() {
			handleExit()
		}
	})
	f.agent.goroutines.Go(func() {
		<-f.ctx.Done()
		f.process.Close()
		f.link.File.Close()
	})
}

func (f *follower) followMonitor() {
	for isLogged := false; ; {
		err := qmp.Follow(f.ctx, f.getRecord().Process.QmpSocket, func(isRunning bool) {
			isLogged = false
			f.applyChange(func() error {
				if isRunning {
					f.qemuState = "running"
					return f.activateLocked("qmp")
				}
				f.qemuState = "stopped"
				return f.pauseLocked()
			})
		})
		f.applyChange(func() error { f.qemuState = ""; return nil })
		// An exiting QEMU closes its monitor first, which needs no warning.
		if !wait.Sleep(f.ctx, qmp.PollInterval) {
			return
		}
		if !isLogged {
			f.agent.logger.Warn("QMP is not connected; only the guest's frames show that it runs", "vm", f.vm.ID, "error", err)
			isLogged = true
		}
	}
}

// runCommand runs command under the mutex, unless the follower has ended.
func (f *follower) runCommand(command func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil {
		return fmt.Errorf("the QEMU process of VM %s or the agent has exited", f.vm.ID)
	}
	return command()
}

// applyChange applies what QEMU or the guest has shown. The next poll repeats a change that fails.
func (f *follower) applyChange(change func() error) {
	if err := f.runCommand(change); err != nil && f.ctx.Err() == nil {
		f.agent.logger.Warn("the state of a QEMU guest was not applied", "vm", f.vm.ID, "error", err)
	}
}

func (f *follower) getRecord() *ovgatev1.QEMURecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record
}

func (f *follower) getQEMUState() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return cmp.Or(f.qemuState, "unknown")
}

// activateLocked announces that the guest runs here. trigger names the evidence.
func (f *follower) activateLocked(trigger string) error {
	entry, _ := f.agent.getVM(f.vm.ID)
	epoch := model.Epoch(f.record.Epoch)
	// An epoch that is not above the issued one means that the VM runs here already, or that the evidence predates its move.
	if entry.Role == placement.RolePaused {
		epoch = max(epoch, entry.Location.Epoch+1)
	} else if epoch <= entry.Location.Epoch {
		return nil
	}
	if _, err := f.agent.connectVM("activate_"+trigger, f.vm, f.port, f.connections, nil, func(now time.Time) error {
		// No migration leads to epoch 1, so only the attach command stands behind it.
		if entry.Role == placement.RoleRunning || epoch == 1 {
			return cmp.Or(f.agent.table.Attach(now, f.vm.ID, epoch), f.reserveLocked(now))
		}
		// Sessions may be waiting, and Resume repeats its announcement quickly.
		return cmp.Or(f.agent.table.Resume(now, placement.Transfer{VM: f.vm.ID, Epoch: epoch}), f.reserveLocked(now))
	}); err != nil {
		return err
	}
	f.connections = conntrack.Table{}
	if f.stopWatching != nil {
		f.stopWatching()
		f.stopWatching = nil
	}
	f.agent.logger.Info("QEMU guest runs", "vm", f.vm.ID, "epoch", epoch, "trigger", trigger)
	return nil
}

// pauseLocked announces that an offered guest has stopped, which lets the gateways hold their data.
// It does nothing once the epochs below the reserved one are spent.
func (f *follower) pauseLocked() error {
	entry, attached := f.agent.getVM(f.vm.ID)
	if attached == nil || entry.Location.Epoch+2 >= model.Epoch(f.record.ReservedEpoch) {
		return nil
	}
	handoff, epoch, err := f.agent.Pause(f.ctx, f.vm.ID, decodeHost(f.record.Destination))
	if err != nil {
		return err
	}
	attached.forwardOverdueSegments(model.Location{VM: f.vm.ID, Epoch: epoch, Host: decodeHost(f.record.Destination)})
	f.agent.logger.Info("QEMU guest has stopped", "vm", f.vm.ID, "epoch", epoch, "destination", f.record.Destination.GetName())
	paused, err := decodeTransfer(handoff)
	if err != nil {
		return err
	}
	f.connections = paused.connections
	return f.watchFramesLocked()
}

// watchFramesLocked activates the VM at the guest's next frame, which only a running guest emits.
func (f *follower) watchFramesLocked() error {
	watcher, err := f.link.WatchFrames()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(f.ctx)
	f.stopWatching = stop
	f.agent.goroutines.Go(func() {
		<-ctx.Done()
		watcher.Close()
	})
	f.agent.goroutines.Go(func() {
		defer stop()
		if watcher.WaitForFrame() {
			f.applyChange(func() error {
				if ctx.Err() != nil {
					return nil // QMP was first, and the guest may have stopped again.
				}
				return f.activateLocked("frame")
			})
		}
	})
	return nil
}

// getLastEpochLocked returns the greatest epoch that this host has used or reserved for the VM.
func (f *follower) getLastEpochLocked() model.Epoch {
	entry, _ := f.agent.getVM(f.vm.ID)
	return max(entry.Location.Epoch, entry.GrantedEpoch, model.Epoch(f.record.Epoch), model.Epoch(f.record.ReservedEpoch))
}

// changeRecordLocked saves a changed copy of the record, and then adopts it.
func (f *follower) changeRecordLocked(change func(record *ovgatev1.QEMURecord)) error {
	record := proto.CloneOf(f.record)
	change(record)
	if err := f.agent.followers.saveRecord(record); err != nil {
		return err
	}
	f.record = record
	var err error
	f.agent.updateTable(func(now time.Time) { err = f.reserveLocked(now) })
	return err
}

// reserveLocked gives the table the outstanding offer, or its end. The caller also holds Agent.mutex.
func (f *follower) reserveLocked(now time.Time) error {
	return f.agent.table.Reserve(now, f.vm.ID, decodeHost(f.record.Destination), model.Epoch(f.record.ReservedEpoch))
}

// offerLocked replaces any earlier offer with one whose epoch outranks it.
func (f *follower) offerLocked(destination model.Host) ([]byte, error) {
	entry, attached := f.agent.getVM(f.vm.ID)
	if entry.Role == placement.RoleForwarding && !entry.Prepared {
		return nil, fmt.Errorf("offer VM %s: it has moved to host %s: %w", f.vm.ID, entry.Location.Host.Name, ErrConflict)
	}
	var err error
	f.agent.updateTable(func(time.Time) { err = f.agent.table.CheckDeparture("offer", f.vm.ID) })
	if err != nil {
		return nil, err
	}
	connections := f.connections.Encode()
	if attached != nil {
		connections = attached.encodeConnections()
	}
	reservedEpoch := uint64(f.getLastEpochLocked() + reservedEpochGap)
	if err := f.changeRecordLocked(func(record *ovgatev1.QEMURecord) {
		record.ReceivedOffer = nil
		record.Destination = encodeHost(destination)
		record.ReservedEpoch = reservedEpoch
	}); err != nil {
		return nil, err
	}
	message := f.agent.newTransfer(f.vm, max(entry.Location.Epoch, model.Epoch(f.record.Epoch))+1, destination, connections)
	message.ReservedEpoch = reservedEpoch
	return proto.Marshal(message)
}

// withdrawLocked makes the VM outrank the offer's destination from the time at which it runs here.
func (f *follower) withdrawLocked() error {
	if f.record.Destination == nil {
		return nil
	}
	epoch := f.getLastEpochLocked() + 1
	err := f.changeRecordLocked(func(record *ovgatev1.QEMURecord) {
		record.Epoch, record.Destination, record.ReservedEpoch = uint64(epoch), nil, 0
	})
	if _, attached := f.agent.getVM(f.vm.ID); err != nil || attached == nil {
		return err
	}
	return f.activateLocked("withdraw")
}

// release ends the follower and the VM's stay on this host. It announces nothing, because the exit of
// a process does not tell a VM that was destroyed from one that runs elsewhere.
func (f *follower) release() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stop()
	return f.agent.runEvent("release", f.vm.ID, func() error {
		_, err := f.agent.removeAttachment(f.vm.ID, func(now time.Time) error {
			f.agent.table.Release(now, f.vm.ID)
			return nil
		})
		return err
	})
}

// newFollower redirects the guest's traffic, and returns a follower that has no goroutine yet.
// It takes ownership of running unless it fails.
func (agent *Agent) newFollower(ctx context.Context, record *ovgatev1.QEMURecord, running *process.Process) (*follower, error) {
	vm, err := decodeVM(record.Vm)
	if err != nil {
		return nil, err
	}
	mac, err := net.ParseMAC(record.Process.GetMac())
	if err != nil || len(mac) != 6 {
		return nil, fmt.Errorf("mac is %q, expected the guest's MAC address, such as 52:54:00:12:34:56: %w", record.Process.GetMac(), ErrInvalid)
	}
	link, err := redirect.Open(record.Process.Tap, agent.followers.ingressRanges)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	f := &follower{agent: agent, vm: vm, process: running, link: link, port: TAPPort{File: link.File, MAC: mac, IsRedirected: true}, record: record}
	f.ctx, f.stop = context.WithCancel(ctx)
	return f, nil
}
