package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// startFailoverFleet returns a fleet whose session has a failover ticket, and a count of its session queries.
func startFailoverFleet(t *testing.T, jitterPercent time.Duration) (*fakeFleet, *atomic.Int64) {
	fleet, _ := startLateFleet(t, 4, 40*time.Millisecond, Options{Failover: true, getJitter: func(limit time.Duration) time.Duration { return limit * jitterPercent / 100 }})
	witnesses, queryCount := &ovgatev1.Witnesses{GatewayCount: 3}, &atomic.Int64{}
	for _, gateway := range fleet.gateways[1:] {
		witnesses.Endpoints = append(witnesses.Endpoints, gateway.getEndpoint())
		gateway.onTrace.Store(new(func() { queryCount.Add(1) }))
	}
	fleet.leg.sendMessage(frame.TypeWitnesses, witnesses)
	fleet.leg.sendMessage(frame.TypeFailoverTicket, &ovgatev1.Signed{})
	return fleet, queryCount
}

// Every gateway refuses TCP connections, and answers datagrams.
func TestFailedHandshakeOfAFailoverStartsNoSearchDuringCongestion(t *testing.T) {
	for lag, expectsSearch := range map[time.Duration]bool{0: true, maxLatency: false} {
		runSubtestInBubble(t, lag.String(), func(t *testing.T) {
			fleet, queryCount := startFailoverFleet(t, 0)
			for _, gateway := range fleet.gateways {
				gateway.listener.Close()
			}
			fleet.conn.monitor.recordLag(lag)
			fleet.gateways[0].issueVerdict(false)
			getConnectionCount := func() int {
				fleet.conn.mutex.Lock()
				defer fleet.conn.mutex.Unlock()
				if attempt := fleet.conn.failover.attempt; attempt != nil {
					return attempt.connectionCount
				}
				return 0
			}
			for end := time.Now().Add(testTimeout); getConnectionCount() < maxWitnessConnectionCount && time.Now().Before(end); {
				time.Sleep(time.Millisecond)
			}
			if count := queryCount.Load(); (count > 0) != expectsSearch {
				t.Errorf("the gateways got %d session queries before the third handshake, expected a search: %t", count, expectsSearch)
			}
			if time.Sleep(2 * time.Second); queryCount.Load() == 0 {
				t.Error("the gateways got no session query after the third handshake, expected a search")
			}
		})
	}
}

func TestOnlyALongLagSpreadsFailovers(t *testing.T) {
	for lag, isSpread := range map[time.Duration]bool{maxUnspreadLatency: false, maxLatency: true} {
		runSubtestInBubble(t, lag.String(), func(t *testing.T) {
			fleet, _ := startFailoverFleet(t, 99)
			fleet.gateways[0].issueVerdict(false)
			time.Sleep(silenceThreshold)
			fleet.conn.monitor.recordLag(lag)
			time.Sleep(2 * time.Second)
			fleet.conn.mutex.Lock()
			defer fleet.conn.mutex.Unlock()
			if count := fleet.conn.failover.attempt.connectionCount; (count == 0) != isSpread {
				t.Errorf("the failover has started %d connections, expected a delay: %t", count, isSpread)
			}
		})
	}
}

func TestFailoverStartsNoSearchWhileAWitnessExpectsTheVerdict(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, queryCount := startFailoverFleet(t, 0)
		fleet.gateways[0].isDown.Store(true)
		fleet.setWitnessSilence(time.Second)
		if time.Sleep(silenceThreshold + searchInterval + time.Second); queryCount.Load() != 0 {
			t.Errorf("the gateways got %d session queries, expected 0", queryCount.Load())
		}
	})
}

func TestLagOfTheProcessDelaysNoRecovery(t *testing.T) {
	t.Parallel()
	runSubtestInBubble(t, "crash", func(t *testing.T) {
		fleet, _ := startLateFleet(t, 8, 40*time.Millisecond, Options{})
		start := time.Now()
		fleet.gateways[0].isDown.Store(true)
		fleet.transferLimit.Store(1)
		fleet.setWitnessSilence(silenceThreshold + lateInputDelay)
		fleet.conn.monitor.recordLag(maxLatency)
		time.Sleep(verdictSilence - timerSlack)
		fleet.gateways[0].issueVerdict(false)
		fleet.requireGatewayLost(t, start, 4*time.Second)
	})
	runSubtestInBubble(t, "silent connection", func(t *testing.T) {
		const limit = silenceThreshold + 3*queryInterval
		fleet, _ := startLateFleet(t, 8, 40*time.Millisecond, Options{})
		start := time.Now()
		fleet.conn.monitor.recordLag(maxLatency)
		if fleet.gateways[0].adoptSession(); time.Since(start) > limit {
			t.Errorf("the session continued after %s, expected at most %s", time.Since(start), limit)
		}
	})
}

func TestSpentBudgetDelaysNoVerdictOfASuspectedGateway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startLateFleet(t, 8, 40*time.Millisecond, Options{})
		holder := fleet.gateways[0]
		fleet.conn.monitor.getBudget(holder.incarnation).allowWitnesses(witnessBurst, witnessBurst)
		holder.issueVerdict(false)
		start := time.Now()
		fleet.leg.send(encodeFrame(frame.TypeSuspected, nil))
		fleet.requireGatewayLost(t, start, pollInterval*3/4)
	})
}

func TestLagOfTheProcessPreventsTCPQueries(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, network := startOutage(t, true)
		fleet.conn.monitor.recordLag(maxLatency)
		if time.Sleep(2 * maxLatency); network.streamCount.Load() != 0 {
			t.Errorf("the client dialed %d TCP connections, expected 0", network.streamCount.Load())
		}
	})
}

func TestStampedeReusesAPooledConnection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var dialCount atomic.Int64
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return dialFake(ctx, network, address)
		}}, cluster.broker.address, cluster.startBroker(nil).address, cluster.startBroker(nil).address)
		for range 20 {
			client.options.pacer.expectStampede()
			if _, _, failure := client.requestTickets(t.Context(), testTarget, false); failure != nil {
				t.Fatal(failure)
			}
		}
		if count := dialCount.Load(); count != 1 {
			t.Errorf("the client opened %d connections, expected 1", count)
		}
	})
}

// droppingConn discards its writes once isDropping is set, as a lost NAT mapping does.
type droppingConn struct {
	net.Conn
	isDropping *atomic.Bool
}

func (conn droppingConn) Write(data []byte) (int, error) {
	if conn.isDropping.Load() {
		return len(data), nil
	}
	return conn.Conn.Write(data)
}

// The session's connection and the prepared one fall silent together, before the Redirect frame.
func TestSilenceDiscardsThePreparedConnection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var hasLostMappings atomic.Bool
		fleet := newFakeFleetWithOptions(t, 2, Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dialFake(ctx, network, address)
			if err != nil || hasLostMappings.Load() {
				return conn, err
			}
			return droppingConn{conn, &hasLostMappings}, nil
		}})
		successor, start := fleet.gateways[1], time.Now()
		fleet.leg.sendMessage(frame.TypePrepare, successor.describe(2))
		fleet.leg.waitForFrame(frame.TypeReady)
		hasLostMappings.Store(true)
		successor.trace.Store(frame.TraceHeld)
		fleet.gateways[0].issueVerdict(true)
		if successor.adoptSession(); time.Since(start) > preparationLifetime {
			t.Errorf("the session continued after %s, expected at most %s", time.Since(start), preparationLifetime)
		}
	})
}

// The gateway answers no poll, so only its retry delay can start the second attempt.
func TestRefusedReattachmentIsRepeatedAfterItsRetryDelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var fullEndpoint atomic.Pointer[string]
		fleet := newFakeFleetWithOptions(t, 1, Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if endpoint := fullEndpoint.Swap(nil); endpoint != nil {
				address = *endpoint
			}
			return dialFake(ctx, network, address)
		}})
		fleet.gateways[0].isDown.Store(true)
		fullEndpoint.Store(&fleet.startGateway(admission.Config{IsFull: func() bool { return true }}).Endpoint)
		c := fleet.conn.getConnection()
		c.startWatch(causeRedirect)
		c.startReattachment(fleet.conn.holder.Load())
		fleet.gateways[0].adoptSession()
	})
}

func TestFailoverAfterALongSilenceIsNotSpread(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startFailoverFleet(t, 99)
		fleet.gateways[0].isDown.Store(true)
		time.Sleep(24 * time.Second)
		fleet.conn.monitor.recordLag(maxLatency)
		fleet.gateways[0].issueVerdict(false)
		time.Sleep(4 * time.Second)
		fleet.conn.mutex.Lock()
		defer fleet.conn.mutex.Unlock()
		if fleet.conn.failover.attempt.connectionCount == 0 {
			t.Error("the failover has started no connection")
		}
	})
}

func TestStopOfTheProcessDelaysNoPoll(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, network := startOutage(t, false)
		time.Sleep(10 * time.Second)
		fleet.conn.monitor.recordLag(6 * time.Second)
		time.Sleep(queryInterval)
		network.isDown.Store(false)
		start := time.Now()
		if fleet.gateways[0].adoptSession(); time.Since(start) > 2*queryInterval {
			t.Errorf("the session continued after %s, expected at most %s", time.Since(start), 2*queryInterval)
		}
	})
}
