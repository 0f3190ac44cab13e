package admin

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// ListGateways implements AdminService.
func (server *Server) ListGateways(ctx context.Context, _ *ovgatev1.ListGatewaysRequest) (*ovgatev1.ListGatewaysResponse, error) {
	response := &ovgatev1.ListGatewaysResponse{Incomplete: !server.KnowsAllGateways()}
	var gateways []broker.Gateway
	server.Mirror.Read(func(state *directory.State) {
		gateways = server.Fleet.ListGateways(state)
		response.RelayingGateways = state.ListRelayingGateways("")
		newest := map[string]*ovgatev1.StoredGateway{}
		for _, record := range state.Gateways {
			if name := record.Registration.Name; record.Generation > newest[name].GetGeneration() {
				newest[name] = record
			}
		}
		for _, gateway := range gateways {
			delete(newest, gateway.Record.Registration.Name)
		}
		for _, record := range newest {
			gateways = append(gateways, broker.Gateway{Record: record})
		}
	})
	slices.SortFunc(gateways, func(a, b broker.Gateway) int {
		return cmp.Or(cmp.Compare(a.Record.Registration.Name, b.Record.Registration.Name), cmp.Compare(a.Record.Generation, b.Record.Generation))
	})
	now := time.Now()
	setUnheardCount(ctx, countUnheardGateways(gateways, now))
	for _, gateway := range gateways {
		registration, report := gateway.Record.Registration, gateway.Report
		row := &ovgatev1.Gateway{
			Name: registration.Name, Incarnation: model.IncarnationID(registration.Incarnation).String(), Version: registration.Version, Zone: registration.Zone,
			IngressAddress: registration.IngressAddress, PublicAddress: registration.PublicAddress, ClientEndpoint: registration.ClientEndpoint,
			State: gateway.GetState(now), Reason: string(gateway.CheckAvailability(now)),
			SessionCount: report.GetSessionCount(), SessionCapacity: report.GetSessionCapacity(), StalledSessionCount: report.GetStalledSessionCount(),
			FeedLagMs: report.GetFeedLagMs(), HeardHostCount: uint32(len(gateway.HeardHosts)), TransferStatus: report.GetTransferStatus(),
			DegradedReason: report.GetDegradedReason(),
		}
		if row.Reason == "" && gateway.IsDegraded() {
			row.Reason = "degraded"
		}
		if gateway.Record.Released {
			row.IngressAddress = ""
		}
		response.Gateways = append(response.Gateways, row)
	}
	return response, nil
}

// ListLeases implements AdminService.
func (server *Server) ListLeases(context.Context, *ovgatev1.ListLeasesRequest) (*ovgatev1.ListLeasesResponse, error) {
	var records []*ovgatev1.StoredGateway
	server.Mirror.Read(func(state *directory.State) { records = slices.Collect(maps.Values(state.Gateways)) })
	response, retainers := &ovgatev1.ListLeasesResponse{}, server.ListRetainers()
	withoutRecord := maps.Clone(retainers)
	for _, record := range records {
		if record.Released {
			continue
		}
		incarnation := model.IncarnationID(record.Registration.Incarnation)
		lease := &ovgatev1.Lease{Address: record.Registration.IngressAddress, Gateway: record.Registration.Name, Incarnation: incarnation.String()}
		address := netip.MustParseAddr(lease.Address)
		delete(withoutRecord, address)
		if lease.RetainedBy = retainers[address]; record.Verdict != nil && len(lease.RetainedBy) == 0 {
			lease.ReusableAt = timestamppb.New(server.GetReleaseTime(incarnation))
		}
		response.Leases = append(response.Leases, lease)
	}
	for address, names := range withoutRecord {
		response.Leases = append(response.Leases, &ovgatev1.Lease{Address: address.String(), RetainedBy: names})
	}
	slices.SortFunc(response.Leases, func(a, b *ovgatev1.Lease) int {
		return netip.MustParseAddr(a.Address).Compare(netip.MustParseAddr(b.Address))
	})
	return response, nil
}

// ListHosts implements AdminService.
func (server *Server) ListHosts(ctx context.Context, request *ovgatev1.ListHostsRequest) (*ovgatev1.ListHostsResponse, error) {
	hosts := map[string]*ovgatev1.Host{}
	var gateways []broker.Gateway
	server.Mirror.Read(func(state *directory.State) {
		gateways = server.Fleet.ListGateways(state)
		for name, node := range state.Hosts {
			hosts[name] = &ovgatev1.Host{Name: name, Endpoint: node.Registration.Endpoint, Version: node.Registration.Version, Zone: node.Registration.Zone}
		}
		for _, vm := range state.VMs {
			if host := hosts[vm.Location.Host]; host != nil {
				host.VmCount++
			}
		}
	})
	now := time.Now()
	setUnheardCount(ctx, countUnheardGateways(gateways, now))
	for _, gateway := range gateways {
		reason := gateway.CheckAvailability(now)
		if reason == broker.ReasonNoReport {
			continue
		}
		for name := range gateway.HeardHosts {
			if host := hosts[name]; host != nil {
				host.GatewayCount++
				if reason != "" {
					host.UnreadyGatewayCount++
				}
			}
		}
	}
	page, nextToken, err := selectPage(request, slices.Collect(maps.Values(hosts)), func(host *ovgatev1.Host) pageKey { return pageKey{name: host.Name} })
	return &ovgatev1.ListHostsResponse{Hosts: page, NextPageToken: nextToken}, err
}
