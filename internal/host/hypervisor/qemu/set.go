package qemu

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/host/hypervisor/process"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

var errClosed = errors.New("the host agent is closed")

// Config holds the dependencies of a Set.
type Config struct {
	Agent         Agent
	DataDirectory string
	IngressRanges []netip.Prefix
	Logger        *slog.Logger
	// AcceptsPersistentTAPs states that a persistent TAP device is deleted before another VM gets one.
	AcceptsPersistentTAPs bool
	// WaitForDomain returns once libvirt has finished the change that it is making to a domain, if any.
	WaitForDomain func(uuid string)
}

// Set holds the followers of an agent. Each has a file, which counts after a restart only while the
// process that it names is alive. It is safe for concurrent use.
type Set struct {
	Config
	// ctx ends when the agent closes.
	ctx         context.Context
	goroutines  sync.WaitGroup
	domainFiles backgroundWriter
	// hostChainsOnce starts the goroutine of MaintainHostChains.
	hostChainsOnce sync.Once

	// commandMutex serializes the changes of byID. Followers do not wait for it.
	commandMutex sync.Mutex
	// mutex guards byID for readers without commandMutex. A writer holds both.
	mutex sync.Mutex
	byID  map[model.VMID]*Follower
	// ranges is what the followers redirect. mutex alone guards it.
	ranges redirect.Ranges
	// departures and its elements are guarded by mutex alone.
	departures map[model.VMID]*departure
	// unfollowed holds the records for which RestoreFollowers has failed. It is immutable after that call.
	unfollowed []*ovgatev1.QEMURecord
	// unconnected holds the arguments of MarkUnconnected until the VM has a follower. commandMutex guards it.
	unconnected map[model.VMID]string
}

// NewSet returns an empty Set whose followers end with ctx.
func NewSet(ctx context.Context, config Config) *Set {
	return &Set{
		Config: config, ctx: ctx, byID: map[model.VMID]*Follower{}, departures: map[model.VMID]*departure{}, ranges: redirect.Ranges{Prefixes: config.IngressRanges},
		domainFiles: backgroundWriter{logger: config.Logger, applyChange: writeOrRemoveFile}, unconnected: map[model.VMID]string{},
	}
}

// Close waits for the followers' goroutines and files. The context of NewSet must have ended.
func (set *Set) Close() error {
	// No follower starts after the command in progress.
	_ = set.runCommand(func() error { return nil })
	set.goroutines.Wait()
	set.domainFiles.waitForChanges()
	return nil
}

// ListFollowers returns the followers in no particular order.
func (set *Set) ListFollowers() []*Follower {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return slices.Collect(maps.Values(set.byID))
}

// GetFollower returns the follower of the VM id, or nil.
func (set *Set) GetFollower(id model.VMID) *Follower {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.byID[id]
}

// FindFollower returns the follower of the VM id.
func (set *Set) FindFollower(id model.VMID) (*Follower, error) {
	if f := set.GetFollower(id); f != nil {
		return f, nil
	}
	return nil, fmt.Errorf("no QEMU process is attached for VM %s: %w", id, placement.ErrNotFound)
}

// runCommand runs command under commandMutex, unless the agent is closed.
func (set *Set) runCommand(command func() error) error {
	set.commandMutex.Lock()
	defer set.commandMutex.Unlock()
	if set.ctx.Err() != nil {
		return errClosed
	}
	return command()
}

// AddFollower follows the process of record, which it retains. The error is syscall.ESRCH if the process has exited.
func (set *Set) AddFollower(record *ovgatev1.QEMURecord) (f *Follower, err error) {
	err = set.runCommand(func() (err error) {
		f, err = set.addFollower(record)
		return err
	})
	return f, err
}

// addFollower takes a record whose version is 0 unless it comes from a file.
func (set *Set) addFollower(record *ovgatev1.QEMURecord) (*Follower, error) {
	if record.Domain == nil && !filepath.IsAbs(record.Process.GetQmpSocket()) {
		return nil, fmt.Errorf("the QMP socket is %q, expected an absolute path: %w", record.Process.GetQmpSocket(), placement.ErrInvalid)
	}
	id, err := model.ParseVMID(record.Vm.GetId())
	address, _ := netip.ParseAddr(record.Vm.GetAddress())
	if err != nil || !address.Is4() {
		return nil, fmt.Errorf("the VM is %v, expected an ID and an IPv4 address: %w", record.Vm, placement.ErrInvalid)
	}
	if previous, err := set.findLiveFollower(id); err != nil {
		return nil, err
	} else if previous != nil {
		return nil, fmt.Errorf("VM %s is attached with other parameters, to process %d: %w", id, previous.GetRecord().Process.Pid, placement.ErrConflict)
	}
	running, err := process.Open(int(record.Process.GetPid()))
	if err != nil {
		return nil, tap.WrapInvalid(err)
	}
	f, err := set.newFollower(id, record, running)
	if err != nil {
		return nil, errors.Join(err, running.Close())
	}
	f.address = address
	set.MaintainHostChains()
	set.mutex.Lock()
	set.byID[id] = f
	// The guest of a prepared domain may never arrive.
	if left := set.departures[id]; left != nil && (left.record.Domain == nil || record.Domain == nil || record.ReceivedOffer == nil) {
		delete(set.departures, id)
	}
	set.mutex.Unlock()
	f.mutex.Lock()
	f.startGoroutinesLocked()
	if record.ReceivedOffer != nil {
		f.connections, err = set.Agent.PrepareVM(record.ReceivedOffer)
	}
	if err == nil {
		err = f.watchFramesLocked()
	}
	f.mutex.Unlock()
	if err != nil {
		return nil, errors.Join(err, set.removeFollower(f), set.RemoveRecord(record))
	}
	return f, nil
}

// newFollower redirects the guest's traffic, and returns a follower that has a file and no goroutine yet.
// It takes ownership of running unless it fails.
func (set *Set) newFollower(id model.VMID, record *ovgatev1.QEMURecord, running *process.Process) (*Follower, error) {
	if record.ProcessStart != "" && record.ProcessStart != running.Start {
		return nil, fmt.Errorf("PID %d belongs to another process now: %w", record.Process.Pid, syscall.ESRCH)
	}
	isRestored := record.Version != 0
	if !isRestored {
		record.RequiresTransientDevices = !set.AcceptsPersistentTAPs
	}
	if !isRestored && record.Domain == nil {
		if err := set.checkProcess(id, record, running); err != nil {
			return nil, err
		}
	}
	if record.Domain == nil && record.AttachedInterface == nil {
		// The file of an older agent has only the name. The next agent repeats this step after a failed write.
		setAttachedInterface(record)
		_ = set.saveRecord(record)
	}
	held, err := set.findHeldDevices(record, running, nil)
	if err != nil {
		return nil, err
	}
	interfaces := held.listInterfaces()
	if err := set.releaseDevices(id, interfaces); err != nil {
		return nil, err
	}
	qdisc := redirect.QdiscClsact
	if record.Domain != nil {
		qdisc = redirect.QdiscIngress
	}
	link, err := redirect.Open(interfaces, set.getRanges(), qdisc)
	if err != nil {
		return nil, tap.WrapInvalid(err)
	}
	if !isRestored {
		record.Version, record.ProcessStart = recordVersion, running.Start
		if err := set.saveRecord(record); err != nil {
			return nil, errors.Join(err, link.RemoveFilters(), link.Close())
		}
	}
	f := &Follower{ID: id, set: set, agent: set.Agent, process: running, link: link, record: record, state: StateUnknown, mayHaveRun: isRestored, deviceSignal: wait.NewSignal()}
	f.isUnconnected = !isRestored || set.unconnected[id] == identifyProcess(record)
	delete(set.unconnected, id)
	f.devices.Store(held)
	f.ctx, f.stop = context.WithCancel(set.ctx)
	return f, nil
}

// RemoveFollower ends f and the VM's stay on this host, unless that has happened already.
func (set *Set) RemoveFollower(f *Follower) error {
	return set.runCommand(func() error {
		if set.byID[f.ID] != f {
			return nil
		}
		return set.removeFollower(f)
	})
}

func (set *Set) removeFollower(f *Follower) error {
	hasExited := f.process.HasExited()
	err := f.release()
	if hasExited {
		f.discardQueuedFrames(f.devices.Load())
	}
	switch record := f.GetRecord(); {
	case record.Domain != nil:
	case hasExited:
		set.AddDeparture(record)
	default:
		err = errors.Join(err, set.RemoveRecord(record))
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.byID, f.ID)
	return err
}

func (set *Set) handleExit(f *Follower) {
	set.Logger.Info("QEMU process has exited", "vm", f.ID)
	if err := set.RemoveFollower(f); err != nil && !errors.Is(err, errClosed) {
		set.Logger.Warn("the VM of an exited QEMU process was not released", "vm", f.ID, "error", err)
	}
}

// findLiveFollower returns the follower of id, or nil. It removes one whose exit has not been handled yet.
func (set *Set) findLiveFollower(id model.VMID) (*Follower, error) {
	f := set.byID[id]
	if f != nil && f.process.HasExited() {
		return nil, set.removeFollower(f)
	}
	return f, nil
}

// RunDeletion runs deleteVM, and ends the VM's follower if that has ended the VM's stay.
func (set *Set) RunDeletion(id model.VMID, deleteVM func() (hasLeft bool, err error)) error {
	return set.runCommand(func() error {
		hasLeft, err := deleteVM()
		if !hasLeft || set.byID[id] == nil {
			return err
		}
		return errors.Join(err, set.removeFollower(set.byID[id]))
	})
}

// Attach states that vm, whose ID is id, runs in the given process.
func (set *Set) Attach(id model.VMID, vm *ovgatev1.VMIdentity, process *ovgatev1.QEMUProcess) error {
	restoredEpoch, err := set.findRestoredEpoch(id, process)
	if err != nil {
		return err
	}
	return set.runCommand(func() error {
		f, err := set.findLiveFollower(id)
		switch entry := set.Agent.GetEntry(id); {
		case err != nil:
			return err
		case f != nil && proto.Equal(f.GetRecord().Vm, vm) && proto.Equal(f.GetRecord().Process, process):
			return f.requireDevice()
		case f == nil && (entry.Location.Epoch != 0 || entry.Prepared):
			return fmt.Errorf("attach VM %s: its role here is %s, and a VM that is started again needs a new ID; if it has migrated here without an offer, "+
				"run 'ovgate vm place %s --host %s' and repeat this command: %w", id, entry.Role, id, set.Agent.Host().Name, placement.ErrConflict)
		}
		// A VM that has a greater epoch on this host learns it from the gateways or the directory.
		record := &ovgatev1.QEMURecord{Vm: vm, Process: process, RestoredEpoch: uint64(restoredEpoch)}
		record.Epoch = getAttachEpoch(record)
		if f, err = set.addFollower(record); err != nil {
			return err
		}
		return f.runCommand(func() error { return f.activateLocked("attach") })
	})
}

// Prepare follows the process of record, which waits for the VM id of the record's offer.
func (set *Set) Prepare(id model.VMID, record *ovgatev1.QEMURecord) error {
	return set.runCommand(func() error {
		previous, err := set.findLiveFollower(id)
		if previous != nil {
			// A follower at a lower epoch has a superseded offer, or a process that the guest has left.
			switch existing := previous.GetRecord(); {
			case existing.Epoch == record.Epoch && proto.Equal(existing.Process, record.Process):
				return previous.requireDevice()
			case existing.Epoch >= record.Epoch:
				return fmt.Errorf("prepare VM %s at epoch %d: process %d has it at epoch %d: %w", id, record.Epoch, existing.Process.Pid, existing.Epoch, placement.ErrConflict)
			}
			err = set.removeFollower(previous)
		}
		if err == nil {
			_, err = set.addFollower(record)
		}
		return err
	})
}
