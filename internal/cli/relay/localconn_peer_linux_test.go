package relay

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

// connectLoopback returns a local program's socket, and the command's end of it.
func connectLoopback(t *testing.T, address string) (*net.TCPConn, *localConn) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skip(err)
	}
	defer listener.Close()
	peer, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = peer.Close(), accepted.Close() })
	local, err := newLocalConn(accepted.(*net.TCPConn), resetPolicy{clientTimeout: time.Hour, ownsInput: true, abort: func() {}, reportWait: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	return peer.(*net.TCPConn), local
}

func TestResetWhoseErrorWasTakenIsNoEOF(t *testing.T) {
	peer, local := connectLoopback(t, "127.0.0.1:0")
	if err := errors.Join(peer.SetLinger(0), peer.Close()); err != nil {
		t.Fatal(err)
	}
	for isConnected(local.raw) {
		time.Sleep(time.Millisecond)
	}
	_, _ = takeSocketError(local.raw) // As the peek for early data does.
	_ = local.CloseWrite()            // It fails without a connection.
	if _, err := local.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("Read returned %v, expected ECONNRESET", err)
	}
}

func TestSmallReadCountsAsProgress(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			peer, local := connectLoopback(t, address)
			getProgress := local.newEnd().getOutputProgress
			if _, err := local.socket.Write([]byte("reply")); err != nil {
				t.Fatal(err)
			}
			waitUntilAcknowledged(local.raw)
			getProgress()
			time.Sleep(50 * time.Millisecond) // The kernel's times have the resolution of its tick.
			start := time.Now()
			if getProgress().After(start) {
				t.Error("a peer that has not read shows progress")
			}
			if _, err := peer.Read(make([]byte, 1)); err != nil || getProgress().Before(start) {
				t.Errorf("the peer's read returned %v, and shows no progress", err)
			}
		})
	}
}

func TestResetWaitsForAnUploadThatHasJustBlocked(t *testing.T) {
	peer, local := connectLoopback(t, "127.0.0.1:0")
	_, writeErr := peer.Write([]byte("message"))
	_, readErr := local.Read(make([]byte, 1))
	if err := errors.Join(writeErr, readErr, peer.SetLinger(0), peer.Close()); err != nil {
		t.Fatal(err)
	}
	for isConnected(local.raw) {
		time.Sleep(time.Millisecond)
	}
	for range 3 {
		if local.pollReset() {
			t.Fatal("a poll has ended the session before the rest of the message")
		}
	}
}
