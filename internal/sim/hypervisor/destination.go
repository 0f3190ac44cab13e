package hypervisor

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/sim/guest"
	"github.com/ovgate/ovgate/internal/sim/linuxvm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

// CommitRequest lets the destination run the guest. It is exported for net/rpc.
type CommitRequest struct {
	Handoff []byte
	// Result is complete except for DecisionTime and RunningTime.
	Result         MigrateResult
	ResumeArgument []byte
}

// CommitResponse is the destination's final answer. It is exported for net/rpc.
type CommitResponse struct {
	// Refusal is nonempty if the destination has discarded its copy and will never run it.
	Refusal                   string
	DecisionTime, RunningTime int64
}

var errNoMigration = errors.New("no migration is open on this connection")

// incomingMigration is the destination's side of the migration on one connection. The source calls
// Open, then Prepare and Transfer concurrently, then Commit or Cancel.
type incomingMigration struct {
	hypervisor *Hypervisor

	mutex    sync.Mutex
	open     bool
	spec     Spec
	receiver *linuxvm.DeviceReceiver // for a linux VM, until the migration ends
	restored instance                // set by Transfer, or by receiveDeviceLocked
}

// Open reserves the VM's ID. For a linux VM it returns the socket for the TAP device.
func (in *incomingMigration) Open(spec Spec, deviceSocket *string) error {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.open {
		return errors.New("a migration is already open on this connection")
	}
	in.hypervisor.waitForDeparture(spec.ID)
	if err := in.hypervisor.reserveID(spec.ID); err != nil {
		return err
	}
	in.open, in.spec = true, spec
	if spec.Kind != KindLinux {
		return nil
	}
	var err error
	if *deviceSocket, err = filepath.Abs(filepath.Join(in.hypervisor.config.Directory, spec.ID.String()+".tap")); err != nil {
		return err
	}
	in.receiver, err = linuxvm.ListenForDevice(*deviceSocket)
	return err
}

// Prepare announces the migration to this host's agent. It also passes a linux VM's device, whose
// configuration waits for a lock that all VMs of the machine share, and would lengthen the pause.
func (in *incomingMigration) Prepare(offer []byte, destination *model.Host) (err error) {
	h := in.hypervisor
	if *destination, err = h.config.Agent.Prepare(h.ctx, offer); err != nil {
		return err
	}
	in.mutex.Lock()
	err = in.receiveDeviceLocked()
	vm, isLinux := in.restored.(linuxInstance)
	in.mutex.Unlock()
	if isLinux {
		_ = h.config.Agent.PrepareDevice(h.ctx, vm.id, vm.getPort()) // Resume repeats what fails here.
	}
	return err
}

// receiveDeviceLocked sets restored for a linux VM, unless it is set.
func (in *incomingMigration) receiveDeviceLocked() error {
	if in.receiver == nil || in.restored != nil {
		return nil
	}
	device, err := in.receiver.Receive()
	if err == nil {
		in.restored = linuxInstance{id: in.spec.ID, device: device}
	}
	return err
}

// Transfer restores a paused copy of the guest, and returns the time at which it was ready.
func (in *incomingMigration) Transfer(state []byte, restoredTime *int64) error {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	switch {
	case in.receiver != nil:
		if err := in.receiveDeviceLocked(); err != nil {
			return err
		}
	case !in.open || in.restored != nil:
		return errNoMigration
	default:
		vm, err := guest.Restore(state, in.hypervisor.config.Applications)
		if err != nil {
			return err
		}
		in.restored = newNetstackInstance(vm)
	}
	*restoredTime = monotime.Now()
	return nil
}

// Commit takes ownership of the guest and runs it at its resume time, even if the source fails meanwhile.
func (in *incomingMigration) Commit(request CommitRequest, response *CommitResponse) error {
	response.DecisionTime = monotime.Now()
	request.Result.DecisionTime = response.DecisionTime
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.restored == nil {
		return errNoMigration
	}
	h := in.hypervisor
	m := h.addMachine(in.spec, in.endMigration(), true)
	defer m.operation.Unlock()

	waitUntil(h.ctx, request.Result.ResumeTime)
	if err := h.ctx.Err(); err != nil {
		return err
	}
	err := m.connectPort(h.ctx, func(port host.Port) (model.Epoch, error) { return h.config.Agent.Resume(h.ctx, request.Handoff, port) })
	if isAgentRefusal(err) {
		response.Refusal = err.Error()
		h.removeMachine(m)
		return errors.Join(m.instance.release(), retryAgentCall(h.ctx, func() error { return h.config.Agent.Cancel(h.ctx, m.spec.ID) }))
	}
	if err == nil {
		err = m.resumeGuest(&request.Result, request.ResumeArgument)
	}
	response.RunningTime = request.Result.RunningTime
	return err
}

// Cancel discards an open migration. It also runs when the connection ends.
func (in *incomingMigration) Cancel(struct{}, *struct{}) error {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if !in.open {
		return nil
	}
	h := in.hypervisor
	defer h.releaseID(in.spec.ID)
	if discarded := in.endMigration(); discarded != nil {
		h.logFailure("discard the restored copy", in.spec, discarded.release())
	}
	ctx, cancel := context.WithTimeout(h.ctx, operationTimeout)
	defer cancel()
	if err := h.config.Agent.Cancel(ctx, in.spec.ID); err != nil {
		return fmt.Errorf("cancel the agent's preparation: %w", err)
	}
	return nil
}

// endMigration resets the connection's state, and returns the restored copy, if any.
func (in *incomingMigration) endMigration() instance {
	if in.receiver != nil {
		in.hypervisor.logFailure("close the device socket", in.spec, in.receiver.Close())
	}
	restored := in.restored
	in.open, in.receiver, in.restored = false, nil, nil
	return restored
}
