package client

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// crashHolder issues the verdict after verdictSilence, and requires the reset within 5 s.
func (fleet *fakeFleet) crashHolder(t *testing.T) {
	t.Helper()
	start := time.Now()
	fleet.gateways[0].isDown.Store(true)
	fleet.transferLimit.Store(1)
	fleet.isTransferCountFinal.Store(true)
	time.AfterFunc(verdictSilence, func() { fleet.gateways[0].issueVerdict(false) })
	fleet.requireGatewayLost(t, start, 5*time.Second)
}

// The latency of the session's own handshake still counts when the gateway crashes.
func TestResetOnASlowRouteWithoutUDP(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip = 450 * time.Millisecond
		var isSlow atomic.Bool
		fleet := newFakeFleetWithOptions(t, 4, Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if isSlow.Load() {
				return newSlowDialer("tcp", roundTrip, roundTrip)(ctx, network, address)
			}
			return dialFake(ctx, network, address)
		}})
		isSlow.Store(true)
		time.AfterFunc(2*roundTrip, func() { fleet.conn.monitor.recordLatency(fleet.gateways[0].getEndpoint(), roundTrip) })
		fleet.crashHolder(t)
	})
}

// A congestion has just ended, and the first witnesses have failed together with the gateway.
func TestLostWitnessesAfterACongestionDelayNoReset(t *testing.T) {
	for lostCount := range int64(4) {
		runSubtestInBubble(t, fmt.Sprint(lostCount), func(t *testing.T) {
			var queryCount atomic.Int64
			network := &lateNetwork{}
			fleet := newFakeFleetWithOptions(t, 8, Options{DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				if protocol == "udp" && address != network.fleet.gateways[0].getEndpoint() && queryCount.Add(1) <= lostCount {
					address = ""
				}
				return network.dialSocket(ctx, protocol, address)
			}})
			pacer := fleet.conn.monitor.pacer
			pacer.mutex.Lock()
			network.fleet, pacer.newestSample = fleet, latencySample{maxLatency, readClock() - maxLatency, readClock()}
			pacer.mutex.Unlock()
			pacer.passesDatagrams.Store(true)
			fleet.crashHolder(t)
		})
	}
}

// The holder has begun a transfer that the client does not know of, so every listed gateway must deny the session.
// The third round starts just before the verdicts, and waits for the second killed gateway until its doubled timeout.
func TestKnownBugSearchWaitsForASecondKilledGateway(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet, _ := startLateFleet(t, 8, 10*time.Millisecond, Options{})
		fleet.transferLimit.Store(2)
		fleet.transferCount.Store(1)
		fleet.setWitnessSilence(time.Second)
		start := time.Now()
		for _, killed := range fleet.gateways[:2] {
			killed.isDown.Store(true)
			killed.listener.Close()
			time.AfterFunc(verdictSilence, func() { killed.issueVerdict(false) })
		}
		fleet.requireGatewayLost(t, start, 8*time.Second)
		if delay := time.Since(start); delay <= 5*time.Second {
			t.Errorf("the session was reset after %v, so the bug is fixed", delay)
		}
	})
}
