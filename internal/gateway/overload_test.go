package gateway

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ovgate/ovgate/internal/gateway/loop"
)

func TestOverloadDetectorIgnoresShortDelays(t *testing.T) {
	// In samples, x is a long delay and a dot a short one. In expected, x is an overload.
	for _, test := range []struct{ samples, expected string }{
		{"xxxx....xxxx....", "................"},
		{"x.x.x.x.x.x.x.x.", "................"},
		{"xx.xx.xx.xx.xx.x", "..........xxxxxx"},
		{"xxxxxxxxxx......", "....xxxxxxxxxx.."},
	} {
		var detector overloadDetector
		var states []byte
		for _, sample := range test.samples {
			detector.addSample(map[rune]time.Duration{'x': 3 * time.Second, '.': maxLoopDelay - 1}[sample])
			states = append(states, map[bool]byte{true: 'x', false: '.'}[detector.isOverloaded.Load()])
		}
		if string(states) != test.expected {
			t.Errorf("the samples %s gave the states %s, expected %s", test.samples, states, test.expected)
		}
	}
}

func TestAdmissionRateRecoversGradually(t *testing.T) {
	const sessionCount = 10000
	var control loadControl
	expectRate := func(isOverloaded bool, delay time.Duration, low, high rate.Limit) {
		t.Helper()
		control.addSample(isOverloaded, delay, sessionCount)
		if limit := control.getAdmissionRate(); limit < low || limit > high {
			t.Fatalf("the rate is %g after a delay of %s with isOverloaded %t, expected %g to %g", limit, delay, isOverloaded, low, high)
		}
	}
	expectRate(false, time.Second, rate.Inf, rate.Inf)
	for range 2 {
		expectRate(true, 0, 0, 0)
		for range 100 {
			expectRate(false, maxRecoveryDelay, 0, 0)
		}
		for range 5 {
			expectRate(false, 0, 0.02*sessionCount, 0.05*sessionCount)
		}
	}
	for range 24 {
		control.addSample(false, 0, sessionCount)
	}
	expectRate(false, 0, rate.Inf, rate.Inf)
	expectRate(false, maxRecoveryDelay, rate.Inf, rate.Inf)
}

func TestNewSessionsAvoidAnOverloadedLoop(t *testing.T) {
	inc := &incarnation{loops: []*monitoredLoop{{Loop: &loop.Loop{}}, {Loop: &loop.Loop{}}}}
	inc.loops[0].isOverloaded.Store(true)
	if inc.selectLoop() != inc.loops[1] {
		t.Error("selectLoop returned the overloaded loop, expected the other")
	}
}
