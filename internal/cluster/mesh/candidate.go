package mesh

import (
	"maps"
	"math/rand/v2"
	"net/netip"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
)

// candidate is another incarnation of a known host or control node, learned from a Hello. That may
// be a delayed or replayed Hello of a predecessor, so the candidate replaces the peer only once it
// has echoed nonce. It is immutable.
type candidate struct {
	*Peer
	nonce uint64
}

func newChallenge(nonce, echo uint64) *ovgatev1.MeshMessage {
	return &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_Challenge{Challenge: &ovgatev1.Challenge{Nonce: nonce, Echo: echo}}}
}

func (mesh *Mesh) addCandidateLocked(peer *Peer) {
	mesh.removeCandidateLocked(peer.getNodeIdentity())
	mesh.candidates[peer.Endpoint] = &candidate{Peer: peer, nonce: rand.Uint64() | 1}
}

func (mesh *Mesh) removeCandidateLocked(node pki.Identity) {
	maps.DeleteFunc(mesh.candidates, func(_ netip.AddrPort, other *candidate) bool { return other.getNodeIdentity() == node })
}

// getCandidate returns the candidate at endpoint if it has the given incarnation, or nil.
func (mesh *Mesh) getCandidate(endpoint netip.AddrPort, incarnation model.IncarnationID) *candidate {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	if found := mesh.candidates[endpoint]; found != nil && found.Incarnation == incarnation {
		return found
	}
	return nil
}

// confirmCandidate reports whether received, which is nil for any other authenticated message, has
// made pending a peer. Without the echo it repeats the challenge. It also answers the candidate's
// own, because each of two nodes may be the other's candidate.
func (mesh *Mesh) confirmCandidate(pending *candidate, channel *channel, received *ovgatev1.Challenge) bool {
	if received.GetEcho() != pending.nonce {
		mesh.Send(pending.Peer, newChallenge(pending.nonce, received.GetNonce()))
		return false
	}
	// An earlier channel to this incarnation may have delivered the messages before the echo.
	channel.rejectEarlierCounters()
	mesh.mutex.Lock()
	isCurrent := mesh.candidates[pending.Endpoint] == pending
	if isCurrent {
		mesh.insertLocked(pending.Peer) // Removing its predecessor also ends the candidacy.
	}
	mesh.mutex.Unlock()
	if isCurrent && mesh.callbacks.PeerAdded != nil {
		mesh.callbacks.PeerAdded(pending.Peer)
	}
	return isCurrent
}
