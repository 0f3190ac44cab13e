package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func connectPair(t *testing.T) (conn net.Conn, peer *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if conn, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	if peer, err = listener.AcceptTCP(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { peer.Close() })
	return conn, peer
}

func TestSocketCarriesMoreThanItsBuffers(t *testing.T) {
	conn, peer := connectPair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	stream := Wrap(conn)
	// A failure of either goroutine shows as missing bytes.
	go func() {
		_, _ = io.CopyN(peer, peer, int64(len(sent)))
		peer.Close()
	}()
	go func() { _, _ = stream.Write(sent) }()
	if received, err := io.ReadAll(stream); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("read %d bytes with error %v, expected the %d sent bytes and EOF", len(received), err, len(sent))
	}
}

func TestSocketReportsDeadlineAndReset(t *testing.T) {
	conn, peer := connectPair(t)
	for _, expected := range []error{os.ErrDeadlineExceeded, syscall.ECONNRESET} {
		err := conn.SetReadDeadline(time.Now().Add(time.Millisecond))
		if errors.Is(expected, syscall.ECONNRESET) {
			err = errors.Join(err, conn.SetReadDeadline(time.Time{}), peer.SetLinger(0), peer.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Wrap(conn).Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Fatalf("got error %v, expected %v", err, expected)
		}
	}
}
