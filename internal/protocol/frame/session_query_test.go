package frame

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestLargestSessionQueryAndAnswersFitADatagram(t *testing.T) {
	query := SessionQuery{Holder: 1, TransferLimit: 3, GatewayIndex: 2, SessionIDs: slices.Repeat([]uint64{math.MaxUint64}, MaxQueriedSessionCount)}
	if parsed, ok := ParseSessionQuery(PadQuery(query.Encode())); !ok || !bytes.Equal(parsed.Encode(), query.Encode()) {
		t.Errorf("the padded query parses as %+v, expected %+v", parsed, query)
	}
	gateway := &ovgatev1.GatewayAddress{Incarnation: 1, Endpoint: strings.Repeat("a", 253) + ":65535"}
	for _, answer := range []*ovgatev1.SessionAnswer{
		{Traces: slices.Repeat([]uint32{math.MaxUint32}, MaxQueriedSessionCount)},
		{Gateways: slices.Repeat([]*ovgatev1.GatewayAddress{gateway}, 1000)},
	} {
		answer.Witness, answer.GatewayDigest, answer.GatewayCount, answer.KnowsHolder = 1, 1, 1000, true
		encoded, err := EncodeSessionAnswer(answer)
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := ReadSessionAnswer(bytes.NewReader(EncodeStreamAnswer(encoded)))
		if err != nil || (len(parsed.Traces) != MaxQueriedSessionCount && len(parsed.Gateways) != 4) {
			t.Errorf("the answer parses as %v with error %v, expected all traces or 4 gateways", parsed, err)
		}
	}
}

func FuzzParseSessionQuery(f *testing.F) {
	f.Add(SessionQuery{Holder: 1, SessionIDs: []uint64{2}}.Encode())
	f.Add([]byte(sessionAnswerPrefix))
	f.Fuzz(func(t *testing.T, input []byte) {
		if query, ok := ParseSessionQuery(input); ok && !bytes.HasPrefix(input, query.Encode()) {
			t.Errorf("%x parses as %+v, which has another encoding", input, query)
		}
		_, _ = ParseSessionAnswer(input)
		_, _ = ParseReady(input)
	})
}
