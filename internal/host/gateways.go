package host

import (
	"errors"
	"net/netip"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// verdictTransferPeriod is how long a host passes a verdict on. It is far shorter than
	// mesh.VerdictRetention, so that handoffs cannot keep a verdict circulating forever.
	verdictTransferPeriod = 10 * time.Minute
)

// gatewayRecords is what the agent knows about gateways beyond the peer table of the mesh.
type gatewayRecords struct {
	verdicts map[model.IncarnationID]verdictRecord
	// listed holds, for each incarnation in the feed, the value of snapshotCount when it last appeared.
	listed        map[model.IncarnationID]uint64
	snapshotCount uint64
	// controlCertificates holds, by name, the last certificate that the feed had for each control node.
	controlCertificates map[string]string
	// addressQueries is safe for use without Agent.mutex.
	addressQueries *addressQueries
}

type verdictRecord struct {
	signed    *ovgatev1.Signed
	address   netip.Addr
	learnedAt time.Time
}

func newGatewayRecords() gatewayRecords {
	return gatewayRecords{
		verdicts:            map[model.IncarnationID]verdictRecord{},
		listed:              map[model.IncarnationID]uint64{},
		controlCertificates: map[string]string{},
		addressQueries:      &addressQueries{byAddress: map[netip.Addr]*addressQuery{}},
	}
}

func (agent *Agent) handlePeer(peer *mesh.Peer) {
	if peer.Role != ovgatev1.Role_ROLE_GATEWAY {
		return
	}
	// The exchange of registrations now keeps its round trip out of the first announcement.
	agent.mesh.Introduce(peer.Endpoint)
	agent.updateTable(func(now time.Time) {
		// The callback for the gateway's verdict may have overtaken this one.
		if agent.mesh.GetPeer(peer.Incarnation) != nil {
			agent.table.AddGateway(now, peer.Incarnation)
		}
		agent.updateGatewayAddressesLocked(now)
	})
	agent.state.MarkGatewaysChanged()
}

func (agent *Agent) handleVerdict(verdict *ovgatev1.Verdict, signed *ovgatev1.Signed) {
	incarnation := model.IncarnationID(verdict.Incarnation)
	address, _ := netip.ParseAddr(verdict.IngressAddress)
	agent.updateTable(func(now time.Time) {
		agent.table.RemoveGateway(incarnation)
		agent.gateways.verdicts[incarnation] = verdictRecord{signed: signed, address: address, learnedAt: now}
		delete(agent.gateways.listed, incarnation)
		agent.updateGatewayAddressesLocked(now)
	})
	agent.plane.HandleVerdict()
	agent.state.MarkGatewaysChanged()
	agent.logger.Debug("verdict applied", "gateway", verdict.Gateway, "incarnation", incarnation)
}

// isDeadAddress reports whether a gateway with a verdict held address. A live one may hold it now.
func (agent *Agent) isDeadAddress(address [4]byte) bool {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	for _, verdict := range agent.gateways.verdicts {
		if verdict.address == netip.AddrFrom4(address) {
			return true
		}
	}
	return false
}

// encodeGateways returns the registrations and the recent verdicts, for a handoff or the state file.
func (agent *Agent) encodeGateways() *ovgatev1.GatewayDocuments {
	documents := &ovgatev1.GatewayDocuments{}
	hasCurrentFeed := agent.hasCurrentFeed()
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	for _, peer := range agent.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		// Handoffs would spread an obsolete registration faster than the hosts remove it.
		if !hasCurrentFeed || !agent.isObsoleteLocked(peer) {
			documents.Registrations = append(documents.Registrations, peer.GetSigned())
		}
	}
	for _, verdict := range agent.gateways.verdicts {
		if time.Since(verdict.learnedAt) < verdictTransferPeriod {
			documents.Verdicts = append(documents.Verdicts, verdict.signed)
		}
	}
	return documents
}

// addGateways verifies and applies documents. One that fails, such as after a certificate's expiry, is skipped.
func (agent *Agent) addGateways(documents *ovgatev1.GatewayDocuments) {
	var problems []error
	for _, signed := range documents.GetVerdicts() {
		problems = append(problems, agent.mesh.AddVerdict(signed))
	}
	for _, signed := range documents.GetRegistrations() {
		_, err := agent.mesh.AddRegistration(signed)
		problems = append(problems, err)
	}
	if err := errors.Join(problems...); err != nil {
		agent.logger.Warn("gateway documents refused", "error", err)
	}
}

func (agent *Agent) newFeedHandler() feed.Handler {
	return feed.Handler{
		Registration: agent.handleFeedRegistration,
		Verdict: func(signed *ovgatev1.Signed) {
			agent.addGateways(&ovgatev1.GatewayDocuments{Verdicts: []*ovgatev1.Signed{signed}})
		},
		Revocation:      agent.handleRevocation,
		ControlNames:    agent.mesh.RemoveUnlistedControls,
		SnapshotApplied: agent.handleSnapshot,
		ReportsLost:     agent.repeatReports,
		ReportsSince:    agent.handleReportsSince,
	}
}

func (agent *Agent) handleFeedRegistration(signed *ovgatev1.Signed) {
	peer, err := agent.mesh.AddRegistration(signed)
	if err != nil {
		agent.logger.Warn("registration in the directory feed refused", "error", err)
	}
	if peer != nil && peer.Role == ovgatev1.Role_ROLE_GATEWAY {
		agent.mutex.Lock()
		defer agent.mutex.Unlock()
		agent.gateways.listed[peer.Incarnation] = agent.gateways.snapshotCount
	}
	if peer != nil && peer.Role == ovgatev1.Role_ROLE_CONTROL {
		agent.setControlCertificate(peer.Name, string(signed.Certificate))
	}
}

func (agent *Agent) handleRevocation(revocation *ovgatev1.Revocation) {
	agent.mesh.Revoke(revocation)
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	if agent.gateways.controlCertificates[revocation.Name] != "" {
		agent.renewPlacementsLocked()
	}
}

// renewPlacementsLocked follows the end of a control node's certificate. The answers to the reports
// replace the placements that were signed with it, which a restored store would refuse.
func (agent *Agent) renewPlacementsLocked() {
	agent.table.RepeatReports()
	agent.reporterSignal.Notify()
}

func (agent *Agent) setControlCertificate(name, certificate string) {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	if previous := agent.gateways.controlCertificates[name]; previous != "" && previous != certificate {
		agent.renewPlacementsLocked()
	}
	agent.gateways.controlCertificates[name] = certificate
}

func (agent *Agent) handleSnapshot() {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	for incarnation, snapshotCount := range agent.gateways.listed {
		if snapshotCount != agent.gateways.snapshotCount {
			delete(agent.gateways.listed, incarnation)
		}
	}
	agent.gateways.snapshotCount++
	if agent.hasSnapshot.Swap(true) {
		// The control plane may have been restored from a backup that lacks this incarnation.
		agent.needsRegistration.Store(true)
		agent.reporterSignal.Notify()
	}
	agent.updateGatewayAddressesLocked(time.Now())
}

// updateGatewayAddressesLocked includes the addresses of adopted sessions, and the gateways with a recent verdict, whose connections the guests may still have.
func (agent *Agent) updateGatewayAddressesLocked(now time.Time) {
	addresses := agent.plane.ListClaimedAddresses()
	for _, peer := range agent.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		addresses = append(addresses, peer.IngressAddress)
	}
	for _, verdict := range agent.gateways.verdicts {
		if now.Sub(verdict.learnedAt) < verdictTransferPeriod {
			addresses = append(addresses, verdict.address)
		}
	}
	agent.followers.SetGatewayAddresses(addresses, agent.hasSnapshot.Load())
}

func (agent *Agent) hasCurrentFeed() bool {
	return agent.hasSnapshot.Load() && agent.subscription.Lag() <= feed.MaxLag
}

// isObsoleteLocked reports whether a gateway is silent and not in the feed.
func (agent *Agent) isObsoleteLocked(peer *mesh.Peer) bool {
	_, isListed := agent.gateways.listed[peer.Incarnation]
	return !isListed && !agent.mesh.IsHeard(peer)
}

// removeUnlistedGateways forgets silent incarnations that a current feed does not list. They come from
// an old state file whose verdicts nobody keeps any more, and would be awaited forever.
func (agent *Agent) removeUnlistedGateways() {
	if !agent.hasCurrentFeed() {
		return
	}
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	for _, peer := range agent.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		if agent.isObsoleteLocked(peer) {
			agent.mesh.RemovePeer(peer.Incarnation)
			agent.table.RemoveGateway(peer.Incarnation)
			agent.state.MarkGatewaysChanged()
		}
	}
}
