package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestOneTenantCannotFillTheStore(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	requireCode(t, "create tenant", transaction.CreateTenant("blue"), success)
	createLargeToken := func(tenant string) (string, error) {
		_, stored := NewToken(&ovgatev1.Token{Tenant: tenant, Role: RoleMember, Vms: slices.Repeat([]string{strings.Repeat("v", 63)}, maxListLength)}, "PIN")
		return stored.Token.Name, transaction.CreateToken(stored)
	}
	first, err := createLargeToken("red")
	for count := 1; err == nil && count <= tenantQuota/(63*maxListLength); count++ {
		_, err = createLargeToken("red")
	}
	requireCode(t, "token beyond the quota", err, connect.CodeResourceExhausted)
	err = nil
	for index := 0; err == nil && index < 1000; index++ {
		_, err = transaction.CreateOverlay("red", &ovgatev1.Overlay{Name: fmt.Sprint("net-", index), Cidr: "10.0.0.0/24"}, nil)
	}
	requireCode(t, "overlay beyond the quota", err, connect.CodeResourceExhausted)
	_, err = transaction.CreateService("red", &ovgatev1.Service{Name: strings.Repeat("s", 63), Overlay: "net", Port: 80})
	requireCode(t, "service beyond the quota", err, connect.CodeResourceExhausted)

	_, err = createLargeToken("blue")
	requireCode(t, "another tenant's token", err, success)
	requireCode(t, "delete token", transaction.DeleteToken("red", first, false), success)
	_, err = createLargeToken("red")
	requireCode(t, "token after a deletion", err, success)
	if transaction.Rollback(); len(transaction.quotaUsage) != 0 {
		t.Errorf("the usage without records is %v, expected none", transaction.quotaUsage)
	}
}
