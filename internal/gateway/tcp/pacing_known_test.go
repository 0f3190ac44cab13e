package tcp_test

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/testenv"
)

// These are the known faults of docs/guarantees.md, so each case is expected to exceed stallLimit.
// One that is fixed moves to TestLinuxGuestIsNotPacedByAPause.
func TestKnownFaultsOfGuestTimersStillShow(t *testing.T) {
	t.Parallel()
	const cut, maxAttemptCount = 8 * time.Second, 3
	noTimestamps := []string{"tcp_timestamps"}
	cases := []pacingCase{
		{name: "CUBIC's lost flight without ICMP", algorithm: "cubic", segmentCount: 4, pause: cut, isQueueLost: true, dropsICMP: true},
		{name: "later write with neither", algorithm: "bbr", segmentCount: 1, pause: cut, idleTime: 1500 * time.Millisecond, dropsICMP: true, disabledOptions: noTimestamps},
		{name: "no SACK with neither", algorithm: "bbr", segmentCount: 1, pause: cut, dropsICMP: true, disabledOptions: []string{"tcp_timestamps", "tcp_sack"}},
		{name: "second pause with neither", algorithm: "bbr", segmentCount: 1, pause: cut, secondPause: 25 * time.Millisecond, dropsICMP: true, disabledOptions: noTimestamps},
	}
	var group sync.WaitGroup
	for _, c := range cases {
		group.Go(func() {
			t.Run(c.name, func(t *testing.T) {
				stall := c.measureStall(t).Round(time.Millisecond)
				// On a busy machine, the staged cut sometimes leaves the guest without a long timeout.
				for attemptCount := 1; attemptCount < maxAttemptCount && stall <= stallLimit && c.algorithm != "bbr"; attemptCount++ {
					stall = c.measureStall(t).Round(time.Millisecond)
				}
				switch {
				case stall > stallLimit:
					t.Logf("known fault: the reply ended after %s, and the limit is %s", stall, stallLimit)
				case c.algorithm == "bbr":
					t.Skipf("the reply ended after %s; the fault depends on BBR's bandwidth samples, and did not show", stall)
				default:
					t.Errorf("the reply ended after %s, expected over %s; if the fault is fixed, update the known faults", stall, stallLimit)
				}
			})
		})
	}
	group.Wait()
}

func TestKnownBugLossBeforeAPausePacesAGuestWithoutSACKTimestampsOrICMP(t *testing.T) {
	c := lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: 5 * time.Second, disabledOptions: []string{"tcp_sack", "tcp_timestamps"}, dropsICMP: true}
	requireKnownStall(t, func(t *testing.T) time.Duration { return c.measureStall(c.startGuest(t)) })
}

// The gateway's delay is a part of the rate sample with which the repair ends.
func TestKnownBugLateGatewayPacesAGuest(t *testing.T) {
	c := pacingCase{algorithm: "bbr", segmentCount: 4, pause: 8 * time.Second, isQueueLost: true, smallSegmentDelay: 400 * time.Millisecond}
	requireKnownStall(t, c.measureStall)
}

// requireKnownStall uses several guests, because a busy machine changes the bandwidth samples of some.
func requireKnownStall(t *testing.T, measureStall func(*testing.T) time.Duration) {
	t.Parallel()
	testenv.RequireRoot(t)
	stalls := make([]time.Duration, 6)
	var group sync.WaitGroup
	for index := range stalls {
		group.Go(func() {
			t.Run(strconv.Itoa(index), func(t *testing.T) { stalls[index] = measureStall(t) })
		})
	}
	group.Wait()
	// It is 0 if the kernel lacks BBR.
	if longest := slices.Max(stalls); longest != 0 && longest <= stallLimit {
		t.Errorf("the replies ended after %v, expected one over %s; if the bug is fixed, update the known faults", stalls, stallLimit)
	}
	t.Log("stalls:", stalls)
}
