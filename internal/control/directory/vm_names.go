package directory

import (
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// vmNameIndex holds the VMs by their lower-case name. OpenSSH converts a host name to lower case, so
// VMs whose names differ only in case would be one target. An older version has accepted such names.
type vmNameIndex map[string]namedVMs

// namedVMs holds the VMs of one name. Most names have a single VM, for which a map would take 300 bytes.
type namedVMs struct {
	// Exactly one of these is set.
	only     *ovgatev1.StoredVM
	byTenant map[string][]*ovgatev1.StoredVM
}

// updateVM adds vm, or removes one that it has added.
func (index vmNameIndex) updateVM(vm *ovgatev1.StoredVM, add bool) {
	lowerName := strings.ToLower(vm.Name)
	named, isKnown := index[lowerName]
	switch {
	case !isKnown:
		named.only = vm
	case add:
		if named.only != nil {
			named = namedVMs{byTenant: map[string][]*ovgatev1.StoredVM{named.only.Tenant: {named.only}}}
		}
		named.byTenant[vm.Tenant] = append(named.byTenant[vm.Tenant], vm)
	case named.only != nil:
		delete(index, lowerName)
		return
	default:
		named.byTenant[vm.Tenant] = slices.DeleteFunc(named.byTenant[vm.Tenant], func(other *ovgatev1.StoredVM) bool { return other == vm })
		if len(named.byTenant[vm.Tenant]) == 0 {
			delete(named.byTenant, vm.Tenant)
		}
		if len(named.byTenant) == 1 {
			if vms := index.listSpellings("", lowerName); len(vms) == 1 {
				named = namedVMs{only: vms[0]}
			}
		}
	}
	index[lowerName] = named
}

// listSpellings returns the VMs of tenant whose name equals name apart from case. An empty tenant matches every tenant.
func (index vmNameIndex) listSpellings(tenant, name string) (vms []*ovgatev1.StoredVM) {
	named := index[strings.ToLower(name)]
	if named.only != nil && MatchesFilter(tenant, named.only.Tenant) {
		vms = append(vms, named.only)
	}
	if tenant != "" {
		return append(vms, named.byTenant[tenant]...)
	}
	for others := range maps.Values(named.byTenant) {
		vms = append(vms, others...)
	}
	return vms
}

// listVMs is listSpellings for the exact name.
func (index vmNameIndex) listVMs(tenant, name string) []*ovgatev1.StoredVM {
	return slices.DeleteFunc(index.listSpellings(tenant, name), func(vm *ovgatev1.StoredVM) bool { return vm.Name != name })
}

// CheckOnlySpelling fails if caller may see another VM of the same tenant whose name differs from that of vm only in case.
// Release fc94469 accepted such names.
func (state *State) CheckOnlySpelling(caller Caller, vm *ovgatev1.StoredVM) error {
	for _, other := range state.vmsByName.listSpellings(vm.Tenant, vm.Name) {
		if other.Name != vm.Name && caller.AllowsVM(other.Name) {
			return NewError(connect.CodeInvalidArgument, "VMs %q and %q differ only in case, which ssh does not keep: use 'ovgate ssh'", vm.Name, other.Name)
		}
	}
	return nil
}
