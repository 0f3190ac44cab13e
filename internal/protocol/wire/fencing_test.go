package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func FuzzDecodeSessionClaims(f *testing.F) {
	for _, term := range []uint32{0, 2} {
		claim := &ovgatev1.SessionClaim{Connection: 0x0102030405060708, SessionId: 9, Term: term, InitialSequence: 10}
		data, _ := proto.Marshal(&ovgatev1.SessionClaims{VmId: make([]byte, 16), Claims: []*ovgatev1.SessionClaim{claim}})
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message := &ovgatev1.SessionClaims{}
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, message) != nil {
			return
		}
		_, claims, _ := DecodeSessionClaims(message)
		for index, claim := range claims {
			if index >= MaxSessionClaimCount || claim.Term < model.FirstTerm || !proto.Equal(EncodeSessionClaim(claim), message.Claims[index]) {
				t.Fatalf("claim %d of %v is accepted as %+v", index, message, claim)
			}
		}
	})
}
