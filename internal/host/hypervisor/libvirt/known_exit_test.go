package libvirt

import (
	"testing"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

// The record is from before the migration's pause, since the agent has been down from then on.
func TestKnownBugReturningSourceStopsTheVMOfADestroyedLeftover(t *testing.T) {
	phase, _ := status{state: golibvirt.DomainRunning}.getMigrationPhase(false)
	found := description{status: status{golibvirt.DomainShutoff, int32(golibvirt.DomainShutoffDestroyed)}}
	ended := exit{record: &ovgatev1.QEMURecord{Domain: &ovgatev1.DomainRecord{MigrationPhase: phase}}, cause: found.getExitCause()}
	if action := ended.chooseAction(placement.RoleNone, ended.time); action != actionStop {
		t.Errorf("the action is %d, expected %d, a stop; if the bug is fixed, update the known issues", action, actionStop)
	}
}

func TestKnownBugEndThatLooksLikeALeftoversDelaysTheStop(t *testing.T) {
	for name, test := range map[string]struct {
		reason golibvirt.DomainPausedReason
		event  golibvirt.DomainEventStoppedDetailType
	}{
		"dump of a suspended domain":            {golibvirt.DomainPausedUser, golibvirt.DomainEventStoppedCrashed},
		"destroy in a migration without --live": {golibvirt.DomainPausedMigration, golibvirt.DomainEventStoppedDestroyed},
	} {
		// libvirt reports the iterations of a dump like those of a migration.
		phase, _ := status{golibvirt.DomainPaused, int32(test.reason)}.getMigrationPhase(true)
		ended := exit{record: &ovgatev1.QEMURecord{Domain: &ovgatev1.DomainRecord{MigrationPhase: phase}}, cause: getEventCause(int32(test.event))}
		if action := ended.chooseAction(placement.RoleNone, ended.time.Add(4*time.Minute)); action != actionWait {
			t.Errorf("%s: the action after 4 minutes is %d, expected %d, a wait; if the bug is fixed, update the known issues", name, action, actionWait)
		}
	}
}
