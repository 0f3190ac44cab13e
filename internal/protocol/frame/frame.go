// Package frame defines the client leg: frames inside TLS 1.3, and the verdict query.
//
// A frame is a type byte, a 24-bit big-endian payload length and the payload. A receiver skips
// frames of an unknown type, so later versions can add some under the same ALPN name.
//
// The client sends Open. The gateway answers Opened once the guest has accepted the connection,
// or Reset. Until then it repeats Paused while the VM is paused, which suspends the client's timeout.
// It may send Heartbeat and Witnesses at any time. After Opened, each side sends Data
// within its credit, and ends its stream with Fin. Since no side can send more than its peer
// granted, both always read their socket and see Heartbeat, Credit and Reset without delay.
// A gateway that is short of memory asks for unused credit with Reclaim. A client that has that much
// credit gives it up, and answers Release with the same size. Subscribe moves the heartbeats to UDP.
// Remainder asks for credit for the last bytes of a lost guest, so that Reset need not wait for a reader.
// A gateway that may be suspected sends Heartbeat only after SuspectedInterval. If the client has
// sent Suspected, it sends that instead at the usual interval, and the client still asks the witnesses.
// Such a gateway also sends Suspected with its other frames, so that a busy session's client asks too.
// After the guest's Fin, a client may send GuestProbe. The gateway then probes the guest's socket, and answers
// GuestProbe with one byte: 0 if the running guest has acknowledged every byte and has shown that its socket is closed, and otherwise 1.
//
// A session whose Opened frame has can_reattach outlives its connection: only a frame or a timeout ends it.
// Each side keeps what it has sent until an Ack frame covers it. An Ack travels with other frames, and AckRequest
// asks the client for one at once. A new connection starts with Attach, which the gateway answers with Attached.
// Both sides then continue at the offsets in those frames (package stream). The other answers are Reset for a session
// that has failed, Redirect for one that has been transferred, and Denied. Deferred precedes the answer while a transfer
// is undecided; the client repeats its Attach on a new connection if this one ends instead.
//
// Before a transfer, the gateway sends Prepare. The client connects to the successor and answers Ready with the
// successor's incarnation, while the streams continue. Unready says that the handshake has failed or is slow, and
// that the session must not move before Ready. Redirect is the gateway's last frame, and the client then attaches there.
//
// The client sends Close when it takes no more bytes. Before its Fin, that resets the guest after the preceding bytes.
// The gateway sends End once both streams have ended and the guest has acknowledged every byte, or Reset if that
// fails. The client's last frame is End, which confirms either result, or else aborts the session. The gateway answers EndAck.
// EndRequest precedes a result that the gateway keeps until then, and a result without it needs no confirmation. A client
// that lacks the answer repeats End after an Attach frame, also for a session whose Opened frame it has missed.
//
// In any other session, a close_notify alert has the meaning of the client's Close and of the gateway's End.
// A connection that ends before the peer's Fin is then a reset of that stream.
package frame

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// Protocol constants.
const (
	// ALPN names version 1 of the protocol.
	ALPN = "ovgate/1"
	// HeaderSize is the size of a frame without its payload.
	HeaderSize = 4
	// MaxDataSize is the largest payload of a Data frame.
	MaxDataSize = 1 << 20
	// MaxControlSize is the largest payload of any other frame.
	MaxControlSize = 8 << 10
	// InitialCredit is the number of Data payload bytes that each side may send before any Credit frame.
	InitialCredit = 64 << 10
	// HeartbeatInterval is the longest time for which a gateway sends nothing in a session without a subscription.
	HeartbeatInterval = 2 * time.Second
	// GuestResetMessage ends the message of a Reset frame that relays the guest's RST. The last release identifies the cause by it.
	GuestResetMessage = "the guest reset the connection"
	// SuspectedInterval makes clients ask the witnesses, for longer than a verdict takes.
	SuspectedInterval = 8 * time.Second
)

// Type identifies the meaning of a frame's payload.
type Type uint8

// The frame types. Open, Opened, Attach, Attached and Witnesses carry the protobuf message of that name, and
// so do Redirect and Denied. Prepare carries Redirect, Ready a 64-bit incarnation, and Reset carries Failure.
// Credit, Reclaim, Release and Remainder carry a 32-bit big-endian number of bytes.
// Ack carries a 64-bit stream offset. So do Fin and the gateway's End in a session that can reattach.
const (
	TypeOpen Type = iota + 1
	TypeOpened
	TypeData
	TypeFin
	TypeReset
	TypeHeartbeat
	TypeCredit
	TypeWitnesses
	TypePaused
	TypeReclaim
	TypeRelease
	TypeSubscribe
	TypeRemainder
	TypeSuspected
	TypeGuestProbe
	TypeAck
	TypeAckRequest
	TypeAttach
	TypeAttached
	TypeClose
	TypeEnd
	TypePrepare
	TypeReady
	TypeRedirect
	TypeDeferred
	TypeDenied
	TypeUnready
	TypeEndRequest
	TypeEndAck
)

// AppendHeader appends the header of a frame with payloadSize bytes.
func AppendHeader(buffer []byte, frameType Type, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(frameType)<<24|uint32(payloadSize))
}

// AppendCredit appends a Credit frame.
func AppendCredit(buffer []byte, increment int) []byte {
	return AppendSize(buffer, TypeCredit, increment)
}

// AppendSize appends a Credit, Reclaim, Release or Remainder frame.
func AppendSize(buffer []byte, frameType Type, size int) []byte {
	return binary.BigEndian.AppendUint32(AppendHeader(buffer, frameType, 4), uint32(size))
}

// AppendMessage appends a frame whose payload is message.
func AppendMessage(buffer []byte, frameType Type, message proto.Message) ([]byte, error) {
	payload, err := proto.Marshal(message)
	if err != nil {
		return buffer, fmt.Errorf("encode frame of type %d: %w", frameType, err)
	}
	if len(payload) > MaxControlSize {
		return buffer, newSizeError(frameType, len(payload), MaxControlSize)
	}
	return append(AppendHeader(buffer, frameType, len(payload)), payload...), nil
}

// ParseCredit returns the number in the payload of a frame of AppendSize.
func ParseCredit(payload []byte) (int, error) {
	if len(payload) != 4 || payload[0] >= 0x80 {
		return 0, fmt.Errorf("credit frame has payload %x, expected a 31-bit number", payload)
	}
	return int(binary.BigEndian.Uint32(payload)), nil
}

// ReadControl reads exactly one frame, which must have one of the expected types.
func ReadControl(reader io.Reader, expected ...Type) (Frame, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Frame{}, err
	}
	frameType, size := parseHeader(header)
	if !slices.Contains(expected, frameType) {
		return Frame{}, fmt.Errorf("frame has type %d, expected one of %d", frameType, expected)
	}
	if size > MaxControlSize {
		return Frame{}, newSizeError(frameType, size, MaxControlSize)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(reader, payload)
	return Frame{Type: frameType, Payload: payload}, err
}

func parseHeader(header [HeaderSize]byte) (frameType Type, payloadSize int) {
	return Type(header[0]), int(binary.BigEndian.Uint32(header[:]) & (1<<24 - 1))
}

func newSizeError(frameType Type, size, limit int) error {
	return fmt.Errorf("frame of type %d has %d payload bytes, the limit is %d", frameType, size, limit)
}

// Frame is a whole control frame, or a part of a Data frame's payload. The zero Type means none.
type Frame struct {
	Type    Type
	Payload []byte
}

// Decoder splits a byte stream into frames. It buffers only a control frame that arrives in parts.
type Decoder struct {
	header     [HeaderSize]byte
	headerSize uint8
	remaining  int32
	partial    []byte
}

// Next consumes input up to the end of one frame, and returns it with the rest of input.
// The payload may alias input. If input ends before a frame is available, its Type is zero.
func (decoder *Decoder) Next(input []byte) (Frame, []byte, error) {
	if decoder.headerSize < HeaderSize {
		count := copy(decoder.header[decoder.headerSize:], input)
		decoder.headerSize += uint8(count)
		input = input[count:]
		if decoder.headerSize < HeaderSize {
			return Frame{}, input, nil
		}
		_, size := parseHeader(decoder.header)
		decoder.remaining = int32(size)
	}
	frameType, limit := Type(decoder.header[0]), MaxControlSize
	if frameType == TypeData {
		limit = MaxDataSize
	}
	if int(decoder.remaining) > limit {
		return Frame{}, nil, newSizeError(frameType, int(decoder.remaining), limit)
	}
	count := min(len(input), int(decoder.remaining))
	payload, rest := input[:count], input[count:]
	if decoder.remaining -= int32(count); decoder.remaining == 0 {
		decoder.headerSize = 0
	}
	switch {
	case frameType == TypeData && count == 0:
		return Frame{}, rest, nil
	case frameType != TypeData && decoder.remaining > 0:
		decoder.partial = append(decoder.partial, payload...)
		return Frame{}, rest, nil
	case decoder.partial != nil:
		payload, decoder.partial = append(decoder.partial, payload...), nil
	}
	return Frame{Type: frameType, Payload: payload}, rest, nil
}
