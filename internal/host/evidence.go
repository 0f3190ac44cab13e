package host

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/host/datapath"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// addressReplyTimeout is the time in which any gateway may name the holder of an address. The
	// feed may lack one after a restore of the store, and so may a single gateway.
	addressReplyTimeout = 500 * time.Millisecond
	// addressQueryLifetime is how long the answers to a query count.
	addressQueryLifetime = 5 * time.Second
)

// addressQueries holds the ingress addresses whose holder the agent has recently asked for.
type addressQueries struct {
	// mutex is the last one in the lock order.
	mutex     sync.Mutex
	byAddress map[netip.Addr]*addressQuery
}

type addressQuery struct {
	startTime  time.Time
	isAnswered bool
}

// startQuery returns the query for address, which is new unless one is in progress.
func (queries *addressQueries) startQuery(address netip.Addr, now time.Time) addressQuery {
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	maps.DeleteFunc(queries.byAddress, func(_ netip.Addr, query *addressQuery) bool { return now.Sub(query.startTime) > addressQueryLifetime })
	if queries.byAddress[address] == nil {
		queries.byAddress[address] = &addressQuery{startTime: now}
	}
	return *queries.byAddress[address]
}

func (agent *Agent) handleAddressReply(reply *ovgatev1.AddressReply) {
	if reply.Holder != nil {
		agent.addGateways(&ovgatev1.GatewayDocuments{Registrations: []*ovgatev1.Signed{reply.Holder}})
		return
	}
	address, _ := netip.AddrFromSlice(reply.IngressAddress)
	queries := agent.gateways.addressQueries
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	if query := queries.byAddress[address]; query != nil {
		query.isAnswered = true
	}
}

// resetEvidence implements datapath.Evidence.
type resetEvidence struct {
	agent *Agent
	vm    model.VMID
	// isUnused caches the results of IsAddressUnused.
	isUnused map[[4]byte]bool
	// undecided lists the addresses for SendQueries.
	undecided []netip.Addr
	// These cache the results of ListAdopters and ListPossibleHolders.
	adopters        []model.IncarnationID
	possibleHolders map[[4]byte][]model.IncarnationID
}

func (agent *Agent) newResetEvidence(vm model.VMID) datapath.Evidence {
	return &resetEvidence{agent: agent, vm: vm, isUnused: map[[4]byte]bool{}, possibleHolders: map[[4]byte][]model.IncarnationID{}}
}

func (evidence *resetEvidence) HasVerdict(incarnation model.IncarnationID) bool {
	return evidence.agent.mesh.GetVerdict(incarnation) != nil
}

func (evidence *resetEvidence) IsHeard(incarnation model.IncarnationID) bool {
	peers := evidence.agent.mesh
	return peers.IsHeard(peers.GetPeer(incarnation))
}

func (evidence *resetEvidence) HasCurrentFeed() bool { return evidence.agent.hasCurrentFeed() }

func (evidence *resetEvidence) ListAdopters() []model.IncarnationID {
	if evidence.adopters == nil {
		evidence.adopters = evidence.agent.mesh.ListAdopters()
	}
	return evidence.adopters
}

func (evidence *resetEvidence) ListClaimants(key model.ConnectionKey) []model.IncarnationID {
	return evidence.agent.plane.ListClaimants(evidence.vm, key)
}

// ListPossibleHolders leaves out silent gateways only after a crash, whose resets must not wait for them.
// A gateway that has retired had no session left, so a connection that still names it has probably moved.
func (evidence *resetEvidence) ListPossibleHolders(address [4]byte, previous model.IncarnationID) []model.IncarnationID {
	if evidence.agent.mesh.HasRetired(previous) {
		return evidence.ListAdopters()
	}
	holders, found := evidence.possibleHolders[address]
	if !found {
		holders = append(evidence.agent.mesh.ListPossibleHolders(address), evidence.agent.plane.ListAddressClaimants(address)...)
		slices.Sort(holders)
		holders = slices.Compact(holders)
		evidence.possibleHolders[address] = holders
	}
	return holders
}

func (evidence *resetEvidence) IsAddressUnused(address [4]byte) bool {
	isUnused, found := evidence.isUnused[address]
	if !found {
		isUnused = evidence.checkAddress(netip.AddrFrom4(address))
		evidence.isUnused[address] = isUnused
	}
	return isUnused
}

// checkAddress reports whether the feed or a gateway knows no holder of address, and no gateway has
// named one. That the agent itself knows none shows nothing: it may have just started.
func (evidence *resetEvidence) checkAddress(address netip.Addr) (isUnused bool) {
	agent := evidence.agent
	isHolder := func(peer *mesh.Peer) bool { return peer.IngressAddress == address }
	if slices.ContainsFunc(agent.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY), isHolder) {
		return false
	}
	query := agent.gateways.addressQueries.startQuery(address, time.Now())
	if time.Since(query.startTime) >= addressReplyTimeout && (query.isAnswered || agent.hasCurrentFeed()) {
		return true
	}
	evidence.undecided = append(evidence.undecided, address)
	return false
}

func (evidence *resetEvidence) SendQueries() {
	peers := evidence.agent.mesh
	for _, address := range evidence.undecided {
		query := &ovgatev1.AddressQuery{IngressAddress: address.AsSlice()}
		for _, gateway := range peers.ListPeers(ovgatev1.Role_ROLE_GATEWAY) {
			peers.Send(gateway, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_AddressQuery{AddressQuery: query}})
		}
	}
}
