package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// listenerTimeout covers a gateway's change to another control node's feed.
	listenerTimeout      = 6 * time.Second
	listenerPollInterval = 20 * time.Millisecond
)

// PublishService implements AdminService.
func (server *Server) PublishService(ctx context.Context, request *ovgatev1.PublishServiceRequest) (*ovgatev1.PublishServiceResponse, error) {
	response := &ovgatev1.PublishServiceResponse{}
	if err := server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) (err error) {
		response.Service, err = transaction.PublishService(tenant, request.Name, request.Publication, server.PublicationPolicy)
		return err
	}); err != nil {
		return nil, err
	}
	return response, server.waitForListener(ctx, response.Service)
}

// waitForListener returns nil once a ready gateway serves the publication of service.
func (server *Server) waitForListener(ctx context.Context, service *ovgatev1.Service) error {
	ctx, cancel := context.WithTimeout(ctx, listenerTimeout)
	defer cancel()
	for publication := service.Publication; ; {
		var gateways []broker.Gateway
		var fence error
		server.Mirror.Read(func(state *directory.State) {
			gateways, fence = server.listPublicGateways(state), state.CheckFence(connect.CodeUnavailable)
		})
		if slices.ContainsFunc(gateways, func(gateway broker.Gateway) bool { return gateway.ExplainUnserved(publication) == "" }) {
			return nil
		}
		if fence != nil || !wait.Sleep(ctx, listenerPollInterval) {
			return directory.NewError(connect.CodeDeadlineExceeded, "service %q is not served: %s; its publication on port %d is stored, and takes effect later unless you unpublish it",
				service.Name, explainUnservedPort(service.Publication, gateways, fence), cmp.Or(publication.PublicPort, model.ServerNamePort))
		}
	}
}

// listPublicGateways returns the gateways that must listen on every public port, sorted by name.
func (server *Server) listPublicGateways(state *directory.State) []broker.Gateway {
	now := time.Now()
	gateways := slices.DeleteFunc(server.Fleet.ListGateways(state), func(gateway broker.Gateway) bool {
		// A gateway without spare capacity keeps its listeners.
		reason := gateway.CheckAvailability(now)
		return gateway.Record.Registration.PublicAddress == "" || reason != "" && reason != broker.ReasonNoCapacity && reason != broker.ReasonOverloaded
	})
	slices.SortFunc(gateways, func(a, b broker.Gateway) int {
		return cmp.Compare(a.Record.Registration.Name, b.Record.Registration.Name)
	})
	return gateways
}

// explainUnservedPort returns "" if publication is nil, or if gateways is not empty and all of them serve it.
// fence is the result of directory.State.CheckFence.
func explainUnservedPort(publication *ovgatev1.Publication, gateways []broker.Gateway, fence error) string {
	if publication == nil {
		return ""
	}
	if fence != nil {
		return directory.GetErrorMessage(fence)
	}
	if len(gateways) == 0 {
		return "no gateway with a public address is ready"
	}
	for _, gateway := range gateways {
		reason := gateway.ExplainUnserved(publication)
		if reason == "" {
			continue
		}
		registration := gateway.Record.Registration
		if limit := int(registration.PublicListenerLimit); limit != 0 && !gateway.IsListening(cmp.Or(publication.PublicPort, model.ServerNamePort)) && gateway.CountListeners() >= limit {
			return fmt.Sprintf("gateway %s is at its limit of %d services (--public-listeners)", registration.Name, limit)
		}
		return fmt.Sprintf("gateway %s %s", registration.Name, reason)
	}
	return ""
}

// UnpublishService implements AdminService.
func (server *Server) UnpublishService(ctx context.Context, request *ovgatev1.UnpublishServiceRequest) (*ovgatev1.UnpublishServiceResponse, error) {
	return &ovgatev1.UnpublishServiceResponse{}, server.writeTenant(ctx, request.Tenant, request.Name, func(transaction *directory.Transaction, tenant string) error {
		return transaction.UnpublishService(tenant, request.Name)
	})
}
