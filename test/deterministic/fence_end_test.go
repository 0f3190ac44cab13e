package deterministic

import (
	"slices"
	"testing"

	sessiontransfer "github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
)

// mayEndFence reports whether the VM's agent has the verdict of each gateway that has had the session at its death, and
// no failover can follow. It does not read the agent's Table, so a fence that ends early does not excuse itself.
func (s *transferSimulation) mayEndFence(session *transferredSession) bool {
	mayFailOver := session.stream != nil && !session.stream.isRefused
	return !slices.ContainsFunc(s.adopters, func(gateway *adopter) bool {
		state := gateway.getState(session)
		return (state == sessiontransfer.Held || state == sessiontransfer.Frozen) &&
			(!s.hasAgentVerdict(gateway.id) || mayFailOver && gateway == session.holder && s.now < gateway.verdictAt+model.FailoverTimeout)
	})
}

// In this seed, the first gateway's late SYN and ACK arrive after the verdict of a successor that has died without a grant.
func TestLatePacketMayFollowTheEndOfAFence(t *testing.T) {
	t.Parallel()
	if err := runTransfers(102099, new(transferCounts)); err != nil {
		t.Error(err)
	}
}
