package published

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/duplex"
)

// terminatedSession has both ends of a session whose TLS ends at the gateway. Each direction carries data.
type terminatedSession struct {
	client              *tls.Conn
	clientSocket, guest *net.TCPConn
	data                []byte
	seed                uint64
}

// sendData writes data in pieces of random sizes, and then calls each of steps.
func (s terminatedSession) sendData(conn net.Conn, steps ...func() error) error {
	random := rand.New(rand.NewPCG(s.seed, 0))
	for rest := s.data; len(rest) > 0; {
		count, err := conn.Write(rest[:min(len(rest), 1+random.IntN(1<<(6+random.IntN(12))))])
		if rest = rest[count:]; err != nil {
			return fmt.Errorf("write with %d bytes left: %w", len(rest), err)
		}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// receiveData stalls at a random offset. expectedErr is nil for an EOF.
func (s terminatedSession) receiveData(conn net.Conn, expectedErr error) error {
	var received bytes.Buffer
	_, err := io.CopyN(&received, conn, rand.New(rand.NewPCG(s.seed, 1)).Int64N(int64(len(s.data))))
	if err == nil {
		time.Sleep(time.Second)
		_, err = received.ReadFrom(conn)
	}
	if !errors.Is(err, expectedErr) || !bytes.Equal(received.Bytes(), s.data) {
		return fmt.Errorf("received %d bytes and the error %s, expected %d equal bytes and %s", received.Len(), fmt.Sprint(err), len(s.data), fmt.Sprint(expectedErr))
	}
	return nil
}

// resetAfterDelivery returns a step that sends a RST once all of socket's output is acknowledged.
func resetAfterDelivery(socket *net.TCPConn) func() error {
	return func() error {
		raw, err := socket.SyscallConn()
		for queuedSize, deadline := 1, time.Now().Add(4*waitTimeout); err == nil && queuedSize > 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			_ = raw.Control(func(descriptor uintptr) { queuedSize, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
		}
		return errors.Join(err, socket.SetLinger(0), socket.Close())
	}
}

// The round trip opens large windows, so the gateway has a backlog when a stream ends.
func TestTerminatedStreamsEndAfterAllTheirBytes(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	type end = func(terminatedSession) error
	cases := []struct {
		name                string
		runClient, runGuest end
	}{
		{"the client half-closes",
			func(s terminatedSession) error {
				return errors.Join(s.sendData(s.client, s.client.CloseWrite), s.receiveData(s.client, nil))
			},
			func(s terminatedSession) error {
				return errors.Join(s.receiveData(s.guest, nil), s.sendData(s.guest, s.guest.Close))
			}},
		{"the guest half-closes",
			func(s terminatedSession) error {
				return errors.Join(s.receiveData(s.client, nil), s.sendData(s.client, s.client.Close))
			},
			func(s terminatedSession) error {
				return errors.Join(s.sendData(s.guest, s.guest.CloseWrite), s.receiveData(s.guest, nil))
			}},
		{"a FIN without close_notify",
			func(s terminatedSession) error { return s.sendData(s.client, s.clientSocket.CloseWrite) },
			func(s terminatedSession) error { return s.receiveData(s.guest, syscall.ECONNRESET) }},
		{"a RST after close_notify",
			func(s terminatedSession) error {
				return s.sendData(s.client, s.client.CloseWrite, resetAfterDelivery(s.clientSocket))
			},
			func(s terminatedSession) error { return s.receiveData(s.guest, nil) }},
		{"the client's RST",
			func(s terminatedSession) error { return s.sendData(s.client, resetAfterDelivery(s.clientSocket)) },
			func(s terminatedSession) error { return s.receiveData(s.guest, syscall.ECONNRESET) }},
		{"the guest's RST",
			func(s terminatedSession) error { return s.receiveData(s.client, syscall.ECONNRESET) },
			func(s terminatedSession) error { return s.sendData(s.guest, resetAfterDelivery(s.guest)) }},
	}
	c, certificate := startTLSCluster(t, 1)
	guest := duplex.CreateGuest(t, c, "server", "host-0")
	service, endpoints := publishService(t, c, "web", duplex.Port, []string{"server"}, 1, "--tls", "terminate", "--health-interval", "0")
	data := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var sessions []terminatedSession
	runFromAfar(t, c, func() {
		for index := range 4 * len(cases) {
			config := certificate.newClientConfig(service.DNSName)
			config.MaxVersion = []uint16{tls.VersionTLS13, tls.VersionTLS12}[index/len(cases)%2]
			s := terminatedSession{seed: uint64(index), data: data[:len(data)>>(2*(index/len(cases)))-index]}
			s.client, s.clientSocket = dialTLS(t, endpoints[0], config)
			s.guest = guest.AcceptAny()
			_ = s.guest.SetDeadline(time.Now().Add(4 * waitTimeout))
			sessions = append(sessions, s)
		}
	})
	var ends sync.WaitGroup
	for index, s := range sessions {
		test := cases[index%len(cases)]
		for side, run := range map[string]end{"client": test.runClient, "guest": test.runGuest} {
			ends.Go(func() {
				if err := run(s); err != nil {
					t.Errorf("%s, session %d, %s: %v", test.name, index, side, err)
				}
			})
		}
	}
	for range 3 {
		time.Sleep(500 * time.Millisecond)
		c.RequireMigration("server", 500*time.Millisecond)
	}
	ends.Wait()
	for _, s := range sessions {
		s.guest.Close()
	}
	waitForSessionCount(t, c, 0)
}

// A close with unread input discards the unsent bytes, so nothing may follow the handshake unless the guest sends it.
func TestTerminatedUploadSurvivesACloseWithoutARead(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	c, certificate := startTLSCluster(t, 1)
	guest := duplex.CreateGuest(t, c, "server", "host-0")
	service, endpoints := publishService(t, c, "web", duplex.Port, []string{"server"}, 1, "--tls", "terminate", "--health-interval", "0")
	data := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
		config := certificate.newClientConfig(service.DNSName)
		// Go's client asks for a ticket only if it has a cache. Other clients always do.
		config.MaxVersion, config.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
		for index := range 2 {
			socket := dialEndpoint(t, endpoints[0])
			s := terminatedSession{data: data, client: tls.Client(exactReader{socket}, config)}
			if err := s.client.Handshake(); err != nil {
				t.Fatal(err)
			}
			s.guest = guest.AcceptAny()
			_ = s.guest.SetDeadline(time.Now().Add(4 * waitTimeout))
			sent := make(chan error, 1)
			go func() { sent <- s.sendData(s.client, s.client.Close) }()
			if err := errors.Join(s.receiveData(s.guest, nil), <-sent, s.guest.Close()); err != nil {
				t.Errorf("%s, session %d: %v", tls.VersionName(version), index, err)
			}
			if expected := version == tls.VersionTLS12 && index > 0; s.client.ConnectionState().DidResume != expected {
				t.Errorf("%s, session %d: DidResume is %t, expected %t", tls.VersionName(version), index, !expected, expected)
			}
		}
	}
}

// exactReader takes one byte at a time from its socket. Like OpenSSL, it thus leaves the records after the handshake in the kernel.
type exactReader struct{ net.Conn }

func (reader exactReader) Read(buffer []byte) (int, error) {
	return reader.Conn.Read(buffer[:min(len(buffer), 1)])
}
