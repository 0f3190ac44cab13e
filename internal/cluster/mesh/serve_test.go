package mesh

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

func TestHeartbeatOvertakesABlockedMessage(t *testing.T) {
	network, gateway, host := startPair(t)
	isHeard, release := make(chan struct{}), make(chan struct{})
	host.callbacks.Message = func(*Peer, *ovgatev1.MeshMessage) { <-release }
	host.callbacks.GatewayHeartbeat = func(*Peer, *ovgatev1.FeedStatus) { close(isHeard) }
	gateway.sendProbe(host)
	gateway.SendTo(host.socket.Endpoint(), gateway.newHeartbeat(true))
	datagrams := network.queue
	var server sync.WaitGroup
	defer server.Wait()
	defer host.socket.Close()
	defer close(release)
	server.Go(host.Serve)
	for _, datagram := range datagrams {
		// The gateway's Socket would pass the datagram to its interceptor again.
		destination := &unix.SockaddrInet4{Addr: datagram.destination.Addr().As4(), Port: int(datagram.destination.Port())}
		if err := unix.Sendto(gateway.socket.Descriptor(), append(tunnel.AppendControlHeader(nil), datagram.payload...), 0, destination); err != nil {
			t.Fatal(err)
		}
	}
	select {
	case <-isHeard:
	case <-time.After(10 * time.Second):
		t.Fatal("the heartbeat waits for the message before it")
	}
}

func TestFeedTimeIsNeverLaterThanTheGatewaysFeed(t *testing.T) {
	const lag = time.Minute
	network, gateway, host := startPair(t)
	// The clocks differ, and have run for longer than the lag.
	gateway.startTime, host.startTime = gateway.startTime.Add(-time.Hour), host.startTime.Add(-5*time.Hour)
	gateway.getFeedLag = func() (time.Duration, bool) { return lag, true }
	var status *ovgatev1.FeedStatus
	host.callbacks.GatewayHeartbeat = func(_ *Peer, received *ovgatev1.FeedStatus) { status = received }
	exchangeHeartbeats := func() {
		peer, request := gateway.GetHost("h"), gateway.newHeartbeat(true)
		gateway.fillFeedStatus(request.GetHeartbeat(), peer, false)
		gateway.Send(peer, request)
		network.deliverAll()
	}
	startTime := time.Now()
	if exchangeHeartbeats(); status.Current || !host.GetFeedTime(status).IsZero() {
		t.Fatalf("the first status is %v, expected a feed that is behind and no time", status)
	}
	exchangeHeartbeats()
	if feedTime := host.GetFeedTime(status).Add(lag); feedTime.Before(startTime) || feedTime.After(time.Now()) {
		t.Errorf("the feed's time plus its lag is %s after the start, expected 0 to %s", feedTime.Sub(startTime), time.Since(startTime))
	}
}
