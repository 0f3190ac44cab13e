package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/net/admission"
)

const (
	// attemptTimeout limits each of the TCP and TLS handshakes with a broker or a gateway.
	attemptTimeout = 4 * time.Second
	// requestTimeout limits one request to a broker. It restarts after each handshake.
	requestTimeout = attemptTimeout * 3 / 2
	// failurePenalty is the time for which a broker that failed or was silent is tried last.
	failurePenalty = 5 * time.Second
	// idleBrokerTimeout closes a pooled connection without requests.
	idleBrokerTimeout = 30 * time.Second
	// placeholderURL is the base URL of the generated clients. brokerPool.Do replaces its host.
	placeholderURL        = "https://broker"
	maxBrokerResponseSize = 1 << 20
)

// clockOrigin is the zero of readClock.
var clockOrigin = time.Now()

// readClock returns the monotonic time.
func readClock() time.Duration { return time.Since(clockOrigin) }

type broker struct {
	address string
	// name is set if the client resolves address. isResolved marks an address that came from a name.
	name       *brokerName
	isResolved bool
	// All are values of readClock. Before preferredUntil, a pooled connection is probably open, or a probe has just found no queue.
	preferredUntil atomic.Int64
	penalizedUntil atomic.Int64
	trustedUntil   atomic.Int64
}

func (broker *broker) recordFailure() {
	broker.penalizedUntil.Store(int64(readClock() + failurePenalty))
	broker.trustedUntil.Store(0)
	broker.preferredUntil.Store(0)
}

func (broker *broker) markPreferred(duration time.Duration) {
	broker.preferredUntil.Store(int64(readClock() + duration))
}

// brokerPool holds the connections to the brokers and what is known of their health.
type brokerPool struct {
	options   Options
	tlsConfig *tls.Config
	brokers   []*broker
	transport *pooledTransport
	service   ovgatev1connect.BrokerServiceClient
	latency   latencyEstimate
	// hostWaitCount is the number of dials in waitForHost.
	hostWaitCount atomic.Int32
	// checkRevocation is nil while no CA is known.
	checkRevocation func(*x509.Certificate) error
}

// route directs one request. It travels in the request's context.
type route struct {
	credential
	broker *broker
	// waitForHandshakeTurn is nil for a request that is not hedged.
	waitForHandshakeTurn turnFunction
	// timer is nil, or ends the request after requestTimeout.
	timer *time.Timer
}

func (route route) restartTimer() {
	if route.timer != nil {
		route.timer.Reset(requestTimeout)
	}
}

type routeKey struct{}

func withRoute(ctx context.Context, route route) context.Context {
	return context.WithValue(ctx, routeKey{}, route)
}

// dialError means that a request was not sent.
type dialError struct{ error }

func (err dialError) Unwrap() error { return err.error }

func newBrokerPool(addresses []string, tlsConfig *tls.Config, options Options) (*brokerPool, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the list of brokers is empty")
	}
	pool := &brokerPool{options: options, tlsConfig: tlsConfig, latency: latencyEstimate{pacer: options.pacer, isOfBrokers: true}}
	for _, text := range addresses {
		address, err := parseBrokerAddress(text)
		if err != nil {
			return nil, err
		}
		pool.brokers = append(pool.brokers, &broker{address: address, name: newBrokerName(address, options)})
	}
	// Session data has the post-quantum key exchange. A token will have expired long before a
	// recording of this leg can be decrypted, and ML-KEM would be a third of its cost.
	tlsConfig.CurvePreferences = []tls.CurveID{tls.CurveP256}
	if !options.FreshBrokerConnection {
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	}
	pool.transport = newPooledTransport(&http.Transport{
		DialTLSContext: pool.dialBroker, DisableCompression: true, ForceAttemptHTTP2: true, IdleConnTimeout: idleBrokerTimeout,
		// Without a limit, every request that finds no connection would run its own handshake.
		MaxConnsPerHost: 16,
		// An idle connection closes before its first ping. After a stampede, the pings would take the brokers' links from the remaining dials.
		HTTP2: &http.HTTP2Config{SendPingTimeout: idleBrokerTimeout + requestTimeout, PingTimeout: attemptTimeout},
	})
	// Tickets are small and incompressible, so gzip would only cost the broker CPU time.
	pool.service = ovgatev1connect.NewBrokerServiceClient(pool, placeholderURL, connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxBrokerResponseSize))
	return pool, nil
}

func (pool *brokerPool) dialBroker(ctx context.Context, _, _ string) (net.Conn, error) {
	route := ctx.Value(routeKey{}).(route)
	// A pooled connection outlives the request that causes it, and serves others.
	route.waitForHandshakeTurn = nil
	conn, err := pool.connectBroker(ctx, route, func(socket net.Conn) net.Conn { return socket })
	if err != nil {
		return nil, err
	}
	route.broker.markPreferred(idleBrokerTimeout)
	return conn, nil
}

// connectBroker runs a TLS handshake on the connection that wrapSocket returns. The error is a dialError.
func (pool *brokerPool) connectBroker(ctx context.Context, route route, wrapSocket func(net.Conn) net.Conn) (*tls.Conn, error) {
	options := pool.options
	if route.broker.isResolved {
		options.Proxy = http.ProxyURL(nil) // No proxy applies to its name.
	}
	socket, err := options.dialServer(ctx, route.broker.address, route.waitForHandshakeTurn)
	if err != nil {
		return nil, dialError{err}
	}
	route.restartTimer()
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	config := pool.tlsConfig.Clone()
	config.ServerName = route.serverName
	conn := tls.Client(wrapSocket(socket), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, dialError{fmt.Errorf("TLS handshake: %w", err)}
	}
	route.restartTimer()
	return conn, nil
}

// Do implements connect.HTTPClient for requests whose context has a route.
func (pool *brokerPool) Do(request *http.Request) (*http.Response, error) {
	route := request.Context().Value(routeKey{}).(route)
	request = request.Clone(request.Context())
	request.Host, request.URL.Host = route.broker.address, route.broker.address
	if route.token != "" {
		request.Header.Set("Authorization", "Bearer "+route.token)
	}
	if pool.options.FreshBrokerConnection {
		return pool.sendOneShot(request, route)
	}
	response, err := pool.transport.RoundTrip(request)
	if err == nil {
		route.broker.markPreferred(idleBrokerTimeout)
	}
	if err != nil || pool.checkRevocation == nil {
		return response, err
	}
	// A pooled connection can be older than its broker's removal.
	if err := pool.checkRevocation(response.TLS.PeerCertificates[0]); err != nil {
		response.Body.Close()
		pool.transport.CloseIdleConnections()
		return nil, err
	}
	return response, nil
}

func (pool *brokerPool) hasAddress(address string) bool {
	return slices.ContainsFunc(pool.listBrokers(), func(broker *broker) bool { return broker.address == address })
}

// listByPreference returns the brokers in random order, with those that failed recently last.
func (pool *brokerPool) listByPreference() []*broker {
	now := int64(readClock())
	var healthy, penalized []*broker
	brokers := pool.listBrokers()
	for _, index := range rand.Perm(len(brokers)) {
		if broker := brokers[index]; broker.penalizedUntil.Load() > now {
			penalized = append(penalized, broker)
		} else {
			healthy = append(healthy, broker)
		}
	}
	return append(healthy, penalized...)
}

// listForRequest is listByPreference, but during a backoff starts with a preferred broker. In a stampede, a handshake
// costs more than a request, and one that has ended after its request's timeout serves the next.
func (pool *brokerPool) listForRequest() []*broker {
	brokers, now := pool.listByPreference(), int64(readClock())
	if _, isBackingOff := pool.options.pacer.getBrokerBackoff(); isBackingOff {
		index := max(slices.IndexFunc(brokers, func(broker *broker) bool { return broker.preferredUntil.Load() > now }), 0)
		brokers[0], brokers[index] = brokers[index], brokers[0]
	}
	return brokers
}

// callBrokers sends an idempotent request to the brokers until one answers with anything but
// ingress_unavailable, and returns that broker. A refusal with a retry delay is final too,
// because trying the others at once would multiply the load of a stampede.
func callBrokers[Response any](ctx context.Context, pool *brokerPool, credential credential, call func(context.Context) (Response, error)) (Response, *broker, *Error) {
	pool.resolveNames(ctx)
	if !pool.options.FreshBrokerConnection {
		// The timeout leaves a second broker time to show that only the first has failed.
		watchedCtx, cancel := pool.transport.watchStaleness(ctx, pool.latency.getHedgeDelay()*3/2)
		defer cancel()
		response, broker, failure := hedgeBrokers(watchedCtx, pool, credential, call)
		// During congestion, the silence is more likely a queue, and the next request waits for its backoff.
		if failure == nil || !errors.Is(context.Cause(watchedCtx), errStaleConnections) || pool.options.pacer.isStampede() {
			return response, broker, failure
		}
	}
	return hedgeBrokers(ctx, pool, credential, call)
}

// hedgeBrokers tries each broker at most once.
func hedgeBrokers[Response any](ctx context.Context, pool *brokerPool, credential credential, call func(context.Context) (Response, error)) (Response, *broker, *Error) {
	brokers := pool.listForRequest()
	refusals, startedAt := make([]*Error, len(brokers)), readClock()
	_, isBackingOff := pool.options.pacer.getBrokerBackoff()
	response, index, err := (&hedge[Response]{
		latency: &pool.latency,
		count:   len(brokers),
		isFinal: func(err error) bool {
			failure, _ := errors.AsType[*Error](err)
			return failure.Code != CodeIngressUnavailable || failure.RetryAfter > 0 || isBackingOff && readClock()-startedAt >= attemptTimeout
		},
		attempt: func(ctx context.Context, index int, waitForHandshakeTurn turnFunction) (Response, error) {
			attemptCtx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
			defer timer.Stop()
			start := readClock()
			response, err := call(withRoute(attemptCtx, route{credential, brokers[index], waitForHandshakeTurn, timer}))
			if err == nil {
				return response, nil
			}
			failure := decodeBrokerError(err, brokers[index].address)
			if connect.IsWireError(err) {
				refusals[index] = failure
			} else if failure.Code == CodeIngressUnavailable && (ctx.Err() == nil || readClock()-start >= pool.latency.getHedgeDelay()) {
				brokers[index].recordFailure()
			}
			return response, failure
		},
	}).run(ctx)
	failure, _ := errors.AsType[*Error](err)
	switch {
	case failure == nil || failure.Code != CodeIngressUnavailable || failure.RetryAfter > 0:
		pool.options.pacer.clearBrokerBackoff()
	case cmp.Or(refusals...) != nil:
		// A broker's own reason says more than another broker's being unreachable.
		failure = cmp.Or(refusals...)
		pool.options.pacer.clearBrokerBackoff()
	case credential.token != "": // The requests for a verdict have their own budget.
		pool.options.pacer.recordBrokerFailure(startedAt)
	}
	return response, brokers[index], failure
}

func decodeBrokerError(err error, address string) *Error {
	if delay, ok := admission.ParseRefusal(err); ok {
		return &Error{Code: CodeResourceExhausted, Step: StepBroker, Message: fmt.Sprintf("broker %s is overloaded", address), RetryAfter: delay}
	}
	connectError, ok := errors.AsType[*connect.Error](err)
	if !ok || !connect.IsWireError(err) {
		return &Error{Code: CodeIngressUnavailable, Cause: getDialCause(err), Step: StepBroker, Message: fmt.Sprintf("no broker answered: %s: %v", address, cmp.Or(errors.Unwrap(err), err))}
	}
	for _, detail := range connectError.Details() {
		// A detail of an unknown type yields no value.
		value, _ := detail.Value()
		if failure, ok := value.(*ovgatev1.Failure); ok {
			decoded := decodeFailure(failure)
			decoded.acceptsWait = failure.AcceptsWait
			decoded.Step, decoded.Message = StepBroker, cmp.Or(decoded.Message, connectError.Message())
			return decoded
		}
	}
	return &Error{Code: cmp.Or(codesByConnectCode[connectError.Code()], CodeIngressUnavailable), Step: StepBroker, Message: connectError.Message()}
}

var codesByConnectCode = map[connect.Code]Code{
	connect.CodeUnauthenticated:   CodeUnauthenticated,
	connect.CodePermissionDenied:  CodeUnauthenticated,
	connect.CodeNotFound:          CodeNotFound,
	connect.CodeResourceExhausted: CodeResourceExhausted,
	connect.CodeInvalidArgument:   CodeInvalidArgument,
}
