package directory

import (
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func formatServiceKey(service *ovgatev1.Service) string {
	return serviceKey + service.Tenant + "/" + service.Name
}

// ResolveService returns the named service of tenant. An empty tenant matches every tenant.
func (state *State) ResolveService(tenant, name string) (*ovgatev1.Service, error) {
	return state.servicesByName.resolveName("service", tenant, name)
}

// GetBackend returns the VM that now has the given name in the service's overlay, or nil.
func (state *State) GetBackend(service *ovgatev1.Service, name string) *ovgatev1.StoredVM {
	if vms := state.vmsByName.listVMs(service.Tenant, name); len(vms) > 0 && state.Overlays[vms[0].Vni].Name == service.Overlay {
		return vms[0]
	}
	return nil
}

// DescribeService returns service without the backends that the caller may not see.
func (caller Caller) DescribeService(service *ovgatev1.Service) *ovgatev1.Service {
	described := proto.CloneOf(service)
	described.Backends = slices.DeleteFunc(described.Backends, func(name string) bool { return !caller.AllowsVM(name) })
	return described
}

// ValidatePort checks a TCP port number.
func ValidatePort(port uint32) error {
	if port == 0 || port > math.MaxUint16 {
		return NewError(connect.CodeInvalidArgument, "port is %d, expected 1 to %d", port, math.MaxUint16)
	}
	return nil
}

// CreateService adds a service to an overlay of tenant. An empty tenant matches every tenant.
func (transaction *Transaction) CreateService(tenant string, request *ovgatev1.Service) (*ovgatev1.Service, error) {
	if err := ValidateName("service", request.GetName()); err != nil {
		return nil, err
	}
	if err := ValidatePort(request.Port); err != nil {
		return nil, err
	}
	overlay, err := transaction.ResolveOverlay(tenant, request.Overlay)
	if err != nil {
		return nil, err
	}
	if transaction.servicesByName[request.Name][overlay.Tenant] != nil {
		return nil, NewError(connect.CodeAlreadyExists, "service %q already exists in tenant %q", request.Name, overlay.Tenant)
	}
	service := &ovgatev1.Service{Name: request.Name, Tenant: overlay.Tenant, Overlay: overlay.Name, Port: request.Port}
	return transaction.setBackends(service, request.Backends, nil)
}

// UpdateBackends adds and then removes backends of a service. A repeated update changes nothing.
func (transaction *Transaction) UpdateBackends(tenant, name string, added, removed []string) (*ovgatev1.Service, error) {
	service, err := transaction.ResolveService(tenant, name)
	if err != nil {
		return nil, err
	}
	return transaction.setBackends(service, added, removed)
}

func (transaction *Transaction) setBackends(service *ovgatev1.Service, added, removed []string) (*ovgatev1.Service, error) {
	if count := max(len(added), len(removed)); count > maxListLength {
		return nil, NewError(connect.CodeInvalidArgument, "the request names %d backends, expected at most %d", count, maxListLength)
	}
	backends := slices.Clone(service.Backends)
	for _, name := range added {
		if transaction.GetBackend(service, name) == nil {
			return nil, NewError(connect.CodeNotFound, "VM %.80q does not exist in overlay %q", name, service.Overlay)
		}
		if !slices.Contains(backends, name) {
			backends = append(backends, name)
		}
	}
	backends = slices.DeleteFunc(backends, func(name string) bool { return slices.Contains(removed, name) })
	if len(backends) > maxListLength {
		return nil, NewError(connect.CodeInvalidArgument, "service %q would have %d backends, expected at most %d", service.Name, len(backends), maxListLength)
	}
	service = &ovgatev1.Service{Name: service.Name, Tenant: service.Tenant, Overlay: service.Overlay, Port: service.Port, Backends: backends, Publication: service.Publication}
	return service, transaction.setTenantRecord(formatServiceKey(service), &ovgatev1.Record{Body: &ovgatev1.Record_Service{Service: service}})
}

// DeleteService removes a service of tenant. Its open sessions continue.
func (transaction *Transaction) DeleteService(tenant, name string) error {
	service, err := transaction.ResolveService(tenant, name)
	if err == nil {
		transaction.releasePublicPort(service)
		transaction.setRecord(formatServiceKey(service), nil)
	}
	return err
}
