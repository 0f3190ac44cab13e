package client

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// The gateway never confirms the session's end, as while its VM is paused.
func TestHTTPTimeoutDoesNotWaitForTheGuest(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		httpClient := &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DialContext: cluster.newClient(Options{}).DialContext}}
		results, start := make(chan error, 1), time.Now()
		go func() {
			response, err := httpClient.Get("http://vm-1:7/")
			if err == nil {
				err = response.Body.Close()
			}
			results <- err
		}()
		leg := cluster.acceptTicket()
		leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{})
		if err := receive(t, results); !os.IsTimeout(err) || time.Since(start) > closeTimeout/2 {
			t.Errorf("the request ended with %v after %v, expected its timeout", err, time.Since(start))
		}
		if request, _ := leg.readUpload(); !strings.HasPrefix(string(request), "GET / ") {
			t.Errorf("the stream before the Fin is %q, expected the request", request)
		}
	})
}

// PostgreSQL's drivers dial RemoteAddr for a cancel request, which only the same server can act on.
func TestRemoteAddrOfAPoolNamesTheSameServer(t *testing.T) {
	for address, expected := range map[string]string{"vm-1:7": "vm-1:7", "service/db:7": "service/db/vm-1:7", "service/db/vm-1:7": "service/db/vm-1:7"} {
		t.Run(address, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := newFakeCluster(t)
				client, results := cluster.newClient(Options{}), make(chan net.Conn, 1)
				go func() {
					conn, err := client.DialContext(t.Context(), "tcp", address)
					if err != nil {
						t.Error(err)
					}
					results <- conn
				}()
				cluster.acceptTicket().sendMessage(frame.TypeOpened, &ovgatev1.Opened{Vm: "vm-1"})
				conn := receive(t, results)
				defer conn.(poolConn).Abort()
				if remote := conn.RemoteAddr().String(); remote != expected {
					t.Errorf("RemoteAddr of %q is %q, expected %q", address, remote, expected)
				}
			})
		})
	}
}
