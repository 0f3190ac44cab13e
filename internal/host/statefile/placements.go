package statefile

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wire"
)

// A placement proves a VM's host to a store that has rolled back. A restarted agent also gets a chain
// from the gateways, but its signers may have been replaced since.

type savedPlacement struct {
	grant model.Grant
	// isLoaded keeps the placement until claimTimeout, even if a snapshot does not list its VM.
	isLoaded bool
}

// SetPlacement queues a placement that the directory has issued, in place of the VM's earlier one.
func (file *File) SetPlacement(grant model.Grant) {
	vm := &ovgatev1.VMConnections{VmId: grant.VM[:], Placement: wire.EncodeGrants(grant)[0]}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.placements[grant.VM] = savedPlacement{grant: grant}
	file.queueLocked(vm, proto.Size(vm))
}

// GetPlacement returns the last placement of id, which may be outdated.
func (file *File) GetPlacement(id model.VMID) (grant model.Grant, isFound bool) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	saved, isFound := file.placements[id]
	return saved.grant, isFound
}

// addPlacements completes the VMs of a snapshot, and discards the placements of all others. It keeps those
// that were queued after the snapshot began.
func (file *File) addPlacements(vms []*ovgatev1.VMConnections) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	isKept := map[model.VMID]bool{}
	for _, vm := range file.pending.added {
		isKept[model.VMID(vm.VmId)] = true
	}
	for _, vm := range vms {
		if saved, isFound := file.placements[model.VMID(vm.VmId)]; isFound {
			isKept[saved.grant.VM] = true
			vm.Placement = wire.EncodeGrants(saved.grant)[0]
		}
	}
	isExpired := time.Since(file.createdAt) > claimTimeout
	maps.DeleteFunc(file.placements, func(id model.VMID, saved savedPlacement) bool { return !isKept[id] && (!saved.isLoaded || isExpired) })
}
