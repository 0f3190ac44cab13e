package clocksync

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

func listenOnLoopback(t *testing.T) *net.UDPConn {
	t.Helper()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestOffsetIsWithinTheErrorBoundOnAnAsymmetricPath(t *testing.T) {
	const expected, requestDelay = int64(time.Hour), 2 * time.Millisecond
	socket := listenOnLoopback(t)
	go func() {
		for buffer := make([]byte, replyBytes); ; {
			_, peer, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			time.Sleep(requestDelay)
			binary.BigEndian.PutUint64(buffer[requestBytes:], uint64(monotime.Now()+expected))
			_, _ = socket.WriteToUDPAddrPort(buffer, peer)
		}
	}()
	var offset atomic.Int64
	follower, err := Connect(t.Context(), socket.LocalAddr().(*net.UDPAddr).AddrPort(), &offset)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	estimate := follower.Run(ctx)[0]
	if difference := time.Duration(offset.Load() - expected).Abs(); difference > estimate.ErrorBound || estimate.RoundTrip < requestDelay {
		t.Errorf("the offset is wrong by %s with the estimate %+v, expected at most its bound and a round trip of at least %s", difference, estimate, requestDelay)
	}
}

func TestServerIgnoresOtherDatagrams(t *testing.T) {
	socket := listenOnLoopback(t)
	go Serve(socket)
	address := socket.LocalAddr().(*net.UDPAddr).AddrPort()
	for _, datagram := range []string{"", requestPrefix, requestPrefix + "longer than a request"} {
		if _, err := listenOnLoopback(t).WriteToUDPAddrPort([]byte(datagram), address); err != nil {
			t.Fatal(err)
		}
	}
	var offset atomic.Int64
	follower, err := Connect(t.Context(), address, &offset)
	if err != nil {
		t.Fatal(err)
	}
	defer follower.socket.Close()
	if difference := time.Duration(offset.Load()).Abs(); difference > time.Duration(follower.best.roundTrip) {
		t.Errorf("the offset to the same clock is %s, expected less than the round trip of %d ns", difference, follower.best.roundTrip)
	}
}
