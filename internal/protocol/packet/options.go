package packet

import (
	"encoding/binary"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/checksum"
)

const (
	// timestampPrefix is two NOPs, and the kind and length of the timestamps option.
	timestampPrefix = 0x0101080A
	// TimestampOptionSize includes the two NOPs.
	TimestampOptionSize = 12
)

// GetSequenceRange returns the sequence numbers that a TCP packet occupies, SYN and FIN included.
func (packet *Packet) GetSequenceRange() (start, end seqnum.Value) {
	start = seqnum.Value(packet.TCP.SequenceNumber())
	end = start.Add(seqnum.Size(len(packet.TCP.Payload())))
	if packet.TCP.Flags().Intersects(header.TCPFlagSyn | header.TCPFlagFin) {
		end++
	}
	return start, end
}

// getTimestampFields returns TSval and TSecr, or nil unless the options start as in RFC 7323, appendix A.
func (packet *Packet) getTimestampFields() []byte {
	options := packet.TCP.Options()
	if len(options) < TimestampOptionSize || binary.BigEndian.Uint32(options) != timestampPrefix {
		return nil
	}
	return options[4:TimestampOptionSize]
}

// GetTimestampValue returns the TSval of a TCP packet, or 0 if it has none.
func (packet *Packet) GetTimestampValue() uint32 { return packet.getTimestampField(0) }

// GetTimestampEcho returns the TSecr of a TCP packet, or 0 if it has none.
func (packet *Packet) GetTimestampEcho() uint32 { return packet.getTimestampField(4) }

func (packet *Packet) getTimestampField(offset int) uint32 {
	if fields := packet.getTimestampFields(); fields != nil {
		return binary.BigEndian.Uint32(fields[offset:])
	}
	return 0
}

// SetTimestampValue replaces the TSval of a TCP packet that has one.
func (packet *Packet) SetTimestampValue(value uint32) { packet.setTimestampField(0, value) }

// SetTimestampEcho replaces the TSecr of a TCP packet that has one.
func (packet *Packet) SetTimestampEcho(value uint32) { packet.setTimestampField(4, value) }

// ClearTimestampEcho sets the TSecr of a TCP packet to 0, from which its receiver takes no RTT sample.
func (packet *Packet) ClearTimestampEcho() { packet.SetTimestampEcho(0) }

// setTimestampField updates the checksum incrementally (RFC 1624), so that a corrupted packet stays invalid.
func (packet *Packet) setTimestampField(offset int, value uint32) {
	fields := packet.getTimestampFields()
	if fields == nil {
		return
	}
	previous := ^binary.BigEndian.Uint32(fields[offset:])
	binary.BigEndian.PutUint32(fields[offset:], value)
	sum := ^packet.TCP.Checksum()
	for _, word := range [...]uint32{previous >> 16, previous, value >> 16, value} {
		sum = checksum.Combine(sum, uint16(word))
	}
	packet.TCP.SetChecksum(^sum)
}

// ListSACKBlocks returns the SACK blocks of a TCP packet. It allocates only if there are any.
func (packet *Packet) ListSACKBlocks() []header.SACKBlock {
	options := packet.TCP.Options()
	if packet.getTimestampFields() != nil {
		options = options[TimestampOptionSize:]
	}
	if len(options) == 0 {
		return nil
	}
	return header.ParseTCPOptions(options).SACKBlocks
}
