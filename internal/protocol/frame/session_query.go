package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A session query asks a node which gateways are live, or a gateway what it has of some sessions. It travels like a
// verdict query: sessionQueryPrefix, the holder, the transfer limit, a 16-bit gateway index, an 8-bit count and the session IDs.
// Its answer is sessionAnswerPrefix and a SessionAnswer.
const (
	sessionQueryPrefix     = "OVGS\x01"
	sessionAnswerPrefix    = "OVGT\x01"
	sessionQueryHeaderSize = len(sessionQueryPrefix) + 8 + 8 + 2 + 1
	// MaxQueriedSessionCount keeps a query and its answer within QuerySize.
	MaxQueriedSessionCount = 128
)

// Trace is what a gateway has of a session. A value above TraceHeld is a tombstone, and is the successor's term.
type Trace = uint32

// The traces that are not terms.
const (
	TraceNone Trace = iota
	// TraceHeld means that an Attach frame gets the session or its result, possibly after Deferred.
	TraceHeld
)

// SessionQuery asks for the traces of SessionIDs or, without any, for the gateways from GatewayIndex on.
type SessionQuery struct {
	// Holder is the last incarnation that the client knows to have had the sessions.
	Holder model.IncarnationID
	// TransferLimit is the lowest number of Holder's transfers with which one of the sessions can have left it.
	TransferLimit uint64
	GatewayIndex  uint16
	// SessionIDs has at most MaxQueriedSessionCount elements.
	SessionIDs []uint64
}

// Encode returns the query for a TCP connection. A datagram needs PadQuery.
func (query SessionQuery) Encode() []byte {
	encoded := binary.BigEndian.AppendUint64([]byte(sessionQueryPrefix), uint64(query.Holder))
	encoded = binary.BigEndian.AppendUint64(encoded, query.TransferLimit)
	encoded = append(binary.BigEndian.AppendUint16(encoded, query.GatewayIndex), byte(len(query.SessionIDs)))
	for _, id := range query.SessionIDs {
		encoded = binary.BigEndian.AppendUint64(encoded, id)
	}
	return encoded
}

// ParseSessionQuery returns the query at the start of input, if there is a complete one.
func ParseSessionQuery(input []byte) (query SessionQuery, ok bool) {
	header, hasPrefix := bytes.CutPrefix(input, []byte(sessionQueryPrefix))
	if !hasPrefix || len(input) < sessionQueryHeaderSize {
		return query, false
	}
	count, ids := int(input[sessionQueryHeaderSize-1]), input[sessionQueryHeaderSize:]
	if count > MaxQueriedSessionCount || len(ids) < 8*count {
		return query, false
	}
	query.Holder, query.TransferLimit = model.IncarnationID(binary.BigEndian.Uint64(header)), binary.BigEndian.Uint64(header[8:])
	query.GatewayIndex = binary.BigEndian.Uint16(header[16:])
	for index := range count {
		query.SessionIDs = append(query.SessionIDs, binary.BigEndian.Uint64(ids[8*index:]))
	}
	return query, true
}

// EncodeSessionAnswer returns the datagram for answer, after it has removed the last gateways that do not fit.
func EncodeSessionAnswer(answer *ovgatev1.SessionAnswer) ([]byte, error) {
	// No gateway takes fewer bytes, so the loop below is short for any fleet.
	const minGatewaySize = 16
	answer.Gateways = answer.Gateways[:min(len(answer.Gateways), QuerySize/minGatewaySize)]
	for len(answer.Gateways) > 1 && len(sessionAnswerPrefix)+proto.Size(answer) > QuerySize {
		answer.Gateways = answer.Gateways[:len(answer.Gateways)-1]
	}
	return encodeAnswer(sessionAnswerPrefix, answer)
}

// ParseSessionAnswer decodes an answer, which nothing authenticates.
func ParseSessionAnswer(datagram []byte) (*ovgatev1.SessionAnswer, error) {
	payload, ok := bytes.CutPrefix(datagram, []byte(sessionAnswerPrefix))
	if !ok {
		return nil, errors.New("datagram is not a session answer")
	}
	answer := &ovgatev1.SessionAnswer{}
	return answer, proto.Unmarshal(payload, answer)
}

// ReadSessionAnswer is ParseSessionAnswer for a TCP connection.
func ReadSessionAnswer(reader io.Reader) (*ovgatev1.SessionAnswer, error) {
	datagram, err := readStreamDatagram(reader)
	if err != nil {
		return nil, err
	}
	return ParseSessionAnswer(datagram)
}
