package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// runBatchingHost answers all waiting requests once in each period. It returns their number, and that of those which ask for optional work.
func (f *coverageFixture) runBatchingHost(duration, period time.Duration) (requestCount, workCount int) {
	var waiting []Action
	for end := f.now + duration; f.now < end; f.now += observerTick {
		if f.now%period == 0 {
			answered := waiting
			waiting = nil
			for _, request := range answered {
				if requestCount++; !request.SparesHost {
					workCount++
				}
				f.Hear(coveredHostID, f.now)
				waiting = append(waiting, f.RecordHeartbeatAnswer(coveredHostID, request.Port, request.CheckIndex, f.now)...)
			}
		}
		waiting = f.Tick(waiting, f.now, f.now)
	}
	return requestCount, workCount
}

func TestLateHostGetsNoAdditionalWork(t *testing.T) {
	f := newCoverageFixture(2)
	f.runTicks(5 * time.Second)
	if requestCount, workCount := f.runBatchingHost(time.Minute, observerTick); workCount != requestCount {
		t.Errorf("%d of %d requests to a prompt host ask for optional work, expected all", workCount, requestCount)
	}
	if requestCount, workCount := f.runBatchingHost(2*time.Minute, 3*time.Second); requestCount > 150 || workCount == 0 || workCount > 15 {
		t.Errorf("a late host gets %d requests in 120 s, of which %d ask for optional work; expected at most 150, and 1 to 15", requestCount, workCount)
	}
}

func TestHostAsksForFewVerdictsAtOnce(t *testing.T) {
	const gatewayCount = 48
	monitor := NewMonitor(Node{Role: ovgatev1.Role_ROLE_HOST}, rand.New(rand.NewPCG(1, 1)), 0)
	for id := range model.IncarnationID(gatewayCount) {
		monitor.Add(Node{ID: id + 1, Role: ovgatev1.Role_ROLE_GATEWAY}, 0)
	}
	subjects := map[model.IncarnationID]bool{}
	for tick := range time.Duration(gatewayCount / maxVerdictSubjectCount) {
		queryCount := 0
		for _, action := range monitor.Tick(nil, tick*HostInterval, 0) {
			if action.Kind == SendVerdictQuery {
				subjects[action.Subject] = true
				queryCount++
			}
		}
		if queryCount > 12 {
			t.Fatalf("a tick has %d queries, expected at most 12", queryCount)
		}
	}
	if len(subjects) != gatewayCount {
		t.Errorf("the host has asked about %d gateways, expected all %d", len(subjects), gatewayCount)
	}
}
