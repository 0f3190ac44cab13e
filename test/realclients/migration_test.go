// Package realclients runs OpenSSH, PostgreSQL and tshark against a cluster.
package realclients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	vmName                 = "box"
	hostCount              = 3
	requiredMigrationCount = 20
	maxStall               = 2 * time.Second
	progressTimeout        = time.Minute
	// runTime separates the migrations that follow the required ones.
	runTime = 500 * time.Millisecond
)

var locationPaths = []string{"announcement", "forwarding", "feed"}

// getBlackout returns the blackout of a migration. The long ones end just after a Linux
// retransmission timer has expired, which is the worst case for a path that relies on it.
func getBlackout(index int) time.Duration {
	switch index {
	case 5:
		return 3100 * time.Millisecond
	case 12:
		return 6300 * time.Millisecond
	case 2, 9, 16:
		return 300 * time.Millisecond
	}
	return 50 * time.Millisecond
}

func requireSSH(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, harness.SSHDaemon)
	testenv.RequireProgram(t, "ssh")
}

func startSSHCluster(t *testing.T) (*harness.Cluster, harness.SSHServer) {
	c := harness.Start(t, "--hosts", fmt.Sprint(hostCount))
	c.RunSim("vm", "create", vmName, "--kind", "linux", "--host", "host-0")
	return c, c.StartSSHServer(vmName)
}

// enableOnly disables every location path but the given ones.
func enableOnly(c *harness.Cluster, paths ...string) {
	disabled := slices.DeleteFunc(slices.Clone(locationPaths), func(path string) bool { return slices.Contains(paths, path) })
	c.RunSim(append([]string{"fault", "disable-paths"}, disabled...)...)
}

func migrateToNextHost(c *harness.Cluster, index int, blackout time.Duration) harness.Migration {
	return c.RequireMigration(vmName, blackout, "--to", fmt.Sprint("host-", (index+1)%hostCount))
}

// waitForProof returns when each stream has advanced by its proofCount, or has ended. Without this
// wait, the next migration could repair a route and hide a stall.
func waitForProof(t *testing.T, streams ...*stream) {
	t.Helper()
	totals := make([]int64, len(streams))
	for index, s := range streams {
		totals[index] = s.GetTotal()
	}
	harness.WaitUntil(t, progressTimeout, func() error {
		for index, s := range streams {
			if count := s.GetTotal() - totals[index]; count < s.proofCount && s.endTime.Load() == nil {
				return fmt.Errorf("%s advanced by %d, expected %d", s.name, count, s.proofCount)
			}
		}
		return nil
	})
}

// TestClientsSurviveMigrations runs all clients on one VM at once. A stall is any time without
// progress between a resume and the next pause. With the feed alone it also counts from the
// resume, which precedes the record's arrival.
func TestClientsSurviveMigrations(t *testing.T) {
	requireSSH(t)
	testenv.RequireProgram(t, "pgbench")
	t.Parallel()
	source := createSourceFile(t)
	for name, paths := range map[string][]string{
		"all paths": locationPaths, "announcement only": {"announcement"}, "forwarding only": {"forwarding"}, "feed only": {"feed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, server := startSSHCluster(t)
			c.StartPostgres(vmName)
			pgbench, shell := startPgbench(t, c), startShell(t, c, server, "")
			upload, download := startCopy(t, c, server, source, true), startCopy(t, c, server, source, false)
			streams := slices.Concat(pgbench.streams, shell.streams, upload.streams, download.streams)
			// No session opens from here on, since its ticket would carry the VM's location.
			waitForProof(t, streams...)
			enableOnly(c, paths...)

			var migrations []harness.Migration
			for upload.streams[0].endTime.Load() == nil || download.streams[0].endTime.Load() == nil {
				migrations = append(migrations, migrateToNextHost(c, len(migrations), getBlackout(len(migrations))))
				waitForProof(t, streams...)
				if len(migrations) >= requiredMigrationCount {
					time.Sleep(runTime)
				}
			}
			for _, s := range streams {
				s.markEnd()
				checkStalls(t, s, migrations)
			}
			enableOnly(c, locationPaths...)
			for _, running := range []program{shell, upload, download, pgbench} {
				if err := running.finish(); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func checkStalls(t *testing.T, s *stream, migrations []harness.Migration) {
	t.Helper()
	var migrationCount int
	var worstStall time.Duration
	for index, migration := range migrations {
		end := *s.endTime.Load()
		if end.Before(migration.ResumeTime) {
			break
		}
		if index+1 < len(migrations) && migrations[index+1].PauseTime.Before(end) {
			end = migrations[index+1].PauseTime
		}
		if blackout := migration.ResumeTime.Sub(migration.PauseTime); blackout < getBlackout(index)-time.Millisecond {
			t.Errorf("blackout of migration %d is %s, expected %s", index, blackout, getBlackout(index))
		}
		stall := s.GetLongestGap(migration.ResumeTime, end)
		if stall > maxStall {
			t.Errorf("%s stalled for %s after migration %d with blackout %s, expected at most %s", s.name, stall, index, getBlackout(index), maxStall)
		}
		migrationCount, worstStall = migrationCount+1, max(worstStall, stall)
	}
	if migrationCount < requiredMigrationCount {
		t.Errorf("%s ran through %d migrations, expected at least %d", s.name, migrationCount, requiredMigrationCount)
	}
	t.Logf("%s: %d migrations, worst stall %s", s.name, migrationCount, worstStall.Round(time.Millisecond))
}

// TestSessionStallsWithoutAPath shows that nothing substitutes for the disabled paths, not even
// the packets of a guest that keeps sending, and that each path alone ends the stall.
func TestSessionStallsWithoutAPath(t *testing.T) {
	requireSSH(t)
	t.Parallel()
	const stallTime = 3 * time.Second
	for _, path := range locationPaths {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			c, server := startSSHCluster(t)
			shell := startShell(t, c, server, "while sleep 0.02 && echo unsolicited; do :; done &")
			s := shell.streams[0]
			waitForProof(t, s)
			enableOnly(c)
			migrateToNextHost(c, 0, getBlackout(0))
			total := s.GetTotal()
			time.Sleep(stallTime)
			if count := s.GetTotal() - total; count >= s.proofCount {
				t.Fatalf("the shell made %d round trips with every path disabled, expected a stall", count)
			}
			enableOnly(c, path)
			start := time.Now()
			waitForProof(t, s)
			t.Logf("the stall ended %s after the path was enabled", time.Since(start))
			if err := shell.finish(); err != nil {
				t.Error(err)
			}
		})
	}
}

// TestStallEndsWithLateFeedRecord checks the bound from the arrival of a delayed record.
func TestStallEndsWithLateFeedRecord(t *testing.T) {
	requireSSH(t)
	t.Parallel()
	const recordDelay = 3 * time.Second
	c, server := startSSHCluster(t)
	shell := startShell(t, c, server, "")
	waitForProof(t, shell.streams...)
	enableOnly(c, "feed")
	c.RunSim("fault", "location-updates", "--delay", recordDelay.String())
	migration := migrateToNextHost(c, 0, getBlackout(0))
	waitForProof(t, shell.streams...)
	// The record of the pause arrives first, and names the new host.
	s, earliestArrival := shell.streams[0], migration.PauseTime.Add(recordDelay-getBlackout(0))
	if stall, limit := s.GetLongestGap(migration.PauseTime, time.Now()), getBlackout(0)+recordDelay+maxStall; stall > limit {
		t.Errorf("the shell stalled for %s with records delayed by %s, expected at most %s", stall, recordDelay, limit)
	}
	// One reply can have left the guest before the pause, and be read at any later time.
	if count := s.GetTotalAt(earliestArrival) - s.GetTotalAt(migration.ResumeTime); count >= s.proofCount {
		t.Errorf("the shell made %d round trips before the record's arrival, expected a stall", count)
	}
	if err := shell.finish(); err != nil {
		t.Error(err)
	}
}
