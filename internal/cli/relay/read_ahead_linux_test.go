package relay

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// writeUntilBlocked returns the bytes that peer has taken. Its kernel gives up after 5 s at a zero window, as it does for a closed socket after minutes.
func writeUntilBlocked(t *testing.T, peer *net.TCPConn) []byte {
	data := make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	raw, rawErr := peer.SyscallConn()
	optionErr := controlDescriptor(raw, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 5000)
	})
	if err := errors.Join(rawErr, optionErr, peer.SetWriteDeadline(time.Now().Add(500*time.Millisecond))); err != nil {
		t.Fatal(err)
	}
	count, err := peer.Write(data)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the write returned %v, expected it to block", err)
	}
	return data[:count]
}

func TestClosedProgramsBytesOutlastItsKernelsTimeout(t *testing.T) {
	peer, local := connectLoopback(t, "127.0.0.1:0")
	sent := writeUntilBlocked(t, peer)
	if err := peer.Close(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(8 * time.Second)
	if received, err := io.ReadAll(local); err != nil || !bytes.Equal(received, sent) {
		t.Errorf("read %d bytes with error %v, expected the %d that were sent", len(received), err, len(sent))
	}
	if size := readAheadSize.Load(); size != 0 {
		t.Errorf("%d bytes count as held after the read, expected none", size)
	}
}

func TestReadAheadTakesOnlyAClosedProgramsBytesWithinItsLimit(t *testing.T) {
	const freeSize = 1000
	readAheadSize.Add(maxReadAheadSize - freeSize)
	defer readAheadSize.Add(freeSize - maxReadAheadSize)
	peer, local := connectLoopback(t, "127.0.0.1:0")
	requireFreeSize := func(expected int64) {
		t.Helper()
		for range readAheadPollCount {
			local.pollReset()
		}
		if size := maxReadAheadSize - readAheadSize.Load(); size != expected {
			t.Fatalf("%d bytes are free, expected %d", size, expected)
		}
	}
	writeUntilBlocked(t, peer)
	requireFreeSize(freeSize)
	if err := peer.Close(); err != nil {
		t.Fatal(err)
	}
	requireFreeSize(0)
	local.releaseMemory()
	requireFreeSize(freeSize)
	if _, err := local.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after the discarded bytes returned %v, expected net.ErrClosed", err)
	}
}

func TestSharedInputIsLeftUnchangedUntilItsFirstRead(t *testing.T) {
	peer, local := connectLoopback(t, "127.0.0.1:0")
	local.mutex.Lock()
	local.policy.ownsInput = false
	local.mutex.Unlock()
	defer local.releaseMemory()
	writeUntilBlocked(t, peer)
	if err := peer.Close(); err != nil {
		t.Fatal(err)
	}
	for readCount := range 2 {
		for range readAheadPollCount {
			local.pollReset()
		}
		if size := readAheadSize.Load(); (size > 0) != (readCount > 0) {
			t.Fatalf("%d bytes were read ahead after %d reads, expected some only after the first", size, readCount)
		}
		if _, err := local.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
}
