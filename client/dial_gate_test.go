package client

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The test's goroutine stands for an open session. It is runnable whenever a dial computes.
func TestConcurrentDialsLeaveTheRunQueueShort(t *testing.T) {
	const dialCount, connectCost = 200, 2 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cluster := newSocketCluster(t)
	var connectCount atomic.Int32
	client := cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != cluster.offer.Endpoint {
			return (&net.Dialer{}).DialContext(ctx, network, address)
		}
		for start := time.Now(); time.Since(start) < connectCost; {
		}
		connectCount.Add(1)
		return nil, errors.New("the gateway is down")
	}}, cluster.broker.address)
	var dials sync.WaitGroup
	defer dials.Wait()
	for range dialCount {
		dials.Go(func() { _, _ = client.DialOnce(t.Context(), testTarget) })
	}
	for deadline := time.Now().Add(testTimeout); connectCount.Load() < dialCount; {
		previousCount := connectCount.Load()
		runtime.Gosched()
		if count := connectCount.Load() - previousCount; count > dialCount/8 {
			t.Fatalf("%d dials connected during one wait in the run queue, expected at most %d", count, dialCount/8)
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d dials connected within %s, expected %d", connectCount.Load(), testTimeout, dialCount)
		}
	}
}

func TestWaitForATurnDoesNotCountTowardTheConnectTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const connectTimeout = time.Second
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{ConnectTimeout: connectTimeout}, cluster.broker.address)
		client.dials.attemptCount.Store(maxUngatedDialCount)
		client.dials.turn <- struct{}{}
		time.AfterFunc(connectTimeout+100*time.Millisecond, func() { <-client.dials.turn })
		cluster.openSession(client)
	})
}
