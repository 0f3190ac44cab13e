package admin

import (
	"cmp"
	"context"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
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
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	gatewayCallTimeout = 5 * time.Second
	// stopWait covers the hosts' confirmations of a new verdict.
	stopWait = time.Second
	// maxListingRoundCount bounds the search for sessions that move while the gateways are asked.
	maxListingRoundCount = 3
	deletionRetryDelay   = 50 * time.Millisecond
	// minGatewayPageSize keeps the pages large if one gateway has most of the selected sessions.
	minGatewayPageSize = 256
	// maxSearchPageSize bounds a gateway's answer while no session is visible to the caller.
	maxSearchPageSize = 1 << 14
	// tenantLookupTimeout bounds the delay of a deletion by a gateway that does not answer.
	tenantLookupTimeout = time.Second
)

var sessionIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

type gatewayFilter func(*ovgatev1.Registration) bool

type gatewayCall func(context.Context, *ovgatev1.Registration, ovgatev1connect.GatewayServiceClient) error

// selectGateways selects the incarnations of the named gateway, or all if name is empty.
func selectGateways(name string) gatewayFilter {
	return func(registration *ovgatev1.Registration) bool {
		return directory.MatchesFilter(name, registration.Name)
	}
}

// callGateways calls every live incarnation that matches, concurrently. It returns the sorted names of those for which call failed.
func (server *Server) callGateways(ctx context.Context, matches gatewayFilter, call gatewayCall) (failed []string) {
	ctx, cancel := context.WithTimeout(ctx, gatewayCallTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	server.Mirror.Read(func(state *directory.State) {
		for _, record := range state.Gateways {
			registration := record.Registration
			if record.Verdict != nil || !matches(registration) {
				continue
			}
			group.Go(func() {
				client := ovgatev1connect.NewGatewayServiceClient(server.GatewayClient, "https://"+registration.Endpoint, connect.WithAcceptCompression("gzip", nil, nil))
				if err := call(ctx, registration, client); err != nil {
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

// ListSessions implements AdminService. A member sees the sessions of its user, or of its token if that names no user.
func (server *Server) ListSessions(ctx context.Context, request *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	if err := validateSessionFilter(request); err != nil {
		return nil, err
	}
	filter := proto.CloneOf(request)
	if err := server.readTenant(ctx, request.Tenant, func(_ *directory.State, tenant string) { filter.Tenant = tenant }); err != nil {
		return nil, err
	}
	caller := getCaller(ctx)
	if caller.Role == directory.RoleMember {
		if !directory.MatchesFilter(filter.User, caller.User) {
			return nil, caller.RequireRole(directory.RoleAdmin)
		}
		filter.User = caller.User
	}
	if filter.User != "" && filter.Tenant == "" {
		return nil, directory.NewError(connect.CodeInvalidArgument, "user %.80q needs its tenant, since other tenants may have a user of that name: select one with --tenant", filter.User)
	}
	if filter.PageToken != "" && !sessionIDPattern.MatchString(filter.PageToken) {
		return nil, newPageTokenError(filter.PageToken)
	}
	response := server.collectVisiblePage(ctx, filter, func(session *ovgatev1.Session) bool {
		if session.Token == caller.Name {
			return true
		}
		return (caller.Role != directory.RoleMember || caller.User != "") && (caller.Authorize(session.Vm, session.Port) == nil ||
			session.Service != "" && caller.Authorize(directory.ServicePrefix+session.Service, session.Port) == nil)
	})
	response.UnreachableGateways = server.addRelayingGateways(ctx, request.Gateway, response.UnreachableGateways)
	slices.SortFunc(response.Sessions, func(a, b *ovgatev1.Session) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Vm, b.Vm), cmp.Compare(a.Id, b.Id))
	})
	return response, nil
}

// collectVisiblePage modifies filter. The page's token is the ID of a session on it, so it reads on until one is visible.
func (server *Server) collectVisiblePage(ctx context.Context, filter *ovgatev1.ListSessionsRequest, isVisible func(*ovgatev1.Session) bool) *ovgatev1.ListSessionsResponse {
	pageSize := filter.PageSize
	filter.PageSize = server.dividePageSize(pageSize, filter.Gateway)
	for failed := []string(nil); ; {
		response := server.collectSessions(ctx, filter)
		failed = append(failed, response.UnreachableGateways...)
		// Both gateways list a session in transfer. A successor at a dead incarnation's endpoint answers for both until the verdict.
		slices.SortFunc(response.Sessions, func(a, b *ovgatev1.Session) int {
			return cmp.Or(cmp.Compare(a.Id, b.Id), cmp.Compare(b.TransferCount, a.TransferCount))
		})
		response.Sessions = slices.CompactFunc(response.Sessions, func(a, b *ovgatev1.Session) bool { return a.Id == b.Id })
		response.Sessions = slices.DeleteFunc(response.Sessions, func(session *ovgatev1.Session) bool { return !isVisible(session) })
		cutSessionPage(&ovgatev1.ListSessionsRequest{PageSize: pageSize, PageToken: filter.PageToken}, response)
		switch response.UnreachableGateways = failed; {
		case response.NextPageToken == "":
			return response
		case len(response.Sessions) > 0:
			response.NextPageToken = response.Sessions[len(response.Sessions)-1].Id
			return response
		}
		// A gateway visits all its sessions for each page, so the pages grow.
		filter.PageToken, filter.PageSize = response.NextPageToken, max(minGatewayPageSize, min(filter.PageSize, maxSearchPageSize/4)*4)
	}
}

// validateSessionFilter refuses the values that a gateway would, since its refusal counts as a missing answer.
func validateSessionFilter(filter *ovgatev1.ListSessionsRequest) (err error) {
	if _, err := strconv.ParseUint(filter.Id, 16, 64); filter.Id != "" && (err != nil || len(filter.Id) > 16) {
		return newSessionIDError(filter.Id)
	}
	if filter.Vm != "" {
		err = directory.ValidateName("VM", filter.Vm)
	}
	return cmp.Or(err, directory.ValidateUserLength(filter.User))
}

func newSessionIDError(id string) error {
	return directory.NewError(connect.CodeInvalidArgument, "session ID %.80q is not 16 hexadecimal digits", id)
}

// collectSessions returns the gateways' listings, with duplicates. The gateways answer at different times, so a
// session can arrive at one that has answered, and leave one that has not. A gateway at which any has arrived
// is therefore asked again. To be missed, a session must move during each of maxListingRoundCount rounds.
func (server *Server) collectSessions(ctx context.Context, filter *ovgatev1.ListSessionsRequest) *ovgatev1.ListSessionsResponse {
	var (
		mutex         sync.Mutex
		sessions      []*ovgatev1.Session
		failed        []string
		nextPageToken string
	)
	arrivalCounts := map[model.IncarnationID]uint64{}
	matches := selectGateways(filter.Gateway)
	for round, isComplete := 0, false; round < maxListingRoundCount && !isComplete; round++ {
		isComplete = true
		failed = append(failed, server.callGateways(ctx, func(registration *ovgatev1.Registration) bool {
			return matches(registration) && (round == 0 || (registration.AdoptsSessions && !slices.Contains(failed, registration.Name)))
		}, func(ctx context.Context, registration *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
			if round > 0 {
				load, err := client.GetLoad(ctx, &ovgatev1.GetLoadRequest{})
				mutex.Lock()
				isUnchanged := load.GetTransferStatus().GetArrivalCount() == arrivalCounts[getIncarnation(registration)]
				mutex.Unlock()
				if err != nil || isUnchanged {
					return err
				}
			}
			part, err := client.ListSessions(ctx, filter)
			mutex.Lock()
			defer mutex.Unlock()
			sessions, arrivalCounts[getIncarnation(registration)], isComplete = append(sessions, part.GetSessions()...), part.GetArrivalCount(), false
			if token := part.GetNextPageToken(); token != "" {
				nextPageToken = min(token, cmp.Or(nextPageToken, token))
			}
			return err
		})...)
	}
	return &ovgatev1.ListSessionsResponse{Sessions: sessions, UnreachableGateways: failed, NextPageToken: nextPageToken}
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
		return nil, newSessionIDError(request.Id)
	}
	tenant, err := getCaller(ctx).SelectTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	id, _ := strconv.ParseUint(request.Id, 16, 64) // It matches sessionIDPattern.
	auditedTenant := tenant
	if tenant == "" {
		auditedTenant = server.findSessionTenant(ctx, request.Id)
	}
	var revocation *ovgatev1.SessionRevocation
	if err := server.writeChange(ctx, func(transaction *directory.Transaction) (_ []audit.Record, err error) {
		revocation, err = transaction.RevokeSession(tenant, id)
		return []audit.Record{{slog.String("tenant", auditedTenant), slog.String("session", request.Id)}}, err
	}); err != nil {
		return nil, err
	}
	// A gateway of version 0.2.0 ignores the stored revocation, so this continues if the client disconnects.
	isDeleted, isInTransfer, failed := server.deleteAtGateways(context.WithoutCancel(ctx), &ovgatev1.DeleteSessionRequest{Id: request.Id, Tenant: tenant}, revocation)
	if !isDeleted {
		failed = server.addRelayingGateways(ctx, "", failed)
	}
	switch {
	case isDeleted:
		return &ovgatev1.DeleteSessionResponse{}, nil
	case len(failed) > 0:
		return nil, directory.NewError(connect.CodeDeadlineExceeded, "session %s was not found, but these gateways did not answer: %s", request.Id, strings.Join(failed, ", "))
	case isInTransfer:
		return nil, directory.NewError(connect.CodeAborted, "session %s has been between two gateways for %s, and has not ended yet", request.Id, gatewayCallTimeout)
	}
	return nil, directory.NewError(connect.CodeNotFound, "session %s does not exist", request.Id)
}

// findSessionTenant returns "" if no gateway lists the session in time.
func (server *Server) findSessionTenant(ctx context.Context, id string) string {
	ctx, cancel := context.WithTimeout(ctx, tenantLookupTimeout)
	defer cancel()
	for _, session := range server.collectSessions(ctx, &ovgatev1.ListSessionsRequest{Id: id}).Sessions {
		if session.Id == id {
			return session.Tenant
		}
	}
	return ""
}

// deleteAtGateways repeats request at every gateway while the session is in transfer. As in a listing, it can
// move between two answers, so it counts as absent only after maxListingRoundCount rounds in a row without it.
// A gateway that has revocation ends the session by itself, and reports that even if the session has gone.
func (server *Server) deleteAtGateways(ctx context.Context, request *ovgatev1.DeleteSessionRequest, revocation *ovgatev1.SessionRevocation) (isDeleted, isInTransfer bool, failed []string) {
	for absenceCount, startTime := 0, time.Now(); ; {
		var wasDeleted, wasSelected, wasInTransfer atomic.Bool
		failed = append(failed, server.callGateways(ctx, func(registration *ovgatev1.Registration) bool {
			return !slices.Contains(failed, registration.Name)
		}, func(ctx context.Context, _ *ovgatev1.Registration, client ovgatev1connect.GatewayServiceClient) error {
			switch _, err := client.DeleteSession(ctx, request); {
			case err == nil:
				wasDeleted.Store(true)
			case connect.CodeOf(err) == connect.CodeAborted:
				wasInTransfer.Store(true)
			case connect.CodeOf(err) != connect.CodeNotFound:
				return err
			}
			response, err := client.ApplyRevocations(ctx, &ovgatev1.ApplyRevocationsRequest{Revocation: revocation})
			if response.GetHasSelectedSession() {
				wasSelected.Store(true)
			}
			if connect.CodeOf(err) == connect.CodeUnimplemented {
				return nil
			}
			return err
		})...)
		if wasSelected.Load() && !wasInTransfer.Load() {
			wasDeleted.Store(true)
		}
		if absenceCount++; wasInTransfer.Load() {
			absenceCount = 0
		}
		if wasDeleted.Load() || absenceCount == maxListingRoundCount || (wasInTransfer.Load() && time.Since(startTime) >= gatewayCallTimeout) {
			return wasDeleted.Load(), wasInTransfer.Load(), failed
		}
		if wasInTransfer.Load() {
			time.Sleep(deletionRetryDelay)
		}
	}
}
