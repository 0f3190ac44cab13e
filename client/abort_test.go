package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

var (
	endRequestFrame = encodeFrame(frame.TypeEndRequest, nil)
	endAckFrame     = encodeFrame(frame.TypeEndAck, nil)
)

// sendSuccess ends both streams, and returns once the client has sent End. prefix precedes the result.
func (fleet *fakeFleet) sendSuccess(prefix []byte) {
	check(fleet.t, fleet.conn.CloseWrite())
	fleet.leg.waitForFrame(frame.TypeFin)
	fleet.leg.send(slices.Concat(frame.AppendOffset(nil, frame.TypeFin, 0), prefix, frame.AppendOffset(nil, frame.TypeEnd, 0)))
	fleet.leg.waitForFrame(frame.TypeEnd)
	receive(fleet.t, fleet.conn.Done())
	check(fleet.t, fleet.conn.Err())
}

func (gateway *fakeGateway) acceptEnd() (*gatewayLeg, *ovgatev1.Attach) {
	leg, attach := gateway.acceptAttach()
	leg.waitForFrame(frame.TypeEnd)
	return leg, attach
}

func (gateway *fakeGateway) requireNoFurtherConnection() {
	gateway.fleet.t.Helper()
	time.Sleep(3 * maxAbortBackoff)
	if count := len(gateway.legs); count > 0 {
		gateway.fleet.t.Errorf("%s has %d further connections, expected none", gateway.name, count)
	}
}

func TestConfirmedResultNeedsNoFurtherConnection(t *testing.T) {
	t.Parallel()
	runSubtestInBubble(t, "late_ack", func(t *testing.T) {
		fleet := newFakeFleet(t, 1)
		fleet.sendSuccess(endRequestFrame)
		time.Sleep(silenceThreshold - time.Millisecond)
		fleet.leg.send(endAckFrame)
		fleet.gateways[0].requireNoFurtherConnection()
	})
	runSubtestInBubble(t, "no_request", func(t *testing.T) {
		fleet := newFakeFleet(t, 1)
		fleet.sendSuccess(nil)
		fleet.gateways[0].requireNoFurtherConnection()
	})
}

func TestEndIsRepeatedUntilItsAck(t *testing.T) {
	t.Parallel()
	for name, endSession := range map[string]func(*fakeFleet){
		"success_and_silence": func(fleet *fakeFleet) { fleet.sendSuccess(endRequestFrame) },
		"success_and_reset": func(fleet *fakeFleet) {
			fleet.sendSuccess(endRequestFrame)
			fleet.leg.reset()
		},
		"failure": func(fleet *fakeFleet) {
			fleet.leg.send(endRequestFrame)
			fleet.leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_VM_GONE})
		},
		"result_crosses_abort": func(fleet *fakeFleet) {
			fleet.conn.Abort()
			fleet.leg.send(frame.AppendOffset(slices.Clone(endRequestFrame), frame.TypeEnd, 0))
		},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 1)
			gateway := fleet.gateways[0]
			endSession(fleet)
			leg, attach := gateway.acceptEnd()
			gateway.sendAttached(leg, attach, fleet.key)
			leg, _ = gateway.acceptEnd()
			leg.send(endAckFrame)
			gateway.requireNoFurtherConnection()
		})
	}
}

func TestEndFollowsTheRedirectBehindAResult(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 2)
		fleet.sendSuccess(endRequestFrame)
		fleet.leg.sendMessage(frame.TypeRedirect, fleet.gateways[1].describe(2))
		leg, _ := fleet.gateways[1].acceptEnd()
		leg.send(endAckFrame)
		fleet.gateways[0].requireNoFurtherConnection()
	})
}

func TestEndOfAFailedDialIsRepeated(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"cancelled", "reset", "timeout"} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			const ticketID = 0xdef
			fleet := newFakeFleet(t, 1)
			fleet.sendSuccess(nil)
			gateway := fleet.gateways[0]
			payload, err := proto.Marshal(&ovgatev1.Ticket{Id: ticketID})
			check(t, err)
			fleet.offer.Ticket = &ovgatev1.Signed{Payload: payload}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			fleet.startDial(ctx, fleet.conn.client)
			var open ovgatev1.Open
			leg := gateway.acceptMessage(frame.TypeOpen, &open)
			switch fleet.key = (*[ed25519.PublicKeySize]byte)(open.AttachKey); name {
			case "cancelled":
				cancel()
			case "reset":
				leg.reset()
			}
			if _, attach := gateway.acceptEnd(); attach.SessionId != ticketID {
				t.Errorf("Attach has the session ID %x, expected %x", attach.SessionId, ticketID)
			}
		})
	}
}

// The gateway's client timeout may be longer than the client's, and than the outage.
func TestEndFollowsTheClientsOwnTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleetWithOptions(t, 1, Options{ClientTimeout: 10 * time.Second})
		gateway := fleet.gateways[0]
		gateway.isDown.Store(true)
		receive(t, fleet.conn.Done())
		expectCode(t, fleet.conn.Err(), CodeClientTimeout)
		for start := time.Now(); time.Since(start) < 2*DefaultClientTimeout; time.Sleep(maxAbortBackoff / 2) {
			leg, _ := gateway.acceptEnd()
			leg.reset()
		}
	})
}

func TestClientsOwnTimeoutLeavesACompleteUploadAtTheGateway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleetWithOptions(t, 1, Options{ClientTimeout: 10 * time.Second})
		check(t, fleet.conn.CloseWrite())
		fleet.gateways[0].isDown.Store(true)
		receive(t, fleet.conn.Done())
		fleet.gateways[0].requireNoFurtherConnection()
	})
}

func TestCloseOfTheClientWaitsForTheAckOfEnd(t *testing.T) {
	t.Parallel()
	for name, ackDelay := range map[string]time.Duration{"ack": time.Second, "no_ack": resultConfirmationTimeout} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 1)
			fleet.sendSuccess(endRequestFrame)
			if name == "ack" {
				time.AfterFunc(ackDelay, func() { fleet.leg.send(endAckFrame) })
			}
			start := time.Now()
			check(t, fleet.conn.client.Close())
			if duration := time.Since(start); duration != ackDelay {
				t.Errorf("Close took %v, expected %v", duration, ackDelay)
			}
		})
	}
}

// The dial's connection is lost without a reset, and the program closes its Client after closeDelay.
func TestCloseWaitsForTheEndOfAnUnansweredEarlyDial(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isAcknowledged       bool
		closeDelay, expected time.Duration
	}{
		"ack":        {true, 0, silenceThreshold},
		"no ack":     {false, 0, resultConfirmationTimeout},
		"late close": {false, resultConfirmationTimeout, 0},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet := newFakeFleet(t, 1)
			fleet.sendSuccess(nil)
			client, gateway, durations := fleet.conn.client, fleet.gateways[0], make(chan time.Duration, 1)
			go func() {
				_, _, err := client.DialEarly(t.Context(), testTarget, func(buffer []byte) int { return copy(buffer, "request") })
				time.Sleep(test.closeDelay)
				start := time.Now()
				if closeErr := client.Close(); GetCode(err) != CodeGatewayLost || closeErr != nil {
					t.Errorf("the dial returned %v and Close %v, expected %s and nil", err, closeErr, CodeGatewayLost)
				}
				durations <- time.Since(start).Truncate(10 * time.Millisecond)
			}()
			var open ovgatev1.Open
			gateway.acceptMessage(frame.TypeOpen, &open)
			fleet.key = (*[ed25519.PublicKeySize]byte)(open.AttachKey)
			if leg, _ := gateway.acceptEnd(); test.isAcknowledged {
				leg.send(endAckFrame)
			}
			if duration := receive(t, durations); duration != test.expected {
				t.Errorf("Close took %v, expected %v", duration, test.expected)
			}
		})
	}
}

func (leg *gatewayLeg) isOpen() bool {
	synctest.Wait()
	check(leg.t, leg.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := io.ReadAll(leg)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// After an Attach frame with KeepsConnection, a RST would limit the session's wait to the gateway's reattach timeout.
func TestUnansweredAttachKeepsItsConnectionAsStated(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 1)
		gateway := fleet.gateways[0]
		var legs []*gatewayLeg
		for index := range maxUnansweredCount + 2 {
			leg, attach := gateway.acceptAttach()
			if expected := index < maxUnansweredCount; attach.KeepsConnection != expected {
				t.Errorf("Attach frame %d has KeepsConnection %t, expected %t", index, attach.KeepsConnection, expected)
			}
			legs = append(legs, leg)
		}
		for index, leg := range legs[:maxUnansweredCount+1] {
			if isOpen, expected := leg.isOpen(), index < maxUnansweredCount; isOpen != expected {
				t.Errorf("connection %d is open: %t, expected %t", index, isOpen, expected)
			}
		}
		legs[0].reset()
		leg, attach := gateway.acceptAttach()
		if !attach.KeepsConnection {
			t.Error("Attach lacks KeepsConnection, although an unanswered connection has ended")
		}
		gateway.sendAttached(leg, attach, fleet.key)
		gateway.requireDownload(leg)
		if legs[1].isOpen() {
			t.Error("an unanswered connection is still open after Attached")
		}
	})
}
