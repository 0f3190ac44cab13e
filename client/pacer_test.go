package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// outageNetwork lets no new socket work while it is down, and counts the sockets of that time.
type outageNetwork struct {
	isDown                     atomic.Bool
	streamCount, datagramCount atomic.Int64
}

func (network *outageNetwork) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	switch {
	case !network.isDown.Load():
		return dialFake(ctx, protocol, address)
	case protocol == "udp":
		network.datagramCount.Add(1)
		return dialFake(ctx, protocol, "")
	}
	network.streamCount.Add(1)
	<-ctx.Done()
	return nil, syscall.ETIMEDOUT
}

// startOutage returns a fleet whose client has had an answer to a datagram if passesDatagrams is set.
func startOutage(t *testing.T, passesDatagrams bool) (*fakeFleet, *outageNetwork) {
	network := &outageNetwork{}
	fleet := newFakeFleetWithOptions(t, 3, Options{DialContext: network.dialSocket, FreshBrokerConnection: true})
	fleet.conn.monitor.passesDatagrams.Store(passesDatagrams)
	network.isDown.Store(true)
	return fleet, network
}

func TestOutageCausesFewTCPQueriesWhereDatagramsHavePassed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const duration = time.Minute
		_, network := startOutage(t, true)
		time.Sleep(duration)
		if count, limit := network.streamCount.Load(), int64(29); count > limit {
			t.Errorf("the client dialed %d TCP connections, expected at most %d", count, limit)
		}
		if count, least := network.datagramCount.Load(), int64((duration-silenceThreshold)/queryInterval); count < least {
			t.Errorf("the client sent %d datagrams, expected at least %d, one for each poll", count, least)
		}
	})
}

// The fake gateways answer no datagram.
func TestSessionContinuesAfterAnOutageInANetworkWithoutUDP(t *testing.T) {
	for name, test := range map[string]struct {
		passesDatagrams, changesRoute bool
		limit                         time.Duration
	}{
		"UDP never passed":   {limit: 2 * queryInterval},
		"new route":          {passesDatagrams: true, changesRoute: true, limit: 2 * queryInterval},
		"UDP no longer does": {passesDatagrams: true, limit: streamInterval + 2*queryInterval},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fleet, network := startOutage(t, test.passesDatagrams)
			time.Sleep(time.Minute)
			if test.changesRoute {
				fleet.conn.getConnection().startWatch(causeRouteChange)
				time.Sleep(5 * time.Second)
			}
			network.isDown.Store(false)
			start := time.Now()
			fleet.gateways[0].adoptSession()
			if elapsed := time.Since(start); elapsed > test.limit {
				t.Errorf("the session continued after %s, expected at most %s", elapsed, test.limit)
			}
		})
	}
}

// The dial repeats its SYN once a second.
func TestSessionContinuesSoonIfTheNetworkReturnsWithoutUDP(t *testing.T) {
	for outage := 20 * time.Second; outage < 20*time.Second+streamInterval; outage += time.Second {
		runSubtestInBubble(t, outage.String(), func(t *testing.T) {
			var isDown atomic.Bool
			fleet := newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				for network == "tcp" && isDown.Load() && ctx.Err() == nil {
					select {
					case <-time.After(time.Second):
					case <-ctx.Done():
					}
				}
				return dialFake(ctx, network, address)
			}})
			fleet.conn.monitor.passesDatagrams.Store(true)
			isDown.Store(true)
			time.Sleep(outage)
			isDown.Store(false)
			start := time.Now()
			if fleet.gateways[0].adoptSession(); time.Since(start) > 3*time.Second/2 {
				t.Errorf("the session continued after %s, expected at most 1.5 s", time.Since(start))
			}
		})
	}
}

func TestTCPAnswerLiftsTheLimitOnQueries(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 3)
		fleet.conn.monitor.passesDatagrams.Store(true)
		fleet.gateways[0].isDown.Store(true)
		time.Sleep(time.Minute)
		fleet.gateways[2].trace.Store(frame.TraceHeld)
		fleet.gateways[0].issueVerdict(false)
		fleet.gateways[2].adoptSession()
	})
}

func TestKilledProcessResetsAtOnceAfterUDPIsBlocked(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 8)
		fleet.conn.monitor.passesDatagrams.Store(true)
		start := time.Now()
		fleet.endFirstProcess()
		fleet.requireGatewayLost(t, start, time.Second)
	})
}

func TestBrokerGivesTheVerdictAfterUDPIsBlockedAndWitnessesAreLost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 32)
		fleet.conn.monitor.passesDatagrams.Store(true)
		start := time.Now()
		for _, gateway := range fleet.gateways {
			gateway.isDown.Store(true)
		}
		time.Sleep(verdictSilence)
		fleet.broker.verdict.Store(signVerdict(t, fleet.control, fleet.gateways[0].incarnation))
		fleet.requireGatewayLost(t, start, 5*time.Second)
	})
}

func (fleet *fakeFleet) requireGatewayLost(t *testing.T, start time.Time, limit time.Duration) {
	t.Helper()
	select {
	case <-fleet.conn.Done():
	case <-time.After(time.Minute):
	}
	if elapsed := time.Since(start); elapsed > limit {
		t.Errorf("the session was open for %s, expected at most %s", elapsed, limit)
	}
	expectCode(t, fleet.conn.Err(), CodeGatewayLost)
}

func TestSessionContinuesAtOnceAfterSubscriptionsHaveFailed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, network := startOutage(t, true)
		network.isDown.Store(false)
		fleet.conn.mutex.Lock()
		fleet.conn.gatewayTimeoutMillis = uint32(time.Hour.Milliseconds())
		fleet.conn.mutex.Unlock()
		for range 2 * minSubscriptionBackoff / frame.HeartbeatInterval {
			fleet.leg.send(encodeFrame(frame.TypeHeartbeat, nil))
			time.Sleep(frame.HeartbeatInterval)
		}
		network.isDown.Store(true)
		time.Sleep(time.Minute)
		network.isDown.Store(false)
		start := time.Now()
		fleet.gateways[0].adoptSession()
		if elapsed := time.Since(start); elapsed > 2*queryInterval {
			t.Errorf("the session continued after %s, expected at most %s", elapsed, 2*queryInterval)
		}
	})
}

func TestPromptTCPAnswerLiftsTheLimitOnceDatagramsHaveStopped(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		pacer := Options{}.withDefaults().pacer
		budget := pacer.getBudget(testIncarnation)
		allowsStream := func() bool {
			_, ok := budget.allowStream(bucketWitnessStreams, false)
			return ok
		}
		pacer.recordAnswer(query{transport: transportDatagram}, readClock())
		for range witnessStreamBurst {
			allowsStream()
		}
		if pacer.recordAnswer(query{transport: transportStream}, readClock()); allowsStream() {
			t.Error("a TCP answer right after a datagram's has lifted the limit")
		}
		time.Sleep(attemptTimeout)
		if pacer.recordAnswer(query{transport: transportStream}, readClock()-queryTimeout); allowsStream() {
			t.Errorf("a TCP answer that took %s has lifted the limit", queryTimeout)
		}
		if pacer.recordAnswer(query{transport: transportStream}, readClock()); !allowsStream() {
			t.Errorf("a TCP answer %s after the last datagram's has kept the limit", attemptTimeout)
		}
	})
}

func TestSlowHandshakeDelaysPollsOnlyIfTheNextAnswerIsLate(t *testing.T) {
	const roundTrip = 3 * time.Second
	for latency, expected := range map[time.Duration]bool{time.Millisecond: true, roundTrip: false} {
		runSubtestInBubble(t, latency.String(), func(t *testing.T) {
			pacer := Options{}.withDefaults().pacer
			budget := pacer.getBudget(testIncarnation)
			time.Sleep(roundTrip)
			budget.allowPoll("", 0)
			pacer.recordSlowHandshake(roundTrip)
			if first, second := budget.allowPoll("", 0), budget.allowPoll("", 0); !first || second {
				t.Errorf("allowPoll returned %t and %t after the handshake, expected true and false", first, second)
			}
			time.Sleep(latency)
			pacer.recordLatency("", latency)
			if actual := budget.allowPoll("", 0); actual != expected {
				t.Errorf("allowPoll returned %t after the answer, expected %t", actual, expected)
			}
		})
	}
}

// The change cancels a running attempt, which may end only after the poll was planned.
func TestRouteChangeStartsAPollDuringAnAttempt(t *testing.T) {
	const now = time.Minute
	c := &connection{session: &Conn{reattachment: reattachment{cancel: func() {}}}}
	watch := &watch{sessions: map[*connection]*silence{c: {cause: causeRouteChange, addedAt: now, canReattach: true}}}
	for delay, expected := range map[time.Duration]bool{0: true, queryInterval: false} {
		if isDue := (&monitor{}).planPoll(watch, now+delay).isDue; isDue != expected {
			t.Errorf("%s after the change, isDue is %t, expected %t", delay, isDue, expected)
		}
	}
}
