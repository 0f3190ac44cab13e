package tcp_test

import (
	"fmt"
	"testing"
	"time"
)

// The tests in this file saturate a CPU each, so they precede the parallel tests, whose Linux guests have real timers.

// Two segments for each retransmission timeout would take 20 s for the lost window. The periods
// are primes, so that the scheduling delays fall between all of the guest's readings of its clock.
func TestGVisorGuestRegainsItsRateAfterALostWindow(t *testing.T) {
	const timeout = 8 * time.Second
	cuts := map[string]func(packet []byte) bool{
		"within a write": func(packet []byte) bool { return len(packet) > testMTU-100 },
		"after a write":  func(packet []byte) bool { return len(packet) < testMTU-100 },
	}
	for cutName, isLastBeforeCut := range cuts {
		for _, deschedulingPeriod := range []int64{0, 17, 23, 31, 47} {
			t.Run(fmt.Sprint(cutName, ", descheduling period ", deschedulingPeriod), func(t *testing.T) {
				t.Parallel()
				d := startDownload(t, 2*time.Millisecond)
				d.receiveBytes(4*downloadWindow, timeout)
				d.isLastBeforeCut = isLastBeforeCut
				if d.receiveBytes(2*downloadWindow, time.Second); !d.isCut {
					t.Fatal("no packet has begun the cut")
				}
				d.isCut = false
				d.clock.deschedulingPeriod.Store(deschedulingPeriod)
				duration := d.receiveBytes(2*downloadWindow, timeout)
				if t.Log("duration:", duration); duration == timeout {
					t.Errorf("%d bytes have not arrived %s after the cut", 2*downloadWindow, timeout)
				}
			})
		}
	}
}

// A sender that takes the reordering for loss stays at about 60 kB/s, and would take over 30 s.
func TestGVisorGuestKeepsItsRateWithJitter(t *testing.T) {
	const size, timeout = 2 << 20, 20 * time.Second
	d := startDownload(t, 40*time.Millisecond)
	d.jitter = 40 * time.Millisecond
	duration := d.receiveBytes(size, timeout)
	if t.Log("duration:", duration); duration == timeout {
		t.Errorf("%d of %d bytes have arrived after %s", len(d.received), size, timeout)
	}
}
