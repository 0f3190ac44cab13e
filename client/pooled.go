package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

const managementPingInterval = 5 * time.Second

var errStaleConnections = errors.New("no pooled connection answers")

// pooledTransport keeps connections to the brokers between requests.
type pooledTransport struct {
	current  atomic.Pointer[connectionSet]
	pingOnce sync.Once
}

// connectionSet holds connections that become stale together, when the client's address changes.
type connectionSet struct {
	*http.Transport
	responseCount atomic.Uint64
}

func newPooledTransport(transport *http.Transport) *pooledTransport {
	pooled := &pooledTransport{}
	pooled.current.Store(&connectionSet{Transport: transport})
	return pooled
}

// enablePings makes later requests fail soon after their broker falls silent. Those of the management API have no other timeout.
func (pooled *pooledTransport) enablePings() {
	pooled.pingOnce.Do(func() {
		transport := pooled.current.Load().Clone()
		transport.HTTP2.SendPingTimeout = managementPingInterval
		pooled.current.Swap(&connectionSet{Transport: transport}).CloseIdleConnections()
	})
}

func (pooled *pooledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	set := pooled.current.Load()
	response, err := set.RoundTrip(request)
	if err == nil {
		set.responseCount.Add(1)
	}
	return response, err
}

func (pooled *pooledTransport) CloseIdleConnections() {
	pooled.current.Load().CloseIdleConnections()
}

// watchStaleness returns a context for requests. If one of them reuses a connection, and then no
// connection delivers any response within timeout, later requests get new connections and the
// context ends with errStaleConnections. Requests with other contexts continue on the old ones.
func (pooled *pooledTransport) watchStaleness(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	set := pooled.current.Load()
	startTimer := sync.OnceFunc(func() {
		responseCount := set.responseCount.Load()
		timer := time.AfterFunc(timeout, func() {
			if set.responseCount.Load() != responseCount {
				return
			}
			pooled.current.CompareAndSwap(set, &connectionSet{Transport: set.Clone()})
			cancel(errStaleConnections)
			set.CloseIdleConnections()
		})
		context.AfterFunc(ctx, func() { timer.Stop() })
	})
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if info.Reused {
			startTimer()
		}
	}}
	return httptrace.WithClientTrace(ctx, trace), func() { cancel(nil) }
}
