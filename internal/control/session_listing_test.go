package control

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
)

// fixedListingGateway ignores the filter of a listing.
type fixedListingGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
	sessions []*ovgatev1.Session
}

func (gateway *fixedListingGateway) ListSessions(context.Context, *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	return &ovgatev1.ListSessionsResponse{Sessions: gateway.sessions}, nil
}

func TestInvalidSessionFilterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	token, _ := cluster.createTenant(0, "red", "web", "admin")
	admin, oversized := cluster.newAdmin(0, token), strings.Repeat("0", 70_000)
	for description, filter := range map[string]*ovgatev1.ListSessionsRequest{
		"non-hexadecimal id": {Id: "xyz"}, "oversized id": {Id: oversized}, "oversized vm": {Vm: oversized}, "oversized user": {User: oversized},
	} {
		err := getError(admin.ListSessions(t.Context(), filter))
		if requireCode(t, description, err, connect.CodeInvalidArgument); err != nil && len(err.Error()) > 300 {
			t.Errorf("%s: the error has %d bytes, expected at most 300", description, len(err.Error()))
		}
	}
	requireSuccess(t, getError(admin.ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{Id: "0123456789ABCDEF", Vm: "Web", User: oversized[:256]})))
}

func TestRuleForAServiceListsItsSessions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	cluster.createTenant(0, "red", "web", "member")
	cluster.startGatewayWithService("gateway-0", &fixedListingGateway{sessions: []*ovgatev1.Session{
		{Id: "0000000000000001", Vm: "web", Port: 7, Service: "api"},
		{Id: "0000000000000002", Vm: "web", Port: 7, Service: "other"},
		{Id: "0000000000000003", Vm: "web", Port: 7},
		{Id: "0000000000000004", Vm: "web", Port: 8, Service: "api"},
	}})
	for rule, expected := range map[string][]string{"service/api:7": {"1"}, "service/*:7": {"1", "2"}, "web:7": {"1", "2", "3"}} {
		token, err := cluster.newOperator(0).CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "red", Role: "admin", Vms: []string{rule}})
		requireSuccess(t, err)
		response, err := cluster.newAdmin(0, token.Secret).ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{})
		requireSuccess(t, err)
		var ids []string
		for _, session := range response.Sessions {
			ids = append(ids, strings.TrimLeft(session.Id, "0"))
		}
		if !slices.Equal(ids, expected) {
			t.Errorf("the rule %s lists the sessions %v, expected %v", rule, ids, expected)
		}
	}
}
