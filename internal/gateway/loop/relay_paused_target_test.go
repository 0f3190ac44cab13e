package loop

import (
	"slices"
	"testing"

	"github.com/ovgate/ovgate/internal/model"
)

// rankingObserver returns its targets in their order.
type rankingObserver struct {
	Observer
	targets []Target
}

func (observer rankingObserver) SelectTargets() []Target { return observer.targets }

func TestSessionLeavesAPausedBackendOnlyForOneOfAHigherRank(t *testing.T) {
	newTarget := func(name string, state model.State) Target {
		return Target{Name: name, Location: model.Location{VM: model.VMID{name[0]}, State: state}}
	}
	present, other, running := newTarget("present", model.StatePaused), newTarget("other", model.StatePaused), newTarget("running", model.StateRunning)
	for name, test := range map[string]struct {
		ranked   []Target
		expected []string
	}{
		"healthy running backend":    {[]Target{running, other, present}, []string{"present", "running", "other", "present"}},
		"present backend is removed": {[]Target{running}, []string{"present", "running"}},
		"unhealthy running backend":  {[]Target{present, running}, []string{"present"}},
		"two paused backends":        {[]Target{other, present, running}, []string{"present"}},
		"no backend":                 {nil, []string{"present"}},
	} {
		s := &relay{request: Request{Targets: []Target{present}, Plain: &Plain{Observer: rankingObserver{targets: test.ranked}}}}
		hasNextTargets := s.SelectUnpausedTargets()
		var names []string
		for _, target := range s.request.Targets {
			names = append(names, target.Name)
		}
		if !slices.Equal(names, test.expected) || hasNextTargets != (len(test.expected) > 1) {
			t.Errorf("%s: the result is %t with the targets %q, expected the targets %q", name, hasNextTargets, names, test.expected)
		}
	}
}
