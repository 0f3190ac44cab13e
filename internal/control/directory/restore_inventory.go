package directory

import (
	"bytes"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// An inventory is the provider's list of its VMs, with which an operator confirms a restore. It must
// agree with the records on whose each VM is. It also supplies what neither an operator nor a host
// can repeat: the starts and stops of libvirt domains.

// CheckInventory fails unless inventory has exactly the VMs that have a provider ID. It returns the rows for which ApplyInventoryRow writes.
func (state *State) CheckInventory(inventory []*ovgatev1.VM) (pending []*ovgatev1.VM, err error) {
	var differences []string
	listed := make(map[*ovgatev1.StoredVM]bool, len(inventory))
	for _, row := range inventory {
		vm := state.findProviderVM(row.ProviderId)
		if difference := state.compareInventoryRow(vm, row, listed[vm]); difference != "" {
			differences = append(differences, fmt.Sprintf("provider_id %.80q %s", row.ProviderId, difference))
		} else if hasOtherRunState(vm, row) {
			pending = append(pending, row)
		}
		listed[vm] = true
	}
	for _, vm := range state.vmsByProviderID {
		if !listed[vm] {
			differences = append(differences, fmt.Sprintf("VM %q of tenant %q is not in the inventory: delete it", vm.Name, vm.Tenant))
		}
	}
	if len(differences) > 0 {
		slices.Sort(differences)
		return nil, NewError(connect.CodeFailedPrecondition, "the inventory and the store differ in %d VMs: %s", len(differences), joinFirst(differences, "; "))
	}
	return pending, nil
}

// compareInventoryRow returns why row cannot confirm vm, which may be nil, or "".
func (state *State) compareInventoryRow(vm *ovgatev1.StoredVM, row *ovgatev1.VM, isRepeated bool) string {
	if vm == nil {
		return "is not registered: import it"
	}
	overlay := state.Overlays[vm.Vni].Name
	switch {
	case isRepeated:
		return "is listed twice"
	case row.Tenant == "":
		return "has no tenant in the inventory"
	case row.Tenant != vm.Tenant || row.Name != vm.Name || row.Overlay != overlay || !MatchesFilter(row.Address, vm.Address):
		return fmt.Sprintf("is registered as VM %q of tenant %q, with overlay %q and address %s: delete it and import it again", vm.Name, vm.Tenant, overlay, vm.Address)
	case !mayBeDomain(vm), row.State == ovgatev1.State_STATE_UNSPECIFIED && vm.RunId == nil && vm.StoppedOn == "":
		return ""
	case row.Host == "" || (row.State != ovgatev1.State_STATE_RUNNING && row.State != ovgatev1.State_STATE_STOPPED):
		return "needs a host and the state running or stopped in the inventory"
	case state.Hosts[row.Host] == nil && row.Host != vm.StoppedOn && row.Host != vm.Location.Host:
		return fmt.Sprintf("has the host %.80q, which is not registered: start its agent", row.Host)
	}
	return ""
}

// mayBeDomain reports whether vm may be a libvirt domain. A stop ends a VM's ID, and only a domain gets another one.
func mayBeDomain(vm *ovgatev1.StoredVM) bool {
	_, err := uuid.Parse(vm.ProviderId)
	return err == nil
}

func hasOtherRunState(vm *ovgatev1.StoredVM, row *ovgatev1.VM) bool {
	if !mayBeDomain(vm) {
		return false
	}
	if row.State == ovgatev1.State_STATE_STOPPED {
		return vm.StoppedOn != row.Host || vm.RunId == nil
	}
	return row.State == ovgatev1.State_STATE_RUNNING && vm.Location.Host != row.Host
}

// ApplyInventoryRow gives a VM the host and state of a row that CheckInventory has accepted. It
// returns the previous record, or nil if nothing has changed. It makes at most two writes.
func (transaction *Transaction) ApplyInventoryRow(row *ovgatev1.VM) *ovgatev1.StoredVM {
	previous := transaction.findProviderVM(row.ProviderId)
	if !transaction.IsFenced() || previous == nil || !hasOtherRunState(previous, row) {
		return nil
	}
	vm := proto.CloneOf(previous)
	vm.InventoryHost = ""
	switch {
	case row.State == ovgatev1.State_STATE_STOPPED:
		// A lost run may have used the ID of a first run. With any run ID, the next start gets a new one.
		if vm.RunId == nil {
			vm.RunId = make([]byte, runIDSize)
		}
		transaction.stopVM(vm, row.Host)
	case vm.StoppedOn != "":
		transaction.startVM(vm, row.Host)
	default:
		// The location may be newer than the inventory, since migrations continue. So it stays until that host reports another run.
		vm.InventoryHost = row.Host
		transaction.setVM(vm)
	}
	return previous
}

// ClearInventoryHost ends the permission of the inventory's host once report shows that the recorded run is
// active on the recorded host. The inventory was outdated then, and a second run there would end the first. It makes at most one write.
func (transaction *Transaction) ClearInventoryHost(host string, report *ovgatev1.ReportDomainRequest) {
	vm := transaction.findProviderVM(report.ProviderId)
	if vm.GetInventoryHost() != "" && vm.Location.Host == host && bytes.Equal(vm.RunId, report.RunId) && bytes.Equal(vm.Location.VmId, report.VmId) {
		vm = proto.CloneOf(vm)
		vm.InventoryHost = ""
		transaction.setVM(vm)
	}
}
