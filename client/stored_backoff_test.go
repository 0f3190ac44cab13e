package client

import (
	"context"
	"encoding/json"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
)

// Each dial has a new Client, as each run of a command does. The brokers' links have a queue of 2 s, and they never answer.
func TestBackoffOutlastsItsClient(t *testing.T) {
	// Without the stored backoff, each dial has two requests.
	const duration, initialCount = time.Hour, 10
	for name, test := range map[string]struct {
		passesDatagrams bool
		connectionLimit int64
	}{
		"late probe": {true, initialCount + int64(duration/(attemptTimeout+maxBrokerBackoff/2))},
		"no UDP":     {false, initialCount + int64(duration/DefaultConnectTimeout)},
	} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			var connectionCount atomic.Int64
			options, cluster := Options{FallbackCache: &FallbackCache{}, getJitter: getMeanJitter}, newFakeCluster(t)
			witness := startWitness(t)
			witness.delay.Store(int64(2 * time.Second))
			options.FreshBrokerConnection, options.DialContext = true, func(ctx context.Context, network, address string) (net.Conn, error) {
				if network == "tcp" {
					connectionCount.Add(1)
				}
				if network == "udp" && test.passesDatagrams {
					address = witness.address
				}
				return newSlowDialer("tcp", 2*time.Second, 0)(ctx, network, address)
			}
			brokers := []string{listenFake(t, "tcp").Addr().String(), listenFake(t, "tcp").Addr().String()}
			for end := time.Now().Add(duration); time.Now().Before(end); {
				_, err := cluster.newClient(options, brokers...).Dial(t.Context(), testTarget)
				expectCode(t, err, CodeIngressUnavailable)
			}
			if count := connectionCount.Load(); count > test.connectionLimit {
				t.Errorf("the clients opened %d connections in %s, expected at most %d", count, duration, test.connectionLimit)
			}
		})
	}
}

// The directory's sweep compares the clock with the files' times, so this test has no simulated clock.
func TestStateDirectoryKeepsTheBackoffUntilABrokerAnswers(t *testing.T) {
	t.Parallel()
	cluster, options := newFakeCluster(t), Options{StateDirectory: t.TempDir()}
	loadsBackoff := func() bool {
		client := cluster.newClient(options)
		client.fallbacks.takeEntry(client.computeTicketKey(testTarget))
		client.loadBackoff()
		return client.options.pacer.isStampede()
	}
	client := cluster.newClient(options)
	if saveLongestBackoff(client); !loadsBackoff() {
		t.Error("a new Client has no backoff, expected the saved one")
	}
	client.options.pacer.clearBrokerBackoff()
	if client.saveBackoff(); loadsBackoff() {
		t.Error("a new Client has a backoff after a broker's answer, expected none")
	}
}

// backoffFixture has a broker that refuses every request with CodeNotFound, and Clients that share a FallbackCache.
type backoffFixture struct {
	*fakeCluster
	refusing        *fakeBroker
	witness         *fakeWitness
	cache           FallbackCache
	passesDatagrams atomic.Bool
	source          atomic.Pointer[netip.Addr]
}

func newBackoffFixture(t *testing.T) *backoffFixture {
	fixture := &backoffFixture{fakeCluster: newFakeCluster(t), witness: startWitness(t)}
	fixture.refusing = fixture.startBroker(newRefusal(connect.CodeNotFound, "no such VM"))
	fixture.source.Store(new(netip.MustParseAddr("192.0.2.1")))
	return fixture
}

func (fixture *backoffFixture) startClient() *Client {
	return fixture.newClient(Options{
		FallbackCache: &fixture.cache,
		routes:        &routeWatcher{findSource: func(netip.AddrPort) netip.Addr { return *fixture.source.Load() }},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if network == "udp" && fixture.passesDatagrams.Load() {
				address = fixture.witness.address
			}
			return dialFake(ctx, network, address)
		},
	}, fixture.refusing.address)
}

func saveLongestBackoff(client *Client) {
	retryAt := readClock() + maxBrokerBackoff
	client.options.pacer.adoptBrokerBackoff(brokerBackoff{limit: maxBrokerBackoff, retryAt: retryAt, probeAt: retryAt, activeUntil: retryAt + maxBrokerBackoff})
	client.saveBackoff()
}

func requireBrokerAnswer(t *testing.T, client *Client, limit time.Duration) {
	t.Helper()
	start := time.Now()
	if _, err := client.Dial(t.Context(), testTarget); GetCode(err) != CodeNotFound || time.Since(start) > limit {
		t.Errorf("the dial ended with %v after %s, expected the broker's answer within %s", err, time.Since(start), limit)
	}
}

func TestStoredBackoffEndsWithAPromptProbe(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fixture := newBackoffFixture(t)
		saveLongestBackoff(fixture.startClient())
		fixture.passesDatagrams.Store(true)
		fixture.witness.delay.Store(int64(time.Second))
		_, err := fixture.startClient().Dial(t.Context(), testTarget)
		expectCode(t, err, CodeIngressUnavailable)
		fixture.witness.delay.Store(0)
		requireBrokerAnswer(t, fixture.startClient(), minBackoff)
		fixture.passesDatagrams.Store(false) // The broker's answer has deleted the entry.
		requireBrokerAnswer(t, fixture.startClient(), minBackoff)
	})
}

func TestNewRouteEndsTheBackoffWithoutASession(t *testing.T) {
	for name, test := range map[string]struct {
		isNewClient bool
		changeDelay time.Duration
	}{"same client": {}, "new client": {isNewClient: true}, "waiting dial": {changeDelay: 3 * time.Second}} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fixture := newBackoffFixture(t)
			client := fixture.startClient()
			saveLongestBackoff(client)
			if test.isNewClient {
				client = fixture.startClient()
			}
			time.AfterFunc(test.changeDelay, func() { fixture.source.Store(new(netip.MustParseAddr("192.0.2.2"))) })
			time.Sleep(time.Millisecond)
			requireBrokerAnswer(t, client, test.changeDelay+routeCheckInterval)
		})
	}
}

func TestInvalidStoredBackoffDelaysNoDial(t *testing.T) {
	for name, delay := range map[string]time.Duration{"clock set back": time.Hour, "expired": -time.Hour, "truncated": maxBrokerBackoff} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fixture := newBackoffFixture(t)
			client := fixture.startClient()
			encoded, err := json.Marshal(storedBackoff{RetryTime: time.Now().Add(delay), Limit: maxBrokerBackoff})
			if check(t, err); name == "truncated" {
				encoded = encoded[:len(encoded)/2]
			}
			check(t, fixture.cache.replaceEntry(client.computeBackoffKey(), encoded))
			requireBrokerAnswer(t, client, minBackoff)
		})
	}
}

func TestStoredBackoffLeavesTimeForARequestUnlessTheProbeIsLate(t *testing.T) {
	for name, passesDatagrams := range map[string]bool{"no UDP": false, "distant": true} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			fixture := newBackoffFixture(t)
			saveLongestBackoff(fixture.startClient())
			fixture.passesDatagrams.Store(passesDatagrams)
			fixture.witness.delay.Store(int64(300 * time.Millisecond))
			requireBrokerAnswer(t, fixture.startClient(), DefaultConnectTimeout/2+time.Second)
		})
	}
}
