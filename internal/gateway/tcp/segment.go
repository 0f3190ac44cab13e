package tcp

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/checksum"
)

const (
	ipHeaderSize   = header.IPv4MinimumSize
	baseHeaderSize = ipHeaderSize + header.TCPMinimumSize
	timeToLive     = 64
	// timestampPrefix is two NOPs, and the kind and length of the timestamps option.
	timestampPrefix     = 0x0101080A
	timestampOptionSize = 12
	// maxSACKBlockCount is what fits beside the timestamps option.
	maxSACKBlockCount = 3
	// timestampLifetime is the age at which a timestamp no longer orders segments (RFC 7323, section 5.5).
	timestampLifetime = 24 * 24 * time.Hour
)

// endpoints holds the constant fields of outgoing packets.
type endpoints struct {
	addresses uint64 // source and destination
	ports     uint32
	// addressSum is the unfolded one's complement sum of addresses.
	addressSum uint32
}

func newEndpoints(local, remote netip.AddrPort) endpoints {
	source, destination := local.Addr().As4(), remote.Addr().As4()
	addresses := uint64(binary.BigEndian.Uint32(source[:]))<<32 | uint64(binary.BigEndian.Uint32(destination[:]))
	return endpoints{
		addresses:  addresses,
		ports:      uint32(local.Port())<<16 | uint32(remote.Port()),
		addressSum: uint32(addresses&0xFFFF + addresses>>16&0xFFFF + addresses>>32&0xFFFF + addresses>>48),
	}
}

func foldSum(sum uint32) uint16 { return uint16((sum + bits.RotateLeft32(sum, 16)) >> 16) }

// sumPseudoHeader returns the sum for a TCP segment of size bytes, which is the same in both directions.
func (e *endpoints) sumPseudoHeader(size int) uint16 {
	return foldSum(e.addressSum + uint32(header.TCPProtocolNumber) + uint32(size))
}

type timestamps struct {
	isEnabled bool
	offset    uint32
	// recent is TS.Recent. It rejects older segments until validUntil.
	recent     uint32
	validUntil time.Duration
}

func (t *timestamps) read(now time.Duration) uint32 { return t.offset + uint32(now/time.Millisecond) }

// segment describes an outgoing packet.
type segment struct {
	sequence seqnum.Value
	flags    header.TCPFlags
	// payloadSize bytes come from sender.acknowledgedTail and the send queue.
	// A guest that was reverted to a snapshot takes a probe for new data.
	payloadSize int
	isProbe     bool
	// options follow the timestamps option. Their size is a multiple of 4.
	options []byte
	// repair, unless it is nil, replaces the current acknowledgment and window.
	repair *repairAck
}

// emitSegment writes one packet, and returns it. Every packet with the ACK flag carries the current acknowledgment and window.
func (c *Conn) emitSegment(outgoing segment, now time.Duration) []byte {
	headerSize := header.TCPMinimumSize + len(outgoing.options)
	hasTimestamp := c.timestamps.isEnabled || outgoing.flags == header.TCPFlagSyn
	if hasTimestamp {
		headerSize += timestampOptionSize
	}
	size := ipHeaderSize + headerSize + outgoing.payloadSize
	packet := c.owner.ReservePacket(size)

	// The DF bit makes the identification field meaningless (RFC 6864).
	const versionAndLength, dontFragment, timeToLiveAndProtocol = 0x4500, 0x4000, timeToLive<<8 | uint32(header.TCPProtocolNumber)
	ipSum := ^foldSum(versionAndLength + uint32(size) + dontFragment + timeToLiveAndProtocol + c.addressSum)
	binary.BigEndian.PutUint64(packet, versionAndLength<<48|uint64(size)<<32|dontFragment)
	binary.BigEndian.PutUint32(packet[8:], timeToLiveAndProtocol<<16|uint32(ipSum))
	binary.BigEndian.PutUint64(packet[12:], c.addresses)

	acknowledgment, window := seqnum.Value(0), uint16(0xFFFF)
	if outgoing.flags.Contains(header.TCPFlagAck) {
		previousEdge := c.receive.advertisedEdge
		switch {
		case outgoing.repair != nil:
			acknowledgment, window = outgoing.repair.acknowledgment, c.receive.encodeWindow(outgoing.repair.window)
		case c.repair == nil:
			acknowledgment, window = c.receive.advertiseWindow()
		default:
			acknowledgment, window = c.getAcknowledgment(outgoing.isProbe, now), c.advertiseRepairWindow(outgoing.isProbe)
		}
		c.recordWindow(acknowledgment, window, previousEdge)
	}
	data := packet[ipHeaderSize:]
	binary.BigEndian.PutUint64(data, uint64(c.ports)<<32|uint64(outgoing.sequence))
	binary.BigEndian.PutUint64(data[8:], uint64(acknowledgment)<<32|uint64(headerSize/4)<<28|uint64(outgoing.flags)<<16|uint64(window))
	binary.BigEndian.PutUint32(data[16:], 0)
	if hasTimestamp {
		binary.BigEndian.PutUint32(data[20:], timestampPrefix)
		binary.BigEndian.PutUint64(data[24:], uint64(c.timestamps.read(now))<<32|uint64(c.getEcho()))
	}
	copy(data[headerSize-len(outgoing.options):], outgoing.options)
	sum := checksum.Sum(data[:headerSize], c.sumPseudoHeader(len(data)))
	if outgoing.payloadSize > 0 {
		sum = c.send.copyPayload(data[headerSize:], outgoing.sequence, sum)
	}
	binary.BigEndian.PutUint16(data[16:], ^sum)
	return packet
}

// emitFullSegments writes count packets with mss bytes each and no flag but ACK. The first one's
// headers are the template of the others, which differ in sequence number and checksum.
func (c *Conn) emitFullSegments(sequence seqnum.Value, count int, now time.Duration) {
	mss := int(c.send.mss)
	first := c.emitSegment(segment{sequence: sequence, flags: header.TCPFlagAck, payloadSize: mss}, now)
	var template [baseHeaderSize + timestampOptionSize]byte
	size, headerSize := len(first), copy(template[:], first[:len(first)-mss])
	fixed := header.TCP(template[ipHeaderSize:headerSize])
	fixed.SetSequenceNumber(0)
	fixed.SetChecksum(0)
	fixedSum := uint32(checksum.Sum(fixed, c.sumPseudoHeader(size-ipHeaderSize)))
	for range count - 1 {
		sequence += seqnum.Value(mss)
		packet := c.owner.ReservePacket(size)
		copy(packet, template[:headerSize])
		sum := c.send.copyPayload(packet[headerSize:], sequence, foldSum(fixedSum+uint32(sequence>>16)+uint32(sequence&0xFFFF)))
		binary.BigEndian.PutUint32(packet[ipHeaderSize+header.TCPSeqNumOffset:], uint32(sequence))
		binary.BigEndian.PutUint16(packet[ipHeaderSize+header.TCPChecksumOffset:], ^sum)
	}
}

// copyPayload fills payload with the stream's bytes from sequence on, and adds them to sum.
func (s *sender) copyPayload(payload []byte, sequence seqnum.Value, sum uint16) uint16 {
	offset := int(int32(sequence - s.unacknowledged))
	if offset < -len(s.acknowledgedTail) {
		clear(payload) // The byte of emitRestoreProbe precedes the stream.
		return sum
	}
	if offset < 0 {
		if count := copy(payload, s.acknowledgedTail[len(s.acknowledgedTail)+offset:]); count < len(payload) {
			s.queue.CopyTo(payload[count:], 0)
		}
		return checksum.Sum(payload, sum)
	}
	if contiguous := s.queue.Peek(offset); len(contiguous) >= len(payload) {
		return checksum.CopyAndSum(payload, contiguous[:len(payload)], sum)
	}
	s.queue.CopyTo(payload, offset)
	return checksum.Sum(payload, sum)
}

// incoming is a decoded segment.
type incoming struct {
	sequence, acknowledgment seqnum.Value
	flags                    header.TCPFlags
	window                   uint16
	identification           uint16
	hasTimestamp             bool
	timestamp, timestampEcho uint32
	options, payload         []byte
	// sackBlocks holds pairs of big-endian sequence numbers.
	sackBlocks []byte
}

func (in *incoming) getPayloadEnd() seqnum.Value {
	return in.sequence.Add(seqnum.Size(len(in.payload)))
}

// getDuplicateSize returns the size of the first SACK block if the acknowledgment covers it (RFC 2883, section 5), or else 0.
func (in *incoming) getDuplicateSize() seqnum.Size {
	if len(in.sackBlocks) < 8 {
		return 0
	}
	start, end := seqnum.Value(binary.BigEndian.Uint32(in.sackBlocks)), seqnum.Value(binary.BigEndian.Uint32(in.sackBlocks[4:]))
	if in.acknowledgment.LessThan(end) {
		return 0
	}
	return start.Size(end)
}

// parseSegment reports whether packet holds a well-formed segment with a correct checksum.
func (c *Conn) parseSegment(packet []byte, in *incoming) bool {
	data := header.TCP(packet[header.IPv4(packet).HeaderLength():])
	headerSize := int(data.DataOffset())
	if headerSize < header.TCPMinimumSize || headerSize > len(data) || checksum.Sum(data, c.sumPseudoHeader(len(data))) != 0xFFFF {
		return false
	}
	in.sequence, in.acknowledgment = seqnum.Value(data.SequenceNumber()), seqnum.Value(data.AckNumber())
	in.identification = header.IPv4(packet).ID()
	in.flags, in.window = data.Flags(), data.WindowSize()
	in.options, in.payload = data[header.TCPMinimumSize:headerSize], data[headerSize:]
	for options := in.options; len(options) >= 2 && options[0] != header.TCPOptionEOL; {
		if options[0] == header.TCPOptionNOP {
			options = options[1:]
			continue
		}
		size := int(options[1])
		switch {
		case size < 2 || size > len(options):
			return false
		case options[0] == header.TCPOptionTS && size == header.TCPOptionTSLength:
			in.hasTimestamp, in.timestamp = true, binary.BigEndian.Uint32(options[2:])
			in.timestampEcho = binary.BigEndian.Uint32(options[6:])
		case options[0] == header.TCPOptionSACK && size%8 == 2:
			in.sackBlocks = options[2:size]
		}
		options = options[size:]
	}
	return true
}
