package wire

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestFailoverMessagesAreNoLargerThanClaimResults(t *testing.T) {
	const most = math.MaxUint32
	progress := model.Progress{Received: most, Unacknowledged: most, Sent: most, Timestamp: most, GuestTimestamp: most, GuestWindow: math.MaxUint16}
	claim := model.SessionClaim{Connection: DecodeConnectionKey(math.MaxUint64), Session: 1, Term: most, InitialSequence: most, Progress: &progress, IsOrphan: true, NeedsFence: true, Predecessor: 1}
	results, claims := &ovgatev1.ClaimResults{}, &ovgatev1.SessionClaims{}
	for range MaxSessionClaimCount {
		results.Results = append(results.Results, EncodeClaimResult(model.ClaimResult{Claim: claim, Outcome: model.ClaimSuperseded, Holder: 1, Term: most}))
	}
	for range MaxProgressClaimCount {
		claims.Claims = append(claims.Claims, EncodeSessionClaim(claim))
	}
	orphans := &ovgatev1.SessionClaims{}
	claim.Progress, claim.LostHolder, claim.Predecessor = nil, 1, 0
	for range MaxSessionClaimCount {
		orphans.Claims = append(orphans.Claims, EncodeSessionClaim(claim))
	}
	answer := EncodeFailoverResult(model.FailoverResult{Outcome: model.FailoverAvailable, Holder: 1, Term: most, Progress: progress, Size: math.MaxInt32, HasFin: true})
	answer.Id, answer.Offset, answer.Data, answer.IsLast = 1, most, make([]byte, MaxFailoverDataSize), true
	for _, message := range []proto.Message{claims, orphans, answer} {
		if size, limit := proto.Size(message), proto.Size(results); size > limit {
			t.Errorf("%s has %d bytes, expected at most %d", proto.MessageName(message), size, limit)
		}
	}
}
