package locator

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

func TestFallbackGrantNeedsAnOwnerThatMissesItsProbes(t *testing.T) {
	running := newLocation(1, model.StateRunning, "a")
	registry := func(string) model.HostRegistration { return model.HostRegistration{Endpoint: running.Host.Endpoint} }
	for name, test := range map[string]struct {
		signer          string
		requestInterval time.Duration
		// answerPeriod is the number of requests for each answer of the owner.
		answerPeriod int
		location     model.Location
		isReleased   bool
	}{
		"silent owner":      {"a", time.Second, 100, running, true},
		"lossy path":        {"a", time.Second, fallbackProbeCount, running, false},
		"burst of requests": {"a", time.Millisecond, 100, running, false},
		"another signer":    {"b", time.Second, 100, running, false},
		"pause":             {"a", time.Second, 100, newLocation(2, model.StatePaused, "b"), false},
		"later epoch":       {"a", time.Second, 100, newLocation(1001, model.StateRunning, "a"), false},
	} {
		table, _ := startTable(t)
		table.SetFallbackGrant(model.Grant{From: test.signer, Epoch: 1001})
		table.Apply(test.location, 0)
		isReleased := false
		for count := 1; count < 50 && !isReleased; count++ {
			now := time.Duration(count) * test.requestInterval
			if _, isReleased = table.RequestFallbackGrant(running.VM, now); count%test.answerPeriod == 0 {
				if err := table.ApplyClaim(model.Claim{Sender: "a", Location: running}, registry, now); err != nil {
					t.Fatal(err)
				}
			}
		}
		if isReleased != test.isReleased {
			t.Errorf("%s: isReleased is %t, expected %t", name, isReleased, test.isReleased)
		}
	}
}
