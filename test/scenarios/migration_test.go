package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// TestFirstMigrationToAHost compares the median stalls of first and second arrivals. The control
// plane is down, so a new host cannot fetch anything about the overlay.
func TestFirstMigrationToAHost(t *testing.T) {
	t.Parallel()
	const hostCount, tolerance = 10, 50 * time.Millisecond
	c := startCluster(t, "--hosts", fmt.Sprint(hostCount))
	c.RunOvgate("overlay", "create", "fresh", "--tenant", "demo", "--cidr", "10.7.0.0/24")
	c.RunSim("vm", "create", "web", "--overlay", "fresh", "--host", "host-0")
	connection := c.OpenEchoSession("web", "")
	c.RunSim("node", "kill", "controls")
	var echoes harness.Progress
	go func() {
		for ; harness.CheckEcho(connection, harness.IOTimeout) == nil; time.Sleep(time.Millisecond) {
			echoes.Add(1)
		}
	}()
	measureStall := func(hostIndex int) time.Duration {
		migration := c.RequireMigration("web", shortBlackout, "--to", fmt.Sprint("host-", hostIndex))
		total := echoes.GetTotal()
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if count := echoes.GetTotal() - total; count < 2 {
				return fmt.Errorf("%d echoes arrived from host %d, expected 2", count, hostIndex)
			}
			return nil
		})
		return echoes.GetLongestGap(migration.ResumeTime, time.Now())
	}
	var firstStalls, repeatStalls []time.Duration
	for index := 1; index < hostCount; index++ {
		firstStalls, repeatStalls = append(firstStalls, measureStall(index)), append(repeatStalls, measureStall(index-1))
	}
	slices.Sort(firstStalls)
	slices.Sort(repeatStalls)
	t.Logf("stalls are %v for first arrivals and %v for later ones", firstStalls, repeatStalls)
	if middle := len(firstStalls) / 2; firstStalls[middle] > 2*repeatStalls[middle]+tolerance || slices.Max(firstStalls) > maxStall {
		t.Errorf("first arrivals are slower than later ones, or stall for over %s", maxStall)
	}
}
