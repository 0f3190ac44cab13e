package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func (inc *incarnation) newClusterServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle(ovgatev1connect.NewGatewayServiceHandler(inc, connect.WithCompression("gzip", nil, nil)))
	server := &http.Server{
		Handler:           http.MaxBytesHandler(mux, 64<<10),
		TLSConfig:         inc.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_CONTROL),
		ReadHeaderTimeout: 10 * time.Second,
		MaxHeaderBytes:    8 << 10,
		IdleTimeout:       time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	inc.acceptTransferStreams(server)
	return server
}

// newSessionFilter selects the sessions that match every non-empty field of filter, except stalled.
func newSessionFilter(filter *ovgatev1.ListSessionsRequest) (func(*loop.Request) bool, error) {
	id, err := strconv.ParseUint(filter.Id, 16, 64)
	if err != nil && filter.Id != "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("session ID %q is not 16 hexadecimal digits", filter.Id))
	}
	matches := func(expected, actual string) bool { return expected == "" || expected == actual }
	return func(request *loop.Request) bool {
		return (filter.Id == "" || id == request.ID) && matches(filter.Tenant, request.Tenant) &&
			matches(filter.User, request.User) && (filter.Vm == "" || strings.EqualFold(filter.Vm, request.Targets[0].Name))
	}, nil
}

// ListSessions implements GatewayService.
func (inc *incarnation) ListSessions(_ context.Context, request *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	filter, err := newSessionFilter(request)
	if err != nil {
		return nil, err
	}
	response := &ovgatev1.ListSessionsResponse{ArrivalCount: inc.getTransferStatus().arrivalCount}
	if filter, response.NextPageToken, err = inc.restrictToPage(request, filter); err != nil {
		return nil, err
	}
	for _, eventLoop := range inc.loops {
		for _, session := range eventLoop.ListSessions(filter) {
			if !request.Stalled || session.StallReason != "" {
				session.Gateway = inc.registration.Name
				response.Sessions = append(response.Sessions, session)
			}
		}
	}
	return response, nil
}

// DeleteSession implements GatewayService. It fails with connect.CodeAborted for a session that is on its way to or from another gateway.
func (inc *incarnation) DeleteSession(_ context.Context, request *ovgatev1.DeleteSessionRequest) (*ovgatev1.DeleteSessionResponse, error) {
	filter, err := newSessionFilter(&ovgatev1.ListSessionsRequest{Id: request.Id, Tenant: request.Tenant})
	if err != nil {
		return nil, err
	}
	if request.Id == "" {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the session ID is empty"))
	}
	for _, eventLoop := range inc.loops {
		if len(eventLoop.ListSessions(filter)) == 0 {
			continue
		}
		if eventLoop.ResetSessions(filter, "an administrator deleted the session", false) == 0 {
			return nil, connect.NewError(connect.CodeAborted, fmt.Errorf("session %q is being transferred", request.Id))
		}
		return &ovgatev1.DeleteSessionResponse{}, nil
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("session %q does not exist", request.Id))
}

// CountHostRoutes implements GatewayService.
func (inc *incarnation) CountHostRoutes(_ context.Context, request *ovgatev1.CountHostRoutesRequest) (*ovgatev1.CountHostRoutesResponse, error) {
	response := &ovgatev1.CountHostRoutesResponse{}
	inc.locations.updateTable(func(table *locator.Table, _ time.Duration) {
		response.VmCount = uint32(table.CountRoutes(request.Host))
	})
	return response, nil
}

// GetLoad implements GatewayService.
func (inc *incarnation) GetLoad(context.Context, *ovgatev1.GetLoadRequest) (*ovgatev1.GetLoadResponse, error) {
	// Without pending transfers in the status, a later count includes their results.
	transfers := inc.describeTransfers()
	transfers.Blocker = cmp.Or(transfers.Blocker, inc.findOldNodes())
	return &ovgatev1.GetLoadResponse{Incarnation: uint64(inc.id), SessionCount: uint32(inc.gate.getStatus().sessionCount), TransferStatus: transfers}, nil
}

// TransferSessions implements GatewayService.
func (inc *incarnation) TransferSessions(_ context.Context, request *ovgatev1.TransferSessionsRequest) (*ovgatev1.TransferSessionsResponse, error) {
	if err := inc.startRebalancing(request.Quotas); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &ovgatev1.TransferSessionsResponse{}, nil
}
