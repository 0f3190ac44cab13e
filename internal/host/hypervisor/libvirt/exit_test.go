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
