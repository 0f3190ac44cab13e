// Package packet parses, builds, segments and coalesces the IPv4 packets inside the tunnel. It does not allocate.
package packet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/checksum"
)

// Errors of Parse.
var (
	ErrMalformed = errors.New("malformed IPv4 packet")
	ErrFragment  = errors.New("IPv4 fragment")
	ErrProtocol  = errors.New("protocol other than TCP and ICMP")
)

// HandshakeDistance is the amount by which a gateway lowers its initial sequence number when it repeats a handshake.
const HandshakeDistance = 1 << 26

// MaxAbandonedHandshakeCount bounds the initial sequence numbers that count as abandoned, because they recur after 64 handshakes.
const MaxAbandonedHandshakeCount = 8

// Address is an IPv4 address.
type Address = [4]byte

// Packet is a validated IPv4 packet.
type Packet struct {
	// Data is the packet without trailing padding.
	Data                []byte
	Source, Destination Address
	// TCP is the segment with its payload, or nil for ICMP.
	TCP header.TCP
	// isCorrupted is the result of VerifyChecksums.
	isCorrupted bool
}

// Parse validates the lengths of data and decodes it into packet, which aliases data. It verifies no checksum.
func Parse(data []byte, packet *Packet) error {
	if !header.IPv4(data).IsValid(len(data)) {
		return ErrMalformed
	}
	ip := header.IPv4(data[:header.IPv4(data).TotalLength()])
	if ip.More() || ip.FragmentOffset() != 0 {
		return ErrFragment
	}
	*packet = Packet{Data: ip, Source: Address(ip[12:]), Destination: Address(ip[16:])}
	switch payload := ip.Payload(); ip.TransportProtocol() {
	case header.TCPProtocolNumber:
		tcp := header.TCP(payload)
		if len(tcp) < header.TCPMinimumSize || tcp.DataOffset() < header.TCPMinimumSize || int(tcp.DataOffset()) > len(tcp) {
			return ErrMalformed
		}
		packet.TCP = tcp
	case header.ICMPv4ProtocolNumber:
		if len(payload) < header.ICMPv4MinimumSize {
			return ErrMalformed
		}
	default:
		return ErrProtocol
	}
	return nil
}

// GetHeaderSize returns the size of the IPv4 and TCP headers of a TCP packet.
func (packet *Packet) GetHeaderSize() int {
	return len(packet.Data) - len(packet.TCP) + int(packet.TCP.DataOffset())
}

// GetDestinationPort returns the receiver's TCP port. For an ICMP error it is the source port of the
// quoted segment, and for other ICMP messages it is 0.
func (packet *Packet) GetDestinationPort() uint16 {
	if packet.TCP != nil {
		return packet.TCP.DestinationPort()
	}
	sourcePort, _ := packet.GetQuotedPorts()
	return sourcePort
}

// GetQuotedPorts takes an ICMP message, and returns the ports of the segment that it quotes. A missing one is 0.
func (packet *Packet) GetQuotedPorts() (sourcePort, destinationPort uint16) {
	var ports [4]byte
	icmp := header.ICMPv4(header.IPv4(packet.Data).Payload())
	switch quoted := icmp.Payload(); icmp.Type() {
	case header.ICMPv4DstUnreachable, header.ICMPv4TimeExceeded, header.ICMPv4ParamProblem:
		if len(quoted) >= header.IPv4MinimumSize {
			if offset := int(header.IPv4(quoted).HeaderLength()); offset+2 <= len(quoted) {
				copy(ports[:], quoted[offset:])
			}
		}
	}
	return binary.BigEndian.Uint16(ports[:]), binary.BigEndian.Uint16(ports[2:])
}

// ParseUnreachable returns the ports and the sequence number that an ICMP error from EncodeUnreachable quotes.
func (packet *Packet) ParseUnreachable() (lost EmptySegment, isValid bool) {
	const quotedOffset, quotedSize = header.ICMPv4MinimumSize + header.IPv4MinimumSize, 8
	icmp := header.ICMPv4(header.IPv4(packet.Data).Payload())
	if packet.TCP != nil || len(icmp) < quotedOffset+quotedSize || icmp.Type() != header.ICMPv4DstUnreachable || icmp.Code() != header.ICMPv4NetUnreachable {
		return lost, false
	}
	quoted := header.TCP(icmp[quotedOffset:])
	return EmptySegment{SourcePort: quoted.SourcePort(), DestinationPort: quoted.DestinationPort(), Sequence: quoted.SequenceNumber()}, true
}

// ParseFragmentationNeeded decodes the ICMP error "fragmentation needed" (RFC 1191): the next hop's MTU,
// and the sequence number of the quoted TCP segment. It reports false for any other or a corrupted packet.
func (packet *Packet) ParseFragmentationNeeded() (mtu int, sequence uint32, isValid bool) {
	if packet.TCP != nil {
		return 0, 0, false
	}
	icmp := header.ICMPv4(header.IPv4(packet.Data).Payload())
	quoted := header.IPv4(icmp.Payload())
	if icmp.Type() != header.ICMPv4DstUnreachable || icmp.Code() != header.ICMPv4FragmentationNeeded || checksum.Sum(icmp, 0) != 0xFFFF ||
		len(quoted) < header.IPv4MinimumSize || quoted.TransportProtocol() != header.TCPProtocolNumber {
		return 0, 0, false
	}
	offset := int(quoted.HeaderLength()) + header.TCPSeqNumOffset
	if offset+4 > len(quoted) {
		return 0, 0, false
	}
	// A router that predates RFC 1191 states no MTU.
	return cmp.Or(int(icmp.MTU()), header.IPv4MinimumProcessableDatagramSize), binary.BigEndian.Uint32(quoted[offset:]), true
}

// hasValidChecksums verifies the IPv4 and TCP checksums of a TCP packet that has passed Parse.
func hasValidChecksums(ip header.IPv4) bool {
	tcp := ip[ip.HeaderLength():]
	return checksum.Sum(ip[:ip.HeaderLength()], 0) == 0xFFFF && checksum.Sum(tcp, sumPseudoHeader(ip, len(tcp))) == 0xFFFF
}

// ClampMSS lowers the MSS option of a SYN segment, so that the peer's packets have at most mtu bytes.
// It reports whether it changed the packet. It updates the checksum incrementally, so that a corrupted packet stays invalid.
func (packet *Packet) ClampMSS(mtu int) bool {
	if packet.TCP == nil || !packet.TCP.Flags().Contains(header.TCPFlagSyn) {
		return false
	}
	limit := uint16(mtu - header.IPv4MinimumSize - header.TCPMinimumSize)
	for options := packet.TCP.Options(); len(options) >= header.TCPOptionMSSLength; {
		size := int(options[1])
		switch {
		case options[0] == header.TCPOptionNOP:
			size = 1
		case options[0] == header.TCPOptionEOL, size < 2, size > len(options):
			return false
		case options[0] == header.TCPOptionMSS && size == header.TCPOptionMSSLength && binary.BigEndian.Uint16(options[2:]) > limit:
			sumWithoutOptions := checksum.Combine(^packet.TCP.Checksum(), ^checksum.Sum(packet.TCP.Options(), 0))
			binary.BigEndian.PutUint16(options[2:], limit)
			packet.TCP.SetChecksum(^checksum.Sum(packet.TCP.Options(), sumWithoutOptions))
			return true
		}
		options = options[size:]
	}
	return false
}

// EmptySegmentSize is the size of a TCP packet without options and payload.
const EmptySegmentSize = header.IPv4MinimumSize + header.TCPMinimumSize

// EmptySegment describes a TCP packet without options and payload.
type EmptySegment struct {
	Source, Destination         Address
	SourcePort, DestinationPort uint16
	Sequence, Acknowledgment    uint32
	Flags                       header.TCPFlags
	Window                      uint16
}

// NewTickle returns an ACK that makes the destination state its next expected sequence number, or
// send a RST if it has no such connection. The numbers are random, because not every TCP answers one
// inside its window, a firewall passes only some, and a repetition must not fail in the same way.
func NewTickle(source, destination Address, sourcePort, destinationPort uint16) EmptySegment {
	return EmptySegment{
		Source: source, Destination: destination, SourcePort: sourcePort, DestinationPort: destinationPort,
		Sequence: rand.Uint32(), Acknowledgment: rand.Uint32(), Flags: header.TCPFlagAck,
	}
}

// QuadrantCount is the number of quadrants for ShiftToQuadrant.
const QuadrantCount = 4

// ShiftToQuadrant returns a tickle with 2^31 added to none, one or both of its numbers. In one quadrant
// both numbers are old for the connection, and netfilter passes such a segment since Linux 6.1.
func (segment EmptySegment) ShiftToQuadrant(quadrant uint32) EmptySegment {
	segment.Sequence += (quadrant & 1) << 31
	segment.Acknowledgment += (quadrant >> 1) << 31
	return segment
}

// Encode returns the packet.
func (segment EmptySegment) Encode() (data [EmptySegmentSize]byte) {
	encodeIPHeader(data[:], uint8(header.TCPProtocolNumber), segment.Source, segment.Destination)
	header.TCP(data[header.IPv4MinimumSize:]).Encode(&header.TCPFields{
		SrcPort: segment.SourcePort, DstPort: segment.DestinationPort, SeqNum: segment.Sequence, AckNum: segment.Acknowledgment,
		DataOffset: header.TCPMinimumSize, Flags: segment.Flags, WindowSize: segment.Window,
	})
	setChecksums(data[:])
	return data
}

// encodeIPHeader writes the header of a packet that fills ip, without its checksum.
func encodeIPHeader(ip header.IPv4, protocol uint8, source, destination [4]byte) {
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), Flags: header.IPv4FlagDontFragment, TTL: 64, Protocol: protocol})
	copy(ip[12:], source[:])
	copy(ip[16:], destination[:])
}

// setChecksums computes the IPv4 and TCP checksums of a TCP packet.
func setChecksums(ip header.IPv4) {
	setIPChecksum(ip)
	tcp := header.TCP(ip[ip.HeaderLength():])
	tcp.SetChecksum(0)
	tcp.SetChecksum(^checksum.Sum(tcp, sumPseudoHeader(ip, len(tcp))))
}

func setIPChecksum(ip header.IPv4) {
	ip.SetChecksum(0)
	ip.SetChecksum(^ip.CalculateChecksum())
}

func sumPseudoHeader(ip header.IPv4, tcpSize int) uint16 {
	return checksum.Sum(ip[12:20], checksum.Combine(uint16(header.TCPProtocolNumber), uint16(tcpSize)))
}

// UnreachableSize is the size of an ICMP error that quotes an EmptySegment.
const UnreachableSize = header.IPv4MinimumSize + header.ICMPv4MinimumSize + EmptySegmentSize

// EncodeUnreachable returns the ICMP error "network unreachable" that the segment's destination sends to its source.
func (segment EmptySegment) EncodeUnreachable() (data [UnreachableSize]byte) {
	encodeIPHeader(data[:], uint8(header.ICMPv4ProtocolNumber), segment.Destination, segment.Source)
	setIPChecksum(data[:])
	message, quoted := header.ICMPv4(data[header.IPv4MinimumSize:]), segment.Encode()
	message.SetType(header.ICMPv4DstUnreachable)
	message.SetCode(header.ICMPv4NetUnreachable)
	copy(message.Payload(), quoted[:])
	message.SetChecksum(^checksum.Sum(message, 0))
	return data
}
