package tcp_test

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// reorderSYNs delivers the first SYN after its repetition, and drops all later packets to the guest
// until the connection has had both answers: a SYN-ACK, and the ACK for a failed PAWS check.
// From then on, only the repetitions of the SYN-ACK are lost.
func (d *driver) reorderSYNs() {
	var syns [][]byte
	hasBareAck := false
	d.filter = func(direction int, data []byte) bool {
		if direction == toGuest {
			syns = append(syns, data)
			return false
		}
		hasBareAck = header.TCP(header.IPv4(data).Payload()).Flags() == header.TCPFlagAck
		return true
	}
	d.runUntil(func() bool { return len(syns) == 2 })
	d.peer.deliver(syns[1])
	time.Sleep(20 * time.Millisecond) // The two answers need different timestamps.
	d.peer.deliver(syns[0])
	d.runUntil(func() bool { return hasBareAck })
	d.filter = func(_ int, data []byte) bool {
		return !header.TCP(header.IPv4(data).Payload()).Flags().Contains(header.TCPFlagSyn)
	}
}

func TestHandshakeWithReorderedSYNs(t *testing.T) {
	t.Parallel()
	for _, greeting := range []string{"", "hello"} {
		t.Run(fmt.Sprintf("greeting %q", greeting), func(t *testing.T) {
			t.Parallel()
			d := startDriver(t, newLinuxPeerFactory(), guestEndpoint.Port())
			d.reorderSYNs()
			d.requireGreetingAndEcho(greeting)
		})
	}
}

func (d *driver) requireGreetingAndEcho(greeting string) {
	d.serve(func(conn net.Conn) error {
		_, err := conn.Write([]byte(greeting))
		return errors.Join(err, echo(conn))
	})
	deadline, request := d.now+20*time.Second, string(make([]byte, 5*testMTU))
	d.runUntil(func() bool { return len(d.received) == len(greeting) || d.now > deadline })
	d.conn.Write([]byte(request))
	d.runUntil(func() bool { return len(d.received) >= len(greeting+request) || d.isClosed || d.now > deadline })
	if string(d.received) != greeting+request {
		d.t.Errorf("received %d bytes and the error %v, expected the %d of greeting and echo", len(d.received), d.closeErr, len(greeting+request))
	}
}
