// Package admin implements AdminService. Every call is linearizable at any control node: it starts
// with a quorum round, and a write returns after its commit.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/idtoken"
	"github.com/ovgate/ovgate/internal/control/mirror"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
)

// allowances holds, by role, the limits of one operator token, or of all of a tenant's tokens with that
// role. So no member can keep the tenant's admin from deleting its token.
var allowances = map[string]admission.Allowance{
	directory.RoleMember: {RequestBytes: 64 << 10, TotalBytes: 512 << 10, RequestCount: 8, TransferTimeout: 30 * time.Second},
	directory.RoleAdmin:  {RequestBytes: 4 << 20, TotalBytes: 8 << 20, RequestCount: 8, TransferTimeout: time.Minute},
	// An operator's request may import several hundred thousand VMs.
	directory.RoleOperator: {RequestBytes: 128 << 20, TotalBytes: 256 << 20, RequestCount: 256, TransferTimeout: 30 * time.Minute},
}

// requiredRoles holds the least role for each procedure that is not reserved to operators.
var requiredRoles = map[string]string{
	ovgatev1connect.AdminServiceGetIdentityProcedure:           directory.RoleMember,
	ovgatev1connect.AdminServiceListTenantsProcedure:           directory.RoleMember,
	ovgatev1connect.AdminServiceListOverlaysProcedure:          directory.RoleMember,
	ovgatev1connect.AdminServiceListSessionsProcedure:          directory.RoleMember,
	ovgatev1connect.AdminServiceListMigrationsProcedure:        directory.RoleMember,
	ovgatev1connect.AdminServiceCheckHostPathProcedure:         directory.RoleMember,
	ovgatev1connect.AdminServiceListVMsProcedure:               directory.RoleMember,
	ovgatev1connect.AdminServiceListServicesProcedure:          directory.RoleMember,
	ovgatev1connect.AdminServiceUpdateTenantProcedure:          directory.RoleAdmin,
	ovgatev1connect.AdminServiceCreateOverlayProcedure:         directory.RoleAdmin,
	ovgatev1connect.AdminServiceDeleteOverlayProcedure:         directory.RoleAdmin,
	ovgatev1connect.AdminServiceCreateTokenProcedure:           directory.RoleAdmin,
	ovgatev1connect.AdminServiceListTokensProcedure:            directory.RoleAdmin,
	ovgatev1connect.AdminServiceDeleteTokenProcedure:           directory.RoleAdmin,
	ovgatev1connect.AdminServiceRevokeUserProcedure:            directory.RoleAdmin,
	ovgatev1connect.AdminServiceGetUsageProcedure:              directory.RoleAdmin,
	ovgatev1connect.AdminServiceDeleteVMsProcedure:             directory.RoleAdmin,
	ovgatev1connect.AdminServiceCreateServiceProcedure:         directory.RoleAdmin,
	ovgatev1connect.AdminServiceUpdateServiceBackendsProcedure: directory.RoleAdmin,
	ovgatev1connect.AdminServicePublishServiceProcedure:        directory.RoleAdmin,
	ovgatev1connect.AdminServiceUnpublishServiceProcedure:      directory.RoleAdmin,
	ovgatev1connect.AdminServiceDeleteServiceProcedure:         directory.RoleAdmin,
	ovgatev1connect.AdminServiceDeleteSessionProcedure:         directory.RoleAdmin,
}

// Server holds the dependencies of AdminService.
type Server struct {
	Mirror        *mirror.Mirror
	Fleet         *broker.Fleet
	IngressRanges []netip.Prefix
	Sign          directory.SignFunc
	// GetAuthorityPin returns the digest of the CA that new tokens name.
	GetAuthorityPin func() string
	// CheckControlRemoval refuses a removal that would stop the control plane. Its result belongs in the removal's transaction.
	CheckControlRemoval func(context.Context, *ovgatev1.RemoveNodeRequest) (checkMajority func(*directory.State) error, err error)
	PublicationPolicy   directory.PublicationPolicy
	// GetReleaseTime returns the end of a dead incarnation's quarantine.
	GetReleaseTime func(model.IncarnationID) time.Time
	// ListRetainers returns the gateways whose transferred sessions have, or may have, each ingress address.
	ListRetainers func() map[netip.Addr][]string
	// KnowsAllGateways reports whether the store has every running incarnation.
	KnowsAllGateways func() bool
	// WaitForHostReports precedes the allocation of a VNI or an address.
	WaitForHostReports func(context.Context) (unreportedHosts []string)
	// ListUnreportedHosts does not wait.
	ListUnreportedHosts func() []string
	// GatewayClient reaches GatewayService over mutual TLS.
	GatewayClient *http.Client
	// Mesh sends the queries whose replies reach RebootQueries.
	Mesh          *mesh.Mesh
	RebootQueries *RebootQueries
	Inventory     *Inventory
	// GetCA returns the cluster's CA certificates.
	GetCA    func() []byte
	Logger   *slog.Logger
	AuditLog *audit.Log

	issuerPacer idtoken.FetchPacer
}

// NewHandler returns the service's path and handler. The handler authorizes a request before it reads the body.
func (server *Server) NewHandler(options ...connect.HandlerOption) (string, http.Handler) {
	path, handler := ovgatev1connect.NewAdminServiceHandler(server, append(options, connect.WithInterceptors(connect.UnaryInterceptorFunc(server.interceptCall)))...)
	var budgets admission.Budgets
	errorWriter, limiter := connect.NewErrorWriter(), newRequestLimiter()
	return path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		presented, err := server.authorizeRequest(request)
		caller := presented.caller
		if err == nil {
			var delay time.Duration
			delay, err = limiter.admitRequest(caller, time.Now())
			time.Sleep(delay)
		}
		if err == nil {
			request = request.WithContext(presented.addToContext(request.Context()))
			err = budgets.ServeRequest(writer, request, describeBudget(caller), allowances[caller.Role], handler)
		}
		if err != nil {
			_ = errorWriter.Write(writer, request, err) // It fails only if the client has gone.
		}
	})
}

func describeBudget(caller directory.Caller) string {
	if caller.Role == directory.RoleOperator {
		return "token " + caller.Name
	}
	return fmt.Sprintf("the %s tokens of tenant %q", caller.Role, caller.Tenant)
}

// readTenant calls read with the tenant to which the request is limited, or "" for all tenants.
func (server *Server) readTenant(ctx context.Context, requested string, read func(state *directory.State, tenant string)) error {
	tenant, err := getCaller(ctx).SelectTenant(requested)
	if err != nil {
		return err
	}
	server.Mirror.Read(func(state *directory.State) {
		if err = checkCaller(ctx, state); err == nil && tenant != "" {
			err = state.CheckTenant(tenant)
		}
		if err == nil {
			read(state, tenant)
		}
	})
	return err
}

type tenantObject interface {
	GetTenant() string
	GetName() string
}

func sortByTenantAndName[Object tenantObject](objects []Object) {
	slices.SortFunc(objects, func(a, b Object) int {
		return cmp.Or(cmp.Compare(a.GetTenant(), b.GetTenant()), cmp.Compare(a.GetName(), b.GetName()))
	})
}
