package directory

import (
	"slices"
	"strings"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// spellingIndex holds, by lower-case name and then by tenant, the names of VMs. OpenSSH converts a
// host name to lower case, so VMs whose names differ only in case would be one target.
type spellingIndex map[string]map[string][]string

func (index spellingIndex) updateSpelling(tenant, name string, add bool) {
	lowerName := strings.ToLower(name)
	if index[lowerName] == nil {
		index[lowerName] = map[string][]string{}
	}
	byTenant := index[lowerName]
	if add {
		byTenant[tenant] = append(byTenant[tenant], name)
		return
	}
	nameIndex := slices.Index(byTenant[tenant], name)
	byTenant[tenant] = slices.Delete(byTenant[tenant], nameIndex, nameIndex+1)
	if len(byTenant[tenant]) == 0 {
		delete(byTenant, tenant)
	}
	if len(byTenant) == 0 {
		delete(index, lowerName)
	}
}

// CheckOnlySpelling fails if caller may see another VM of the same tenant whose name differs from that of vm only in case.
// Release fc94469 accepted such names.
func (state *State) CheckOnlySpelling(caller Caller, vm *ovgatev1.StoredVM) error {
	for _, other := range state.vmSpellings.listSpellings(vm.Tenant, vm.Name) {
		if other != vm.Name && caller.AllowsVM(other) {
			return NewError(connect.CodeInvalidArgument, "VMs %q and %q differ only in case, which ssh does not keep: use 'ovgate ssh'", vm.Name, other)
		}
	}
	return nil
}

// listSpellings returns the names in tenant that equal name apart from case. An empty tenant matches every tenant.
func (index spellingIndex) listSpellings(tenant, name string) (spellings []string) {
	byTenant := index[strings.ToLower(name)]
	if tenant != "" {
		return byTenant[tenant]
	}
	for _, names := range byTenant {
		spellings = append(spellings, names...)
	}
	return spellings
}
