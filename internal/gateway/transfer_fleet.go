package gateway

import (
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// This file implements loop.Fleet, and passes the other nodes' messages about transfers to the loops.

// addressCounts holds the number of the loops' transfer records with each foreign ingress address.
type addressCounts struct {
	mutex  sync.Mutex
	counts map[netip.Addr]int
}

// CountAddress implements loop.Fleet.
func (inc *incarnation) CountAddress(address netip.Addr, delta int) {
	if address == inc.ingressAddress {
		return
	}
	foreign := &inc.foreignAddresses
	foreign.mutex.Lock()
	defer foreign.mutex.Unlock()
	switch foreign.counts[address] += delta; foreign.counts[address] {
	case 0:
		delete(foreign.counts, address)
	case delta:
		inc.mesh.AddStoredAddress(address.As4())
		inc.reporter.Trigger()
	}
}

// listForeignAddresses returns the other incarnations' addresses that stored, held or tombstoned sessions have, in ascending order.
func (inc *incarnation) listForeignAddresses() []netip.Addr {
	foreign := &inc.foreignAddresses
	foreign.mutex.Lock()
	defer foreign.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(foreign.counts), netip.Addr.Compare)
}

// SendToHost implements loop.Fleet.
func (inc *incarnation) SendToHost(name string, message *ovgatev1.MeshMessage) {
	inc.mesh.Send(inc.mesh.GetHost(name), message)
}

// LacksFencing implements loop.Fleet.
func (inc *incarnation) LacksFencing(name string) bool {
	host := inc.mesh.GetHost(name)
	return host != nil && !host.Registration.FencesSessions
}

// HasVerdict implements loop.Fleet.
func (inc *incarnation) HasVerdict(gateway model.IncarnationID) bool {
	return inc.mesh.GetVerdict(gateway) != nil
}

// ListAdopters implements loop.Fleet.
func (inc *incarnation) ListAdopters() []model.IncarnationID { return inc.mesh.ListAdopters() }

// DescribeGateway implements loop.Fleet.
func (inc *incarnation) DescribeGateway(gateway model.IncarnationID) *ovgatev1.Redirect {
	redirect := &ovgatev1.Redirect{Incarnation: uint64(gateway)}
	if peer := inc.mesh.GetPeer(gateway); peer != nil {
		redirect.Gateway, redirect.Endpoint = peer.Name, peer.Registration.ClientEndpoint
	}
	return redirect
}

// AdmitTransfer implements loop.Fleet.
func (inc *incarnation) AdmitTransfer(request *loop.Request) error {
	if inc.mesh.MayBeSuspected() {
		return errMayHaveVerdict
	}
	return inc.gate.admitRequest(request, originTransfer)
}

// ReportTransfer implements loop.Fleet.
func (inc *incarnation) ReportTransfer(result loop.TransferResult, peer model.IncarnationID, summary *ovgatev1.Session, cause error) {
	inc.metrics.transfers.WithLabelValues(string(result)).Inc()
	switch result {
	case loop.TransferCommitted:
		auditTransfer("session_transfer", summary, summary.TransferCount+1, "successor", inc.DescribeGateway(peer).Gateway)
		inc.planner.finishTransfer(peer, true, inc.getTime())
	case loop.TransferCanceled:
		inc.planner.finishTransfer(peer, false, inc.getTime())
		inc.planner.wasClientUnready.Store(errors.Is(cause, loop.ErrClientUnready))
	case loop.TransferAdopted:
		auditTransfer("session_adopt", summary, summary.TransferCount, "predecessor", inc.DescribeGateway(peer).Gateway)
	case loop.TransferRecovered:
		auditTransfer("session_failover", summary, summary.TransferCount, "gateway", inc.registration.Name)
	case loop.TransferRefused:
		inc.refusalLog.Do(func() { slog.Warn("transfer refused", "holder", peer, "error", cause) })
	}
}

// ReportHandshake implements loop.Fleet.
func (inc *incarnation) ReportHandshake(delay time.Duration) { inc.planner.addHandshake(delay) }

func auditTransfer(event string, s *ovgatev1.Session, transferCount uint32, peerRole, peerName string) {
	slog.Info("audit", "event", event, "session", s.Id, "tenant", s.Tenant, "user", s.User, "vm", s.Vm, "port", s.Port, "client", s.ClientEndpoint, "ingress", s.IngressEndpoint,
		peerRole, peerName, "term", uint32(model.FirstTerm)+transferCount, "bytes_to_guest", s.ToGuest.ByteCount, "bytes_to_client", s.ToClient.ByteCount)
}

// getLoopOf returns the loop to which the hosts send the packets of connection.
func (inc *incarnation) getLoopOf(connection model.ConnectionKey) *loop.Loop {
	return inc.loops[int(connection.GatewayPort)%len(inc.loops)].Loop
}

func (inc *incarnation) handleTransferMessage(sender model.IncarnationID, message *ovgatev1.TransferMessage) {
	switch body := message.Body.(type) {
	case *ovgatev1.TransferMessage_CapacityQuery:
		inc.SendToGateway(sender, &ovgatev1.TransferMessage{Body: &ovgatev1.TransferMessage_Capacity{Capacity: inc.describeCapacity()}})
	case *ovgatev1.TransferMessage_Capacity:
		inc.planner.applyCapacity(sender, inc.mesh.GetPeer(sender).GetZone(), body.Capacity, inc.getTime())
	default:
		if key, err := transfer.DecodeKey(message.Key); err == nil {
			inc.getLoopOf(key.ConnectionKey).HandleTransferMessage(sender, key, message)
		}
	}
}

func (inc *incarnation) describeCapacity() *ovgatev1.TransferCapacity {
	capacity, status := &ovgatev1.TransferCapacity{}, inc.gate.getStatus()
	if !inc.hasCheckedHosts.Load() || inc.isStandby.Load() || status.isDraining() || status.isRefusingAll() || inc.mesh.MayBeSuspected() || inc.degradation.getStatus().Reason != "" {
		return capacity
	}
	capacity.FreeSessionCount, capacity.SessionCapacity = uint32(max(0, inc.gate.capacity-status.sessionCount)), uint32(inc.gate.capacity)
	for _, host := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_HOST) {
		if !inc.mesh.IsAnswering(host) {
			capacity.SilentHosts = append(capacity.SilentHosts, host.Name)
		}
	}
	return capacity
}

func (inc *incarnation) handleClaimResults(host *mesh.Peer, message *ovgatev1.ClaimResults) {
	vm, err := model.DecodeVMID(message.GetVmId())
	if err != nil {
		return
	}
	byLoop := map[*loop.Loop][]model.ClaimResult{}
	for _, encoded := range message.Results {
		result := wire.DecodeClaimResult(encoded)
		owner := inc.getLoopOf(result.Claim.Connection)
		byLoop[owner] = append(byLoop[owner], result)
	}
	for owner, results := range byLoop {
		owner.HandleClaimResults(host.Name, vm, model.Epoch(message.Epoch), results)
	}
}

func (inc *incarnation) answerHolderQuery(host *mesh.Peer, query *ovgatev1.HolderQuery) {
	vm, err := model.DecodeVMID(query.GetVmId())
	if err != nil {
		return
	}
	byLoop := map[*loop.Loop][]model.ConnectionKey{}
	for _, encoded := range query.Connections {
		key := wire.DecodeConnectionKey(encoded)
		owner := inc.getLoopOf(key)
		byLoop[owner] = append(byLoop[owner], key)
	}
	deny := func(keys []model.ConnectionKey) {
		denial := &ovgatev1.HolderDenial{Denied: &ovgatev1.HolderQuery{VmId: query.VmId, Epoch: query.Epoch, Round: query.Round}}
		for _, key := range keys {
			denial.Denied.Connections = append(denial.Denied.Connections, wire.EncodeConnectionKey(key))
		}
		for _, adopter := range inc.mesh.ListAdopters() {
			denial.Adopters = append(denial.Adopters, uint64(adopter))
		}
		inc.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_HolderDenial{HolderDenial: denial}})
	}
	for owner, keys := range byLoop {
		owner.AnswerHolderQuery(model.Host{Name: host.Name, Endpoint: host.Endpoint}, vm, model.Epoch(query.Epoch), keys, deny)
	}
}

// handlePeerStart makes the loops claim their sessions at an agent that has restarted.
func (inc *incarnation) handlePeerStart(peer *mesh.Peer) {
	if peer.Role == ovgatev1.Role_ROLE_HOST {
		for _, eventLoop := range inc.loops {
			eventLoop.NotifyHostStart(peer.Name)
		}
	}
}
