package liveness

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// measureLateVerdict returns the time at which the only control node declares the only gateway dead, or 0.
// Each host confirms after a random time from delay to 1.25 times that.
func measureLateVerdict(hostCount int, delay time.Duration) time.Duration {
	const suspect = 1 << 20
	random := rand.New(rand.NewPCG(1, 1))
	monitor := NewMonitor(Node{ID: suspect + 1, Role: ovgatev1.Role_ROLE_CONTROL}, random, 0)
	monitor.Add(Node{ID: suspect, Role: ovgatev1.Role_ROLE_GATEWAY}, 0)
	for index := range hostCount {
		monitor.Add(Node{ID: model.IncarnationID(index), Role: ovgatev1.Role_ROLE_HOST, Name: fmt.Sprint(index)}, 0)
	}
	monitor.SetKnowsAllHosts()
	type pendingAnswer struct {
		from    model.IncarnationID
		askedAt time.Duration
	}
	pending := map[time.Duration][]pendingAnswer{}
	for now := time.Duration(0); now < 30*time.Second; now += observerTick {
		actions := monitor.Tick(nil, now, now)
		for _, answer := range pending[now] {
			actions = append(actions, monitor.RecordAnswer(answer.from, Answer{Subject: suspect, AskedAt: answer.askedAt, IsConfirmation: true}, now)...)
		}
		for _, action := range actions {
			switch action.Kind {
			case IssueVerdict:
				return now
			case SendSilenceQuery:
				arrival := (now + delay + time.Duration(random.Int64N(int64(delay/4)))).Truncate(observerTick)
				pending[arrival] = append(pending[arrival], pendingAnswer{action.To, now})
			}
		}
	}
	return 0
}

func TestLateConfirmationsMakeAVerdict(t *testing.T) {
	for _, hostCount := range []int{3, 100} {
		for _, delay := range []time.Duration{800 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second, 4 * time.Second, 8 * time.Second} {
			// The sample and the poll take one round trip each.
			limit := SilenceThreshold + 2*delay*5/4 + 2*lastRequestTimeout
			if actual := measureLateVerdict(hostCount, delay); actual == 0 || actual > limit {
				t.Errorf("%d hosts that answer after %v: verdict at %v (0 is none), expected one within %v", hostCount, delay, actual, limit)
			}
		}
	}
}

func TestOutdatedConfirmationMakesNoVerdict(t *testing.T) {
	const roundTrip = 5 * time.Second
	for name, test := range map[string]struct {
		// passRoundTrip advances the time from the query to its answer.
		passRoundTrip               func(side *partitionSide)
		isWithdrawn, expectsVerdict bool
	}{
		"the suspect stays silent":         {func(side *partitionSide) { side.runFor(roundTrip) }, false, true},
		"the host hears the suspect again": {func(side *partitionSide) { side.runFor(roundTrip) }, true, false},
		"the observer is frozen":           {func(side *partitionSide) { side.now += roundTrip }, false, false},
		"an objection has overtaken it": {func(side *partitionSide) {
			side.runFor(time.Second)
			objection := Answer{Subject: side.nodes["g0"].ID, AskedAt: side.now, IsObjection: true}
			side.monitors[side.nodes["c0"].ID].RecordAnswer(side.nodes["h0"].ID, objection, side.now)
			side.runFor(roundTrip - time.Second)
		}, false, false},
		"the query is from an earlier suspicion": {func(side *partitionSide) {
			side.runFor(time.Second, "c0")
			side.runFor(roundTrip - time.Second)
		}, false, false},
	} {
		side := newPartitionSide("c0", "g0 h0")
		side.runFor(SilenceThreshold)
		observer, host, suspect, askedAt := side.monitors[side.nodes["c0"].ID], side.nodes["h0"].ID, side.nodes["g0"].ID, side.now
		test.passRoundTrip(side)
		observer.RecordAnswer(host, Answer{Subject: suspect, AskedAt: askedAt, IsConfirmation: true}, side.now)
		if test.isWithdrawn {
			observer.RecordAnswer(host, Answer{Subject: suspect, AskedAt: askedAt + PeerInterval, IsObjection: true}, side.now)
		}
		if side.runFor(time.Second); side.hasVerdict != test.expectsVerdict {
			t.Errorf("%s: a verdict on g0 is %t, expected %t", name, side.hasVerdict, test.expectsVerdict)
		}
	}
}
