package client

import (
	"net/http"
	"net/url"
	"testing"
)

func TestProxyRefusalIsFinalOnlyIfItCoversEveryBroker(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const firstForbidden, secondForbidden, unavailable = "a.test:7443", "b.test:7443", "c.test:443"
		proxy := newServer(t, listenFake(t, "tcp"), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == unavailable {
				writer.WriteHeader(http.StatusBadGateway)
			} else {
				writer.WriteHeader(http.StatusForbidden)
			}
		}))
		proxy.Start()
		options := Options{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()})}
		for other, expected := range map[string]bool{secondForbidden: true, unavailable: false} {
			client := newFakeCluster(t).newClient(options, firstForbidden, other)
			// The order of the brokers is random.
			for range 20 {
				_, err := client.DialOnce(t.Context(), testTarget)
				expectCode(t, err, CodeIngressUnavailable)
				if IsProxyRefusal(err) != expected {
					t.Fatalf("with broker %s, got error %v, expected a final refusal: %t", other, err, expected)
				}
			}
		}
	})
}
