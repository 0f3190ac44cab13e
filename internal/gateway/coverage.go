package gateway

import (
	"context"
	"net/netip"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/coverage"
	"github.com/ovgate/ovgate/internal/liveness"
	"github.com/ovgate/ovgate/internal/mesh"
	"github.com/ovgate/ovgate/internal/tunnel"
	"github.com/ovgate/ovgate/internal/wait"
)

// coverageVMID names no VM. An agent without receipts is asked about it on the control port, which
// shows at least that the agent answers.
const coverageVMID = "ovgate coverage\x00"

// hostCoverage holds the coverage.Host of each registered host.
type hostCoverage struct {
	dataSockets []*tunnel.Socket

	mutex  sync.Mutex
	byName map[string]*coverage.Host
}

func newHostCoverage(dataSockets []*tunnel.Socket) *hostCoverage {
	return &hostCoverage{dataSockets: dataSockets, byName: map[string]*coverage.Host{}}
}

// runCoverageProbes checks the hosts until ctx ends.
func (inc *incarnation) runCoverageProbes(ctx context.Context) {
	datagram := make([]byte, tunnel.ProbeSize)
	probe := tunnel.Probe{Purpose: tunnel.PurposeCoverage, Incarnation: inc.id, Size: tunnel.ProbeSize}
	probe.Encode(datagram)
	for wait.Sleep(ctx, liveness.GetNextSlotDelay(time.Now())) {
		hosts := inc.mesh.ListPeers(ovgatev1.Role_ROLE_HOST)
		inc.coverage.removeOtherHosts(hosts)
		now, wallTime := inc.getTime(), time.Now()
		for _, host := range hosts {
			if inc.mesh.IsHeard(host) {
				ports := inc.coverage.takeProbes(host.Name, now, liveness.IsHostSlot(host.Incarnation, wallTime))
				inc.sendCoverageProbes(host, ports, datagram)
			}
		}
	}
}

func (inc *incarnation) sendCoverageProbes(host *mesh.Peer, ports coverage.PortSet, datagram []byte) {
	if ports == 0 {
		return
	}
	if !host.Registration.SendsReceipts {
		probe := &ovgatev1.LocationProbe{VmId: []byte(coverageVMID)}
		inc.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationProbe{LocationProbe: probe}})
		return
	}
	for index, socket := range inc.coverage.dataSockets {
		if ports&(1<<index) != 0 {
			socket.Send(host.Endpoint, datagram)
		}
	}
}

func (table *hostCoverage) takeProbes(name string, now time.Duration, isHeartbeatSlot bool) coverage.PortSet {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	host := table.byName[name]
	if host == nil {
		host = coverage.NewHost(len(table.dataSockets))
		table.byName[name] = host
	}
	return host.TakeProbes(now, isHeartbeatSlot)
}

// removeOtherHosts keeps the table no larger than registered.
func (table *hostCoverage) removeOtherHosts(registered []*mesh.Peer) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.byName) <= len(registered) {
		return
	}
	remaining := map[string]*coverage.Host{}
	for _, peer := range registered {
		if host := table.byName[peer.Name]; host != nil {
			remaining[peer.Name] = host
		}
	}
	table.byName = remaining
}

// HandleCoverageReceipt implements loop.Gateway.
func (inc *incarnation) HandleCoverageReceipt(source netip.AddrPort, loopIndex int) {
	inc.handleCoverageAnswer(inc.mesh.GetPeerByEndpoint(source), 1<<loopIndex)
}

func (inc *incarnation) handleCoverageAnswer(sender *mesh.Peer, ports coverage.PortSet) {
	if sender == nil || sender.Role != ovgatev1.Role_ROLE_HOST {
		return
	}
	inc.coverage.mutex.Lock()
	defer inc.coverage.mutex.Unlock()
	if host := inc.coverage.byName[sender.Name]; host != nil && host.HandleAnswer(ports) {
		inc.peers.changed.Notify()
	}
}

// isHostAnswering reports whether the gateway covers the named host's VMs, as far as the network goes.
func (inc *incarnation) isHostAnswering(name string) bool {
	if !inc.IsHostHeard(name) {
		return false
	}
	inc.coverage.mutex.Lock()
	defer inc.coverage.mutex.Unlock()
	host := inc.coverage.byName[name]
	return host != nil && host.IsAnswering()
}
