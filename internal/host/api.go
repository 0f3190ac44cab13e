package host

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/host/placement"
	"github.com/ovgate/ovgate/internal/model"
)

// The refusals of API. Any other error has an unknown outcome, and the call should be repeated.
var (
	ErrNotFound = placement.ErrNotFound
	ErrConflict = placement.ErrConflict
	ErrInvalid  = placement.ErrInvalid
)

// API receives a hypervisor's events. Agent implements it in process, and Client over the API socket.
// Every method is idempotent. A migration calls, in this order:
//
//	source.Offer, destination.Prepare, (the guest stops), source.Pause,
//	destination.Resume, (the guest runs), source.Detach
//
// The source's hypervisor commits by allowing the destination's to run the guest. Before the commit
// it may call Abort at any time. After the commit it may do so only once the destination has
// discarded its copy and its Cancel has succeeded. A timeout is not such a refusal.
type API interface {
	// Attach states that a VM runs here, and returns its epoch. epoch is 0 for a new VM. After an
	// agent restart, the hypervisor attaches each running VM with the last epoch that it was given,
	// plus 2 if a Pause of that VM has had no answer, because the exited agent may have announced it.
	// It fails if the VM belongs to another host. The port then stays connected, so that an operator's
	// placement takes effect at once, until Delete or Prepare. A repeated call may bring another TAP device.
	Attach(ctx context.Context, vm VM, epoch model.Epoch, port Port) (model.Epoch, error)
	// Offer returns the opaque description of a running VM for Prepare.
	Offer(ctx context.Context, id model.VMID) (offer []byte, err error)
	// Prepare makes the destination buffer the VM's packets, and returns the destination for Pause.
	Prepare(ctx context.Context, offer []byte) (model.Host, error)
	// PrepareDevice configures the descriptor that Resume or Abort will bring, so that this call waits for no lock of the kernel.
	// It is optional, and has no effect on a port without a descriptor.
	PrepareDevice(ctx context.Context, id model.VMID, port Port) error
	// Pause disconnects the port of a stopped guest and starts forwarding. It returns the opaque
	// handoff for Resume or Abort, and the epoch for Detach. It fails if the VM's epoch is not that of the last Offer.
	Pause(ctx context.Context, id model.VMID, destination model.Host) (handoff []byte, epoch model.Epoch, err error)
	// Resume connects the VM on the destination, right before the guest runs, and returns its epoch.
	Resume(ctx context.Context, handoff []byte, port Port) (model.Epoch, error)
	// Abort connects the paused VM on the source again, and returns its epoch.
	Abort(ctx context.Context, handoff []byte, port Port) (model.Epoch, error)
	// Cancel makes the destination refuse the prepared handoff. It fails if the VM has resumed there.
	Cancel(ctx context.Context, id model.VMID) error
	// Detach tells the source that the destination has resumed the VM. It does nothing if the VM has returned since.
	Detach(ctx context.Context, id model.VMID, epoch model.Epoch) error
	// Delete states that the VM was destroyed here. It fails if the VM belongs to another host.
	Delete(ctx context.Context, id model.VMID) error
	GetStatus(ctx context.Context) (Status, error)
}

// The arguments of API.
type (
	VM      = datapath.VM
	Port    = datapath.Port
	TAPPort = datapath.TAPPort
)

func validateVM(vm VM) error {
	if vm.ID == (model.VMID{}) || vm.VNI > model.MaxVNI || !vm.Address.Is4() {
		return fmt.Errorf("VM has ID %s, VNI %d and address %s, expected a nonzero ID, 24 bits and IPv4: %w", vm.ID, vm.VNI, vm.Address, ErrInvalid)
	}
	return nil
}

func encodeVM(vm VM) *ovgatev1.VMIdentity {
	return &ovgatev1.VMIdentity{Id: vm.ID.String(), Vni: uint32(vm.VNI), Address: vm.Address.String()}
}

func decodeVM(message *ovgatev1.VMIdentity) (VM, error) {
	id, idErr := model.ParseVMID(message.GetId())
	address, addressErr := netip.ParseAddr(message.GetAddress())
	if err := errors.Join(idErr, addressErr); err != nil {
		return VM{}, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	vm := VM{ID: id, VNI: model.VNI(message.Vni), Address: address}
	return vm, validateVM(vm)
}

// Status describes a host agent.
type Status struct {
	Host model.Host
	// RebootSafe is set when no VM is running, paused, prepared or in a QEMU process here, and no gateway is awaited.
	RebootSafe bool
	// AwaitedGateways names the live gateways that have not acknowledged the departure of a VM.
	AwaitedGateways []string
	VMs             []VMStatus
}

// VMStatus describes one VM on a host.
type VMStatus struct {
	// Location is the last one that this host issued. Only its VM is set if the host has issued none.
	Location model.Location
	// Role is running, paused, forwarding, prepared or deleted, or unplaced for an attached VM that belongs to another host.
	Role            string
	ConnectionCount int
	// AwaitedGateways names the live gateways that have not acknowledged Location.
	AwaitedGateways []string
	// QEMUState is running, stopped, suspended or unknown for a VM in a QEMU process, and empty for any other.
	QEMUState string
}
