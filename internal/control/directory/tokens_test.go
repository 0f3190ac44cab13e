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

func TestTokenReachesALaterVMInAnyCase(t *testing.T) {
	transaction, id := newVMTransaction(t)
	tenant := transaction.VMs[id].Tenant
	createCaller := func(name string) Caller {
		_, stored := NewToken(&ovgatev1.Token{Role: RoleMember, Tenant: tenant, Vms: []string{name}}, "")
		requireCode(t, "creation", transaction.CreateToken(stored), success)
		return Caller{stored.Token}
	}
	caller := createCaller("Build-1")
	if requireCode(t, "another case", caller.Authorize("build-1", 22), success); !caller.AllowsVM("build-1") || caller.AllowsVM("build-2") {
		t.Errorf("the token %v sees other VMs than build-1", caller.Token)
	}
	// An older version has accepted both names.
	transaction.vmsByName.updateVM(&ovgatev1.StoredVM{Tenant: tenant, Name: "db"}, true)
	transaction.vmsByName.updateVM(&ovgatev1.StoredVM{Tenant: tenant, Name: "DB"}, true)
	if caller = createCaller("db"); !caller.AllowsVM("db") || caller.AllowsVM("DB") {
		t.Errorf("the token %v sees other VMs than db", caller.Token)
	}
}
