package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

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
)

// EncodeVerdictQuery returns the datagram that asks for the verdict on incarnation.
func EncodeVerdictQuery(incarnation model.IncarnationID) []byte {
	datagram := make([]byte, QuerySize)
	binary.BigEndian.PutUint64(datagram[copy(datagram, queryPrefix):], uint64(incarnation))
	return datagram
}

// ParseVerdictQuery returns the incarnation that datagram asks about, if it is a query.
func ParseVerdictQuery(datagram []byte) (model.IncarnationID, bool) {
	if len(datagram) != QuerySize || !bytes.HasPrefix(datagram, []byte(queryPrefix)) {
		return 0, false
	}
	return model.IncarnationID(binary.BigEndian.Uint64(datagram[len(queryPrefix):])), true
}

// EncodeVerdictAnswer returns the datagram for answer.
func EncodeVerdictAnswer(answer *ovgatev1.VerdictAnswer) ([]byte, error) {
	datagram, err := proto.MarshalOptions{}.MarshalAppend([]byte(answerPrefix), answer)
	if err == nil && len(datagram) > QuerySize {
		err = fmt.Errorf("verdict answer has %d bytes, the limit is %d", len(datagram), QuerySize)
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
