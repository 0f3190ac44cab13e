package loop

import (
	"sync"
	"testing"
	"time"
)

const dispatcherTestTimeout = 30 * time.Second

func waitUntilClosed(t *testing.T, done <-chan struct{}, operation string) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(dispatcherTestTimeout):
		t.Fatalf("%s: no result after %s", operation, dispatcherTestTimeout)
	}
}

// startDispatcher returns loops without sessions, so that no timer hides a lost wake-up.
func startDispatcher(t *testing.T, loopCount int) (loops []*Loop) {
	config := newFuzzLoop(t).config
	config.StartTime = time.Now()
	for range loopCount {
		loop, err := New(config)
		requireSuccess(t, err)
		loops = append(loops, loop)
	}
	dispatcher, err := NewDispatcher(loops)
	requireSuccess(t, err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		dispatcher.Run()
	}()
	t.Cleanup(func() {
		for _, loop := range loops {
			loop.Stop()
		}
		waitUntilClosed(t, done, "stop the loops")
	})
	return loops
}

func TestTasksRunWhileLoopsChangeThreads(t *testing.T) {
	const changeCount = 40
	var posters sync.WaitGroup
	for _, loop := range startDispatcher(t, 4)[1:] {
		posters.Go(func() {
			for index := range changeCount {
				// A long task detaches a shared loop, and short ones let it return.
				expectsShared := index%2 == 1
				for isShared := !expectsShared; isShared != expectsShared; time.Sleep(time.Duration(index) * 10 * time.Microsecond) {
					loop.runTaskAndWait(func() {
						isShared = loop.dispatcher.Load() != nil
						if !expectsShared {
							time.Sleep(maxRoundTime)
						}
					})
				}
			}
		})
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		posters.Wait()
	}()
	waitUntilClosed(t, done, "move the loops between threads")
}

func TestAnnouncedWorkDelaysNoOtherLoop(t *testing.T) {
	loops := startDispatcher(t, 2)
	done := make(chan struct{})
	loops[0].postTask(func() {
		loops[0].announceWork(maxRoundItemCount)
		loops[1].runTaskAndWait(func() { close(done) })
	})
	waitUntilClosed(t, done, "run a task during another loop's iteration")
}

// runPeriod gives policy one sharedPeriod of equal rounds from start, and begins the next round.
func runPeriod(policy *sharingPolicy, start time.Duration, load float64, activeCount int) (end time.Duration) {
	seen := activity{activeCount: activeCount}
	for end = start; end < start+sharedPeriod; end += roundInterval {
		policy.startRound(end)
		policy.recordIteration(seen, end+time.Duration(load*float64(roundInterval)))
		seen = activity{}
	}
	policy.startRound(end)
	return end
}

func TestOnlyManyActiveConnectionsAreBatched(t *testing.T) {
	var policy sharingPolicy
	var now time.Duration
	for _, activeCount := range []int{1, minActiveCount, minActiveCount - 1} {
		now = runPeriod(&policy, now, 0.5, activeCount)
		var expected time.Duration
		if activeCount == minActiveCount {
			expected = now + roundInterval
		}
		if nextRound := policy.getNextRound(); nextRound != expected {
			t.Errorf("with %d active connections the next round is at %s, expected %s", activeCount, nextRound, expected)
		}
	}
}

func TestConnectionCountsOnceInEachPeriod(t *testing.T) {
	leg := guestLeg{loop: &Loop{}}
	for leg.loop.now = sharedPeriod; leg.loop.now < 4*sharedPeriod; leg.loop.now += roundInterval {
		leg.markActive()
	}
	if count := leg.loop.takeActivity().activeCount; count != 3 {
		t.Errorf("one connection counted %d times in 3 periods, expected 3", count)
	}
}

func TestResumeSuspendsBatching(t *testing.T) {
	var policy sharingPolicy
	resumeTime := runPeriod(&policy, 0, 0.5, minActiveCount)
	policy.recordIteration(activity{hasResume: true}, resumeTime)
	for _, age := range []time.Duration{0, resumePeriod - 1, resumePeriod} {
		policy.startRound(resumeTime + age)
		if isBatching := policy.getNextRound() != 0; isBatching != (age == resumePeriod) {
			t.Errorf("batching is %t at %s after a resume", isBatching, age)
		}
	}
}

func TestLoopsLeaveABusyDispatcher(t *testing.T) {
	var policy sharingPolicy
	now := runPeriod(&policy, 0, 0.9, 0)
	if policy.shouldDetach(now+maxRoundTime-1) || !policy.shouldDetach(now+maxRoundTime) {
		t.Errorf("expected a loop to leave exactly when it has waited for %s", maxRoundTime)
	}
	now = runPeriod(&policy, now, 1, 0)
	if first, second := policy.shouldDetach(now), policy.shouldDetach(now); !first || second {
		t.Errorf("after a saturated period the decisions are %t and %t, expected only the first loop to leave", first, second)
	}
}
