package directory

import (
	"net/netip"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A host may run a VM that the store lacks, after a rollback or before an import. No allocation takes
// its VNI or address. A request that names them is an operator's, and may.
const (
	// A host repeats the report of such a VM. That renews the record after unregisteredRenewalAge.
	unregisteredRenewalAge = time.Hour
	unregisteredRetention  = 24 * time.Hour
	// maxUnregisteredCount bounds the records that one host can create.
	maxUnregisteredCount = 4096
)

type unregisteredIndex struct {
	byID           map[string]*ovgatev1.UnregisteredVM
	countByVNI     map[uint32]int
	countByAddress map[overlayAddress]int
	countByHost    map[string]int
}

func newUnregisteredIndex() unregisteredIndex {
	return unregisteredIndex{map[string]*ovgatev1.UnregisteredVM{}, map[uint32]int{}, map[overlayAddress]int{}, map[string]int{}}
}

func (index unregisteredIndex) updateVM(vm *ovgatev1.UnregisteredVM, add bool) {
	updateIndex(index.byID, vm.Id, vm, add)
	updateCount(index.countByVNI, vm.Vni, add)
	updateCount(index.countByAddress, overlayAddress{vm.Vni, vm.Address}, add)
	updateCount(index.countByHost, vm.Host, add)
}

func (index unregisteredIndex) hasAddress(vni uint32, address netip.Addr) bool {
	return index.countByAddress[overlayAddress{vni, address.String()}] > 0
}

// findReportedAddress returns the address in overlay with which a host runs the unregistered VM id, or "".
func (state *State) findReportedAddress(overlay *Overlay, id model.VMID) string {
	if vm := state.unregistered.byID[id.String()]; vm != nil && vm.Vni == overlay.Vni {
		return vm.Address
	}
	return ""
}

// RecordUnregisteredVM makes at most one write, and none if the VM of claim is known.
func (transaction *Transaction) RecordUnregisteredVM(claim model.Claim, now time.Time) {
	if _, isKnown := transaction.GetLocation(claim.Location.VM); isKnown {
		return
	}
	id := claim.Location.VM.String()
	stored := transaction.unregistered.byID[id]
	isOwn := stored.GetHost() == claim.Sender
	switch {
	case claim.Location.State == model.StateDeleted && isOwn && claim.IsStop:
		transaction.setRecord(vmKey+id, nil)
	case claim.Location.State == model.StateDeleted && isOwn && !stored.Deleted:
		// A tombstone would let any host end the sessions of a VM that the store lacks.
		transaction.setRecord(vmKey+id, &ovgatev1.Record{Body: &ovgatev1.Record_UnregisteredVm{UnregisteredVm: &ovgatev1.UnregisteredVM{Id: id, Host: claim.Sender, Deleted: true}}})
	case claim.Location.State == model.StateDeleted, !claim.Address.Is4():
	case isOwn && now.Sub(time.UnixMilli(stored.ReportedUnixMs)).Abs() < unregisteredRenewalAge:
	case isOwn || transaction.unregistered.countByHost[claim.Sender] < maxUnregisteredCount:
		transaction.setRecord(vmKey+id, &ovgatev1.Record{Body: &ovgatev1.Record_UnregisteredVm{UnregisteredVm: &ovgatev1.UnregisteredVM{
			Id: id, Vni: uint32(claim.VNI), Address: claim.Address.String(), Host: claim.Sender, ReportedUnixMs: now.UnixMilli(),
		}}})
	}
}
