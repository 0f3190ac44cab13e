package directory

import (
	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// CreateTenant adds a tenant.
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
	transaction.setRecord(tenantKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: &ovgatev1.Tenant{Name: name}}})
	return nil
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

// DeleteTenant removes a tenant without overlays, and its tokens. It makes at most maxWriteCount
// writes, and the caller repeats it until done. The tenant goes last, so that no token outlives it.
func (transaction *Transaction) DeleteTenant(name string, maxWriteCount int) (done bool, err error) {
	if err := transaction.CheckTenant(name); err != nil {
		return false, err
	}
	for _, overlay := range transaction.Overlays {
		if overlay.Tenant == name {
			return false, NewError(connect.CodeFailedPrecondition, "tenant %q still has overlay %q: delete it first", name, overlay.Name)
		}
	}
	for tokenName, stored := range transaction.Tokens {
		if stored.Token.Tenant == name {
			transaction.setRecord(tokenKey+tokenName, nil)
			if maxWriteCount--; maxWriteCount == 0 {
				return false, nil
			}
		}
	}
	transaction.setRecord(tenantKey+name, nil)
	return true, nil
}
