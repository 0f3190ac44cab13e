package runner

import (
	"context"
	"fmt"
	"net/netip"
	"os"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func checkPublicationSupport(definition *workload.Workload, machineCount int) error {
	if definition.HasPublishedKind() && (machineCount > 1 || os.Geteuid() != 0) {
		return &unsupportedError{"sessions.kinds[].ingress_type", "published needs root and a single machine"}
	}
	if definition.HasPublishedKind() && definition.ClientNetwork.RoundTripMs > 0 {
		return &unsupportedError{"client_network.round_trip_ms", "it cannot delay the sessions of published services"}
	}
	return nil
}

// countPublicListeners returns an upper bound on the published services: an overlay has at most one pool that is not full.
func countPublicListeners(definition *workload.Workload) int {
	if !definition.HasPublishedKind() {
		return 0
	}
	fleet := definition.Fleet
	return min(fleet.VMCount, fleet.VMCount/definition.Sessions.LoadBalancerPoolSize+fleet.OverlayCount+len(definition.Skew.HotVMs))
}

func (r *run) configurePublication(config *cluster.Config) {
	if count := countPublicListeners(r.workload); count > 0 {
		config.PublishesServices = true
		config.ControlFlags = append(config.ControlFlags, fmt.Sprint("--tenant-public-ports=", count))
		config.GatewayFlags = append(config.GatewayFlags, fmt.Sprint("--public-listeners=", count))
	}
}

// publishService enables no health checks, because the guests would record each as a session.
func (r *run) publishService(ctx context.Context, tenant, name string) error {
	_, err := callAdmin(ctx, adminTimeout, r.cluster.Admin().PublishService, &ovgatev1.PublishServiceRequest{
		Name: name, Tenant: tenant, Publication: &ovgatev1.Publication{ProxyProtocol: true},
	})
	return err
}

func (r *run) describePublicNetwork() traffic.PublicNetwork {
	network := traffic.PublicNetwork{Zone: cluster.DNSZone, GatewayNames: map[netip.Addr]string{}}
	for _, name := range append(r.cluster.Names(cluster.RoleControl), r.cluster.Names(cluster.RoleGateway)...) {
		node, _ := r.cluster.GetNode(name) // The cluster has listed the name.
		if node.Role == cluster.RoleControl {
			network.NameServers = append(network.NameServers, netip.AddrPortFrom(node.Address, cluster.DNSPort).String())
			continue
		}
		for index := range cluster.MaxGatewayProcessCount {
			network.GatewayNames[r.cluster.GetPublicAddress(node, index)] = name
		}
	}
	return network
}
