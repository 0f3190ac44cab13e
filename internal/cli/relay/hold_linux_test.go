package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// queueUnreadReply returns a program that has half-closed and not read, and the socket that has queued a
// reply and a FIN for it. Unlike localConn.CloseWrite on Linux, it does not wait for their acknowledgment.
func queueUnreadReply(t *testing.T) (peer *net.TCPConn, raw syscall.RawConn, replySize int) {
	peer, local := connectLoopback(t, "127.0.0.1:0")
	chunk := make([]byte, 1<<20)
	err := controlDescriptor(local.raw, func(descriptor int) error {
		for {
			count, err := syscall.Write(descriptor, chunk)
			if err != nil {
				return err
			}
			replySize += count
		}
	})
	if !errors.Is(err, syscall.EAGAIN) {
		t.Fatalf("the writes ended with %v, expected EAGAIN", err)
	}
	if err := errors.Join(peer.CloseWrite(), local.socket.CloseWrite()); err != nil {
		t.Fatal(err)
	}
	return peer, local.raw, replySize
}

func TestSocketIsHeldUntilItsReplyIsRead(t *testing.T) {
	peer, raw, replySize := queueUnreadReply(t)
	requireHoldTime := func(contextTimeout, holdTimeout, expected time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), contextTimeout)
			defer cancel()
			if holdSocket(ctx, raw, holdTimeout); time.Since(start) != expected {
				t.Errorf("the socket was held for %v, expected %v", time.Since(start), expected)
			}
		})
	}
	requireHoldTime(time.Hour, 10*time.Minute, 10*time.Minute)
	requireHoldTime(time.Second, 10*time.Minute, time.Second)
	if size, err := io.Copy(io.Discard, peer); err != nil || int(size) != replySize {
		t.Fatalf("read %d bytes with error %v, expected %d", size, err, replySize)
	}
	waitUntilAcknowledged(raw)
	requireHoldTime(time.Hour, 10*time.Minute, 0)
}

func TestSocketIsNotHeldForAProgramThatHasExited(t *testing.T) {
	peer, raw, _ := queueUnreadReply(t)
	if err := peer.Close(); err != nil {
		t.Fatal(err)
	}
	if holdSocket(t.Context(), raw, testTimeout); hasPendingOutput(raw) {
		t.Error("the output is still pending after the peer's reset")
	}
}

func TestOnlyTheEOFOfStdinIsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standard := &Standard{local: localEnd{reader: strings.NewReader("upload")}}
		standard.DelayEOF(time.Second)
		start, buffer := time.Now(), make([]byte, 16)
		if count, err := standard.local.reader.Read(buffer); string(buffer[:count]) != "upload" || err != nil || time.Since(start) != 0 {
			t.Errorf("read %q with error %v after %v, expected the upload at once", buffer[:count], err, time.Since(start))
		}
		if _, err := standard.local.reader.Read(buffer); !errors.Is(err, io.EOF) || time.Since(start) != time.Second {
			t.Errorf("Read returned %v after %v, expected EOF after 1s", err, time.Since(start))
		}
	})
}
