package client

import (
	"context"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

type fakeWitness struct {
	address string
	verdict atomic.Pointer[ovgatev1.Signed]
	// delay is the time.Duration before each answer.
	delay atomic.Int64
	// queries receives a value after each answer, if it has room.
	queries chan struct{}
}

func startWitness(t *testing.T) *fakeWitness {
	listener := listenFake(t, "udp")
	witness := &fakeWitness{address: listener.Addr().String(), queries: make(chan struct{})}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go witness.answerQueries(socket)
		}
	}()
	return witness
}

func (witness *fakeWitness) answerQueries(socket net.Conn) {
	for buffer := make([]byte, frame.QuerySize); ; {
		count, err := socket.Read(buffer)
		if err != nil {
			return
		}
		incarnation, _ := frame.ParseVerdictQuery(buffer[:count])
		datagram, _ := frame.EncodeVerdictAnswer(&ovgatev1.VerdictAnswer{Incarnation: uint64(incarnation), Verdict: witness.verdict.Load()})
		time.Sleep(time.Duration(witness.delay.Load()))
		_, _ = socket.Write(datagram)
		select {
		case witness.queries <- struct{}{}:
		default:
		}
	}
}

func signVerdict(t *testing.T, issuer *pki.Credentials, incarnation uint64) *ovgatev1.Signed {
	signed, err := issuer.Sign(&ovgatev1.Verdict{Incarnation: incarnation})
	check(t, err)
	return signed
}

func TestOnlyAVerifiedVerdictResetsSilentSessions(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness := newFakeCluster(t), startWitness(t)
		client := cluster.newClient(Options{})
		var conns []*Conn
		for range 3 {
			conn, leg := cluster.openSession(client)
			leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
			conns = append(conns, conn)
		}
		for _, verdict := range []*ovgatev1.Signed{nil, signVerdict(t, newFakeCluster(t).control, testIncarnation), signVerdict(t, cluster.control, testIncarnation+1)} {
			witness.verdict.Store(verdict)
			for range 3 {
				receive(t, witness.queries)
			}
			check(t, conns[0].Err())
		}
		witness.verdict.Store(signVerdict(t, cluster.gateway, testIncarnation))
		for _, conn := range conns {
			receive(t, conn.Done())
			expectCode(t, conn.Err(), CodeGatewayLost)
		}
	})
}

func TestUnopenedSessionKeepsTheWitnessesOfOthers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness := newFakeCluster(t), startWitness(t)
		client := cluster.newClient(Options{})
		conn, leg := cluster.openSession(client)
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
		receive(t, witness.queries)

		// The gateway froze before it answered this session's ticket.
		socket, err := dialFake(t.Context(), "tcp", listenFake(t, "tcp").Addr().String())
		check(t, err)
		unopened := newConn(socket, client.verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY), client.monitor, conn.Info())
		unopened.client = client
		unopened.brokerWitnesses, unopened.gatewayWitnesses = internEndpoints(nil), internEndpoints(nil)
		unopened.current.startWatch(causeTimeout)
		defer unopened.Abort()
		// A query that is in progress must not deliver the verdict.
		time.Sleep(2 * queryInterval)

		witness.verdict.Store(signVerdict(t, cluster.gateway, testIncarnation))
		receive(t, conn.Done())
		expectCode(t, conn.Err(), CodeGatewayLost)
	})
}

// lateConn stands for a process that is behind: its read deadline passes once although frames are
// waiting, and it is slow to read them.
type lateConn struct {
	net.Conn
	isLate atomic.Bool
}

func (*lateConn) SetReadDeadline(time.Time) error { return nil }

func (conn *lateConn) Read(buffer []byte) (int, error) {
	if conn.isLate.Swap(false) {
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(100 * time.Millisecond)
	return conn.Conn.Read(buffer)
}

func TestLateClientAsksForNoVerdict(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		var (
			socket     lateConn
			queryCount atomic.Int32
		)
		conn, leg := cluster.openSession(cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (_ net.Conn, err error) {
			if network == "udp" {
				queryCount.Add(1)
			} else if address == cluster.offer.Endpoint {
				socket.Conn, err = dialFake(ctx, network, address)
				return &socket, err
			}
			return dialFake(ctx, network, address)
		}}))
		socket.isLate.Store(true)
		for range 2 {
			leg.send(encodeFrame(frame.TypeData, []byte{1}))
			_, err := conn.Read(make([]byte, 1))
			check(t, err)
		}
		if count := queryCount.Load(); count != 0 || socket.isLate.Load() {
			t.Fatalf("the client sent %d verdict queries, expected none after one passed deadline", count)
		}
	})
}

// delayedConn reads for the first time after queryTimeout, as a process that is short of CPU time does.
type delayedConn struct {
	net.Conn
	delay sync.Once
}

func (conn *delayedConn) Read(buffer []byte) (int, error) {
	conn.delay.Do(func() { time.Sleep(queryTimeout + queryInterval) })
	return conn.Conn.Read(buffer)
}

func TestLateClientReadsTheVerdictOfItsOnlyQuery(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness := newFakeCluster(t), startWitness(t)
		witness.verdict.Store(signVerdict(t, cluster.gateway, testIncarnation))
		var dialCount atomic.Int32
		conn, leg := cluster.openSession(cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			socket, err := dialFake(ctx, network, address)
			if network == "udp" && err == nil {
				return &delayedConn{Conn: socket}, nil
			}
			return socket, err
		}}))
		dialCount.Store(0)
		leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
		receive(t, conn.Done())
		expectCode(t, conn.Err(), CodeGatewayLost)
		if count := dialCount.Load(); count != 1 {
			t.Errorf("the client opened %d sockets for verdict queries, expected 1", count)
		}
	})
}

// slowCloseConn finishes Close only when release is closed.
type slowCloseConn struct {
	net.Conn
	release <-chan struct{}
}

func (conn slowCloseConn) Close() error {
	<-conn.release
	return conn.Conn.Close()
}

func TestResetsDoNotWaitForEachOther(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness, release := newFakeCluster(t), startWitness(t), make(chan struct{})
		defer close(release)
		client := cluster.newClient(Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := dialFake(ctx, network, address)
			if network != "udp" && address == cluster.offer.Endpoint && err == nil {
				return slowCloseConn{socket, release}, nil
			}
			return socket, err
		}})
		results := make(chan error, 3)
		for range cap(results) {
			conn, leg := cluster.openSession(client)
			leg.sendMessage(frame.TypeWitnesses, &ovgatev1.Witnesses{Endpoints: []string{witness.address}})
			go func() {
				_, err := conn.Read(make([]byte, 1))
				results <- err
			}()
		}
		// The verdict must find all sessions silent.
		waitUntilWatched(t, client, cap(results))
		witness.verdict.Store(signVerdict(t, cluster.gateway, testIncarnation))
		for range cap(results) {
			expectCode(t, receive(t, results), CodeGatewayLost)
		}
	})
}

func waitUntilWatched(t *testing.T, client *Client, sessionCount int) {
	t.Helper()
	waitUntilWatchedAt(t, client, testIncarnation, sessionCount)
}

func waitUntilWatchedAt(t *testing.T, client *Client, incarnation uint64, sessionCount int) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		client.monitor.mutex.Lock()
		current := client.monitor.watches[incarnation]
		isComplete := current != nil && len(current.sessions) == sessionCount
		client.monitor.mutex.Unlock()
		if isComplete {
			return
		}
	}
	t.Fatalf("fewer than %d sessions are watched after %v", sessionCount, testTimeout)
}

func TestVerdictBeforeOpenedMovesToTheNextOffer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, witness := newFakeCluster(t), startWitness(t)
		witness.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
		second := cluster.startGateway(admission.Config{})
		second.Incarnation++
		cluster.broker.tickets.Witnesses = []string{witness.address}
		cluster.broker.tickets.Offers = append(cluster.broker.tickets.Offers, second)
		// A hedged handshake must not take the first ticket to the second gateway.
		ticketReceived := make(chan struct{})
		client := cluster.newClient(Options{ConnectTimeout: testTimeout, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == second.Endpoint {
				select {
				case <-ticketReceived:
				case <-ctx.Done():
				}
			}
			return dialFake(ctx, network, address)
		}})
		client.gatewayLatency.nanoseconds.Store(int64(maxHedgeDelay))
		results := cluster.startDial(t.Context(), client)
		cluster.acceptTicket()
		close(ticketReceived)
		if conn, _ := cluster.finishDial(results); conn.Info().Incarnation != second.Incarnation {
			t.Fatalf("the session is on incarnation %d, expected %d", conn.Info().Incarnation, second.Incarnation)
		}
	})
}

func TestBrokerServesVerdictsWithoutUDP(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		proxyOptions, _ := startProxy(t, "secret")
		var conns []*Conn
		for _, options := range []Options{{}, proxyOptions} {
			cluster := newFakeCluster(t)
			cluster.broker.verdict.Store(signVerdict(t, cluster.control, testIncarnation))
			conn, _ := cluster.openSession(cluster.newClient(options))
			conns = append(conns, conn)
		}
		for _, conn := range conns {
			receive(t, conn.Done())
			expectCode(t, conn.Err(), CodeGatewayLost)
		}
	})
}

type lineWriter chan string

func (writer lineWriter) Write(line []byte) (int, error) {
	writer <- string(line)
	return len(line), nil
}

func TestOutageWarnsAndTheSessionContinues(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, lines := newFakeCluster(t), make(lineWriter, 10)
		client := cluster.newClient(Options{Logger: slog.New(slog.NewTextHandler(lines, nil))})
		conn, leg := cluster.openSession(client)
		cluster.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "down"))
		if line := receive(t, lines); !strings.Contains(line, "waiting for the network") {
			t.Fatalf("logged %q, expected the warning", line)
		}
		leg.send(encodeFrame(frame.TypeData, []byte("x")))
		_, err := conn.Read(make([]byte, 1))
		check(t, err)
	})
}

func TestClientTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		conn, _ := cluster.openSession(cluster.newClient(Options{ClientTimeout: 3 * time.Second}))
		receive(t, conn.Done())
		expectCode(t, conn.Err(), CodeClientTimeout)
	})
}
