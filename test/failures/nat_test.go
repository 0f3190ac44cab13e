package failures

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/net/rawsocket"
	"github.com/ovgate/ovgate/test/duplex"
)

// uncappedConn is a socket of Linux before 6.15, whose retransmission timeout cannot be limited.
type uncappedConn struct{ *net.TCPConn }

type uncappedRawConn struct{ syscall.RawConn }

func (conn uncappedConn) SyscallConn() (syscall.RawConn, error) {
	raw, err := conn.TCPConn.SyscallConn()
	return uncappedRawConn{raw}, err
}

func (raw uncappedRawConn) Control(function func(uintptr)) error {
	return raw.RawConn.Control(func(descriptor uintptr) {
		function(descriptor)
		rawsocket.RemoveRTOCap(int(descriptor))
	})
}

func TestOnlyAChangedNATAddressResetsASession(t *testing.T) {
	t.Parallel()
	// The next retransmissions follow 26 and 52 s after the outage's start.
	const outageDuration = 14500 * time.Millisecond
	removeCap := func(socket *net.TCPConn) net.Conn { return uncappedConn{socket} }
	hideTCPState := func(socket *net.TCPConn) net.Conn { return struct{ net.Conn }{socket} }
	for name, test := range map[string]struct {
		wrapSocket func(*net.TCPConn) net.Conn
		// match selects the new sockets that get the second address. If that is all of them, the first one is lost.
		match string
	}{
		"changed":                          {removeCap, ""},
		"second_for_udp":                   {removeCap, "meta l4proto udp"},
		"second_for_most_sockets":          {removeCap, "ip daddr " + machineAddresses[victim] + " numgen inc mod 7 != 6"},
		"changed_without_tcp_state":        {hideTCPState, ""},
		"second_for_udp_without_tcp_state": {hideTCPState, "meta l4proto udp"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			bed.run("client", "ip address add 192.0.2.101/24 dev eth0")
			// The session needs a mapping from its start.
			bed.applyRules("client", "table ip nat { chain source { type nat hook postrouting priority 100; meta mark 1 snat to 192.0.2.101; }; }")
			dialer, err := client.New(bed.config, client.Options{Proxy: http.ProxyURL(nil), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				socket, err := bed.dialFromClient(ctx, network, address)
				if stream, ok := socket.(*net.TCPConn); ok {
					return test.wrapSocket(stream), nil
				}
				return socket, err
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer dialer.Close()
			session := bed.guest.OpenThrough(dialer, victim)
			bed.disconnectClient()
			uploaded := make(chan error, 1)
			go func() { uploaded <- session.Upload(100, 2*time.Minute) }()
			time.Sleep(outageDuration)
			bed.applyRules("client", "add rule ip nat source "+test.match+" snat to 192.0.2.101")
			if test.match == "" {
				bed.dropPackets(victim, "ip saddr 192.0.2.100")
				bed.dropPackets(victim, "ip daddr 192.0.2.100")
				duplex.RequireClientResets(t, []*duplex.Session{session}, client.CodeConnectionReset, bed.reconnectClient(), addressChangeLimit)
				return
			}
			// A gateway with such a kernel backs off too.
			bed.dropPackets(victim, fmt.Sprint("tcp dport ", session.Client.LocalAddr().(*net.TCPAddr).Port))
			bed.reconnectClient()
			time.Sleep(10 * time.Second)
			bed.run(victim, "nft flush ruleset")
			if err := <-uploaded; err != nil {
				t.Fatal(err)
			}
			duplex.RequireOpen(t, session)
		})
	}
}
