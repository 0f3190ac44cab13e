package client

import (
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestVerdictOfAMissedCANeedsASignedReplacement(t *testing.T) {
	t.Parallel()
	for _, signerName := range []string{"control", "removed control", "successor"} {
		runSubtestInBubble(t, signerName, func(t *testing.T) {
			cluster, successor, witness := newFakeCluster(t), newFakeCluster(t), startWitness(t)
			signer := cluster.control
			if signerName == "successor" {
				signer = successor.control
			}
			bothCAs := slices.Concat(cluster.control.CAPEM(), successor.control.CAPEM())
			rotation, err := signer.Sign(&ovgatev1.Authorities{CaPem: bothCAs})
			check(t, err)
			cluster.broker.caPEM, cluster.broker.rotations = bothCAs, []*ovgatev1.Signed{rotation}
			client := cluster.newClient(Options{})
			conn, leg := cluster.openSession(client)
			if signerName == "removed control" {
				client.verifier.Revoke(&ovgatev1.Revocation{Name: "control-0", IssuedBeforeUnix: time.Now().Add(time.Hour).Unix()})
			}
			witness.verdict.Store(signVerdict(t, successor.gateway, testIncarnation))
			leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
			if signerName == "control" {
				receive(t, conn.Done())
				expectCode(t, conn.Err(), CodeGatewayLost)
			} else {
				for start := time.Now(); cluster.broker.authorityCount.Load() < 2 && time.Since(start) < testTimeout; {
					receive(t, witness.queries)
				}
				check(t, conn.Err())
			}
			if token := *cluster.broker.lastToken.Load(); token != "" {
				t.Errorf("the last request has the token %q, expected one for the CAs without it", token)
			}
		})
	}
}
