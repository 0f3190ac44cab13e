package conntrack

import (
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

func expectPendingGateways(t *testing.T, pending *PendingClaims, vm model.VMID, key Key, expected ...model.IncarnationID) {
	t.Helper()
	if gateways := pending.ListGateways(vm, key); !slices.Equal(gateways, expected) {
		t.Fatalf("the gateways of %v are %v, expected %v", key, gateways, expected)
	}
}

func TestGrantRemovesOnlyItsSessionsClaimsUpToItsTerm(t *testing.T) {
	var pending PendingClaims
	vm, key, otherSession := model.VMID{1}, newClaim(2).Connection, newClaim(2)
	otherSession.Session++
	pending.AddClaim(time.Time{}, vm, gatewayB, newClaim(4))
	pending.AddClaim(time.Time{}, vm, gatewayB, newClaim(2))
	pending.AddClaim(time.Time{}, vm, gatewayC, newClaim(3))
	pending.AddClaim(time.Time{}, vm, gatewayA, otherSession)
	pending.ApplyResult(vm, model.ClaimResult{Claim: newClaim(3), Outcome: model.ClaimConflict, Term: 9})
	expectPendingGateways(t, &pending, vm, key, gatewayA, gatewayB, gatewayC)
	expectPendingGateways(t, &pending, model.VMID{2}, key)
	pending.ApplyResult(vm, model.ClaimResult{Claim: newClaim(3), Outcome: model.ClaimGranted, Term: 3})
	expectPendingGateways(t, &pending, vm, key, gatewayA, gatewayB)
}

func TestPendingClaimsAreBounded(t *testing.T) {
	var pending PendingClaims
	vm, claim, start := model.VMID{1}, newClaim(2), time.Time{}
	for index := range 2 * maxPendingClaimCount {
		claim.Connection.GatewayPort, claim.Connection.GuestPort = uint16(index), uint16(1+index>>16)
		pending.AddClaim(start, vm, gatewayB, claim)
	}
	if count := len(pending.byConnection); count != maxPendingClaimCount+1 {
		t.Fatalf("%d connections are stored, expected %d", count, maxPendingClaimCount+1)
	}
	expectPendingGateways(t, &pending, vm, claim.Connection, gatewayB)
	repeated := claim
	repeated.Connection.GuestPort = 1
	pending.AddClaim(start.Add(time.Minute), vm, gatewayB, repeated)
	pending.RemoveExpired(start.Add(pendingClaimLifetime + time.Second))
	expectPendingGateways(t, &pending, vm, claim.Connection)
	expectPendingGateways(t, &pending, vm, repeated.Connection, gatewayB)
	if pending.count != 1 {
		t.Fatalf("count is %d, expected 1", pending.count)
	}
}
