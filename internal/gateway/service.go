package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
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
	return &http.Server{
		Handler:           http.MaxBytesHandler(mux, 64<<10),
		TLSConfig:         inc.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_CONTROL),
		ReadHeaderTimeout: 10 * time.Second,
		MaxHeaderBytes:    8 << 10,
		IdleTimeout:       time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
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
			matches(filter.User, request.User) && matches(filter.Vm, request.Targets[0].Name)
	}, nil
}

// ListSessions implements GatewayService.
func (inc *incarnation) ListSessions(_ context.Context, request *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	filter, err := newSessionFilter(request)
	if err != nil {
		return nil, err
	}
	response := &ovgatev1.ListSessionsResponse{}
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

// DeleteSession implements GatewayService.
func (inc *incarnation) DeleteSession(_ context.Context, request *ovgatev1.DeleteSessionRequest) (*ovgatev1.DeleteSessionResponse, error) {
	filter, err := newSessionFilter(&ovgatev1.ListSessionsRequest{Id: request.Id, Tenant: request.Tenant})
	if err != nil {
		return nil, err
	}
	for _, eventLoop := range inc.loops {
		if request.Id != "" && eventLoop.ResetSessions(filter, "an administrator deleted the session", false) > 0 {
			return &ovgatev1.DeleteSessionResponse{}, nil
		}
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
