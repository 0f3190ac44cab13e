package gateway

import (
	"context"
	"net/netip"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// ProbeHost implements GatewayService. A host that this gateway does not know gives no answer.
func (inc *incarnation) ProbeHost(_ context.Context, request *ovgatev1.ProbeHostRequest) (*ovgatev1.ProbeHostResponse, error) {
	response := &ovgatev1.ProbeHostResponse{}
	if endpoint, err := netip.ParseAddrPort(request.Endpoint); err == nil && inc.IsHostEndpoint(endpoint) {
		response.RoundTripUs = uint64(inc.loops[0].MeasureRoundTrip(endpoint).Microseconds())
	}
	return response, nil
}

// ListVMMigrations implements GatewayService.
func (inc *incarnation) ListVMMigrations(_ context.Context, request *ovgatev1.ListVMMigrationsRequest) (*ovgatev1.ListVMMigrationsResponse, error) {
	vm, err := model.DecodeVMID(request.VmId)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	response := &ovgatev1.ListVMMigrationsResponse{}
	for _, eventLoop := range inc.loops {
		response.Migrations = append(response.Migrations, eventLoop.ListMigrations(vm)...)
	}
	return response, nil
}
