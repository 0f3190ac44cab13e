package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/atomicfile"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/host/process"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	recordDirectoryName = "qemu"
	recordSuffix        = ".json"
	recordVersion       = 1
)

// followerSet holds the followers of an agent, and implements QEMUService. Each has a file, which
// counts after a restart only while the process that it names is alive.
type followerSet struct {
	agent         *Agent
	directory     string
	ingressRanges []netip.Prefix
	// ctx ends when the agent closes.
	ctx context.Context

	// commandMutex serializes the changes of byID. Followers do not wait for it.
	commandMutex sync.Mutex
	// mutex guards byID for readers without commandMutex. A writer holds both.
	mutex sync.Mutex
	byID  map[model.VMID]*follower
}

func (set *followerSet) listFollowers() []*follower {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return slices.Collect(maps.Values(set.byID))
}

// runCommand runs command under commandMutex, unless the agent is closed.
func (set *followerSet) runCommand(command func() error) error {
	set.commandMutex.Lock()
	defer set.commandMutex.Unlock()
	if set.ctx.Err() != nil {
		return errClosed
	}
	return command()
}

// waitForCommand returns once no command is in progress. After ctx has ended, no goroutine starts from then on.
func (set *followerSet) waitForCommand() error {
	_ = set.runCommand(func() error { return nil })
	return nil
}

func (set *followerSet) getRecordPath(record *ovgatev1.QEMURecord) string {
	return filepath.Join(set.directory, record.Vm.GetId()+recordSuffix)
}

func (set *followerSet) saveRecord(record *ovgatev1.QEMURecord) error {
	return atomicfile.Write(set.getRecordPath(record), 0o600, func(file io.Writer) error {
		encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(record)
		if err == nil {
			_, err = file.Write(encoded)
		}
		return err
	})
}

// restoreFollowers follows the processes of an earlier agent again. No VM is announced before its guest is seen to run.
func (set *followerSet) restoreFollowers() error {
	entries, err := os.ReadDir(set.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data-dir: %w", err)
	}
	for _, entry := range entries {
		if path := filepath.Join(set.directory, entry.Name()); strings.HasSuffix(path, recordSuffix) {
			if err := set.restoreFollower(path); err != nil {
				set.agent.logger.Warn("a QEMU process is not followed until it is attached again", "path", path, "error", err)
			}
		}
	}
	return nil
}

func (set *followerSet) restoreFollower(path string) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	record := &ovgatev1.QEMURecord{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, record); err != nil {
		return err
	}
	if record.Version != recordVersion || record.ProcessStart == "" {
		return fmt.Errorf("the record has version %d and process_start %q, expected version %d and a start", record.Version, record.ProcessStart, recordVersion)
	}
	if _, err = set.addFollower(record); errors.Is(err, syscall.ESRCH) {
		return os.Remove(path)
	}
	return err
}

// addFollower follows the process of record, whose process_start is empty unless it comes from a file.
func (set *followerSet) addFollower(record *ovgatev1.QEMURecord) (*follower, error) {
	if !filepath.IsAbs(record.Process.GetQmpSocket()) {
		return nil, fmt.Errorf("the QMP socket is %q, expected an absolute path: %w", record.Process.GetQmpSocket(), ErrInvalid)
	}
	running, err := process.Open(int(record.Process.Pid))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	f, err := set.claimDevice(record, running)
	if err != nil {
		return nil, errors.Join(err, running.Close())
	}
	set.mutex.Lock()
	set.byID[f.vm.ID] = f
	set.mutex.Unlock()
	f.mutex.Lock()
	f.startGoroutines(func() { set.handleExit(f) })
	err = set.prepareLocked(f)
	f.mutex.Unlock()
	if err != nil {
		return nil, errors.Join(err, set.removeFollower(f))
	}
	return f, nil
}

// claimDevice returns a new follower, unless the process is not that of record or its TAP device belongs to another VM.
func (set *followerSet) claimDevice(record *ovgatev1.QEMURecord, running *process.Process) (*follower, error) {
	if record.ProcessStart != "" && record.ProcessStart != running.Start {
		return nil, fmt.Errorf("PID %d belongs to another process now: %w", record.Process.Pid, syscall.ESRCH)
	}
	for _, other := range set.listFollowers() {
		if other.getRecord().Process.Tap != record.Process.Tap {
			continue
		}
		if !other.process.HasExited() {
			return nil, fmt.Errorf("TAP device %q belongs to VM %s: %w", record.Process.Tap, other.vm.ID, ErrConflict)
		}
		if err := set.removeFollower(other); err != nil {
			return nil, err
		}
	}
	f, err := set.agent.newFollower(set.ctx, record, running)
	if err == nil && record.ProcessStart == "" {
		record.Version, record.ProcessStart = recordVersion, running.Start
		if err = set.saveRecord(record); err != nil {
			f.stop()
			err = errors.Join(err, f.link.RemoveFilters(), f.link.File.Close())
		}
	}
	return f, err
}

// prepareLocked applies the offer that the follower has received, if any, and waits for the guest's first frame.
func (set *followerSet) prepareLocked(f *follower) error {
	if offer := f.record.ReceivedOffer; offer != nil {
		received, err := decodeTransfer(offer)
		if err != nil {
			return err
		}
		if _, err := set.agent.Prepare(f.ctx, offer); err != nil {
			return err
		}
		f.connections = received.connections
	}
	return f.watchFramesLocked()
}

func (set *followerSet) removeFollower(f *follower) error {
	err := errors.Join(f.release(), f.link.RemoveFilters(), os.RemoveAll(set.getRecordPath(f.getRecord())))
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delete(set.byID, f.vm.ID)
	return err
}

func (set *followerSet) handleExit(f *follower) {
	if err := set.runCommand(func() error {
		if set.byID[f.vm.ID] != f {
			return nil
		}
		set.agent.logger.Info("QEMU process has exited", "vm", f.vm.ID)
		return set.removeFollower(f)
	}); err != nil && !errors.Is(err, errClosed) {
		set.agent.logger.Warn("the VM of an exited QEMU process was not released", "vm", f.vm.ID, "error", err)
	}
}

// findLiveFollower returns the follower of id, or nil. It removes one whose exit has not been handled yet.
func (set *followerSet) findLiveFollower(id model.VMID) (*follower, error) {
	f := set.byID[id]
	if f != nil && f.process.HasExited() {
		return nil, set.removeFollower(f)
	}
	return f, nil
}

// findFollower returns the follower of the VM whose ID is text.
func (set *followerSet) findFollower(text string) (*follower, error) {
	id, err := model.ParseVMID(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.byID[id] == nil {
		return nil, fmt.Errorf("no QEMU process is attached for VM %s: %w", id, ErrNotFound)
	}
	return set.byID[id], nil
}

// runDeletion runs deleteVM, and ends the VM's follower if that has ended the VM's stay.
func (set *followerSet) runDeletion(id model.VMID, deleteVM func() (hasLeft bool, err error)) error {
	return set.runCommand(func() error {
		hasLeft, err := deleteVM()
		if !hasLeft || set.byID[id] == nil {
			return err
		}
		return errors.Join(err, set.removeFollower(set.byID[id]))
	})
}

func (set *followerSet) AttachQEMU(ctx context.Context, request *ovgatev1.AttachQEMURequest) (*ovgatev1.AttachQEMUResponse, error) {
	vm, err := decodeVM(request.Vm)
	if err == nil {
		err = set.runCommand(func() error { return set.attachProcess(vm, request.Process) })
	}
	if err == nil {
		err = set.agent.confirmEvent(ctx, "attach", vm.ID)
	}
	return respond(&ovgatev1.AttachQEMUResponse{}, err)
}

func (set *followerSet) attachProcess(vm VM, process *ovgatev1.QEMUProcess) error {
	f, err := set.findLiveFollower(vm.ID)
	switch entry, _ := set.agent.getVM(vm.ID); {
	case err != nil:
		return err
	case f != nil && f.vm == vm && proto.Equal(f.getRecord().Process, process):
		return nil
	case f != nil:
		return fmt.Errorf("attach VM %s: it is attached with other parameters, to process %d: %w", vm.ID, f.getRecord().Process.Pid, ErrConflict)
	case entry.Location.Epoch != 0 || entry.Prepared:
		return fmt.Errorf("attach VM %s: its role here is %s, and a VM that is started again needs a new ID; if it has migrated here without an offer, "+
			"run 'ovgate vm place %s --host %s' and repeat this command: %w", vm.ID, entry.Role, vm.ID, set.agent.self.Name, ErrConflict)
	}
	// A VM that has a greater epoch on this host learns it from the gateways or the directory.
	if f, err = set.addFollower(&ovgatev1.QEMURecord{Vm: encodeVM(vm), Process: process, Epoch: 1}); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.activateLocked("attach")
}

func (set *followerSet) OfferQEMU(ctx context.Context, request *ovgatev1.OfferQEMURequest) (*ovgatev1.OfferQEMUResponse, error) {
	response, destination := &ovgatev1.OfferQEMUResponse{}, decodeHost(request.Destination)
	f, err := set.findFollower(request.VmId)
	if err = cmp.Or(err, set.agent.validateDestination(destination)); err == nil {
		// The answers correct the VM's epoch, which is too low after the loss of the follower's file.
		set.agent.waitForAnswers(ctx, f.vm.ID, func(placement.Entry) bool { return false })
		err = f.runCommand(func() (err error) {
			response.Offer, err = f.offerLocked(destination)
			return err
		})
	}
	return respond(response, err)
}

func (set *followerSet) PrepareQEMU(_ context.Context, request *ovgatev1.PrepareQEMURequest) (*ovgatev1.PrepareQEMUResponse, error) {
	return respond(&ovgatev1.PrepareQEMUResponse{}, set.runCommand(func() error {
		received, err := decodeTransfer(request.Offer)
		if err != nil {
			return err
		}
		id, epoch := received.vm.ID, received.message.ReservedEpoch
		if received.destination != set.agent.self || epoch == 0 {
			return fmt.Errorf("prepare VM %s: the offer has destination %v and reserved epoch %d, expected a QEMU offer for %v: %w",
				id, received.destination, epoch, set.agent.self, ErrInvalid)
		}
		previous, err := set.findLiveFollower(id)
		if previous != nil {
			// A follower at a lower epoch has a superseded offer, or a process that the guest has left.
			switch record := previous.getRecord(); {
			case record.Epoch == epoch && proto.Equal(record.Process, request.Process):
				return nil
			case record.Epoch >= epoch:
				return fmt.Errorf("prepare VM %s at epoch %d: process %d has it at epoch %d: %w", id, epoch, record.Process.Pid, record.Epoch, ErrConflict)
			}
			err = set.removeFollower(previous)
		}
		if err == nil {
			_, err = set.addFollower(&ovgatev1.QEMURecord{Vm: encodeVM(received.vm), Process: request.Process, Epoch: epoch, ReceivedOffer: request.Offer})
		}
		return err
	}))
}

func (set *followerSet) WithdrawQEMU(_ context.Context, request *ovgatev1.WithdrawQEMURequest) (*ovgatev1.WithdrawQEMUResponse, error) {
	f, err := set.findFollower(request.VmId)
	if err == nil {
		err = f.runCommand(f.withdrawLocked)
	}
	return respond(&ovgatev1.WithdrawQEMUResponse{}, err)
}
