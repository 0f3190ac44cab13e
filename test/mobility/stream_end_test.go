package mobility

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

func TestStreamsEndDuringAnOutage(t *testing.T) {
	t.Parallel()
	testStreamEnds(t, 1, func(*duplex.Fleet) {})
}

func TestStreamsEndDuringAnOutageWithATransfer(t *testing.T) {
	t.Parallel()
	testStreamEnds(t, 2, func(fleet *duplex.Fleet) { retireGateway(t, fleet.Cluster, "gateway-0") })
}

// Each case starts the end of a session while the client is offline, and completes it after duringOutage and a migration.
func testStreamEnds(t *testing.T, gatewayCount int, duringOutage func(*duplex.Fleet)) {
	payload := bytes.Repeat([]byte("0123456789"), 1000)
	send := func(conn interface {
		io.Writer
		CloseWrite() error
	}) error {
		_, err := conn.Write(payload)
		return errors.Join(err, conn.CloseWrite())
	}
	requirePayload := func(t *testing.T, reader io.Reader, isExpected func(error) bool) {
		t.Helper()
		if received, err := io.ReadAll(reader); !bytes.Equal(received, payload) || !isExpected(err) {
			t.Fatalf("read %d bytes and error %v, expected the %d bytes of the payload and the case's end", len(received), err, len(payload))
		}
	}
	isEOF := func(err error) bool { return err == nil }
	closeResult := make(chan error, 1)
	type step func(*testing.T, *duplex.Session)
	cases := map[string]struct{ offline, online step }{
		"client_fin": {
			func(t *testing.T, s *duplex.Session) { requireSuccess(t, send(s.Client)) },
			func(t *testing.T, s *duplex.Session) {
				requirePayload(t, s.Guest, isEOF)
				requireSuccess(t, send(s.Guest))
				requirePayload(t, s.Client, isEOF)
				requireSuccess(t, s.Client.Close())
			},
		},
		"guest_fin": {
			func(t *testing.T, s *duplex.Session) { requireSuccess(t, send(s.Guest)) },
			func(t *testing.T, s *duplex.Session) {
				requirePayload(t, s.Client, isEOF)
				requireSuccess(t, errors.Join(send(s.Client), s.Client.Close()))
				requirePayload(t, s.Guest, isEOF)
			},
		},
		"both_fins": {
			func(t *testing.T, s *duplex.Session) { requireSuccess(t, errors.Join(send(s.Client), send(s.Guest))) },
			func(t *testing.T, s *duplex.Session) {
				requirePayload(t, s.Client, isEOF)
				requirePayload(t, s.Guest, isEOF)
				requireSuccess(t, s.Client.Close())
			},
		},
		"client_close": {
			func(t *testing.T, s *duplex.Session) {
				requireSuccess(t, send(s.Client))
				go func() { closeResult <- s.Client.Close() }()
			},
			func(t *testing.T, s *duplex.Session) {
				requirePayload(t, s.Guest, isEOF)
				requireSuccess(t, <-closeResult)
			},
		},
		"guest_reset": {
			func(t *testing.T, s *duplex.Session) {
				_, err := s.Guest.Write(payload)
				requireSuccess(t, err)
				// The RST would discard the bytes that the guest has not sent.
				harness.WaitUntil(t, harness.IOTimeout, func() error { return checkSendQueueEmpty(s.Guest) })
				resetSockets(s.Guest)
			},
			func(t *testing.T, s *duplex.Session) {
				requirePayload(t, s.Client, func(err error) bool { return client.GetCode(err) == client.CodeConnectionReset })
			},
		},
		"client_abort_after_writes": {
			func(t *testing.T, s *duplex.Session) {
				_, err := s.Client.Write(payload)
				requireSuccess(t, err)
				go s.Client.AbortAfterWrites()
			},
			func(t *testing.T, s *duplex.Session) {
				requirePayload(t, s.Guest, func(err error) bool { return errors.Is(err, syscall.ECONNRESET) })
			},
		},
	}

	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", fmt.Sprint(gatewayCount), "--hosts", "2")
	network := &network{t: t}
	dialer, sessions := network.newClient(fleet.Cluster), map[string]*duplex.Session{}
	for name := range cases {
		sessions[name] = fleet.Guest.OpenThrough(dialer, "gateway-0")
	}
	network.isDown.Store(true)
	network.breakConnections(resetClientOnly)
	for name, test := range cases {
		deadline := time.Now().Add(4 * harness.IOTimeout)
		requireSuccess(t, errors.Join(sessions[name].Client.SetDeadline(deadline), sessions[name].Guest.SetDeadline(deadline)))
		test.offline(t, sessions[name])
	}
	duringOutage(fleet)
	fleet.RequireMigration(fleet.Guest.Name, 200*time.Millisecond)
	network.isDown.Store(false)
	for name, test := range cases {
		t.Run(name, func(t *testing.T) { test.online(t, sessions[name]) })
	}
}

func checkSendQueueEmpty(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var size int
	controlErr := raw.Control(func(descriptor uintptr) { size, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	if size != 0 {
		return fmt.Errorf("the send queue has %d bytes, expected 0", size)
	}
	return errors.Join(controlErr, err)
}
