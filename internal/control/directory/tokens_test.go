package directory

import (
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestNewTokenHasTheSpellingOfItsVMs(t *testing.T) {
	transaction, id := newVMTransaction(t)
	tenant := transaction.VMs[id].Tenant
	// An older version has accepted the first two names in one tenant.
	transaction.vmsByName.updateVM(&ovgatev1.StoredVM{Tenant: tenant, Name: "db"}, true)
	transaction.vmsByName.updateVM(&ovgatev1.StoredVM{Tenant: tenant, Name: "DB"}, true)
	transaction.vmsByName.updateVM(&ovgatev1.StoredVM{Tenant: "other", Name: "mail"}, true)
	_, stored := NewToken(&ovgatev1.Token{Role: RoleMember, Tenant: tenant, Vms: []string{"WEB", "DB", "Db", "MAIL"}}, "")
	requireCode(t, "creation", transaction.CreateToken(stored), success)
	if expected := []string{"web", "DB", "Db", "MAIL"}; !slices.Equal(stored.Token.Vms, expected) {
		t.Errorf("the token has the VMs %q, expected %q", stored.Token.Vms, expected)
	}
	_, err := transaction.ResolveVM(Caller{transaction.Tokens[stored.Token.Name].Token}, tenant, "WEB")
	requireCode(t, "resolution", err, success)
}
