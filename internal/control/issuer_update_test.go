package control

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestAdminsIssuerUpdatesAreLimited(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	token, _ := cluster.createTenant(0, "red", "web", "admin")
	// The fetch fails at once, because the address is internal.
	request := &ovgatev1.UpdateTenantRequest{Name: "red", IdentityProvider: &ovgatev1.IdentityProviderUpdate{Issuer: new("https://127.0.0.1:1")}}
	admin, startTime := cluster.newAdmin(0, token), time.Now()
	for range 2 {
		requireCode(t, "an active tenant's update", getError(admin.UpdateTenant(t.Context(), request)), connect.CodeFailedPrecondition)
	}
	if elapsed := time.Since(startTime); elapsed < 2*time.Second {
		t.Errorf("two fetches took %s, expected at least 2 s", elapsed)
	}
	requireSuccess(t, getError(cluster.newOperator(0).UpdateTenant(t.Context(), &ovgatev1.UpdateTenantRequest{Name: "red", Suspended: new(true)})))
	requireCode(t, "a suspended tenant's update", getError(admin.UpdateTenant(t.Context(), request)), connect.CodePermissionDenied)
}
