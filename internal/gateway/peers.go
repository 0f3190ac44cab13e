package gateway

import (
	"bytes"
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// minWitnessCount is the number of gateways, and of control nodes, that clients are told to ask for verdicts.
	// It grows to a majority of the role's nodes, which overlaps every quorum.
	minWitnessCount = 5
	// maxWitnessListSize leaves room in one frame for the other role and for two CA certificates.
	maxWitnessListSize = frame.MaxControlSize / 3
)

type witnessFrame struct {
	version uint32
	encoded []byte
}

// peerViews holds immutable summaries of the mesh for the loops and the reports.
type peerViews struct {
	heardHosts        atomic.Pointer[heardHosts]
	hostReports       *rate.Limiter
	witnesses         atomic.Pointer[witnessFrame]
	conflictWitnesses conflictWitnesses
	// changed asks for a refresh before the next periodic one.
	changed wait.Signal
	// locatorHosts is the last argument of locator.Table.SetHeardHosts.
	locatorHosts map[string]bool
	// initialCAPEM has the authorities of the first refreshWitnesses. An offline client may miss a whole rotation.
	initialCAPEM []byte
	// settledTransferCount is the last Witnesses.TransferCount.
	settledTransferCount uint64
}

func (views *peerViews) initialize() {
	views.heardHosts.Store(&heardHosts{version: 1, names: map[string]bool{}})
	views.hostReports = rate.NewLimiter(hostReportRate, hostReportBurst)
	views.locatorHosts = map[string]bool{}
	views.witnesses.Store(&witnessFrame{})
	views.changed = wait.NewSignal()
}

func (inc *incarnation) newMeshCallbacks() mesh.Callbacks {
	return mesh.Callbacks{
		PeerAdded: inc.handlePeerStart,
		PeerHeard: func(*mesh.Peer) { inc.peers.changed.Notify() },
		Verdict: func(verdict *ovgatev1.Verdict, _ *ovgatev1.Signed) {
			if model.IncarnationID(verdict.Incarnation) == inc.id {
				inc.end(errVerdict)
			}
			for _, eventLoop := range inc.loops {
				eventLoop.NotifyVerdict(model.IncarnationID(verdict.Incarnation))
			}
			inc.recoveries.notifyVerdict()
			inc.peers.changed.Notify()
			inc.handleSiblingVerdict(verdict)
		},
		ProbeAnswered:   inc.recordProbeAnswer,
		AddressConflict: inc.handleAddressConflict,
		Message: func(sender *mesh.Peer, message *ovgatev1.MeshMessage) {
			if query := message.GetAddressQuery(); query != nil {
				inc.answerAddressQuery(sender, query)
			} else {
				inc.handlePeerMessage(sender, message)
			}
		},
		TraceSessions: inc.traceSessions,
		Dropped:       inc.metrics.relay.CountDrop,
	}
}

// answerAddressQuery lets a host decide on the connections in its state file without the control plane.
func (inc *incarnation) answerAddressQuery(host *mesh.Peer, query *ovgatev1.AddressQuery) {
	address, isValid := netip.AddrFromSlice(query.IngressAddress)
	if !isValid || !inc.gate.getStatus().isReady {
		return
	}
	reply := &ovgatev1.AddressReply{IngressAddress: query.IngressAddress}
	for _, peer := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
		if peer.IngressAddress == address {
			reply.Holder = peer.GetSigned()
		}
	}
	if address.String() == inc.registration.IngressAddress {
		reply.Holder = inc.mesh.GetRegistration()
	}
	inc.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_AddressReply{AddressReply: reply}})
}

// refreshWitnesses lists one incarnation for each node. The order differs between gateways and is
// stable, so that the load spreads and the list changes only when a listed node does.
func (inc *incarnation) refreshWitnesses() {
	// The planner has each transfer before the count does, so the count is read first.
	if count := inc.mesh.GetTransferCount(); inc.planner.isSettled(inc.getTime()) {
		inc.peers.settledTransferCount = count
	}
	witnesses := &ovgatev1.Witnesses{
		VerdictCaPem: inc.peers.getVerdictCAPEM(inc.credentials), LatestRevocationUnix: inc.subscription.GetLatestRevocation(), TransferCount: inc.peers.settledTransferCount,
	}
	for _, role := range []ovgatev1.Role{ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_CONTROL} {
		peers := inc.mesh.ListPeers(role)
		slices.SortFunc(peers, func(a, b *mesh.Peer) int { return cmp.Compare(a.Incarnation^inc.id, b.Incarnation^inc.id) })
		var endpoints []string
		listed := map[string]bool{}
		for _, peer := range peers {
			if !listed[peer.Name] {
				listed[peer.Name] = true
				endpoints = append(endpoints, peer.Registration.ClientEndpoint)
			}
		}
		witnesses.Endpoints = append(witnesses.Endpoints, selectWitnesses(endpoints)...)
		if role == ovgatev1.Role_ROLE_GATEWAY {
			witnesses.GatewayCount = uint32(len(witnesses.Endpoints))
		}
	}
	encoded, err := frame.AppendMessage(nil, frame.TypeWitnesses, witnesses)
	if err != nil {
		slog.Error("witness list not updated", "error", err)
	} else if previous := inc.peers.witnesses.Load(); !bytes.Equal(encoded, previous.encoded) {
		inc.peers.witnesses.Store(&witnessFrame{version: previous.version + 1, encoded: encoded})
	}
}

// getVerdictCAPEM returns nil if every session trusts the authorities of credentials already.
func (views *peerViews) getVerdictCAPEM(credentials *pki.Credentials) []byte {
	if views.initialCAPEM == nil {
		views.initialCAPEM = credentials.CAPEM()
	}
	if caPEM := credentials.CAPEM(); !bytes.Equal(caPEM, views.initialCAPEM) {
		return caPEM
	}
	return credentials.GetRotationCAPEM()
}

// selectWitnesses returns a prefix of the endpoints of one role's other nodes.
func selectWitnesses(endpoints []string) []string {
	const encodingOverhead = 3
	count, size := min(max(minWitnessCount, len(endpoints)/2+1), len(endpoints)), 0
	for index, endpoint := range endpoints[:count] {
		if size += len(endpoint) + encodingOverhead; size > maxWitnessListSize {
			return endpoints[:index]
		}
	}
	return endpoints[:count]
}

// GetWitnesses implements loop.Gateway.
func (inc *incarnation) GetWitnesses() ([]byte, uint32) {
	witnesses := inc.peers.witnesses.Load()
	return witnesses.encoded, witnesses.version
}

// MayBeSuspected implements loop.Gateway.
func (inc *incarnation) MayBeSuspected() bool { return inc.mesh.MayBeSuspected() }

// MayBecomeSuspected implements loop.Gateway.
func (inc *incarnation) MayBecomeSuspected() bool { return inc.mesh.MayBecomeSuspected() }

// IsHostHeard implements loop.Gateway.
func (inc *incarnation) IsHostHeard(name string) bool {
	// The summary may not yet have a host that has just started.
	return inc.peers.heardHosts.Load().names[name] || inc.mesh.IsHeard(inc.mesh.GetHost(name))
}

// isHostAnswering reports whether the gateway covers the named host's VMs, as far as the network goes.
func (inc *incarnation) isHostAnswering(name string) bool {
	return inc.mesh.IsAnswering(inc.mesh.GetHost(name))
}

// HandleControlMessage implements loop.Gateway.
func (inc *incarnation) HandleControlMessage(loopIndex int, source netip.AddrPort, payload []byte) {
	inc.mesh.HandleOnDataPort(loopIndex, source, payload)
}

// IsHostEndpoint implements loop.Gateway.
func (inc *incarnation) IsHostEndpoint(endpoint netip.AddrPort) bool {
	peer := inc.mesh.GetPeerByEndpoint(endpoint)
	return peer != nil && peer.Role == ovgatev1.Role_ROLE_HOST
}
