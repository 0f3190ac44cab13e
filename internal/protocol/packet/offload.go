package packet

import (
	"bytes"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// MaxHeaderSize is the size of the largest IPv4 header with the largest TCP header.
const MaxHeaderSize = header.IPv4MaximumHeaderSize + header.TCPHeaderMaximumSize

const maxPacketSize = 1<<16 - 1

// WriteSegments cuts a TCP packet into packets with at most segmentSize bytes of payload. It fills
// the room that reserve returns for each, and then passes it to handleSegment, unless that is nil.
func (packet *Packet) WriteSegments(segmentSize int, reserve func(size int) []byte, handleSegment func([]byte)) {
	headerSize := packet.GetHeaderSize()
	payloadSize := len(packet.Data) - headerSize
	for offset := 0; offset == 0 || offset < payloadSize; offset += segmentSize {
		segment := reserve(headerSize + min(segmentSize, payloadSize-offset))
		packet.WriteSegment(segment, offset)
		if handleSegment != nil {
			handleSegment(segment)
		}
	}
}

// WriteWithin copies a packet to the room that reserve returns, in several segments if it is TCP and exceeds mtu.
func (packet *Packet) WriteWithin(mtu int, reserve func(size int) []byte) {
	if packet.TCP == nil || len(packet.Data) <= mtu {
		copy(reserve(len(packet.Data)), packet.Data)
		return
	}
	packet.VerifyChecksums()
	packet.WriteSegments(mtu-packet.GetHeaderSize(), reserve, nil)
}

// VerifyChecksums precedes the segmentation of a TCP packet whose sender has computed its checksums.
// If one is wrong, each segment gets a wrong TCP checksum too.
func (packet *Packet) VerifyChecksums() { packet.isCorrupted = !hasValidChecksums(packet.Data) }

// WriteSegment fills output with the TCP packet that carries the payload of packet from offset on.
// The length of output selects the payload's size. The checksums are complete.
func (packet *Packet) WriteSegment(output []byte, offset int) {
	headerSize := packet.GetHeaderSize()
	payload := packet.Data[headerSize+offset:]
	copy(output, packet.Data[:headerSize])
	size := copy(output[headerSize:], payload)

	ip := header.IPv4(output)
	ip.SetTotalLength(uint16(len(output)))
	tcp := header.TCP(ip[ip.HeaderLength():])
	tcp.SetSequenceNumber(tcp.SequenceNumber() + uint32(offset))
	flags := tcp.Flags()
	if offset > 0 {
		flags &^= header.TCPFlagCwr
	}
	if size < len(payload) {
		flags &^= header.TCPFlagFin | header.TCPFlagPsh
	}
	tcp.SetFlags(uint8(flags))
	setChecksums(ip)
	if packet.isCorrupted {
		tcp.SetChecksum(tcp.Checksum() ^ 1)
	}
}

// CountCoalescible returns how many leading packets, at least one, are the segments of one larger
// TCP packet: the inverse of segmentation. All packets must have passed Parse. A corrupted
// packet stays alone, because the receiver verifies no checksum of a coalesced one.
func CountCoalescible(packets [][]byte) int {
	first := header.IPv4(packets[0])
	if first.TransportProtocol() != header.TCPProtocolNumber || first.HeaderLength() != header.IPv4MinimumSize {
		return 1
	}
	firstTCP := header.TCP(first[header.IPv4MinimumSize:])
	headerSize := header.IPv4MinimumSize + int(firstTCP.DataOffset())
	segmentSize := len(first) - headerSize
	if firstTCP.Flags() != header.TCPFlagAck {
		return 1
	}
	payloadSize, count := segmentSize, 1
	for _, next := range packets[1:] {
		size := len(next) - headerSize
		if size <= 0 || size > segmentSize || headerSize+payloadSize+size > maxPacketSize {
			break
		}
		tcp := header.TCP(next[header.IPv4MinimumSize:])
		if tcp.Flags()&^header.TCPFlagPsh != header.TCPFlagAck || tcp.SequenceNumber() != firstTCP.SequenceNumber()+uint32(payloadSize) ||
			!haveSameHeaders(first[:headerSize], next[:headerSize]) {
			break
		}
		if !hasValidChecksums(next) || (count == 1 && !hasValidChecksums(first)) {
			break
		}
		payloadSize += size
		count++
		if size < segmentSize || tcp.Flags().Contains(header.TCPFlagPsh) {
			break
		}
	}
	return count
}

// haveSameHeaders compares the fields that segmentation does not change.
func haveSameHeaders(left, right []byte) bool {
	return [2]byte(left) == [2]byte(right) && // header length, type of service
		left[9] == right[9] && // protocol
		[12]byte(left[12:]) == [12]byte(right[12:]) && // addresses, ports
		[5]byte(left[28:]) == [5]byte(right[28:]) && // acknowledgment number, data offset
		[2]byte(left[34:]) == [2]byte(right[34:]) && // window
		bytes.Equal(left[EmptySegmentSize:], right[EmptySegmentSize:]) // options
}

// WriteCoalescedHeader writes the IPv4 and TCP headers for the concatenated payloads of segments,
// which CountCoalescible accepted, and returns their size. The TCP checksum covers only the
// pseudo-header, as checksum offload requires.
func WriteCoalescedHeader(output []byte, segments [][]byte) int {
	lastTCP := header.TCP(segments[len(segments)-1][header.IPv4MinimumSize:])
	headerSize := header.IPv4MinimumSize + int(lastTCP.DataOffset())
	totalSize := headerSize
	for _, segment := range segments {
		totalSize += len(segment) - headerSize
	}
	copy(output, segments[0][:headerSize])
	ip, tcp := header.IPv4(output), header.TCP(output[header.IPv4MinimumSize:])
	ip.SetTotalLength(uint16(totalSize))
	setIPChecksum(ip)
	tcp.SetFlags(uint8(lastTCP.Flags()))
	tcp.SetChecksum(sumPseudoHeader(ip, totalSize-header.IPv4MinimumSize))
	return headerSize
}
