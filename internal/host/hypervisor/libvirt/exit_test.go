package libvirt

import (
	"testing"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/placement"
)

func TestStopNeedsEvidenceThatNoCopyRuns(t *testing.T) {
	getShutoffCause := func(reason golibvirt.DomainShutoffReason) exitCause {
		return description{status: status{golibvirt.DomainShutoff, int32(reason)}}.getExitCause()
	}
	running := status{state: golibvirt.DomainRunning}
	for name, test := range map[string]struct {
		cause         exitCause
		receivedOffer []byte
		role          placement.Role
		age           time.Duration
		expected      exitAction
	}{
		"destroyed":                    {cause: getEventCause(int32(golibvirt.DomainEventStoppedDestroyed)), expected: actionStop},
		"migrated":                     {cause: getEventCause(int32(golibvirt.DomainEventStoppedMigrated)), age: time.Hour, expected: actionForget},
		"failed destination":           {cause: getEventCause(int32(golibvirt.DomainEventStoppedFailed)), receivedOffer: []byte{1}, expected: actionWait},
		"destroyed after its pause":    {cause: causeStopped, role: placement.RoleForwarding, expected: actionWait},
		"found shut down":              {cause: getShutoffCause(golibvirt.DomainShutoffShutdown), expected: actionStop},
		"found migrated":               {cause: getShutoffCause(golibvirt.DomainShutoffMigrated), expected: actionForget},
		"found without a reason":       {cause: getShutoffCause(golibvirt.DomainShutoffUnknown), expected: actionWait},
		"found started again":          {cause: description{status: running}.getExitCause(), expected: actionStop},
		"found back from another host": {cause: description{status: running, offer: &ovgatev1.DomainOffer{}}.getExitCause(), expected: actionWait},
		"missing":                      {cause: description{}.getExitCause(), age: unknownExitTimeout - time.Second, expected: actionWait},
		"missing for the host timeout": {cause: description{}.getExitCause(), age: unknownExitTimeout, expected: actionStop},
		"restored after its ID ended":  {cause: causeRunEnded, receivedOffer: []byte{1}, expected: actionStop},
	} {
		ended := exit{record: &ovgatev1.QEMURecord{ReceivedOffer: test.receivedOffer}, cause: test.cause}
		if action := ended.chooseAction(test.role, ended.time.Add(test.age)); action != test.expected {
			t.Errorf("%s: the action is %d, expected %d", name, action, test.expected)
		}
	}
}

func TestLastStatusDecidesAboutADestroyedDomain(t *testing.T) {
	running, migrating := status{state: golibvirt.DomainRunning}, status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedMigration)}
	suspended, postcopy := status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedUser)}, status{golibvirt.DomainRunning, int32(golibvirt.DomainRunningPostcopy)}
	for name, test := range map[string]struct {
		statuses                      []status
		receivedOffer                 []byte
		isOfferDisclosed, isAbandoned bool
		expected                      exitAction
	}{
		"leftover copy":                   {statuses: []status{running, migrating}, expected: actionWait},
		"leftover copy that shuts down":   {statuses: []status{migrating, {state: golibvirt.DomainShutdown}}, expected: actionWait},
		"leftover of a suspended guest":   {statuses: []status{suspended}, isOfferDisclosed: true, expected: actionWait},
		"abandoned by the destination":    {statuses: []status{migrating}, isAbandoned: true, expected: actionStop},
		"continued after its pause":       {statuses: []status{migrating, running}, isOfferDisclosed: true, expected: actionStop},
		"suspended":                       {statuses: []status{suspended}, expected: actionStop},
		"destination in post-copy":        {statuses: []status{postcopy}, receivedOffer: []byte{1}, expected: actionStop},
		"destination of failed post-copy": {statuses: []status{{golibvirt.DomainRunning, int32(golibvirt.DomainRunningPostcopyFailed)}}, receivedOffer: []byte{1}, expected: actionStop},
		"destination after post-copy":     {statuses: []status{postcopy, running}, receivedOffer: []byte{1}, expected: actionWait},
	} {
		ended := exit{record: &ovgatev1.QEMURecord{ReceivedOffer: test.receivedOffer, Domain: &ovgatev1.DomainRecord{}}, cause: causeStopped, isAbandoned: test.isAbandoned}
		for _, current := range test.statuses {
			if phase, isKnown := current.getMigrationPhase(test.isOfferDisclosed); isKnown {
				ended.record.Domain.MigrationPhase = phase
			}
		}
		if action := ended.chooseAction(placement.RoleNone, ended.time); action != test.expected {
			t.Errorf("%s: the action is %d, expected %d", name, action, test.expected)
		}
	}
}

// libvirt reports the iterations of a save like those of a migration, so a suspended guest's record has the switchover.
func TestSaveOfASuspendedDomainStopsItsVM(t *testing.T) {
	phase, _ := status{golibvirt.DomainPaused, int32(golibvirt.DomainPausedUser)}.getMigrationPhase(true)
	for name, cause := range map[string]exitCause{
		"saved":                      getEventCause(int32(golibvirt.DomainEventStoppedSaved)),
		"halted by a snapshot":       getEventCause(int32(golibvirt.DomainEventStoppedFromSnapshot)),
		"found saved":                description{status: status{golibvirt.DomainShutoff, int32(golibvirt.DomainShutoffSaved)}}.getExitCause(),
		"found halted by a snapshot": description{status: status{golibvirt.DomainShutoff, int32(golibvirt.DomainShutoffFromSnapshot)}}.getExitCause(),
	} {
		ended := exit{record: &ovgatev1.QEMURecord{Domain: &ovgatev1.DomainRecord{MigrationPhase: phase}}, cause: cause}
		if action := ended.chooseAction(placement.RoleNone, ended.time); action != actionStop {
			t.Errorf("%s: the action is %d, expected %d", name, action, actionStop)
		}
		if ended.mayHaveMigrated(ended.time.Add(checkInterval)) {
			t.Errorf("%s: the exit counts as a possible migration", name)
		}
	}
}
