package admin

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	gatewayCallTimeout = 5 * time.Second
	// stopWait covers the hosts' confirmations of a new verdict.
	stopWait = time.Second
	// minGatewayPageSize keeps the pages large if one gateway has most of the selected sessions.
	minGatewayPageSize = 256
)

var sessionIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// callGateways calls every live incarnation of the named gateway, or of all, concurrently. It
// returns the sorted names of those for which call failed.
func (server *Server) callGateways(ctx context.Context, name string, call func(ctx context.Context, name string, client ovgatev1connect.GatewayServiceClient) error) (failed []string) {
	ctx, cancel := context.WithTimeout(ctx, gatewayCallTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	server.Mirror.Read(func(state *directory.State) {
		for _, record := range state.Gateways {
			registration := record.Registration
			if record.Verdict != nil || !directory.MatchesFilter(name, registration.Name) {
				continue
			}
			group.Go(func() {
				client := ovgatev1connect.NewGatewayServiceClient(server.GatewayClient, "https://"+registration.Endpoint, connect.WithAcceptCompression("gzip", nil, nil))
				if err := call(ctx, registration.Name, client); err != nil {
					server.Logger.Warn("gateway did not answer", "gateway", registration.Name, "error", err)
					mutex.Lock()
					defer mutex.Unlock()
					failed = append(failed, registration.Name)
				}
			})
		}
	})
	group.Wait()
	slices.Sort(failed)
	return slices.Compact(failed)
}

// addRelayingGateways returns the sorted union of failed and the gateways that match name and may relay despite a verdict.
func (server *Server) addRelayingGateways(ctx context.Context, name string, failed []string) []string {
	ctx, cancel := context.WithTimeout(ctx, stopWait)
	defer cancel()
	for {
		var relaying []string
		server.Mirror.Read(func(state *directory.State) { relaying = state.ListRelayingGateways(name) })
		if len(relaying) == 0 || !wait.Sleep(ctx, drainPollInterval) {
			return slices.Compact(slices.Sorted(slices.Values(append(relaying, failed...))))
		}
	}
}

// ListSessions implements AdminService.
func (server *Server) ListSessions(ctx context.Context, request *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	filter := proto.CloneOf(request)
	if err := server.readTenant(ctx, request.Tenant, func(_ *directory.State, tenant string) { filter.Tenant = tenant }); err != nil {
		return nil, err
	}
	if filter.User != "" && filter.Tenant == "" {
		return nil, directory.NewError(connect.CodeInvalidArgument, "user %.80q needs its tenant, since other tenants may have a user of that name: select one with --tenant", filter.User)
	}
	if filter.PageToken != "" && !sessionIDPattern.MatchString(filter.PageToken) {
		return nil, newPageTokenError(filter.PageToken)
	}
	filter.PageSize = server.dividePageSize(request.PageSize, request.Gateway)
	response := &ovgatev1.ListSessionsResponse{}
	var mutex sync.Mutex
	response.UnreachableGateways = server.callGateways(ctx, request.Gateway, func(ctx context.Context, _ string, client ovgatev1connect.GatewayServiceClient) error {
		part, err := client.ListSessions(ctx, filter)
		mutex.Lock()
		defer mutex.Unlock()
		response.Sessions = append(response.Sessions, part.GetSessions()...)
		if token := part.GetNextPageToken(); token != "" {
			response.NextPageToken = min(token, cmp.Or(response.NextPageToken, token))
		}
		return err
	})
	response.UnreachableGateways = server.addRelayingGateways(ctx, request.Gateway, response.UnreachableGateways)
	cutSessionPage(request, response)
	// A successor at a dead incarnation's endpoint answers for both until the verdict.
	slices.SortFunc(response.Sessions, func(a, b *ovgatev1.Session) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Vm, b.Vm), cmp.Compare(a.Id, b.Id))
	})
	response.Sessions = slices.CompactFunc(response.Sessions, func(a, b *ovgatev1.Session) bool { return a.Id == b.Id })
	return response, nil
}

// dividePageSize returns each gateway's share of a page.
func (server *Server) dividePageSize(pageSize uint32, gatewayName string) uint32 {
	var gatewayCount uint32
	server.Mirror.Read(func(state *directory.State) {
		for _, record := range state.Gateways {
			if record.Verdict == nil && directory.MatchesFilter(gatewayName, record.Registration.Name) {
				gatewayCount++
			}
		}
	})
	return max(pageSize/max(gatewayCount, 1), min(pageSize, minGatewayPageSize))
}

// cutSessionPage leaves a range of IDs in response for which every gateway has listed all its sessions. So a
// session is on one page, even if it changes its gateway. A gateway of 19bcf43 lists all its sessions for each page.
func cutSessionPage(request *ovgatev1.ListSessionsRequest, response *ovgatev1.ListSessionsResponse) {
	sessions := slices.DeleteFunc(response.Sessions, func(session *ovgatev1.Session) bool {
		return session.Id <= request.PageToken || (response.NextPageToken != "" && session.Id > response.NextPageToken)
	})
	if size := int(request.PageSize); size > 0 && len(sessions) > size {
		slices.SortFunc(sessions, func(a, b *ovgatev1.Session) int { return cmp.Compare(a.Id, b.Id) })
		sessions, response.NextPageToken = sessions[:size], sessions[size-1].Id
	}
	response.Sessions = sessions
}

// DeleteSession implements AdminService.
func (server *Server) DeleteSession(ctx context.Context, request *ovgatev1.DeleteSessionRequest) (*ovgatev1.DeleteSessionResponse, error) {
	if !sessionIDPattern.MatchString(request.Id) {
		return nil, directory.NewError(connect.CodeInvalidArgument, "session ID %.80q is not 16 hexadecimal digits", request.Id)
	}
	tenant, err := getCaller(ctx).SelectTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	var deleted atomic.Bool
	// The audit record needs the outcome, also if the client disconnects.
	failed := server.callGateways(context.WithoutCancel(ctx), "", func(ctx context.Context, _ string, client ovgatev1connect.GatewayServiceClient) error {
		_, err := client.DeleteSession(ctx, &ovgatev1.DeleteSessionRequest{Id: request.Id, Tenant: tenant})
		if err == nil {
			deleted.Store(true)
		} else if connect.CodeOf(err) == connect.CodeNotFound {
			return nil
		}
		return err
	})
	if !deleted.Load() {
		failed = server.addRelayingGateways(ctx, "", failed)
	}
	switch {
	case deleted.Load():
		server.newAuditLogger(ctx).Info("audit", "session", request.Id)
		return &ovgatev1.DeleteSessionResponse{}, nil
	case len(failed) > 0:
		server.newAuditLogger(ctx).Info("audit", "session", request.Id, audit.UnknownOutcome)
		return nil, directory.NewError(connect.CodeDeadlineExceeded, "session %s was not found, but these gateways did not answer: %s", request.Id, strings.Join(failed, ", "))
	}
	return nil, directory.NewError(connect.CodeNotFound, "session %s does not exist", request.Id)
}
