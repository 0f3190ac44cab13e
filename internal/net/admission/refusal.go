package admission

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"time"
)

// Reason names why a Controller closed a connection.
type Reason string

// The reasons. The client receives a retry delay for the first five.
const (
	ReasonFull             Reason = "full"
	ReasonOverloaded       Reason = "overloaded"
	ReasonQueueFull        Reason = "queue_full"
	ReasonQueueTimeout     Reason = "queue_timeout"
	ReasonUnavailable      Reason = "unavailable"
	ReasonEvicted          Reason = "evicted"
	ReasonHandshakeTimeout Reason = "handshake_timeout"
	ReasonHandshakeSize    Reason = "handshake_too_large"
	ReasonHandshakeFailed  Reason = "handshake_failed"
	// ReasonNoData is a peer that closed without sending a byte, as a broker's reachability probe does.
	ReasonNoData Reason = "no_data"
)

// A refusal takes the place of the ServerHello: refusalPrefix, whose last byte is the format
// version, and the retry delay as 16-bit big-endian milliseconds. It has the size of a TLS record
// header, so crypto/tls hands all of it to the client in a RecordHeaderError.
const refusalPrefix = "OV\x01"

// maxRetryDelay also limits what a client accepts, because a refusal is not authenticated.
const maxRetryDelay = 2 * time.Second

// OverloadRetryDelay is the shortest retry delay for an overloaded gateway, which takes that long to admit sessions again.
const OverloadRetryDelay = 500 * time.Millisecond

func encodeRefusal(retryDelay time.Duration) []byte {
	return binary.BigEndian.AppendUint16([]byte(refusalPrefix), uint16(retryDelay.Milliseconds()))
}

// ParseRefusal reports whether the error of a client's TLS handshake is a refusal by admission
// control, and returns its retry delay.
func ParseRefusal(handshakeError error) (retryAfter time.Duration, ok bool) {
	headerError, ok := errors.AsType[tls.RecordHeaderError](handshakeError)
	if !ok {
		return 0, false
	}
	delay, ok := bytes.CutPrefix(headerError.RecordHeader[:], []byte(refusalPrefix))
	if !ok {
		return 0, false
	}
	return min(time.Duration(binary.BigEndian.Uint16(delay))*time.Millisecond, maxRetryDelay), true
}
