package gateway

import (
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestDeadlineCountsOnlyWhileTheStoreHasIt(t *testing.T) {
	g := newGate(1)
	for description, rollBack := range map[string]func(){
		"no drain":         g.suspendDeadline,
		"an older undrain": func() { g.applyDrain(&ovgatev1.Drain{DecidedUnixUs: 1}) },
	} {
		g.applyDrain(&ovgatev1.Drain{Draining: true, DeadlineUnixMs: 7, DecidedUnixUs: 2})
		stored := g.getDeadlineUnixMs()
		rollBack()
		if lost := g.getDeadlineUnixMs(); stored != 7 || lost != 0 || !g.getStatus().isDraining() {
			t.Errorf("the deadline is %d, and %d once the store has %s, expected 7, and a drain without one", stored, lost, description)
		}
	}
}
