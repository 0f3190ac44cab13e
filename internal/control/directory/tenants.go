package directory

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// tenantIDSize is the number of bytes that a tenant's ID encodes.
const tenantIDSize = 16

// CreateTenant adds a tenant with a random ID.
func (transaction *Transaction) CreateTenant(name string) error {
	if err := ValidateName("tenant", name); err != nil {
		return err
	}
	if transaction.Tenants[name] != nil {
		return NewError(connect.CodeAlreadyExists, "tenant %q already exists", name)
	}
	if err := transaction.checkDomainUnused(name); err != nil {
		return err
	}
	var id [tenantIDSize]byte
	rand.Read(id[:])
	tenant := &ovgatev1.Tenant{Name: name, Id: hex.EncodeToString(id[:]), CreatedUnixUs: time.Now().UnixMicro()}
	transaction.setRecord(tenantKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: tenant}})
	return nil
}

// GetTenantID returns the ID of the named tenant, or "" if there is none. A tenant that was stored
// without an ID has one that follows from its name, and so differs from that of any successor.
func (state *State) GetTenantID(name string) string { return getTenantID(state.Tenants[name]) }

func getTenantID(tenant *ovgatev1.Tenant) string {
	if tenant == nil || tenant.Id != "" {
		return tenant.GetId()
	}
	digest := computeDigest(tenantKey, tenant.Name)
	return hex.EncodeToString(digest[:tenantIDSize])
}

// DescribeTenant returns the API's form of the named tenant, or nil.
func (state *State) DescribeTenant(name string) *ovgatev1.Tenant {
	tenant := proto.CloneOf(state.Tenants[name])
	if tenant != nil {
		tenant.Id = state.GetTenantID(name)
	}
	return tenant
}

// UpdateTenant stores the settings that request has, and keeps the others. It returns the revocation that a suspension stores, or nil.
func (transaction *Transaction) UpdateTenant(request *ovgatev1.UpdateTenantRequest) (*ovgatev1.SessionRevocation, error) {
	if err := transaction.CheckTenant(request.Name); err != nil {
		return nil, err
	}
	tenant := transaction.DescribeTenant(request.Name)
	if request.MaxSessions != nil {
		tenant.MaxSessions = *request.MaxSessions
	}
	if request.MaxMbit != nil {
		tenant.MaxMbit = *request.MaxMbit
	}
	if request.Suspended != nil {
		tenant.Suspended = *request.Suspended
	}
	transaction.setRecord(tenantKey+tenant.Name, &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: tenant}})
	if !request.GetSuspended() {
		return nil, nil
	}
	// A gateway may never see the state above, if the suspension ends soon.
	return transaction.storeRevocation(&ovgatev1.SessionRevocation{Tenant: tenant.Name, IsSuspension: true}), nil
}

// CheckTenant fails unless the named tenant exists.
func (state *State) CheckTenant(name string) error {
	if name == "" {
		return NewError(connect.CodeInvalidArgument, "tenant is empty: select one with --tenant")
	}
	if state.Tenants[name] == nil {
		return newNotFoundError("tenant", name)
	}
	return nil
}

// CheckActive fails if the named tenant is suspended.
func (state *State) CheckActive(name string) error {
	if state.Tenants[name].GetSuspended() {
		return NewError(connect.CodePermissionDenied, "tenant %q is suspended", name)
	}
	return nil
}

// ListOutdatedNodes returns the sorted names of the control nodes and live gateways that ignore the tenants' limits.
func (state *State) ListOutdatedNodes() (names []string) {
	for name, control := range state.Controls {
		if !control.Registration.GetEnforcesPolicy() {
			names = append(names, name)
		}
	}
	for _, gateway := range state.Gateways {
		if gateway.Verdict == nil && !gateway.Registration.GetEnforcesPolicy() {
			names = append(names, gateway.Registration.GetName())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// DeleteTenant removes a tenant without overlays, and revokes its tokens and sessions. It makes at most maxWriteCount writes, which
// is 3 or more, and the caller repeats it until it returns the revocation. The tenant goes last, so that no token outlives it.
func (transaction *Transaction) DeleteTenant(name string, maxWriteCount int) (*ovgatev1.SessionRevocation, error) {
	if err := transaction.CheckTenant(name); err != nil {
		return nil, err
	}
	for _, overlay := range transaction.Overlays {
		if overlay.Tenant == name {
			return nil, NewError(connect.CodeFailedPrecondition, "tenant %q still has overlay %q: delete it first", name, overlay.Name)
		}
	}
	for _, stored := range transaction.Tokens {
		if stored.Token.Tenant == name {
			transaction.removeToken(stored.Token, false)
			if maxWriteCount -= 2; maxWriteCount < 1+revocationWriteCount {
				return nil, nil
			}
		}
	}
	transaction.setRecord(tenantKey+name, nil)
	return transaction.storeRevocation(&ovgatev1.SessionRevocation{Tenant: name}), nil
}
