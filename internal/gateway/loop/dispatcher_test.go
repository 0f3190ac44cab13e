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

// runPeriod gives policy one loadPeriod of equal rounds from start, and begins the next round.
func runPeriod(policy *sharingPolicy, start time.Duration, load float64) (end time.Duration) {
	const roundInterval = 500 * time.Microsecond
	for end = start; end < start+loadPeriod; end += roundInterval {
		policy.startRound(end)
		policy.recordIteration(end + time.Duration(load*float64(roundInterval)))
	}
	policy.startRound(end)
	return end
}

func TestLoopsLeaveABusyDispatcher(t *testing.T) {
	var policy sharingPolicy
	now := runPeriod(&policy, 0, 0.55)
	if policy.shouldDetach(now+maxRoundTime-1) || !policy.shouldDetach(now+maxRoundTime) {
		t.Errorf("expected a loop to leave exactly when it has waited for %s", maxRoundTime)
	}
	now = runPeriod(&policy, now, 0.65)
	if first, second := policy.shouldDetach(now), policy.shouldDetach(now); !first || second {
		t.Errorf("after a saturated period the decisions are %t and %t, expected only the first loop to leave", first, second)
	}
}

func TestLoopsReturnOnlyIfAllWouldFit(t *testing.T) {
	const load = 0.15
	if few, many := shouldReturn(load, 3), shouldReturn(load, 8); !few || many {
		t.Errorf("at a load of %.2f the decisions for 3 and 8 loops are %t and %t, expected only the 3 to return", load, few, many)
	}
}
