package gateway

import (
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
)

func TestPolicyAppliesToEachOrigin(t *testing.T) {
	const (
		admitted  = ovgatev1.ErrorCode_ERROR_CODE_UNSPECIFIED
		denied    = ovgatev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
		exhausted = ovgatev1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED
		revoked   = ovgatev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	)
	for name, test := range map[string]struct {
		change func(g *gate)
		// expected has the results for originNew, originFailover and originTransfer.
		expected   []ovgatev1.ErrorCode
		violations []error
	}{
		"limit": {func(g *gate) {
			g.tenants.ApplyRecord(&ovgatev1.TenantRecord{Name: "a", MaxSessions: 1})
		}, []ovgatev1.ErrorCode{exhausted, admitted, admitted}, nil},
		"suspension": {func(g *gate) {
			g.tenants.ApplyRecord(&ovgatev1.TenantRecord{Name: "a", Suspended: true})
		}, []ovgatev1.ErrorCode{denied, denied, admitted}, []error{tenancy.ErrSuspended}},
		"revocation": {func(g *gate) { g.revokeToken("token", 0) }, []ovgatev1.ErrorCode{revoked, revoked, admitted}, []error{errTokenRevoked}},
	} {
		inc, request := &incarnation{gate: newReadyGate(100)}, &loop.Request{Tenant: "a", Token: "token"}
		if failure := inc.admitRequest(request, originNew); failure != nil {
			t.Fatalf("%s: the first session: %v", name, failure)
		}
		test.change(inc.gate)
		sessionCount := 1
		for index, origin := range []sessionOrigin{originNew, originFailover, originTransfer} {
			code := inc.admitRequest(request, origin).GetCode()
			if code != test.expected[index] {
				t.Errorf("%s: origin %d gets %s, expected %s", name, origin, code, test.expected[index])
			}
			if code == admitted {
				sessionCount++
			}
		}
		if violations := inc.gate.listViolations(0, 0); !slices.Equal(violations, test.violations) || (inc.Authorize(request) == nil) != (violations == nil) {
			t.Errorf("%s: the open sessions violate %v and a reattachment gets %v, expected %v", name, violations, inc.Authorize(request), test.violations)
		}
		if count := inc.gate.getStatus().sessionCount; count != sessionCount {
			t.Errorf("%s: the gate counts %d sessions, expected %d", name, count, sessionCount)
		}
	}
}
