package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A verdict query is one UDP datagram: queryPrefix, the incarnation and zero padding. Its answer
// is answerPrefix and a VerdictAnswer. The last byte of each prefix is the protocol version.
const (
	queryPrefix  = "OVGQ\x01"
	answerPrefix = "OVGA\x01"
	// QuerySize is also the largest answer, so that a forged source address gains no amplification.
	QuerySize = 1200
	// On a TCP connection, the query has no padding, and a 16-bit big-endian length precedes the answer.
	streamQuerySize = len(queryPrefix) + 8
)

// EncodeVerdictQuery returns the datagram that asks for the verdict on incarnation.
func EncodeVerdictQuery(incarnation model.IncarnationID) []byte {
	return PadQuery(EncodeStreamQuery(incarnation))
}

// PadQuery returns the datagram for a query in its form for TCP.
func PadQuery(query []byte) []byte {
	datagram := make([]byte, QuerySize)
	copy(datagram, query)
	return datagram
}

// ParseVerdictQuery returns the incarnation that datagram asks about, if it is a query.
func ParseVerdictQuery(datagram []byte) (model.IncarnationID, bool) {
	if len(datagram) != QuerySize {
		return 0, false
	}
	return ParseStreamQuery(datagram[:streamQuerySize])
}

// EncodeStreamQuery returns the query that takes the place of a ClientHello on a TCP connection.
func EncodeStreamQuery(incarnation model.IncarnationID) []byte {
	return binary.BigEndian.AppendUint64([]byte(queryPrefix), uint64(incarnation))
}

// ParseStreamQuery returns the incarnation that input asks about, if it is exactly one query.
func ParseStreamQuery(input []byte) (model.IncarnationID, bool) {
	if len(input) != streamQuerySize || !bytes.HasPrefix(input, []byte(queryPrefix)) {
		return 0, false
	}
	return model.IncarnationID(binary.BigEndian.Uint64(input[len(queryPrefix):])), true
}

// EncodeStreamAnswer frames the result of EncodeVerdictAnswer or EncodeSessionAnswer for a TCP connection.
func EncodeStreamAnswer(datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(datagram))), datagram...)
}

// ReadStreamAnswer is ParseVerdictAnswer for a TCP connection.
func ReadStreamAnswer(reader io.Reader) (*ovgatev1.VerdictAnswer, error) {
	datagram, err := readStreamDatagram(reader)
	if err != nil {
		return nil, err
	}
	return ParseVerdictAnswer(datagram)
}

func readStreamDatagram(reader io.Reader) ([]byte, error) {
	var size uint16
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > QuerySize {
		return nil, newAnswerSizeError(int(size))
	}
	datagram := make([]byte, size)
	_, err := io.ReadFull(reader, datagram)
	return datagram, err
}

func newAnswerSizeError(size int) error {
	return fmt.Errorf("answer has %d bytes, the limit is %d", size, QuerySize)
}

// EncodeVerdictAnswer returns the datagram for answer.
func EncodeVerdictAnswer(answer *ovgatev1.VerdictAnswer) ([]byte, error) {
	return encodeAnswer(answerPrefix, answer)
}

func encodeAnswer(prefix string, answer proto.Message) ([]byte, error) {
	datagram, err := proto.MarshalOptions{}.MarshalAppend([]byte(prefix), answer)
	if err == nil && len(datagram) > QuerySize {
		err = newAnswerSizeError(len(datagram))
	}
	return datagram, err
}

// ParseVerdictAnswer decodes an answer. The caller must verify its verdict.
func ParseVerdictAnswer(datagram []byte) (*ovgatev1.VerdictAnswer, error) {
	payload, ok := bytes.CutPrefix(datagram, []byte(answerPrefix))
	if !ok {
		return nil, errors.New("datagram is not a verdict answer")
	}
	answer := &ovgatev1.VerdictAnswer{}
	return answer, proto.Unmarshal(payload, answer)
}
