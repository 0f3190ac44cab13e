package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// distantConn delays the first read that follows a write.
type distantConn struct {
	net.Conn
	roundTrip  time.Duration
	hasWritten atomic.Bool
}

func (conn *distantConn) Write(data []byte) (int, error) {
	conn.hasWritten.Store(true)
	return conn.Conn.Write(data)
}

func (conn *distantConn) Read(buffer []byte) (int, error) {
	if conn.hasWritten.Swap(false) {
		time.Sleep(conn.roundTrip)
	}
	return conn.Conn.Read(buffer)
}

// newSlowDialer delays each dial on network by dialDelay, and each reply by roundTrip.
func newSlowDialer(slowNetwork string, dialDelay, roundTrip time.Duration) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if network != slowNetwork {
			return dialFake(ctx, network, address)
		}
		time.Sleep(dialDelay)
		conn, err := dialFake(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &distantConn{Conn: conn, roundTrip: roundTrip}, nil
	}
}

func TestDialOnASlowPath(t *testing.T) {
	t.Parallel()
	for roundTrip, connectTimeout := range map[time.Duration]time.Duration{1500 * time.Millisecond: 0, 2500 * time.Millisecond: 40 * time.Second} {
		runSubtestInBubble(t, roundTrip.String(), func(t *testing.T) {
			cluster := newFakeCluster(t)
			cluster.openSession(cluster.newClient(Options{ConnectTimeout: connectTimeout, FreshBrokerConnection: true, DialContext: newSlowDialer("tcp", roundTrip, roundTrip)}))
		})
	}
}

func TestSlowLookupDoesNotPreventDatagramQueries(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		witness := startWitness(t)
		witness.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
		conn, leg := cluster.openSession(cluster.newClient(Options{DialContext: newSlowDialer("udp", 2*answerTimeout, 0)}))
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
		receive(t, conn.Done())
		expectCode(t, conn.Err(), CodeGatewayLost)
	})
}

func TestSuspectedFramesDoNotDelayAVerdict(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness := newFakeCluster(t), startWitness(t)
		witness.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
		conn, leg := cluster.openSession(cluster.newClient(Options{ClientTimeout: frame.SuspectedInterval}))
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
		for end := time.Now().Add(testTimeout / 3); conn.Err() == nil && time.Now().Before(end); time.Sleep(silenceThreshold / 4) {
			_, _ = leg.Write(encodeFrame(frame.TypeSuspected, nil)) // The verdict resets the leg.
		}
		expectCode(t, conn.Err(), CodeGatewayLost)
	})
}
