package realclients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// TestClientsSurviveGatewayCrashes kills each gateway in turn. The clients have failover from their configuration file.
func TestClientsSurviveGatewayCrashes(t *testing.T) {
	requireSSH(t)
	testenv.RequireProgram(t, "pgbench")
	t.Parallel()
	source := createSourceFile(t)
	c := harness.Start(t, "--controls", "1", "--hosts", fmt.Sprint(hostCount), "--gateways", "2")
	config, err := client.LoadConfig(c.ConfigFile)
	if config.Failover = true; err == nil {
		err = config.Save(c.ConfigFile)
	}
	if err != nil {
		t.Fatal(err)
	}
	c.RunSim("vm", "create", vmName, "--kind", "linux", "--host", "host-0")
	server := c.StartSSHServer(vmName)
	c.StartPostgres(vmName)
	pgbench, shell := startPgbench(t, c), startShell(t, c, server, "")
	upload, download := startCopy(t, c, server, source, true), startCopy(t, c, server, source, false)
	streams := slices.Concat(pgbench.streams, shell.streams, upload.streams, download.streams)
	waitForProof(t, streams...)

	start := time.Now()
	for _, lost := range []string{"gateway-0", "gateway-1"} {
		c.RunSim("node", "kill", lost)
		c.RunSim("node", "start", lost)
		waitForProof(t, streams...)
	}
	for _, s := range streams {
		if s.endTime.Load() != nil {
			t.Errorf("%s ended at %v, expected it to outlast the crashes", s.name, s.endTime.Load())
		}
		t.Logf("%s: worst stall %s", s.name, s.GetLongestGap(start, time.Now()).Round(time.Millisecond))
	}
	for _, running := range []program{shell, upload, download, pgbench} {
		if err := running.finish(); err != nil {
			t.Error(err)
		}
	}
}
