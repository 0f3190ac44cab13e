package tcp_test

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

func (d *driver) setBacklog(backlog int) {
	d.controlListener(func(descriptor int) error { return unix.Listen(descriptor, backlog) })
}

// splitHandshake withholds the SYN-ACKs, and returns one with a cookie and a later one from a request socket.
func (d *driver) splitHandshake() (synAcks [][]byte) {
	getSequence := func(data []byte) uint32 { return header.TCP(header.IPv4(data).Payload()).SequenceNumber() }
	const otherPortCount = 3
	d.filter = func(direction int, data []byte) bool {
		isOwn := direction != toGuest && header.TCP(header.IPv4(data).Payload()).DestinationPort() > otherPortCount
		if isOwn && len(synAcks) == 2 {
			return true
		}
		if isOwn && (len(synAcks) == 0 || getSequence(data) != getSequence(synAcks[0])) {
			synAcks = append(synAcks, data)
		}
		return direction == toGuest
	}
	d.setBacklog(1)
	for port := range uint16(otherPortCount) {
		syn := packet.EmptySegment{Source: gatewayAddress.As4(), Destination: guestEndpoint.Addr().As4(), SourcePort: 1 + port, DestinationPort: guestEndpoint.Port(), Flags: header.TCPFlagSyn}
		data := syn.Encode()
		d.peer.deliver(data[:])
	}
	d.runUntil(func() bool { return len(synAcks) == 1 })
	d.setBacklog(100)
	d.runUntil(func() bool { return len(synAcks) == 2 })
	return synAcks
}

func TestHandshakeWithTwoInitialSequenceNumbers(t *testing.T) {
	t.Parallel()
	for firstIndex, first := range []string{"cookie", "request socket"} {
		for _, greeting := range []string{"", "hello"} {
			t.Run(fmt.Sprintf("%s first, greeting %q", first, greeting), func(t *testing.T) {
				t.Parallel()
				d := startDriver(t, newLinuxPeerFactory(), guestEndpoint.Port())
				synAcks := d.splitHandshake()
				d.incoming = append(d.incoming, synAcks[firstIndex], synAcks[1-firstIndex])
				d.requireGreetingAndEcho(greeting)
			})
		}
	}
}
