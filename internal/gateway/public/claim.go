package public

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/cluster/liveness"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
)

const (
	// claimProbeCount unanswered probes, one in each tick, show that no other machine has the address.
	claimProbeCount = 3
	// unheardPeerTimeout is the time after which a backup that is cut off from every network has ended itself.
	unheardPeerTimeout = liveness.IsolationThreshold + time.Second
	// conflictWarningDelay exceeds the time for which a frozen backup's kernel keeps an address.
	conflictWarningDelay = 10 * time.Second
)

// addressClaim keeps a new incarnation from listening while the backup of its predecessor may still
// have the address, since that backup's kernel would reset the clients. It starts again after the loss of the link.
type addressClaim struct {
	// hasPeerList is set once the mesh lists every registered gateway.
	hasPeerList atomic.Bool
	isComplete  atomic.Bool
	// The other fields belong to runTakeovers.
	unansweredCount int
	hasWarned       bool
}

// ClaimAddress reports whether the public address is this gateway's alone. The mesh must list every registered gateway.
func (server *Server) ClaimAddress() bool {
	server.claim.hasPeerList.Store(true)
	return server.claim.isComplete.Load()
}

// withdrawClaim closes the listeners, which takes the gateway out of the DNS answers.
func (server *Server) withdrawClaim(cause error) {
	server.claim.unansweredCount = 0
	if server.claim.isComplete.Swap(false) {
		slog.Error("published services not served: the public address is unreachable", "address", server.address, "error", cause)
		server.RequestReview()
	}
}

// advanceClaim takes the messages that followed the last probe, and sends the next one.
func (server *Server) advanceClaim(messages []arpMessage, now time.Duration) {
	claim := &server.claim
	if claim.isComplete.Load() {
		return
	}
	// A backup that is cut off answers no probe, and would announce the address at its return.
	mayMissBackup := !claim.hasPeerList.Load() || now < unheardPeerTimeout && slices.ContainsFunc(server.listPeers(), func(peer *mesh.Peer) bool {
		return peer.Registration.PublicAddress != server.config.Registration.PublicAddress && !server.config.Mesh.IsHeard(peer)
	})
	isElsewhere := server.keeper.isOwnAddressElsewhere(messages)
	if isElsewhere && now > conflictWarningDelay && !claim.hasWarned {
		slog.Warn("published services not served: another machine has the public address", "address", server.address)
		claim.hasWarned = true
	}
	if isElsewhere || mayMissBackup {
		claim.unansweredCount = 0
	}
	if claim.unansweredCount == claimProbeCount {
		claim.isComplete.Store(true)
		server.RequestReview()
	} else if server.keeper.probeOwnAddress() == nil {
		claim.unansweredCount++
	}
}
