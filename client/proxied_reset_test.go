package client

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"
)

// The proxy's uplink is down, so it answers no request.
func TestProxiedClientPollsUntilTheReattachTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var isProxied atomic.Bool
		var polledAt atomic.Int64
		var fleet *fakeFleet
		proxy := newServer(t, listenFake(t, "tcp"), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.Host == fleet.gateways[0].getEndpoint() {
				polledAt.Store(int64(readClock()))
			}
			<-request.Context().Done()
		}))
		proxy.Start()
		fleet = newFakeFleetWithOptions(t, 3, Options{FreshBrokerConnection: true, Proxy: func(*http.Request) (*url.URL, error) {
			if !isProxied.Load() {
				return nil, nil
			}
			return &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}, nil
		}})
		isProxied.Store(true)
		fleet.leg.reset()
		for second := 1; second <= 9; second++ {
			time.Sleep(time.Second)
			if age := readClock() - time.Duration(polledAt.Load()); age > 2*time.Second+queryInterval {
				t.Fatalf("%d s after the reset, the last poll is %s old", second, age)
			}
		}
	})
}
