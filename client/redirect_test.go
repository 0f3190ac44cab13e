package client

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestRedirectChainReplaysTheUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		_, err := fleet.conn.Write([]byte("unacknowledged"))
		check(t, err)
		fleet.gateways[0].requireDownload(fleet.leg)
		fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(2))
		tombstone, first := fleet.gateways[1].acceptAttach()
		tombstone.send(encodeFrame(frame.TypeDeferred, nil))
		tombstone.sendMessage(frame.TypeRedirect, fleet.gateways[2].describe(3))
		leg, second := fleet.gateways[2].acceptAttach()
		if expected := uint64(len("gateway-0")); second.Counter <= first.Counter || second.Download.Offset != expected {
			t.Fatalf("the Attach frames are %v and %v, expected a rising counter and the download offset %d", first, second, expected)
		}
		fleet.gateways[2].sendAttached(leg, second, fleet.key)
		if replayed := leg.waitForFrame(frame.TypeData); string(replayed) != "unacknowledged" {
			t.Errorf("the successor got %q, expected the unacknowledged bytes", replayed)
		}
		fleet.gateways[2].requireDownload(leg)
	})
}

func TestPreparedConnectionCarriesTheAttach(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		successor := fleet.gateways[1]
		fleet.leg.sendMessage(frame.TypePrepare, successor.describe(2))
		if named, err := frame.ParseReady(fleet.leg.waitForFrame(frame.TypeReady)); err != nil || uint64(named) != successor.incarnation {
			t.Fatalf("Ready names incarnation %d with error %v, expected %d", named, err, successor.incarnation)
		}
		fleet.gateways[0].requireDownload(fleet.leg)
		// Only the prepared connection reaches the successor at this endpoint.
		redirect := successor.describe(2)
		redirect.Endpoint = listenFake(t, "tcp").Addr().String()
		fleet.leg.sendMessage(frame.TypeRedirect, redirect)
		successor.adoptSession()
	})
}

func TestPrepareWithoutANameKeepsTheSession(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		fleet.leg.sendMessage(frame.TypePrepare, &ovgatev1.Redirect{Incarnation: fleet.gateways[1].incarnation, Term: 2})
		fleet.leg.waitForFrame(frame.TypeUnready)
		fleet.gateways[0].requireDownload(fleet.leg)
	})
}

func TestRedirectWithoutANameStartsASearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		redirect := &ovgatev1.Redirect{Incarnation: fleet.gateways[1].incarnation, Term: 2}
		fleet.gateways[1].trace.Store(frame.TraceHeld)
		fleet.leg.sendMessage(frame.TypeRedirect, redirect)
		tombstone, _ := fleet.gateways[0].acceptAttach()
		tombstone.sendMessage(frame.TypeRedirect, redirect)
		fleet.gateways[1].adoptSession()
	})
}

func TestOnlyTheNewHoldersVerdictEndsASession(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(2))
		fleet.gateways[0].issueVerdict(false)
		// The successor's silence makes the client ask for verdicts, and then attach again.
		fleet.gateways[1].adoptSession()
		fleet.gateways[1].adoptSession()
		fleet.gateways[2].trace.Store(2)
		fleet.gateways[1].issueVerdict(false)
		receive(t, fleet.conn.Done())
		if err := fleet.conn.Err(); GetCode(err) != CodeGatewayLost || !strings.Contains(err.Error(), "gateway-1") {
			t.Errorf("the session ended with %v, expected the loss of gateway-1", err)
		}
	})
}

func TestSuccessorNeedsTheNamedAndUnrevokedCertificate(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{"another": `expected \"another\"`, "gateway-1": "revoked"} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 2)
			redirect := fleet.gateways[1].describe(2)
			if redirect.Gateway = name; name == "gateway-1" {
				fleet.conn.client.applyRevocations([]*ovgatev1.Revocation{{Name: name, IssuedBeforeUnix: time.Now().Add(time.Hour).Unix()}})
			}
			fleet.leg.sendMessage(frame.TypeRedirect, redirect)
			if line := receive(t, fleet.warnings); !strings.Contains(line, expected) || len(fleet.gateways[1].legs) > 0 {
				t.Errorf("logged %q after %d handshakes, expected %q and none", line, len(fleet.gateways[1].legs), expected)
			}
		})
	}
}

func TestGatewayWithoutTheSessionsKeyDeliversNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		successor := fleet.gateways[1]
		fleet.leg.sendMessage(frame.TypeRedirect, successor.describe(2))
		leg, attach := successor.acceptAttach()
		successor.sendAttached(leg, attach, &[ed25519.PublicKeySize]byte{1})
		_, _ = leg.Write(encodeFrame(frame.TypeData, []byte("forged"))) // The client may have closed the connection.
		successor.adoptSession()
	})
}

func TestAbandonedTransferIsTheLossOfAGateway(t *testing.T) {
	t.Parallel()
	for name, answer := range map[string]func(*fakeFleet, *gatewayLeg){
		"denied": func(fleet *fakeFleet, leg *gatewayLeg) {
			leg.sendMessage(frame.TypeDenied, &ovgatev1.Denied{Incarnation: fleet.gateways[1].incarnation})
		},
		"earlier_tombstone": func(fleet *fakeFleet, leg *gatewayLeg) {
			leg.sendMessage(frame.TypeRedirect, fleet.gateways[0].describe(2))
		},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 2)
			fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(3))
			leg, _ := fleet.gateways[1].acceptAttach()
			answer(fleet, leg)
			receive(t, fleet.conn.Done())
			expectCode(t, fleet.conn.Err(), CodeGatewayLost)
		})
	}
}

func TestDenialOfAnotherIncarnationEndsNoSession(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(2))
		leg, _ := fleet.gateways[1].acceptAttach()
		leg.sendMessage(frame.TypeDenied, &ovgatev1.Denied{Incarnation: 1})
		fleet.gateways[1].adoptSession()
	})
}

func TestAbortFollowsTheSession(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"redirect", "search"} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 2)
			fleet.conn.Abort()
			fleet.leg.waitForFrame(frame.TypeEnd)
			if name == "redirect" {
				fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(2))
				check(t, fleet.leg.CloseWrite())
			} else {
				fleet.gateways[1].trace.Store(frame.TraceHeld)
				attempt, _ := fleet.gateways[0].acceptAttach()
				attempt.sendMessage(frame.TypeDenied, &ovgatev1.Denied{Incarnation: 1})
			}
			leg, _ := fleet.gateways[1].acceptAttach()
			leg.waitForFrame(frame.TypeEnd)
		})
	}
}

// A middlebox can reset the connection, or a proxy close it, while the End frame is on its way.
func TestOnlyTheGatewaysResultConfirmsAnAbort(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 1)
		fleet.conn.Abort()
		fleet.leg.waitForFrame(frame.TypeEnd)
		check(t, fleet.leg.NetConn().Close())
		leg, _ := fleet.gateways[0].acceptAttach()
		leg.waitForFrame(frame.TypeEnd)
	})
}

func FuzzDecodeRedirect(f *testing.F) {
	f.Add([]byte("\x0a\x01a\x11\x01\x00\x00\x00\x00\x00\x00\x00\x1a\x03a:1"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if successor, err := decodeRedirect(payload); err == nil && (successor.name == "" || successor.incarnation == 0) {
			t.Errorf("decoded %+v, expected a name and an incarnation", successor)
		}
	})
}
