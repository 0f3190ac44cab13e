package workloads

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/node"
)

// defectiveGateway is also the one that testdata/defects.yaml kills.
const defectiveGateway = "gateway-1"

// defect makes a cluster behave like a broken product. It acts at the daemons' boundaries, so it
// does not depend on their code.
type defect struct {
	hooks node.Hooks
	// damageCluster runs in the test's process, from the start of the ramp-up.
	damageCluster func(context.Context, *cluster.Cluster) error
	// expectedViolations are regular expressions, each of which must match a violation.
	expectedViolations []string
}

var defects = map[string]defect{
	"hang_after_migration": {
		hooks:              node.Hooks{WrapInterceptor: dropSegmentsIf(hasMigrated)},
		expectedViolations: []string{`^promise: phase \w+: stall_max_ms is \d`},
	},
	// The workload does not kill this gateway.
	"hang_until_the_end": {
		hooks: node.Hooks{WrapInterceptor: func(sender cluster.Node, injector tunnel.Interceptor) tunnel.Interceptor {
			return segmentFilter{injector, func(outer *tunnel.Header) bool { return sender.Name == cluster.GatewayName(0) && hasMigrated(outer) }}
		}},
		expectedViolations: []string{`^promise: wrong_bytes is`},
	},
	"refused_sessions": {
		damageCluster:      refuseSessionsUntilFaults,
		expectedViolations: []string{`^goal: only \d+ .* open 2s after the ramp-up`, `^goal: only \d+ .* open at the end of phase storm`},
	},
	"refused_migrations": {
		hooks:              node.Hooks{WrapAgent: func(agent host.API) host.API { return refusingAgent{agent} }},
		expectedViolations: []string{`^goal: \d+ migrations failed`},
	},
	"slow_control_restart": {
		hooks:              node.Hooks{DelayStart: delayControlRestart},
		expectedViolations: []string{`^goal: reconnect_max_ms is`},
	},
	"delivery_by_address": {
		hooks: node.Hooks{
			WrapAgent:       func(agent host.API) host.API { return addressRecordingAgent{agent} },
			WrapInterceptor: func(_ cluster.Node, injector tunnel.Interceptor) tunnel.Interceptor { return addressRouter{injector} },
		},
		expectedViolations: []string{`^promise: misdelivered_bytes is`},
	},
	"unreachable_vms": {
		hooks:              node.Hooks{WrapInterceptor: dropSegmentsIf(func(*tunnel.Header) bool { return true })},
		expectedViolations: []string{`^promise: assignments_without_coverage is`},
	},
}

// parseSegment returns the inner packet of a datagram that carries TCP, or nil.
func parseSegment(datagram []byte, outer *tunnel.Header) header.IPv4 {
	payload, err := tunnel.Parse(datagram, outer)
	inner := header.IPv4(payload)
	if err != nil || outer.Control || !inner.IsValid(len(inner)) || inner.TransportProtocol() != header.TCPProtocolNumber {
		return nil
	}
	return inner
}

// segmentFilter drops some of a node's TCP segments.
type segmentFilter struct {
	injector  tunnel.Interceptor
	isDropped func(*tunnel.Header) bool
}

func dropSegmentsIf(isDropped func(*tunnel.Header) bool) func(cluster.Node, tunnel.Interceptor) tunnel.Interceptor {
	return func(sender cluster.Node, injector tunnel.Interceptor) tunnel.Interceptor {
		if sender.Name != defectiveGateway {
			return injector
		}
		return segmentFilter{injector, isDropped}
	}
}

func (filter segmentFilter) Intercept(destination netip.AddrPort, message []byte, segmentSize int, send tunnel.SendFunc) bool {
	for datagram := range slices.Chunk(message, segmentSize) {
		var outer tunnel.Header
		if parseSegment(datagram, &outer) != nil && filter.isDropped(&outer) {
			continue
		}
		if !filter.injector.Intercept(destination, datagram, len(datagram), send) {
			send(destination, datagram, len(datagram))
		}
	}
	return true
}

// firstEpochs maps a VM ID to the epoch of this process's first segment for that VM.
var firstEpochs sync.Map

func hasMigrated(outer *tunnel.Header) bool {
	firstEpoch, _ := firstEpochs.LoadOrStore(outer.VM, outer.Epoch)
	return firstEpoch != outer.Epoch
}

// refusingAgent refuses to migrate half of the VMs.
type refusingAgent struct{ host.API }

func (agent refusingAgent) Offer(ctx context.Context, id model.VMID) ([]byte, error) {
	if id[0]%2 == 0 {
		return nil, errors.New("the defect refuses this VM's migration")
	}
	return agent.API.Offer(ctx, id)
}

// delayControlRestart recognizes a restart by a directory in the node's working directory.
func delayControlRestart(starting cluster.Node) {
	if starting.Role == cluster.RoleControl && errors.Is(os.Mkdir("has-started", 0o700), fs.ErrExist) {
		time.Sleep(10 * time.Second)
	}
}

// getOwnerPath returns the file with the ID of an address's newest VM. The nodes' working directories are siblings.
func getOwnerPath(vni model.VNI, address netip.Addr) string {
	return filepath.Join("..", fmt.Sprintf("owner-%d-%s", vni, address))
}

type addressRecordingAgent struct{ host.API }

func (agent addressRecordingAgent) Attach(ctx context.Context, vm host.VM, epoch model.Epoch, port host.Port) (model.Epoch, error) {
	if err := os.WriteFile(getOwnerPath(vm.VNI, vm.Address), vm.ID[:], 0o600); err != nil {
		return 0, err
	}
	return agent.API.Attach(ctx, vm, epoch, port)
}

// addressRouter gives a delayed segment the ID of the VM that has its address on arrival. That
// equals a host that does not check the VM ID.
type addressRouter struct{ injector tunnel.Interceptor }

func (router addressRouter) Intercept(destination netip.AddrPort, message []byte, segmentSize int, send tunnel.SendFunc) bool {
	return router.injector.Intercept(destination, message, segmentSize, func(destination netip.AddrPort, datagram []byte, segmentSize int) {
		// The duplicate is for a machine that needs longer than the network's delay to create the new owner.
		duplicate := slices.Clone(datagram)
		time.AfterFunc(time.Second, func() {
			if readdressSegment(duplicate) {
				send(destination, duplicate, segmentSize)
			}
		})
		readdressSegment(datagram)
		send(destination, datagram, segmentSize)
	})
}

// readdressSegment reports whether it has changed the datagram's VM ID.
func readdressSegment(datagram []byte) bool {
	var outer tunnel.Header
	inner := parseSegment(datagram, &outer)
	if inner == nil {
		return false
	}
	owner, _ := os.ReadFile(getOwnerPath(outer.VNI, netip.AddrFrom4(inner.DestinationAddress().As4())))
	if len(owner) != len(outer.VM) || model.VMID(owner) == outer.VM {
		return false
	}
	outer.VM = model.VMID(owner)
	outer.Encode(datagram)
	return true
}

// refuseSessionsUntilFaults drains all gateways without the runner's knowledge, so that the brokers refuse every attempt.
func refuseSessionsUntilFaults(ctx context.Context, c *cluster.Cluster) error {
	for _, name := range c.Names(cluster.RoleGateway) {
		if _, err := c.Admin().DrainGateway(ctx, &ovgatev1.DrainGatewayRequest{Name: name}); err != nil {
			return err
		}
	}
	time.Sleep(6 * time.Second)
	for _, name := range c.Names(cluster.RoleGateway) {
		if _, err := c.Admin().UndrainGateway(ctx, &ovgatev1.UndrainGatewayRequest{Name: name}); err != nil {
			return err
		}
	}
	return nil
}
