package host

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/testenv"
)

// limitDescriptors leaves the process freeCount descriptors until restoreLimit.
func limitDescriptors(t *testing.T, freeCount int) (restoreLimit func()) {
	var original unix.Rlimit
	requireSuccess(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	limit := unix.Rlimit{Max: original.Max}
	for ; ; limit.Cur++ {
		if _, err := unix.FcntlInt(uintptr(limit.Cur), unix.F_GETFD, 0); err != nil {
			if freeCount--; freeCount < 0 {
				break
			}
		}
	}
	requireSuccess(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	return func() { requireSuccess(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)) }
}

// The test has a process of its own, whose limit affects no other test.
func TestDescriptorShortageIsNoRefusal(t *testing.T) {
	if !testenv.EnterNetworkNamespace(t) {
		return
	}
	cluster := newTestCluster(t)
	config := cluster.newStandaloneConfig("a")
	cluster.startAgent(&config)
	callMethod := func(connection *net.UnixConn, method, request string, file *os.File) (status int, body []byte) {
		const format = "POST /ovgate.v1.HostService/%s HTTP/1.1\r\nHost: host\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
		_, err := fmt.Fprintf(&sendingConnection{UnixConn: connection, file: file}, format, method, len(request), request)
		requireSuccess(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireSuccess(t, err)
		body, err = io.ReadAll(response.Body)
		requireSuccess(t, errors.Join(err, response.Body.Close()))
		return response.StatusCode, body
	}
	device, _, err := tap.Create("tap0")
	requireSuccess(t, err)
	defer device.Close()
	request := fmt.Sprintf(`{"vm": {"id": %q, "vni": 5001, "address": "10.1.0.5"}}`, model.NewVMID())
	for freeCount := range 16 {
		connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: config.APISocket, Net: "unix"})
		requireSuccess(t, err)
		t.Cleanup(func() { connection.Close() })
		requireSuccess(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		callMethod(connection, "GetStatus", "{}", nil) // The agent has accepted the connection.
		restoreLimit := limitDescriptors(t, freeCount)
		status, body := callMethod(connection, "Attach", request, device)
		restoreLimit()
		if status == http.StatusOK {
			return
		} else if status != http.StatusServiceUnavailable {
			t.Errorf("with %d free descriptors, Attach returned %d %s, expected unavailable", freeCount, status, body)
		}
	}
	t.Error("no repeated Attach has succeeded")
}
