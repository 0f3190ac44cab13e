package mesh

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
)

// peerTable indexes the peers. A host or control node has one incarnation for each name. A gateway
// incarnation stays until its verdict, even if a successor has taken over its endpoint.
type peerTable struct {
	byIncarnation map[model.IncarnationID]*Peer
	byName        map[pki.Identity]*Peer
	byEndpoint    map[netip.AddrPort]*Peer
	byIngress     map[netip.Addr]*Peer
	byRole        map[ovgatev1.Role][]*Peer
	// gatewaysByPayload has the signed bytes as key. Each handoff repeats the registrations of all gateways.
	gatewaysByPayload map[string]*Peer
	// version changes with the set of peers.
	version uint64
	// former holds removed gateways and control nodes, the latest first.
	former []*Peer
}

func newPeerTable() peerTable {
	return peerTable{
		byIncarnation: map[model.IncarnationID]*Peer{},
		byName:        map[pki.Identity]*Peer{},
		byEndpoint:    map[netip.AddrPort]*Peer{},
		byIngress:     map[netip.Addr]*Peer{},
		byRole:        map[ovgatev1.Role][]*Peer{},

		gatewaysByPayload: map[string]*Peer{},
	}
}

func (peer *Peer) getNodeIdentity() pki.Identity {
	return pki.Identity{Role: peer.Role, Name: peer.Name}
}

// claimAddressesLocked makes peer the owner of its endpoint and ingress address. It refuses while
// another gateway with that address is heard: a store that was restored from a backup does not know
// the later leases, and may grant one of their addresses again.
func (mesh *Mesh) claimAddressesLocked(peer *Peer) bool {
	if peer.Role == ovgatev1.Role_ROLE_GATEWAY {
		if holder := mesh.peers.byIngress[peer.IngressAddress]; holder != nil && holder != peer && mesh.monitor.IsHeard(holder.Incarnation, mesh.getTime()) {
			return false
		}
		mesh.peers.byIngress[peer.IngressAddress] = peer
	}
	mesh.peers.byEndpoint[peer.Endpoint] = peer
	return true
}

// insertLocked adds peer, which replaces the other incarnation of its host or control node.
func (mesh *Mesh) insertLocked(peer *Peer) {
	mesh.monitor.Add(describeNode(peer.Registration), mesh.getTime())
	if other := mesh.peers.byName[peer.getNodeIdentity()]; other != nil {
		mesh.monitor.InheritCoverage(peer.Incarnation, other.Incarnation)
		mesh.removeLocked(other)
	}
	mesh.peers.version++
	mesh.peers.byIncarnation[peer.Incarnation] = peer
	mesh.peers.byRole[peer.Role] = append(mesh.peers.byRole[peer.Role], peer)
	if peer.Role != ovgatev1.Role_ROLE_GATEWAY {
		mesh.peers.byName[peer.getNodeIdentity()] = peer
	} else {
		mesh.peers.gatewaysByPayload[string(peer.GetSigned().Payload)] = peer
	}
	mesh.claimAddressesLocked(peer)
}

func (table *peerTable) remove(peer *Peer) {
	table.version++
	table.byRole[peer.Role] = slices.DeleteFunc(table.byRole[peer.Role], func(other *Peer) bool { return other == peer })
	delete(table.byIncarnation, peer.Incarnation)
	maps.DeleteFunc(table.gatewaysByPayload, func(_ string, other *Peer) bool { return other == peer })
	delete(table.byName, peer.getNodeIdentity())
	if table.byEndpoint[peer.Endpoint] == peer {
		delete(table.byEndpoint, peer.Endpoint)
	}
	if table.byIngress[peer.IngressAddress] == peer {
		delete(table.byIngress, peer.IngressAddress)
	}
}

// AddRegistration verifies a registration from the feed or a handoff and adds its peer. It returns
// nil without an error for the local incarnation, a dead one, and one whose successor is heard.
// For a known incarnation, the local one too, it keeps the signature with the newer certificate.
func (mesh *Mesh) AddRegistration(signed *ovgatev1.Signed) (*Peer, error) {
	return mesh.addRegistration(signed, netip.AddrPort{})
}

// addRegistration takes the source of the Hello that carried signed, if there was one. The result
// for a Hello may be a candidate.
func (mesh *Mesh) addRegistration(signed *ovgatev1.Signed, source netip.AddrPort) (*Peer, error) {
	if known := mesh.getGatewayByPayload(signed.GetPayload()); known != nil {
		return known, mesh.replaceSignature(&known.signed, signed)
	}
	unverified := &ovgatev1.Registration{}
	if err := proto.Unmarshal(signed.GetPayload(), unverified); err != nil {
		return nil, fmt.Errorf("decode registration: %w", err)
	}
	if known := mesh.GetPeer(model.IncarnationID(unverified.Incarnation)); known != nil {
		return known, mesh.replaceSignature(&known.signed, signed)
	}
	if model.IncarnationID(unverified.Incarnation) == mesh.identity.Incarnation {
		return nil, mesh.replaceSignature(&mesh.registration, signed)
	}
	if pending := mesh.getCandidate(source, model.IncarnationID(unverified.Incarnation)); pending != nil {
		return pending.Peer, nil
	}
	peer, err := mesh.newPeer(signed)
	if err != nil {
		return nil, err
	}
	if source.IsValid() && source != peer.Endpoint {
		return nil, fmt.Errorf("registration of %q has endpoint %s but came from %s", peer.Name, peer.Endpoint, source)
	}
	peer, isNew := mesh.insertPeer(peer, source.IsValid())
	if isNew && mesh.callbacks.PeerAdded != nil {
		mesh.callbacks.PeerAdded(peer)
	}
	return peer, nil
}

func (mesh *Mesh) getGatewayByPayload(payload []byte) *Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.peers.gatewaysByPayload[string(payload)]
}

func (mesh *Mesh) insertPeer(peer *Peer, isFromPeer bool) (current *Peer, isNew bool) {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	if _, isDead := mesh.verdicts[peer.Incarnation]; isDead || mesh.isRevoked(peer) {
		return nil, false
	}
	if known := mesh.peers.byIncarnation[peer.Incarnation]; known != nil {
		return known, false
	}
	if other := mesh.peers.byName[peer.getNodeIdentity()]; other != nil {
		if isFromPeer {
			mesh.addCandidateLocked(peer)
			return peer, false
		}
		// The feed may be behind. If this choice is wrong, the next message causes a Hello.
		if mesh.monitor.IsHeard(other.Incarnation, mesh.getTime()) {
			return nil, false
		}
	}
	mesh.insertLocked(peer)
	return peer, true
}

func (mesh *Mesh) removeLocked(peer *Peer) {
	mesh.peers.remove(peer)
	mesh.recordFormerPeerLocked(peer)
	mesh.monitor.Remove(peer.Incarnation)
	mesh.removeCandidateLocked(peer.getNodeIdentity())
}

// RemovePeer forgets an incarnation that is no longer registered.
func (mesh *Mesh) RemovePeer(incarnation model.IncarnationID) {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	if peer := mesh.peers.byIncarnation[incarnation]; peer != nil {
		mesh.removeLocked(peer)
	}
}

// SetKnowsAllHosts records that every registered host has been added. Only then can the node issue verdicts.
func (mesh *Mesh) SetKnowsAllHosts() {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	mesh.monitor.SetKnowsAllHosts()
}

// GetPeer returns the peer with the given incarnation, or nil. A dead gateway is not a peer.
func (mesh *Mesh) GetPeer(incarnation model.IncarnationID) *Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.peers.byIncarnation[incarnation]
}

// GetPeerByEndpoint returns the peer whose Endpoint is endpoint, or nil.
func (mesh *Mesh) GetPeerByEndpoint(endpoint netip.AddrPort) *Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.peers.byEndpoint[endpoint]
}

// GetGatewayByIngress returns the gateway that holds an ingress address, or nil.
func (mesh *Mesh) GetGatewayByIngress(address netip.Addr) *Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.peers.byIngress[address]
}

// GetHost returns the current incarnation of the named host, or nil.
func (mesh *Mesh) GetHost(name string) *Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.peers.byName[pki.Identity{Role: ovgatev1.Role_ROLE_HOST, Name: name}]
}

// ListPeers returns the peers that have one of the given roles, in no particular order.
func (mesh *Mesh) ListPeers(roles ...ovgatev1.Role) []*Peer {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	var peers []*Peer
	for _, role := range roles {
		peers = append(peers, mesh.peers.byRole[role]...)
	}
	return peers
}

// IsHeard reports whether a message from peer, which may be nil, arrived within liveness.HeardThreshold.
func (mesh *Mesh) IsHeard(peer *Peer) bool { return mesh.IsHeardWithin(peer, liveness.HeardThreshold) }

// IsHeardWithin is IsHeard for another period.
func (mesh *Mesh) IsHeardWithin(peer *Peer, period time.Duration) bool {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return peer != nil && mesh.monitor.IsHeardWithin(peer.Incarnation, period, mesh.getTime())
}

// IsIsolated reports whether no peer at all was heard within liveness.IsolationThreshold.
func (mesh *Mesh) IsIsolated() bool {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	return mesh.monitor.IsIsolated(mesh.getTime())
}
