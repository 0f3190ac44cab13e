package wire

import (
	"encoding/binary"
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// These limits keep each message and its answer within the MTU of control messages.
const (
	MaxSessionClaimCount      = 15
	MaxQueriedConnectionCount = 32
)

// EncodeConnectionKey returns the form of key in SessionClaim and HolderQuery.
func EncodeConnectionKey(key model.ConnectionKey) uint64 {
	return uint64(binary.BigEndian.Uint32(key.Gateway[:]))<<32 | uint64(key.GatewayPort)<<16 | uint64(key.GuestPort)
}

// DecodeConnectionKey is the inverse of EncodeConnectionKey.
func DecodeConnectionKey(encoded uint64) model.ConnectionKey {
	key := model.ConnectionKey{GatewayPort: uint16(encoded >> 16), GuestPort: uint16(encoded)}
	binary.BigEndian.PutUint32(key.Gateway[:], uint32(encoded>>32))
	return key
}

// EncodeSessionClaim converts claim to its message.
func EncodeSessionClaim(claim model.SessionClaim) *ovgatev1.SessionClaim {
	return &ovgatev1.SessionClaim{
		Connection: EncodeConnectionKey(claim.Connection), SessionId: uint64(claim.Session), Term: uint32(claim.Term), InitialSequence: claim.InitialSequence,
		Progress: EncodeProgress(claim.Progress), IsOrphan: claim.IsOrphan, NeedsFence: claim.NeedsFence, LostHolder: uint64(claim.LostHolder),
		Predecessor: uint64(claim.Predecessor),
	}
}

func decodeSessionClaim(message *ovgatev1.SessionClaim) model.SessionClaim {
	return model.SessionClaim{
		Connection: DecodeConnectionKey(message.GetConnection()), Session: model.SessionID(message.GetSessionId()),
		Term: model.Term(message.GetTerm()), InitialSequence: message.GetInitialSequence(),
		Progress: DecodeProgress(message.GetProgress()), IsOrphan: message.GetIsOrphan(), NeedsFence: message.GetNeedsFence(),
		LostHolder: model.IncarnationID(message.GetLostHolder()), Predecessor: model.IncarnationID(message.GetPredecessor()),
	}
}

// DecodeSessionClaims validates message, and returns all its claims or none.
func DecodeSessionClaims(message *ovgatev1.SessionClaims) (id model.VMID, claims []model.SessionClaim, err error) {
	if id, err = model.DecodeVMID(message.GetVmId()); err != nil {
		return id, nil, fmt.Errorf("decode session claims: %w", err)
	}
	if len(message.Claims) > MaxSessionClaimCount {
		return id, nil, fmt.Errorf("decode session claims: the message has %d, expected at most %d", len(message.Claims), MaxSessionClaimCount)
	}
	for _, encoded := range message.Claims {
		claim := decodeSessionClaim(encoded)
		if claim.Term < model.FirstTerm {
			return id, nil, fmt.Errorf("decode session claims: term is %d, expected at least %d", claim.Term, model.FirstTerm)
		}
		claims = append(claims, claim)
	}
	return id, claims, nil
}

// EncodeClaimResult converts result to its message.
func EncodeClaimResult(result model.ClaimResult) *ovgatev1.ClaimResult {
	return &ovgatev1.ClaimResult{
		Claim: EncodeSessionClaim(result.Claim.GetIdentity()), Outcome: ovgatev1.ClaimOutcome(result.Outcome), Holder: uint64(result.Holder), Term: uint32(result.Term),
		WasHolder: result.WasHolder,
	}
}

// DecodeClaimResult is the inverse of EncodeClaimResult. The caller treats an unknown outcome as a lost answer.
func DecodeClaimResult(message *ovgatev1.ClaimResult) model.ClaimResult {
	return model.ClaimResult{
		Claim: decodeSessionClaim(message.GetClaim()), Outcome: model.ClaimOutcome(message.GetOutcome()),
		Holder: model.IncarnationID(message.GetHolder()), Term: model.Term(message.GetTerm()), WasHolder: message.GetWasHolder(),
	}
}
