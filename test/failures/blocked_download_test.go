package failures

import (
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/duplex"
)

// BBR takes timeouts in several outages, with few round trips between them, for a policer. The guests use the machine's congestion control.
func TestBlockedDownloadsContinueAfterRepeatedCuts(t *testing.T) {
	t.Parallel()
	const sessionCount, cutCount = 16, 4
	const windowStepInterval, cutDuration, healDuration = 2 * time.Second, 1700 * time.Millisecond, time.Second
	fleet := duplex.StartFleet(t)
	var sessions []*duplex.Session
	var group sync.WaitGroup
	for range sessionCount {
		session := fleet.Guest.Open(fleet.Dialer)
		sessions = append(sessions, session)
		group.Go(func() {
			if err := session.EnterState(duplex.Blocked); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(windowStepInterval / sessionCount)
	}
	group.Wait()
	for range cutCount {
		fleet.RunSim("fault", "partition", "host-0", "gateways")
		time.Sleep(cutDuration)
		fleet.RunSim("fault", "heal")
		time.Sleep(healDuration)
	}
	duplex.RequireExchange(t, sessions...)
}
