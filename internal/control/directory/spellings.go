package directory

import (
	"slices"
	"strings"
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
