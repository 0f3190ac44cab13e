package tcp_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// delayedPacket is a packet in a download's path.
type delayedPacket struct {
	direction int
	data      []byte
	dueAt     time.Duration
}

// download is an endless reply of a gVisor guest with its default loss detection, which is RACK.
type download struct {
	*driver
	// delay applies in each direction, with a uniform addition of up to jitter.
	delay, jitter time.Duration
	// isCut drops the guest's packets.
	isCut       bool
	inTransit   []delayedPacket
	grantedSize int
}

const downloadWindow = 256 << 10

func startDownload(t *testing.T, delay time.Duration) *download {
	d := &download{driver: startDriver(t, startGVisorPeer, guestEndpoint.Port()), delay: delay, grantedSize: tcp.InitialWindow}
	d.filter = func(direction int, data []byte) bool {
		if direction == toGuest || !d.isCut {
			dueAt := d.now + d.delay + time.Duration(d.random.Int64N(int64(d.jitter)+1))
			d.inTransit = append(d.inTransit, delayedPacket{direction, data, dueAt})
		}
		return false
	}
	d.serve(func(conn net.Conn) (err error) {
		for source, chunk := rand.NewChaCha8([32]byte{}), make([]byte, 64<<10); err == nil; {
			_, _ = source.Read(chunk)
			_, err = conn.Write(chunk)
		}
		return err
	})
	t.Cleanup(func() {
		expected := make([]byte, len(d.received))
		if _, _ = rand.NewChaCha8([32]byte{}).Read(expected); !bytes.Equal(d.received, expected) {
			t.Errorf("the %d received bytes differ from the guest's", len(d.received))
		}
	})
	return d
}

// receiveBytes returns the time until size more bytes have arrived, or timeout.
func (d *download) receiveBytes(size int, timeout time.Duration) time.Duration {
	start, endSize := d.now, len(d.received)+size
	d.runUntil(func() bool {
		slices.SortStableFunc(d.inTransit, func(a, b delayedPacket) int { return int(a.dueAt - b.dueAt) })
		for ; len(d.inTransit) > 0 && d.inTransit[0].dueAt <= d.now; d.inTransit = d.inTransit[1:] {
			if due := d.inTransit[0]; due.direction == toGuest {
				d.peer.deliver(due.data)
			} else {
				d.conn.Input(due.data)
			}
		}
		if d.isConnected {
			d.conn.GrantWindow(len(d.received) + downloadWindow - d.grantedSize)
			d.grantedSize = len(d.received) + downloadWindow
		}
		return len(d.received) >= endSize || d.now-start >= timeout
	})
	return min(d.now-start, timeout)
}

// Two segments for each retransmission timeout would take 20 s for the lost window.
func TestGVisorGuestRegainsItsRateAfterALostWindow(t *testing.T) {
	t.Parallel()
	const timeout = 8 * time.Second
	d := startDownload(t, 2*time.Millisecond)
	d.receiveBytes(4*downloadWindow, timeout)
	d.isCut = true
	d.receiveBytes(2*downloadWindow, time.Second)
	d.isCut = false
	duration := d.receiveBytes(2*downloadWindow, timeout)
	if t.Log("duration:", duration); duration == timeout {
		t.Errorf("%d bytes have not arrived %s after the cut", 2*downloadWindow, timeout)
	}
}

// A sender that takes the reordering for loss stays at about 60 kB/s, and would take over 30 s.
func TestGVisorGuestKeepsItsRateWithJitter(t *testing.T) {
	t.Parallel()
	const size, timeout = 2 << 20, 20 * time.Second
	d := startDownload(t, 40*time.Millisecond)
	d.jitter = 40 * time.Millisecond
	duration := d.receiveBytes(size, timeout)
	if t.Log("duration:", duration); duration == timeout {
		t.Errorf("%d of %d bytes have arrived after %s", len(d.received), size, timeout)
	}
}
