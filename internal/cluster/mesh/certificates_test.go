package mesh

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestRevocationRemovesPeerOfARetiredAuthority(t *testing.T) {
	_, gateway, _ := startPair(t)
	directory := t.TempDir()
	files, err := newTestNetwork(t).authority.Issue(ovgatev1.Role_ROLE_GATEWAY, "g")
	if err := errors.Join(err, files.Save(directory), gateway.credentials.Reload(directory)); err != nil {
		t.Fatal(err)
	}
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		gateway.Revoke(&ovgatev1.Revocation{Name: "h", IssuedBeforeUnix: time.Now().Add(offset).Unix()})
		if isRemoved := gateway.GetHost("h") == nil; isRemoved != (offset > 0) {
			t.Errorf("a revocation %s after the certificate's issue removed the host: %t", offset, isRemoved)
		}
	}
}

// startWithVerdict returns a host with a verdict that the control node "first" has signed.
func startWithVerdict(t *testing.T) (network *testNetwork, gateway, host *testNode, verdict *ovgatev1.Verdict) {
	network, gateway, host = startPair(t)
	verdict = &ovgatev1.Verdict{Incarnation: 7, Gateway: "dead", IngressAddress: "198.19.240.7"}
	signed, err := network.issue(ovgatev1.Role_ROLE_CONTROL, "first").Sign(verdict)
	if err := errors.Join(err, host.AddVerdict(signed)); err != nil {
		t.Fatal(err)
	}
	return network, gateway, host, verdict
}

func TestVerdictKeepsItsNewestSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _, host, verdict := startWithVerdict(t)
		first := host.GetVerdict(7)
		time.Sleep(time.Minute)
		signer := network.issue(ovgatev1.Role_ROLE_CONTROL, "second")
		second, _ := signer.Sign(verdict)
		other, _ := signer.Sign(&ovgatev1.Verdict{Incarnation: 7, Retired: true})
		for index, step := range []struct{ offered, expected *ovgatev1.Signed }{{other, first}, {second, second}, {first, second}} {
			if err := host.AddVerdict(step.offered); err != nil || host.GetVerdict(7) != step.expected {
				t.Errorf("step %d kept another verdict than expected, with the error %v", index, err)
			}
		}
	})
}

func TestVerdictWithAnInvalidSignatureConfirmsASilence(t *testing.T) {
	network, gateway, host, _ := startWithVerdict(t)
	host.Revoke(&ovgatev1.Revocation{Name: "first", IssuedBeforeUnix: time.Now().Add(time.Hour).Unix()})
	host.answerSilenceQuery(host.GetPeer(gateway.identity.Incarnation), &ovgatev1.SilenceQuery{Incarnation: 7})
	if answer, err := ParseMessage(network.queue[0].payload); err != nil || answer.GetSilenceConfirmation().GetIncarnation() != 7 {
		t.Errorf("the answer is %v with the error %v, expected a confirmation", answer, err)
	}
}
