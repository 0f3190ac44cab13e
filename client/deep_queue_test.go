package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// queuedNetwork delays the sockets to one gateway by roundTrip, and counts them. The other nodes answer after 40 ms.
type queuedNetwork struct {
	lateNetwork
	queued                     lateNetwork
	endpoint                   atomic.Pointer[string]
	streamCount, datagramCount atomic.Int64
}

// startQueuedFleet returns a fleet whose witnesses hear the session's silent gateway.
func startQueuedFleet(t *testing.T, roundTrip time.Duration) (*fakeFleet, *queuedNetwork) {
	network := &queuedNetwork{}
	fleet := newFakeFleetWithOptions(t, 3, Options{DialContext: network.dialSocket, FreshBrokerConnection: true})
	network.fleet, network.queued.fleet = fleet, fleet
	network.roundTrip.Store(int64(40 * time.Millisecond))
	network.queued.roundTrip.Store(int64(roundTrip))
	network.endpoint.Store(new(fleet.gateways[0].getEndpoint()))
	fleet.conn.monitor.passesDatagrams.Store(true)
	fleet.transferLimit.Store(1)
	fleet.setWitnessSilence(100 * time.Millisecond)
	return fleet, network
}

func (network *queuedNetwork) dialSocket(ctx context.Context, protocol, address string) (net.Conn, error) {
	if endpoint := network.endpoint.Load(); endpoint == nil || address != *endpoint {
		return network.lateNetwork.dialSocket(ctx, protocol, address)
	}
	if protocol == "tcp" {
		network.streamCount.Add(1)
	} else {
		network.datagramCount.Add(1)
	}
	return network.queued.dialSocket(ctx, protocol, address)
}

func TestGatewayWithADeepQueueGetsFewPolls(t *testing.T) {
	for _, roundTrip := range []time.Duration{5 * time.Second, 10 * time.Second, 30 * time.Second, 110 * time.Second} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			const duration, datagramLimit = 4 * time.Minute, int64(4 * time.Minute / (5 * time.Second))
			fleet, network := startQueuedFleet(t, roundTrip)
			time.Sleep(roundTrip + 5*time.Second)
			network.streamCount.Store(0)
			network.datagramCount.Store(0)
			time.Sleep(duration)
			if datagramCount, streamCount := network.datagramCount.Load(), network.streamCount.Load(); datagramCount > datagramLimit || streamCount > 0 {
				t.Errorf("the gateway got %d datagrams and %d connections in %s, expected at most %d and 0", datagramCount, streamCount, duration, datagramLimit)
			}
			network.queued.roundTrip.Store(0)
			start := time.Now()
			if fleet.gateways[0].adoptSession(); time.Since(start) > maxPollInterval+time.Second {
				t.Errorf("the session continued %s after the queue's end, expected at most %s", time.Since(start), maxPollInterval+time.Second)
			}
		})
	}
}

// The polls take 3 s, and the handshakes of all clients then lengthen the queue.
func TestAttemptOutlastsAGrowingQueue(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, network := startQueuedFleet(t, 3*time.Second)
		time.Sleep(5 * time.Second)
		network.queued.roundTrip.Store(int64(4500 * time.Millisecond))
		fleet.gateways[0].adoptSession()
	})
}

func TestDeepQueueDelaysNoReset(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startQueuedFleet(t, 30*time.Second)
		time.Sleep(time.Minute)
		fleet.gateways[0].issueVerdict(false)
		fleet.requireGatewayLost(t, time.Now(), 5*time.Second-verdictSilence)
	})
}

func TestPollsOfAnOutageHoldFewSockets(t *testing.T) {
	const start, limit = 1000 * time.Second, 18
	var endTimes []time.Duration
	for previousAt, now := time.Duration(0), start; now < start+10*time.Minute; previousAt, now = now, now+queryInterval {
		endTimes = append(endTimes, now+computePollLifetime(previousAt, now))
		openCount, longestWait := 0, time.Duration(0)
		for _, endTime := range endTimes {
			if endTime > now {
				openCount, longestWait = openCount+1, max(longestWait, endTime-now)
			}
		}
		if openCount > limit || longestWait < maxPollLatency*3/4 {
			t.Fatalf("after %s, %d polls wait for up to %s, expected at most %d and at least %s", now-start, openCount, longestWait, limit, maxPollLatency*3/4)
		}
	}
}

// A link that is down keeps the first poll until its return, and drops the others.
func TestPollThatAnOutageHasKeptDelaysNoRecovery(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const outage = 12100 * time.Millisecond
		fleet, network := startQueuedFleet(t, outage)
		for network.datagramCount.Load() == 0 {
			time.Sleep(time.Millisecond)
		}
		network.queued.roundTrip.Store(int64(time.Minute))
		time.Sleep(outage - 2*time.Millisecond)
		network.queued.roundTrip.Store(0)
		start := time.Now()
		if fleet.gateways[0].adoptSession(); time.Since(start) > 2*queryInterval {
			t.Errorf("the session continued after %s, expected at most %s", time.Since(start), 2*queryInterval)
		}
	})
}
