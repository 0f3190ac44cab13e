package realclients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// TestClientsSurviveTransfers empties each gateway in turn, twice, and migrates the VM meanwhile.
func TestClientsSurviveTransfers(t *testing.T) {
	requireSSH(t)
	testenv.RequireProgram(t, "pgbench")
	t.Parallel()
	const gatewayCount = 2
	source := createSourceFile(t)
	c := harness.Start(t, "--controls", "1", "--hosts", fmt.Sprint(hostCount), "--gateways", fmt.Sprint(gatewayCount))
	c.RunSim("vm", "create", vmName, "--kind", "linux", "--host", "host-0")
	server := c.StartSSHServer(vmName)
	c.StartPostgres(vmName)
	pgbench, shell := startPgbench(t, c), startShell(t, c, server, "")
	upload, download := startCopy(t, c, server, source, true), startCopy(t, c, server, source, false)
	streams := slices.Concat(pgbench.streams, shell.streams, upload.streams, download.streams)
	waitForProof(t, streams...)

	start := time.Now()
	for index := range 2 * gatewayCount {
		gateway := fmt.Sprint("gateway-", index%gatewayCount)
		c.RunOvgate("gateway", "drain", gateway, "--transfer")
		migrateToNextHost(c, index, 50*time.Millisecond)
		c.RunOvgate("gateway", "drain", gateway, "--wait")
		c.RunOvgate("gateway", "undrain", gateway)
		waitForProof(t, streams...)
	}
	end := time.Now()
	for _, s := range streams {
		stall := s.GetLongestGap(start, end)
		if s.endTime.Load() != nil || stall > maxStall {
			t.Errorf("%s stalled for %s and ended at %v, expected it to outlast the transfers with at most %s", s.name, stall, s.endTime.Load(), maxStall)
		}
		t.Logf("%s: worst stall %s", s.name, stall.Round(time.Millisecond))
	}
	for _, running := range []program{shell, upload, download, pgbench} {
		if err := running.finish(); err != nil {
			t.Error(err)
		}
	}
}
