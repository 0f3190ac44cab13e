package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func TestOnlyAnIdleSessionOutlastsTheDefaultClientTimeout(t *testing.T) {
	const start, never = time.Minute, 1000 * time.Hour
	for name, test := range map[string]struct{ clientTimeout, writeTime, networkReturn, expected time.Duration }{
		"idle":                             {0, never, never, model.IdleClientTimeout},
		"configured timeout":               {DefaultClientTimeout, never, never, DefaultClientTimeout},
		"write during the outage":          {0, time.Hour, never, time.Hour + DefaultClientTimeout},
		"silent after the network returns": {0, never, time.Hour, time.Hour + DefaultClientTimeout},
	} {
		options, state := Options{ClientTimeout: test.clientTimeout}.withDefaults(), &silence{start: start}
		var elapsed time.Duration
		for ; elapsed < never; elapsed += time.Minute {
			var observed evidence
			if elapsed >= test.networkReturn {
				observed.answeredAt = start + elapsed
			}
			if elapsed >= test.writeTime {
				state.markActive(start + elapsed)
			}
			if state.decideAction(start+elapsed, observed, &options) == actionResetTimeout {
				break
			}
		}
		if elapsed != test.expected {
			t.Errorf("%s: the session was reset after %v, expected %v", name, elapsed, test.expected)
		}
	}
}

func TestOnlyUnusedCreditIsReleased(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		conn, leg := openSession(t)
		leg.send(frame.AppendSize(nil, frame.TypeReclaim, frame.InitialCredit+1))
		leg.send(frame.AppendSize(nil, frame.TypeReclaim, frame.InitialCredit-10))
		answer, err := leg.readFrame()
		check(t, err)
		if size, _ := frame.ParseCredit(answer.Payload); answer.Type != frame.TypeRelease || size != frame.InitialCredit-10 {
			t.Fatalf("the answer has type %d and size %d, expected the release of the second request", answer.Type, size)
		}
		check(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
		if count, _ := conn.Write(make([]byte, 11)); count != 10 {
			t.Errorf("the session wrote %d bytes, expected its remaining credit of 10", count)
		}
	})
}

func TestFrameAfterASilenceDrawsAProbe(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		// No query is answered, so the silence itself causes no probe.
		var isOffline atomic.Bool
		client := cluster.newClient(Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if isOffline.Load() {
				return nil, net.ErrClosed
			}
			return dialFake(ctx, network, address)
		}})
		_, leg := cluster.openSession(client)
		isOffline.Store(true)
		waitUntilWatched(t, client, 1)
		leg.send(encodeFrame(frame.TypeData, []byte("late")))
		check(t, leg.SetReadDeadline(time.Now().Add(testTimeout/3)))
		if received, err := leg.readFrame(); err != nil || received.Type != frame.TypeHeartbeat {
			t.Errorf("got a frame of type %d and error %v, expected a Heartbeat", received.Type, err)
		}
	})
}

func TestSessionThatCannotReattachProbesOnceTheNetworkAnswers(t *testing.T) {
	const networkReturn = time.Minute
	expected := map[time.Duration]action{networkReturn: actionProbe, networkReturn + probeInterval: actionProbe}
	state := &silence{start: time.Second, probedAt: time.Second}
	for now := 4 * time.Second; now <= networkReturn+probeInterval; now += queryInterval {
		var observed evidence
		if now >= networkReturn {
			observed.answeredAt = now
		}
		if actual := state.decideAction(now, observed, new(Options{}.withDefaults())); actual != expected[now] {
			t.Errorf("the action at %v is %d, expected %d", now, actual, expected[now])
		}
	}
}

func TestBusySessionThatCanReattachWaitsLikeAnIdleOne(t *testing.T) {
	options, state := Options{}.withDefaults(), &silence{start: time.Second, activeAt: time.Second, canReattach: true}
	for elapsed, expected := range map[time.Duration]action{model.IdleClientTimeout - 1: actionWait, model.IdleClientTimeout: actionResetTimeout} {
		if actual := state.decideAction(state.start+elapsed, evidence{}, &options); actual != expected {
			t.Errorf("the action after %v is %d, expected %d", elapsed, actual, expected)
		}
	}
}

// The monitor takes a silent connection only after silenceThreshold, which counts toward warningDelay.
func TestOutageOfASilentConnectionStartsAtItsLastInput(t *testing.T) {
	const heardAt = time.Minute
	for cause, expected := range map[silenceCause]time.Duration{causeTimeout: heardAt, causeReset: heardAt + silenceThreshold} {
		watched := &silence{cause: cause, start: heardAt, addedAt: heardAt + silenceThreshold}
		if actual := watched.getOutageStart(); actual != expected {
			t.Errorf("with cause %d, the outage starts at %s, expected %s", cause, actual, expected)
		}
	}
}
