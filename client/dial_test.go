package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

func newRefusal(code connect.Code, message string) *connect.Error {
	return connect.NewError(code, errors.New(message))
}

// getClosedAddress returns an address that refuses connections.
func getClosedAddress() string { return allocateFakeAddress().String() }

// listBadBrokers returns one broker that is down, one that is silent and one without quorum.
func (cluster *fakeCluster) listBadBrokers(t *testing.T) []string {
	return []string{getClosedAddress(), listenFake(t, "tcp").Addr().String(), cluster.startBroker(newRefusal(connect.CodeUnavailable, "no quorum")).address}
}

func TestDialSkipsBadBrokers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{}, append(cluster.listBadBrokers(t), cluster.broker.address)...)
		// The penalty puts the working broker last.
		client.brokers.brokers[3].recordFailure()
		cluster.openSession(client)
		for index, expected := range []bool{true, true, false} {
			if isPenalized := client.brokers.brokers[index].penalizedUntil.Load() != 0; isPenalized != expected {
				t.Errorf("broker %d has a penalty: %t, expected %t", index, isPenalized, expected)
			}
		}
	})
}

func TestDialSkipsBadGateways(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.broker.tickets.Offers = []*ovgatev1.Offer{
			{Endpoint: getClosedAddress()},
			{Endpoint: listenFake(t, "tcp").Addr().String()},
			cluster.startGateway(admission.Config{IsFull: func() bool { return true }}),
			cluster.offer, cluster.offer, cluster.offer,
		}
		results := cluster.startDial(t.Context(), cluster.newClient(Options{ConnectTimeout: testTimeout}))
		cluster.acceptTicket().sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE})
		cluster.acceptTicket().reset()
		cluster.finishDial(results)
		if count := cluster.broker.ticketCount.Load(); count != 1 {
			t.Fatalf("the client asked for tickets %d times, expected once", count)
		}
	})
}

func TestRefusedTicketMovesToAnUntriedOffer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		const failingEndpoint = "127.0.0.1:1"
		cluster.broker.tickets.Offers = []*ovgatev1.Offer{{Endpoint: failingEndpoint}, cluster.offer, cluster.offer}
		var failureCount atomic.Int32
		client := cluster.newClient(Options{ConnectTimeout: testTimeout, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == failingEndpoint {
				failureCount.Add(1)
				return nil, net.ErrClosed
			}
			return dialFake(ctx, network, address)
		}})
		client.gatewayLatency.nanoseconds.Store(int64(maxHedgeDelay))
		results := cluster.startDial(t.Context(), client)
		cluster.acceptTicket().sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE})
		cluster.finishDial(results)
		if count := failureCount.Load(); count != 1 {
			t.Fatalf("the client dialed the failing gateway %d times, expected once", count)
		}
	})
}

// The first offer is silent until its third connection, and the second one refuses its ticket.
func TestNewTicketsPrecedeOneReturnToASilentOffer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		slowOffer := cluster.startGateway(admission.Config{})
		cluster.broker.tickets.Offers = []*ovgatev1.Offer{slowOffer, cluster.offer}
		var dialCount atomic.Int32
		client := cluster.newClient(Options{ConnectTimeout: time.Hour, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "tcp" && address == slowOffer.Endpoint {
				count := dialCount.Add(1)
				if requestCount := cluster.broker.ticketCount.Load(); requestCount != min(count, 2) {
					t.Errorf("connection %d to the silent gateway follows %d ticket requests, expected %d", count, requestCount, min(count, 2))
				}
				if count < 3 {
					<-ctx.Done()
					return nil, ctx.Err()
				}
			}
			return dialFake(ctx, network, address)
		}})
		results := cluster.startDial(t.Context(), client)
		for range 2 {
			cluster.acceptTicket().sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE})
		}
		cluster.finishDial(results)
	})
}

func TestUnansweredSYNMovesToTheNextOffer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.broker.tickets.Offers = []*ovgatev1.Offer{cluster.offer, cluster.offer}
		client := cluster.newClient(Options{ConnectTimeout: time.Hour})
		unanswered := &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED, Cause: ovgatev1.FailureCause_FAILURE_CAUSE_SYN_UNANSWERED}
		results := cluster.startDial(t.Context(), client)
		cluster.acceptTicket().sendMessage(frame.TypeReset, unanswered)
		cluster.finishDial(results)

		// If no other offer gets an answer from the guest, the dial ends with the first diagnosis.
		results = cluster.startDial(t.Context(), client)
		cluster.acceptTicket().sendMessage(frame.TypeReset, unanswered)
		cluster.acceptTicket().reset()
		expectCode(t, receive(t, results).err, CodeConnectionRefused)
	})
}

func TestDialDoesNotRetryFinalRefusals(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{ConnectTimeout: time.Hour})
		results := cluster.startDial(t.Context(), client)
		cluster.acceptTicket().sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED})
		expectCode(t, receive(t, results).err, CodeConnectionRefused)

		refusal := newRefusal(connect.CodeUnavailable, "ignored")
		detail, err := connect.NewErrorDetail(&ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_NOT_FOUND, Message: "no such VM"})
		check(t, err)
		refusal.AddDetail(detail)
		cluster.broker.refusal.Store(refusal)
		expectCode(t, receive(t, cluster.startDial(t.Context(), client)).err, CodeNotFound)
		cluster.broker.refusal.Store(newRefusal(connect.CodeUnauthenticated, "expired"))
		expectCode(t, receive(t, cluster.startDial(t.Context(), client)).err, CodeUnauthenticated)
	})
}

func TestDialRetriesAndHonorsTheRetryDelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		results := cluster.startDial(t.Context(), cluster.newClient(Options{ConnectTimeout: testTimeout}))
		leg, start := cluster.acceptTicket(), time.Now()
		leg.sendMessage(frame.TypeReset, &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED, RetryAfterMs: 400})
		cluster.finishDial(results)
		if elapsed := time.Since(start); elapsed < 400*time.Millisecond {
			t.Fatalf("the client returned after %v, expected at least the retry delay", elapsed)
		}
	})
}

func TestDialReportsTheBrokersReasonAtTheTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.broker.refusal.Store(newRefusal(connect.CodeUnavailable, "no coverage"))
		start := time.Now()
		_, err := cluster.newClient(Options{ConnectTimeout: 2 * time.Second}, getClosedAddress(), cluster.broker.address).Dial(t.Context(), testTarget)
		expectCode(t, err, CodeIngressUnavailable)
		if elapsed := time.Since(start); elapsed < 2*time.Second || !strings.Contains(err.Error(), "no coverage") {
			t.Fatalf("got %v after %v, expected the broker's reason after the connect timeout", err, elapsed)
		}
	})
}

func TestOnlyTheContextLimitsTheWaitForTheGuest(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		ctx, cancel := context.WithCancel(t.Context())
		results := cluster.startDial(ctx, cluster.newClient(Options{ConnectTimeout: 2 * time.Second}))
		leg := cluster.acceptTicket()
		time.Sleep(2100 * time.Millisecond)
		if len(results) > 0 {
			t.Fatalf("Dial returned %v while the VM was paused", (<-results).err)
		}
		cancel()
		if err := receive(t, results).err; !errors.Is(err, context.Canceled) {
			t.Fatalf("got error %v, expected the cancellation", err)
		}
		if _, err := io.ReadAll(leg); err == nil {
			t.Fatal("the gateway read EOF, expected a reset")
		}
	})
}

func TestPauseDoesNotCountTowardTheConnectTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const connectTimeout = 2 * time.Second
		cluster := newFakeCluster(t)
		results := cluster.startDial(t.Context(), cluster.newClient(Options{ConnectTimeout: connectTimeout}))
		leg := cluster.acceptTicket()
		for start := time.Now(); time.Since(start) < connectTimeout; time.Sleep(100 * time.Millisecond) {
			leg.send(encodeFrame(frame.TypePaused, nil))
		}
		leg.Close()
		cluster.finishDial(results)
	})
}

func TestAttemptEndsUnlessTheVMIsPaused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		client := cluster.newClient(Options{FreshBrokerConnection: true})
		startAttempt := func() (<-chan dialResult, *gatewayLeg) {
			results := make(chan dialResult, 1)
			go func() {
				conn, err := client.DialOnce(t.Context(), testTarget)
				results <- dialResult{conn, err}
			}()
			return results, cluster.acceptTicket()
		}
		pausedResults, pausedLeg := startAttempt()
		stalledResults, stalledLeg := startAttempt()
		for start := time.Now(); time.Since(start) < resultTimeout+time.Second; time.Sleep(250 * time.Millisecond) {
			pausedLeg.send(encodeFrame(frame.TypePaused, nil))
			_, _ = stalledLeg.Write(encodeFrame(frame.TypeHeartbeat, nil)) // The client resets this leg.
		}
		expectCode(t, receive(t, stalledResults).err, CodeIngressUnavailable)
		pausedLeg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{})
		result := receive(t, pausedResults)
		check(t, result.err)
		result.conn.Abort()
	})
}

func TestHedgeDelayFollowsTheLatency(t *testing.T) {
	estimate := latencyEstimate{pacer: &pacer{}}
	for _, step := range []struct{ latency, expected time.Duration }{
		{time.Millisecond, minHedgeDelay}, {250 * time.Millisecond, time.Second}, {3 * time.Second, maxHedgeDelay}, {time.Millisecond, minHedgeDelay},
	} {
		for range 100 {
			estimate.recordSample(step.latency)
		}
		if delay := estimate.getHedgeDelay().Round(time.Millisecond); delay != step.expected {
			t.Errorf("the hedge delay at latency %v is %v, expected %v", step.latency, delay, step.expected)
		}
	}
}

func TestOneHandshakeFollowsAnOutage(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		brokers := []string{cluster.broker.address, "127.0.0.1:1", "127.0.0.1:2"}
		cluster.broker.refusal.Store(newRefusal(connect.CodeNotFound, "no such VM"))
		var (
			outage     sync.WaitGroup
			helloCount atomic.Int32
			client     *Client
		)
		outage.Add(len(brokers))
		client = cluster.newClient(Options{FreshBrokerConnection: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			socket, err := dialFake(ctx, network, brokers[0])
			outage.Done()
			outage.Wait()
			// The longest hedge delay keeps a slow machine from starting a second handshake.
			client.brokers.latency.nanoseconds.Store(int64(maxHedgeDelay))
			return &writeObserver{Conn: socket, onWrite: sync.OnceFunc(func() { helloCount.Add(1) })}, err
		}}, brokers...)
		_, err := client.DialOnce(t.Context(), testTarget)
		expectCode(t, err, CodeNotFound)
		if count := helloCount.Load(); count != 1 {
			t.Fatalf("the client sent a ClientHello on %d connections, expected 1", count)
		}
	})
}

type writeObserver struct {
	net.Conn
	onWrite func()
}

func (observer *writeObserver) Write(data []byte) (int, error) {
	observer.onWrite()
	return observer.Conn.Write(data)
}

func TestClientTrustsOnlyItsCA(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, other := newFakeCluster(t), newFakeCluster(t)
		_, err := cluster.newClient(Options{}, other.broker.address).DialOnce(t.Context(), testTarget)
		if !strings.Contains(err.Error(), "certificate") || other.broker.lastToken.Load() != nil {
			t.Fatalf("got error %v, expected a certificate error before any request", err)
		}
		cluster.broker.tickets.Offers = []*ovgatev1.Offer{other.offer}
		_, err = cluster.newClient(Options{}).DialOnce(t.Context(), testTarget)
		if failure, _ := errors.AsType[*Error](err); failure.Step != StepGateway || !strings.Contains(err.Error(), "certificate") {
			t.Fatalf("got error %v, expected a certificate error from the gateway", err)
		}
	})
}

func TestBrokerConnectionReuse(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		for isFresh, expectedCount := range map[bool]int32{false: 1, true: 2} {
			cluster := newFakeCluster(t)
			client := cluster.newClient(Options{FreshBrokerConnection: isFresh})
			cluster.openSession(client)
			cluster.openSession(client.WithToken("second"))
			if count, token := cluster.broker.connectionCount.Load(), *cluster.broker.lastToken.Load(); count != expectedCount || token != "Bearer second" {
				t.Errorf("FreshBrokerConnection %t: %d connections with %q, expected %d with the second token", isFresh, count, token, expectedCount)
			}
		}
	})
}

// startProxy returns Options that use a CONNECT proxy which requires a password.
func startProxy(t *testing.T, password string) (Options, <-chan string) {
	destinations := make(chan string, 100)
	server := newServer(t, listenFake(t, "tcp"), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		upstream, err := dialFake(request.Context(), "tcp", request.Host)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		destinations <- request.Host
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		defer downstream.Close()
		go io.Copy(downstream, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), upstream)) //nolint:errcheck // It ends with the tunnel.
		_, _ = io.Copy(upstream, downstream)
	}))
	server.Start()
	return Options{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: server.Listener.Addr().String(), User: url.UserPassword("user", password)})}, destinations
}

func TestProxyCarriesBothConnections(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		options, destinations := startProxy(t, "secret")
		cluster.openSession(cluster.newClient(options))
		if first, second := <-destinations, <-destinations; first != cluster.broker.address || second != cluster.offer.Endpoint {
			t.Fatalf("the proxy connected to %s and %s, expected the broker and the gateway", first, second)
		}
		options, _ = startProxy(t, "mistyped")
		_, err := cluster.newClient(options).DialOnce(t.Context(), testTarget)
		if !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "mistyped") {
			t.Fatalf("got error %v, expected the proxy's status without the password", err)
		}
	})
}

func TestAdminSkipsBadBrokers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		badBrokers := cluster.listBadBrokers(t)
		client := cluster.newClient(Options{}, append(badBrokers, cluster.broker.address)...)
		// Two brokers have failed since their last answer.
		client.brokers.brokers[0].trustedUntil.Store(int64(readClock() + time.Hour))
		client.brokers.brokers[2].trustedUntil.Store(int64(readClock() + time.Hour))
		_, err := client.Admin().CreateTenant(t.Context(), &ovgatev1.CreateTenantRequest{Name: "a"})
		check(t, err)
		_, err = cluster.newClient(Options{}, badBrokers[0]).Admin().CreateTenant(t.Context(), &ovgatev1.CreateTenantRequest{})
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("got error %v, expected unavailable", err)
		}
	})
}

func TestAdminDoesNotRepeatAMutationThatWasSent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		second := cluster.startBroker(nil)
		_, err := cluster.newClient(Options{}, cluster.broker.address, second.address).Admin().CreateTenant(t.Context(), &ovgatev1.CreateTenantRequest{Name: "abort"})
		if count := cluster.broker.mutationCount.Load() + second.mutationCount.Load(); count != 1 || err == nil || connect.CodeOf(err) != connect.CodeUnknown {
			t.Fatalf("the mutation ran %d times with error %v, expected once with an unknown outcome", count, err)
		}
	})
}

func TestFetchCARequiresProofOfTheToken(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		broker, pin := cluster.broker, cluster.control.GetIssuerPin()
		token := admission.AppendAuthorityPin("ovg_SECRET", pin)
		broker.token = token
		ca, err := FetchCA(t.Context(), []string{broker.address}, token, Options{DialContext: dialFake})
		check(t, err)
		if header := *broker.lastToken.Load(); ca != string(broker.caPEM) || header != "" {
			t.Fatalf("got CA %q after sending Authorization %q, expected the cluster's CA and no token", ca, header)
		}
		_, err = FetchCA(t.Context(), []string{broker.address}, admission.AppendAuthorityPin("ovg_OTHER", pin), Options{DialContext: dialFake})
		expectCode(t, err, CodeUnauthenticated)
	})
}

// The broker has the token's hash, as has everyone with a backup.
func TestFetchCARefusesATokenThatNamesNoCA(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		broker := newFakeCluster(t).broker
		if ca, err := FetchCA(t.Context(), []string{broker.address}, testToken, Options{DialContext: dialFake}); err == nil || !strings.Contains(err.Error(), "names no CA") {
			t.Fatalf("got CA %q with error %v, expected a refusal of the token", ca, err)
		}
	})
}
