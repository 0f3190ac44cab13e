package client

import (
	"math"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestRemovedGatewayNeitherServesNorResets(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, foreign, witness := newFakeCluster(t), newFakeCluster(t), startWitness(t)
		client := cluster.newClient(Options{})
		conn, leg := cluster.openSession(client)
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}, VerdictCaPem: foreign.control.CAPEM()})
		receive(t, witness.queries)

		client.applyRevocations([]*ovgatev1.Revocation{{Name: cluster.gateway.Name, IssuedBeforeUnix: math.MaxInt64}})
		if _, err := client.DialOnce(t.Context(), Target{Name: "web", Port: 22}); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the dial ended with %v, expected a revoked certificate", err)
		}
		for _, verdict := range []*ovgatev1.Signed{signVerdict(t, cluster.gateway, testIncarnation), signVerdict(t, foreign.control, testIncarnation)} {
			witness.verdict.Store(verdict)
			for range 3 {
				receive(t, witness.queries)
			}
			check(t, conn.Err())
		}
		witness.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
		receive(t, conn.Done())
	})
}
