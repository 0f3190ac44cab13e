package control

import (
	"context"
	"fmt"
	"slices"
	"strconv"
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

// pagingGateway has sessions with the IDs 1 to sessionCount. Those of ownIDs belong to ownToken.
type pagingGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
	sessionCount uint64
	ownToken     string
	ownIDs       []string
}

func (gateway *pagingGateway) ListSessions(_ context.Context, request *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	response := &ovgatev1.ListSessionsResponse{}
	after, _ := strconv.ParseUint(request.PageToken, 16, 64)
	last := min(gateway.sessionCount, after+uint64(request.PageSize))
	for id := after + 1; id <= last; id++ {
		session := &ovgatev1.Session{Id: fmt.Sprintf("%016x", id), Tenant: "red", Token: "other"}
		if slices.Contains(gateway.ownIDs, session.Id) {
			session.Token = gateway.ownToken
		}
		response.Sessions = append(response.Sessions, session)
	}
	if last < gateway.sessionCount {
		response.NextPageToken = fmt.Sprintf("%016x", last)
	}
	return response, nil
}

func TestPageTokenNamesOnlyAVisibleSession(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	cluster.createTenant(0, "red", "web", "member")
	token, err := cluster.newOperator(0).CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "red"})
	requireSuccess(t, err)
	expected := []string{"0000000000000002", "0000000000000003", "0000000000000400"}
	cluster.startGatewayWithService("gateway-0", &pagingGateway{sessionCount: 2000, ownToken: token.Token.Name, ownIDs: expected})
	for _, pageSize := range []uint32{1, 2, 300} {
		var ids []string
		for request := (&ovgatev1.ListSessionsRequest{PageSize: pageSize}); ; {
			page, err := cluster.newAdmin(0, token.Secret).ListSessions(t.Context(), request)
			requireSuccess(t, err)
			for _, session := range page.Sessions {
				ids = append(ids, session.Id)
			}
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
			if !slices.Contains(expected, request.PageToken) || len(page.Sessions) > int(pageSize) {
				t.Fatalf("a page of size %d has %d sessions and the token %s, expected one of %s", pageSize, len(page.Sessions), request.PageToken, expected)
			}
		}
		if !slices.Equal(ids, expected) {
			t.Errorf("the pages of size %d list %s, expected %s", pageSize, ids, expected)
		}
	}
}
