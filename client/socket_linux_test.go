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

// blockingConn stands for a process that is too late to send: its writes wait while isBlocked is set.
type blockingConn struct {
	*net.TCPConn
	isBlocked *atomic.Bool
	release   <-chan struct{}
}

func (conn blockingConn) Write(data []byte) (int, error) {
	if conn.isBlocked.Load() {
		<-conn.release
	}
	return conn.TCPConn.Write(data)
}

func TestSessionSurvivesQueriesFromAnotherAddress(t *testing.T) {
	t.Parallel()
	for name, blocksWrites := range map[string]bool{"acknowledged_probes": false, "unsent_probes": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, witness := newFakeCluster(t), startWitness(t)
			var isBlocked atomic.Bool
			conn, leg := cluster.openSession(cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				var dialer net.Dialer
				if network == "udp" {
					dialer.LocalAddr = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)}
				}
				socket, err := dialer.DialContext(ctx, network, address)
				if tcpSocket, ok := socket.(*net.TCPConn); ok && address == cluster.offer.Endpoint {
					return blockingConn{tcpSocket, &isBlocked, t.Context().Done()}, nil
				}
				return socket, err
			}}))
			isBlocked.Store(blocksWrites)
			leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
			receive(t, witness.queries)
			select {
			case <-conn.Done():
				t.Fatalf("the session ended although the gateway's TCP has acknowledged every segment: %v", conn.Err())
			case <-time.After(addressChangeDelay + probeInterval + 2*queryTimeout):
			}
		})
	}
}

func TestZeroWindowOfALivePeerIsNotUnreachable(t *testing.T) {
	t.Parallel()
	// The listener's kernel acknowledges, and nobody reads.
	socket, err := net.Dial("tcp", listenLoopback(t).Addr().String())
	check(t, err)
	defer socket.Close()
	check(t, socket.SetWriteDeadline(time.Now().Add(time.Second)))
	for data := make([]byte, 1<<20); err == nil; {
		_, err = socket.Write(data)
	}
	state := &silence{localAddress: "192.0.2.1", readTCPState: func() (tcpState, bool) { return readTCPState(socket) }}
	for start := readClock(); readClock()-start < addressChangeDelay+3*tcpCheckInterval; time.Sleep(queryInterval) {
		if state.checkPeerUnreachable(readClock(), evidence{localAddress: "192.0.2.2"}) {
			t.Fatalf("the peer counts as unreachable after %v with a zero window", readClock()-start)
		}
	}
}
