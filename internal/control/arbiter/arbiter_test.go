package arbiter

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestGrantsStayWithinTheLimit(t *testing.T) {
	dead, now := map[model.IncarnationID]bool{}, time.Now()
	arbiter := New(func(id model.IncarnationID) bool { return dead[id] }, func() ([]model.IncarnationID, bool) { return []model.IncarnationID{1, 2}, true })
	request := func(incarnation, sequence uint64, isComplete bool, sessionCount, requestedCount uint32) (*ovgatev1.ShareLimitsResponse, error) {
		load := &ovgatev1.TenantLoad{Tenant: "a", MaxSessions: 5, SessionCount: sessionCount, RequestedCount: requestedCount}
		return arbiter.ShareLimits(&ovgatev1.ShareLimitsRequest{Incarnation: incarnation, Sequence: sequence, IsComplete: isComplete, Loads: []*ovgatev1.TenantLoad{load}}, now)
	}
	expectGrant := func(step string, expected uint32) func(*ovgatev1.ShareLimitsResponse, error) {
		return func(response *ovgatev1.ShareLimitsResponse, err error) {
			t.Helper()
			if err != nil || !response.IsReady || response.Shares[0].GrantedCount != expected {
				t.Fatalf("%s: %v with the error %v, expected a ready grant of %d", step, response, err, expected)
			}
		}
	}
	if _, err := request(1, 9, false, 0, 1); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("changes after a restart: %v, expected %v", err, ErrIncomplete)
	}
	if response, err := request(1, 10, true, 1, 0); err != nil || response.IsReady {
		t.Fatalf("before the second gateway's loads: %v with the error %v, expected no readiness", response, err)
	}
	expectGrant("the second gateway", 3)(request(2, 1, true, 0, 3))
	expectGrant("the rest", 1)(request(1, 11, false, 1, 3))
	if _, err := request(1, 9, true, 0, 0); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("a delayed request: %v, expected %v", err, ErrIncomplete)
	}
	expectGrant("above a lowered limit", 0)(request(2, 2, false, 9, 1))
	dead[2] = true
	expectGrant("after a verdict", 3)(request(1, 12, false, 2, 9))
	clear(dead)
	now = now.Add(silenceTimeout)
	expectGrant("during a silence", 0)(request(1, 13, false, 0, 9))
	now = now.Add(time.Second)
	expectGrant("after it", 5)(request(1, 14, false, 0, 9))
}

func TestOnlyALongSilenceOfALiveGatewayCounts(t *testing.T) {
	live, start := []model.IncarnationID{1, 2, 3}, time.Now()
	arbiter := New(func(model.IncarnationID) bool { return false }, func() ([]model.IncarnationID, bool) { return live, true })
	// Gateway 3 never calls, and gets its verdict before the last step.
	for index, step := range []struct {
		elapsed  time.Duration
		caller   uint64
		expected uint32
	}{{0, 2, 0}, {5 * time.Second, 1, 0}, {6 * time.Second, 1, 2}, {35 * time.Second, 1, 2}, {36 * time.Second, 2, 1}, {37 * time.Second, 1, 0}} {
		if index == 5 {
			live = live[:2]
		}
		response, err := arbiter.ShareLimits(&ovgatev1.ShareLimitsRequest{Incarnation: step.caller, Sequence: uint64(index + 1), IsComplete: true}, start.Add(step.elapsed))
		if err != nil || response.SilentGatewayCount != step.expected {
			t.Fatalf("after %s: %v with the error %v, expected %d silent gateways", step.elapsed, response, err, step.expected)
		}
	}
}

func TestFairSharesAddUpAndCoverSmallDemands(t *testing.T) {
	const seed = 37
	random := rand.New(rand.NewPCG(seed, 0))
	for range 1000 {
		demands, sum := make([]float64, 1+random.IntN(8)), 0.0
		for index := range demands {
			demands[index] = min(1, 2*math.Pow(random.Float64(), 4))
		}
		for _, demand := range demands {
			share := computeFairShare(demand, slices.Clone(demands), len(demands))
			if sum += share; share < min(demand, 1/float64(len(demands)))-1e-9 {
				t.Fatalf("seed %d: demand %v of %v gets %v", seed, demand, demands, share)
			}
		}
		if math.Abs(sum-1) > 1e-9 {
			t.Fatalf("seed %d: the shares of %v add up to %v, expected 1", seed, demands, sum)
		}
	}
}

func TestDemandWithoutSessionsExpires(t *testing.T) {
	arbiter := New(func(model.IncarnationID) bool { return false }, func() ([]model.IncarnationID, bool) { return nil, true })
	startTime, sequences := time.Now(), map[uint64]uint64{}
	sendLoads := func(incarnation uint64, elapsed time.Duration, loads ...*ovgatev1.TenantLoad) []*ovgatev1.TenantShare {
		sequences[incarnation]++
		request := &ovgatev1.ShareLimitsRequest{Incarnation: incarnation, Sequence: sequences[incarnation], IsComplete: sequences[incarnation] == 1, Loads: loads}
		response, err := arbiter.ShareLimits(request, startTime.Add(elapsed))
		if err != nil {
			t.Fatal(err)
		}
		return response.Shares
	}
	sendLoads(1, 0, &ovgatev1.TenantLoad{Tenant: "a", UploadDemand: 1}, &ovgatev1.TenantLoad{Tenant: "b", UploadDemand: 1})
	sendLoads(1, 0, &ovgatev1.TenantLoad{Tenant: "b", UploadDemand: 1, SessionCount: 1})
	for index, expected := range []float64{0.5, 1} {
		elapsed := time.Duration(index+1) * debtTimeout
		sendLoads(1, elapsed)
		shares := sendLoads(2, elapsed, &ovgatev1.TenantLoad{Tenant: "a", UploadDemand: 1, SessionCount: 1}, &ovgatev1.TenantLoad{Tenant: "b", UploadDemand: 1, SessionCount: 1})
		if shares[0].UploadShare != expected || shares[1].OtherSessionCount != 1 {
			t.Errorf("after %s the shares are %v, expected %v for tenant a, and another session of tenant b", elapsed, shares, expected)
		}
	}
}
