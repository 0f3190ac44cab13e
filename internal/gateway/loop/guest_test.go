package loop

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// receiveDatagrams passes handle every datagram that the loop has sent so far. A busy kernel
// delivers on loopback after the send has returned, so an empty socket does not show the end.
func (loop fuzzLoop) receiveDatagrams(handle tunnel.DatagramHandler) {
	const marker = "end"
	loop.config.Socket.Send(loop.config.Socket.Endpoint(), []byte(marker))
	for hasMarker, deadline := false, time.Now().Add(time.Minute); !hasMarker; {
		if time.Now().After(deadline) {
			panic("the marker datagram has not arrived within a minute")
		}
		loop.receiver.Poll(func(source netip.AddrPort, datagram []byte) {
			if string(datagram) == marker {
				hasMarker = true
			} else {
				handle(source, datagram)
			}
		})
	}
}

// answerPackets acts as the agent and the guest until the loop sends nothing more. It accepts every
// connection, and acknowledges and records the bytes of the latest one.
func (loop fuzzLoop) answerPackets() {
	for {
		loop.flushTunnel()
		var answers [][]byte
		collectAnswer := func(_ netip.AddrPort, datagram []byte) {
			if probe, isProbe := tunnel.ParseProbe(datagram); isProbe {
				probe.IsReceipt = true
				receipt := make([]byte, probe.Size)
				probe.Encode(receipt)
				answers = append(answers, receipt)
			} else if answer := loop.peer.receiveSegment(header.IPv4(datagram[tunnel.HeaderSize:]).Payload()); answer != nil {
				answers = append(answers, answer)
			}
		}
		loop.receiveDatagrams(collectAnswer)
		if len(answers) == 0 {
			return
		}
		for _, answer := range answers {
			loop.handleDatagram(loop.config.Socket.Endpoint(), answer)
		}
	}
}

// receiveSegment returns the datagram that answers segment, or nil.
func (peer *fuzzPeer) receiveSegment(segment header.TCP) []byte {
	// A segment may begin with old bytes, and a probe has no others.
	oldSize := int(int32(peer.firstSequence + uint32(len(peer.written)) - segment.SequenceNumber()))
	switch {
	case segment.Flags() == header.TCPFlagSyn:
		peer.written = nil
		peer.firstSequence = segment.SequenceNumber() + 1
		return appendOptions(encodeGuestDatagram(segment.SourcePort(), header.TCPFlagSyn|header.TCPFlagAck, 0, peer.firstSequence), peer.synOptions)
	case len(segment.Payload()) > 0 && oldSize >= 0:
		peer.written = append(peer.written, segment.Payload()[min(oldSize, len(segment.Payload())):]...)
		return encodeGuestDatagram(segment.SourcePort(), header.TCPFlagAck, 1, peer.firstSequence+uint32(len(peer.written)))
	}
	return nil
}

func encodeGuestDatagram(port uint16, flags header.TCPFlags, sequence, acknowledgment uint32) []byte {
	segment := packet.EmptySegment{
		Source: fuzzGuest.Addr().As4(), Destination: fuzzIngress.As4(), SourcePort: fuzzGuest.Port(), DestinationPort: port,
		Sequence: sequence, Acknowledgment: acknowledgment, Flags: flags,
	}.Encode()
	// In the checksum's one's complement arithmetic, this window equals the zero that it replaces.
	header.TCP(segment[header.IPv4MinimumSize:]).SetWindowSize(0xffff)
	datagram := make([]byte, tunnel.HeaderSize)
	fuzzHeader.Encode(datagram)
	return append(datagram, segment[:]...)
}
