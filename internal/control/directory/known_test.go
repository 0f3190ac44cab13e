package directory

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/public"
	"github.com/ovgate/ovgate/internal/model"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

func TestKnownBugCopiedLoginOutlastsItsRenewals(t *testing.T) {
	transaction, now := newTenantTransaction(t, "10.0.0.0/24"), time.Now()
	describeLogin := func() *ovgatev1.Token {
		return &ovgatev1.Token{Tenant: "red", Role: RoleMember, OidcIssuer: "issuer", OidcSubject: "alice", ExpiresAt: timestamppb.New(now.Add(LoginLifetime))}
	}
	copiedSecret, stored := NewToken(describeLogin(), "")
	requireCode(t, "the login", transaction.CreateLogin(stored, now), success)
	for range 10 {
		now = now.Add(LoginLifetime / 2)
		_, err := transaction.RenewLogin(copiedSecret, describeLogin(), now)
		requireCode(t, "the owner's renewal", err, success)
	}
	if _, err := transaction.Authenticate("Bearer "+copiedSecret, now); err != nil {
		t.Errorf("the first secret is refused after five lifetimes: %v; if the bug is fixed, update the known issues", err)
	}
}

// No agent has ever reported this VM as a libvirt domain.
func TestKnownBugStoppedInventoryRowEndsTheIDOfAnyVMWithAUUID(t *testing.T) {
	test := newDomainTest(t)
	id := GetVMID(test.transaction.vmsByProviderID[testUUID].Location)
	_, err := test.transaction.ApplyClaim(newClaim("a", id, 1, model.StateRunning))
	requireCode(t, "the first attachment", err, success)
	test.restoreStore()
	test.confirmRestore("a", stopped)
	if _, err := test.transaction.ApplyClaim(newClaim("a", id, 2, model.StateRunning)); err == nil || test.requireVM(stopped, "a") == id {
		t.Errorf("the next attachment returned %v, expected the end of its ID; if the bug is fixed, update the known issues", err)
	}
}

func TestKnownBugFourTenantsTakeEveryDefaultListener(t *testing.T) {
	const descriptorLimit, tenantCount = 16384, 4
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	limit := (&public.Settings{Address: "192.0.2.1"}).CountDescriptors(descriptorLimit)
	registration := &ovgatev1.Registration{Role: ovgatev1.Role_ROLE_GATEWAY, Name: "gateway-0", Incarnation: 1, PublicListenerLimit: uint32(limit)}
	_, err := transaction.RegisterGateway(registration, ingressRanges, func(proto.Message) (*ovgatev1.Signed, error) { return &ovgatev1.Signed{}, nil })
	requireCode(t, "the registration", err, success)
	policy := PublicationPolicy{Zone: "example.com", FirstPort: 20000, LastPort: 29999, TenantPortLimit: 256}
	publishPort := func(tenant, name string) error {
		_, err := transaction.CreateService(tenant, &ovgatev1.Service{Name: name, Overlay: "net", Port: 80})
		requireCode(t, "the service's creation", err, success)
		_, err = transaction.PublishService(tenant, name, nil, policy)
		return err
	}
	for tenantIndex := range tenantCount {
		tenant := fmt.Sprint("tenant-", tenantIndex)
		requireCode(t, "the tenant's creation", transaction.CreateTenant(tenant), success)
		_, err := transaction.CreateOverlay(tenant, &ovgatev1.Overlay{Name: "net", Cidr: "10.0.0.0/24"}, ingressRanges)
		requireCode(t, "the overlay's creation", err, success)
		for index := range policy.TenantPortLimit {
			requireCode(t, "a publication within the tenant's limit", publishPort(tenant, fmt.Sprint("service-", index)), success)
		}
	}
	if err := publishPort("red", "first"); err == nil || !strings.Contains(err.Error(), "serves at most 1024") {
		t.Errorf("another tenant's first publication returned %v, expected a refusal; if the bug is fixed, update the known issues", err)
	}
}
