package statefile

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// A placement proves a VM's host to a store that has rolled back. A restarted agent also gets a chain
// from the gateways, but its signers may have been replaced since.

type savedPlacement struct {
	// grant may be zero.
	grant model.Grant
	// arrival holds the grants to this host that follow the placement.
	arrival []model.Grant
	// hasAPIPort is set by SetAPIPort.
	hasAPIPort bool
	// isLoaded keeps the placement until claimTimeout, even if a snapshot does not list its VM.
	isLoaded bool
}

// SetPlacement queues a placement that the directory has issued, in place of the VM's earlier one.
func (file *File) SetPlacement(grant model.Grant) {
	vm := &ovgatev1.VMConnections{VmId: grant.VM[:], Placement: wire.EncodeGrants(grant)[0]}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.placements[grant.VM] = file.placements[grant.VM].replaceGrant(grant)
	file.queueLocked(vm, proto.Size(vm))
}

func (saved savedPlacement) replaceGrant(grant model.Grant) savedPlacement {
	return savedPlacement{grant: grant, arrival: slices.DeleteFunc(slices.Clone(saved.arrival), model.Chain{grant}.Covers), hasAPIPort: saved.hasAPIPort}
}

// SetArrival queues the grants that lead to this host, for a directory that has missed the moves. It retains grants.
func (file *File) SetArrival(id model.VMID, grants []model.Grant) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if saved := file.placements[id]; len(grants) > 0 && !slices.Equal(saved.arrival, grants) {
		file.placements[id] = savedPlacement{grant: saved.grant, arrival: grants, hasAPIPort: saved.hasAPIPort}
		vm := &ovgatev1.VMConnections{VmId: id[:], ArrivalGrants: wire.EncodeGrants(grants...)}
		file.queueLocked(vm, proto.Size(vm))
	}
}

// GetArrival returns the last argument of SetArrival, without the grants that a placement has voided since.
func (file *File) GetArrival(id model.VMID) []model.Grant {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.placements[id].arrival
}

// GetPlacement returns the last placement of id, which may be outdated.
func (file *File) GetPlacement(id model.VMID) (grant model.Grant, isFound bool) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	grant = file.placements[id].grant
	return grant, grant != model.Grant{}
}

// SetAPIPort queues the record that the hypervisor's API has connected the VM id.
func (file *File) SetAPIPort(id model.VMID) {
	vm := &ovgatev1.VMConnections{VmId: id[:], HasApiPort: true}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	saved := file.placements[id]
	saved.hasAPIPort = true
	file.placements[id] = saved
	file.queueLocked(vm, proto.Size(vm))
}

// HasAPIPort reports whether this agent or an earlier one has called SetAPIPort. The VM may have left since.
func (file *File) HasAPIPort(id model.VMID) bool {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	return file.placements[id].hasAPIPort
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
			isKept[model.VMID(vm.VmId)] = true
			vm.ArrivalGrants, vm.HasApiPort = wire.EncodeGrants(saved.arrival...), saved.hasAPIPort
			if saved.grant != (model.Grant{}) {
				vm.Placement = wire.EncodeGrants(saved.grant)[0]
			}
		}
	}
	isExpired := time.Since(file.createdAt) > claimTimeout
	maps.DeleteFunc(file.placements, func(id model.VMID, saved savedPlacement) bool { return !isKept[id] && (!saved.isLoaded || isExpired) })
}
