package timerwheel

import (
	"math/rand/v2"
	"testing"
	"time"
)

type timerFunc func()

func (timer timerFunc) HandleTimer() { timer() }

func TestEachVisitHappensAtTheReturnedTime(t *testing.T) {
	random, wheel := rand.New(rand.NewPCG(1, 1)), New(time.Millisecond)
	now, visitCount := time.Hour, 0
	wheel.Advance(now)
	var schedule func(remaining int)
	schedule = func(remaining int) {
		due := now + time.Duration(random.Int64N(int64(time.Second)))
		var expected time.Duration
		expected = wheel.Schedule(timerFunc(func() {
			if visitCount++; now != expected {
				t.Fatalf("visit at %s, expected %s", now, expected)
			}
			if remaining > 0 {
				schedule(remaining - 1)
			}
		}), due)
		if expected >= due+time.Millisecond || expected < min(due, now+500*time.Millisecond) {
			t.Fatalf("a visit due at %s was scheduled at %s", due, expected)
		}
	}
	for range 20 {
		schedule(99)
	}
	for wheel.GetDeadline() != 0 {
		now = wheel.GetDeadline()
		wheel.Advance(now)
	}
	if visitCount != 2000 {
		t.Errorf("%d visits, expected 2000", visitCount)
	}
}

func TestBurstsInDifferentSlotsShareTheirMemory(t *testing.T) {
	const burstSize = 1000
	wheel, now, visitCount := New(time.Millisecond), time.Duration(0), 0
	var timers []Timer
	for index := range burstSize {
		timers = append(timers, timerFunc(func() {
			if visitCount%burstSize != index {
				t.Fatalf("visit %d went to timer %d, expected the order of Schedule", visitCount, index)
			}
			visitCount++
		}))
	}
	allocationCount := testing.AllocsPerRun(100, func() {
		now += time.Millisecond
		for _, timer := range timers {
			wheel.Schedule(timer, now)
		}
		wheel.Advance(now)
	})
	if expected := int(now.Milliseconds()) * burstSize; allocationCount != 0 || visitCount != expected {
		t.Errorf("got %v allocations for each burst and %d visits, expected 0 and %d", allocationCount, visitCount, expected)
	}
}
