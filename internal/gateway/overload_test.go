package gateway

import (
	"fmt"
	"slices"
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
		control.addSample(loadSample{isOverloaded: isOverloaded, medianDelay: delay}, sessionCount)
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
		control.addSample(loadSample{}, sessionCount)
	}
	expectRate(false, 0, rate.Inf, rate.Inf)
	expectRate(false, maxRecoveryDelay, rate.Inf, rate.Inf)
}

func TestOverloadIsAttributedToItsCauses(t *testing.T) {
	for name, test := range map[string]struct {
		large tenantCosts
		// smallCount further tenants have a cost of 1 each.
		smallCount int
		expected   []string
	}{
		"no work":                    {tenantCosts{}, 0, nil},
		"one tenant":                 {tenantCosts{"a": 5}, 0, []string{"a"}},
		"one of two":                 {tenantCosts{"a": 80, "b": 20}, 0, []string{"a"}},
		"two of three":               {tenantCosts{"a": 50, "b": 40, "c": 10}, 0, []string{"a", "b"}},
		"one beside many":            {tenantCosts{"a": 1500, "b": 100}, 1000, []string{"a"}},
		"the largest is a minority":  {tenantCosts{"a": 300}, 1000, nil},
		"many tenants with one cost": {tenantCosts{}, 1000, nil},
	} {
		for index := range test.smallCount {
			test.large[fmt.Sprint("small-", index)] = 1
		}
		if causes := test.large.selectCauses(); !slices.Equal(causes, test.expected) {
			t.Errorf("%s: the causes are %v, expected %v", name, causes, test.expected)
		}
	}
}

func TestNewSessionsAvoidAnOverloadedLoop(t *testing.T) {
	inc := &incarnation{loops: []*monitoredLoop{{Loop: &loop.Loop{}}, {Loop: &loop.Loop{}}}}
	inc.loops[0].isOverloaded.Store(true)
	if inc.selectLoop() != inc.loops[1] {
		t.Error("selectLoop returned the overloaded loop, expected the other")
	}
}
