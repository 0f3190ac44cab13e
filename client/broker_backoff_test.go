package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// The brokers complete the TCP handshake after a round trip, and never answer.
func TestDialsBackOffWhileNoBrokerAnswers(t *testing.T) {
	const duration, connectionLimit = 10 * time.Minute, 120
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second, time.Hour} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			var connectionCount atomic.Int64
			options := Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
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
