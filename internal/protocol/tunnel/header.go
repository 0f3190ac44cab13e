// Package tunnel implements the Geneve encapsulation (RFC 8926) and the batched UDP sockets that carry it.
//
// A data packet, in version 1 of the protocol:
//
//	 0  Geneve header: C bit set, protocol type 0x0800, VNI
//	 8  option header: class 0xFF4F (experimental), type 0x81 (critical), 36 data bytes
//	12  VM ID (16 bytes)
//	28  location epoch (8)
//	36  gateway incarnation (8)
//	44  hop count (1), ReplayMark (3)
//	48  the inner IPv4 packet, then optional padding
//
// A control message has the O bit, protocol type 0x88B5, no option, and a payload that package mesh defines.
package tunnel

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// Protocol constants.
const (
	// DefaultPort is the UDP port assigned to Geneve.
	DefaultPort = 6081
	// HeaderSize is the size of a data packet's Geneve header with its option.
	HeaderSize = baseHeaderSize + optionSize
	// ControlHeaderSize is the size of a control message's Geneve header.
	ControlHeaderSize = baseHeaderSize
	// OuterHeaderSize is the size of the IPv4 and UDP headers before a datagram.
	OuterHeaderSize = 20 + 8
	// MinMTU is the size of an outer IP packet that every IPv4 path is assumed to carry (RFC 791).
	MinMTU = 576
	// Overhead is the underlay MTU minus the largest inner IP packet.
	Overhead = OuterHeaderSize + HeaderSize
	// MaxHopCount is the number of times that old hosts may forward one packet.
	MaxHopCount = 8
	// GuestCopyHopCount marks a copy of a guest's segment, which a source sends to the VM's destination.
	GuestCopyHopCount = 255
	// MaxBufferAge is the time for which a destination keeps the packets for a paused VM. It is too short
	// for sequence numbers to wrap if the guest meanwhile runs on its source again.
	MaxBufferAge = 1500 * time.Millisecond

	baseHeaderSize  = 8
	optionSize      = 40
	hopCountOffset  = 44
	flagControl     = 0x80
	flagCritical    = 0x40
	protocolIPv4    = 0x0800
	protocolControl = 0x88B5
	optionHeader    = 0xFF4F<<16 | 0x81<<8 | (optionSize-4)/4
	// optionReservedBits must be ignored on receipt (RFC 8926, section 3.5).
	optionReservedBits = 0xE0
	optionCriticalBit  = 0x80 << 8
)

// Errors of Parse.
var (
	ErrMalformed      = errors.New("malformed Geneve header")
	ErrUnknownOption  = errors.New("unknown critical Geneve option")
	ErrMissingOption  = errors.New("data packet without the identity option")
	ErrUnknownPayload = errors.New("unknown Geneve protocol type")
)

// Header is the decoded Geneve header of a packet.
type Header struct {
	// Control marks a control message, for which the other fields are zero.
	Control     bool
	HopCount    uint8
	VNI         model.VNI
	VM          model.VMID
	Epoch       model.Epoch
	Incarnation model.IncarnationID
	Mark        ReplayMark
}

// Encode writes the header of a data packet into buffer[:HeaderSize].
func (header *Header) Encode(buffer []byte) {
	_ = buffer[HeaderSize-1]
	binary.BigEndian.PutUint32(buffer, optionSize/4<<24|flagCritical<<16|protocolIPv4)
	binary.BigEndian.PutUint32(buffer[4:], uint32(header.VNI)<<8)
	binary.BigEndian.PutUint32(buffer[8:], optionHeader)
	*(*model.VMID)(buffer[12:]) = header.VM
	binary.BigEndian.PutUint64(buffer[28:], uint64(header.Epoch))
	binary.BigEndian.PutUint64(buffer[36:], uint64(header.Incarnation))
	binary.BigEndian.PutUint32(buffer[hopCountOffset:], uint32(header.HopCount)<<24|uint32(header.Mark))
}

// AppendControlHeader appends the header of a control message to buffer.
func AppendControlHeader(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(buffer, (flagControl<<16|protocolControl)<<32)
}

// Parse decodes the Geneve header of datagram into header and returns the payload, which aliases datagram.
func Parse(datagram []byte, header *Header) ([]byte, error) {
	if len(datagram) < baseHeaderSize || datagram[0]>>6 != 0 {
		return nil, ErrMalformed
	}
	payloadOffset := baseHeaderSize + int(datagram[0])*4
	if payloadOffset > len(datagram) {
		return nil, ErrMalformed
	}
	*header = Header{Control: datagram[1]&flagControl != 0}
	hasIdentity := false
	for options := datagram[baseHeaderSize:payloadOffset]; len(options) > 0; {
		word := binary.BigEndian.Uint32(options) &^ optionReservedBits
		size := 4 + int(word&0x1F)*4
		switch {
		case size > len(options):
			return nil, ErrMalformed
		case word == optionHeader && !header.Control:
			hasIdentity = true
			header.VNI = model.VNI(binary.BigEndian.Uint32(datagram[4:]) >> 8)
			header.VM = model.VMID(options[4:20])
			header.Epoch = model.Epoch(binary.BigEndian.Uint64(options[20:]))
			header.Incarnation = model.IncarnationID(binary.BigEndian.Uint64(options[28:]))
			word = binary.BigEndian.Uint32(options[hopCountOffset-baseHeaderSize:])
			header.HopCount, header.Mark = uint8(word>>24), ReplayMark(word&(1<<24-1))
		case word&optionCriticalBit != 0:
			return nil, ErrUnknownOption
		}
		options = options[size:]
	}
	switch protocol := binary.BigEndian.Uint16(datagram[2:]); {
	case header.Control && protocol != protocolControl, !header.Control && protocol != protocolIPv4:
		return nil, ErrUnknownPayload
	case !header.Control && !hasIdentity:
		return nil, ErrMissingOption
	}
	return datagram[payloadOffset:], nil
}
