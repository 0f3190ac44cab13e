package admin

import (
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// tenantRequestRate bounds, per second, one tenant's scans of the records and its writes.
const tenantRequestRate = 100

// requestLimiter keeps each tenant within tenantRequestRate. Its admins come first, so that no
// member can keep them from deleting its token.
type requestLimiter struct{ tenants, admins *broker.TenantLimiter }

func newRequestLimiter() requestLimiter {
	return requestLimiter{tenants: broker.NewTenantLimiter(tenantRequestRate), admins: broker.NewTenantLimiter(tenantRequestRate)}
}

// admitRequest returns the delay after which the request may be served, which is at most one burst's duration.
func (limiter requestLimiter) admitRequest(caller directory.Caller, now time.Time) (time.Duration, error) {
	switch {
	case caller.Role == directory.RoleOperator, caller.Role == directory.RoleMember && limiter.tenants.AdmitRequest(caller.Tenant, now) == 0:
		return 0, nil
	case caller.Role == directory.RoleAdmin && limiter.admins.AdmitRequest(caller.Tenant, now) == 0:
		return limiter.tenants.ReserveRequest(caller.Tenant, now), nil
	}
	return 0, directory.NewError(connect.CodeResourceExhausted, "tenant %q exceeds %d management requests per second at this control node", caller.Tenant, tenantRequestRate)
}
