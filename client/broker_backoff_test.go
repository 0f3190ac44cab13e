package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
)

func getMeanJitter(limit time.Duration) time.Duration { return limit / 2 }

// The tests with getMeanJitter rely on this distribution. The limits are 18 standard deviations from the expected count.
func TestDefaultJitterIsUniform(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const quarterCount, expectedCount, tolerance = 4, 10_000, 1600
		getJitter := newFakeCluster(t).newClient(Options{}).options.getJitter
		var counts [quarterCount]int
		for range quarterCount * expectedCount {
			counts[getJitter(quarterCount*time.Second)/time.Second]++
		}
		if slices.Min(counts[:]) < expectedCount-tolerance || slices.Max(counts[:]) > expectedCount+tolerance {
			t.Errorf("the quarters of the limit have %v values, expected about %d each", counts, expectedCount)
		}
	})
}

// The brokers complete the TCP handshake after a round trip, and never answer. One of 1.04 s has needed a second SYN.
func TestDialsBackOffWhileNoBrokerAnswers(t *testing.T) {
	// Each request has one hedge, lasts for attemptTimeout, and is followed by half of the backoff's limit.
	// The end of the test interrupts one request, and the three before the limit is maxBrokerBackoff have shorter waits.
	const ms, duration = time.Millisecond, 10 * time.Minute
	const silenceLimit = 2 * int64(1+duration/(attemptTimeout+outageBackoffStep/2))
	const congestionLimit = 2 * int64(4+duration/(attemptTimeout+maxBrokerBackoff/2))
	for roundTrip, connectionLimit := range map[time.Duration]int64{
		40 * ms: silenceLimit, 600 * ms: silenceLimit / 2, 1040 * ms: congestionLimit, 2000 * ms: congestionLimit, time.Hour: silenceLimit,
	} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			var connectionCount atomic.Int64
			options := Options{FreshBrokerConnection: true, getJitter: getMeanJitter, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				connectionCount.Add(1)
				select {
				case <-time.After(roundTrip):
				case <-ctx.Done():
				}
				return dialFake(ctx, network, address)
			}}
			listenSilently := func() string { return listenFake(t, "tcp").Addr().String() }
			client := newFakeCluster(t).newClient(options, listenSilently(), listenSilently(), listenSilently())
			for end := time.Now().Add(duration); time.Now().Before(end); {
				start := time.Now()
				_, err := client.Dial(t.Context(), testTarget)
				if expectCode(t, err, CodeIngressUnavailable); time.Since(start) > DefaultConnectTimeout {
					t.Fatalf("a dial took %s, expected at most %s", time.Since(start), DefaultConnectTimeout)
				}
			}
			if count := connectionCount.Load(); count > connectionLimit {
				t.Errorf("the client opened %d connections in %s, expected at most %d", count, duration, connectionLimit)
			}
		})
	}
}

// The fake network repeats no SYN, so a dial waits for the end of its pending handshakes.
func TestDialSucceedsSoonAfterALongSilence(t *testing.T) {
	const outage, limit = 5 * time.Minute, attemptTimeout + outageBackoffStep + time.Second
	for index := range 10 {
		runSubtestInBubble(t, fmt.Sprint(index), func(t *testing.T) {
			cluster, network := newFakeCluster(t), &outageNetwork{}
			network.isDown.Store(true)
			client := cluster.newClient(Options{FreshBrokerConnection: true, DialContext: network.dialSocket, ConnectTimeout: 2 * outage})
			client.options.pacer.expectStampede()
			cluster.startDial(t.Context(), client)
			time.Sleep(outage)
			network.isDown.Store(false)
			start := time.Now()
			if receive(t, cluster.legs).reset(); time.Since(start) > limit {
				t.Errorf("the dial reached its gateway %s after the outage, expected at most %s", time.Since(start), limit)
			}
		})
	}
}

// countingConn counts its writes.
type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (conn countingConn) Write(data []byte) (int, error) {
	conn.writeCount.Add(1)
	return conn.Conn.Write(data)
}

func TestOnlyManagementConnectionsSendPings(t *testing.T) {
	for _, usesAdmin := range []bool{false, true} {
		runSubtestInBubble(t, fmt.Sprint(usesAdmin), func(t *testing.T) {
			var writeCount atomic.Int64
			client := newFakeCluster(t).newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dialFake(ctx, network, address)
				return countingConn{conn, &writeCount}, err
			}})
			if usesAdmin {
				client.Admin()
			}
			if _, _, failure := client.requestTickets(t.Context(), testTarget, false); failure != nil {
				t.Fatal(failure)
			}
			time.Sleep(time.Second)
			writeCount.Store(0)
			time.Sleep(idleBrokerTimeout - 2*time.Second)
			if count := writeCount.Load(); (count > 0) != usesAdmin {
				t.Errorf("the idle connection had %d writes, expected pings only after a call of Admin", count)
			}
		})
	}
}

func TestDialOutlastsAShortOutage(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, network := newFakeCluster(t), &outageNetwork{}
		network.isDown.Store(true)
		time.AfterFunc(attemptTimeout, func() { network.isDown.Store(false) })
		client := cluster.newClient(Options{FreshBrokerConnection: true, DialContext: network.dialSocket})
		cluster.openSession(client)
		if _, isActive := client.options.pacer.getBrokerBackoff(); isActive {
			t.Error("the backoff is active after a broker's answer")
		}
	})
}

// The backoff has reached its limit when the broker's link has the given latency.
func TestOnlyAPromptProbeEndsTheBackoff(t *testing.T) {
	for latency, expectsRequest := range map[time.Duration]bool{40 * time.Millisecond: true, time.Second: false} {
		runSubtestInBubble(t, latency.String(), func(t *testing.T) {
			var datagramCount atomic.Int64
			cluster, witness := newFakeCluster(t), startWitness(t)
			broker := cluster.startBroker(newRefusal(connect.CodeNotFound, "no such VM"))
			witness.delay.Store(int64(latency))
			client := cluster.newClient(Options{ConnectTimeout: maxBrokerBackoff / 2, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if network == "udp" {
					datagramCount.Add(1)
					address = witness.address
				}
				return dialFake(ctx, network, address)
			}}, broker.address)
			pacer := client.options.pacer
			pacer.passesDatagrams.Store(true)
			time.Sleep(attemptTimeout)
			pacer.expectStampede()
			pacer.brokerBackoff.limit = maxBrokerBackoff
			pacer.recordBrokerFailure(readClock() - attemptTimeout)
			pacer.brokerBackoff.retryAt = readClock() + maxBrokerBackoff
			if _, err := client.Dial(t.Context(), testTarget); (GetCode(err) == CodeNotFound) != expectsRequest {
				t.Errorf("the dial ended with %v, expected the broker's answer: %t", err, expectsRequest)
			}
			if count := datagramCount.Load(); count == 0 || count > probesPerBackoff/2 {
				t.Errorf("the client sent %d probes in half of its backoff, expected 1 to %d", count, probesPerBackoff/2)
			}
		})
	}
}

// docs/known-issues.md has this bug, so the client is expected to open more connections than at a round trip of 2 s.
func TestKnownBugDeepQueueOfTheBrokersCausesNoBackoff(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const roundTrip, duration, congestionLimit = 10 * time.Second, 10 * time.Minute, 120
		var connectionCount atomic.Int64
		cluster, witness := newFakeCluster(t), startWitness(t)
		witness.delay.Store(int64(roundTrip))
		client := cluster.newClient(Options{FreshBrokerConnection: true, ConnectTimeout: duration, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "udp" {
				return dialFake(ctx, network, witness.address)
			}
			connectionCount.Add(1)
			select {
			case <-time.After(roundTrip):
			case <-ctx.Done():
			}
			return dialFake(ctx, network, address)
		}}, cluster.broker.address, cluster.startBroker(nil).address, cluster.startBroker(nil).address)
		client.options.pacer.passesDatagrams.Store(true)
		_, err := client.Dial(t.Context(), testTarget)
		if expectCode(t, err, CodeIngressUnavailable); connectionCount.Load() <= congestionLimit {
			t.Errorf("the client opened only %d connections in %s, so the bug is fixed", connectionCount.Load(), duration)
		}
	})
}
