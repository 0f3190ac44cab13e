package failover

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// stopAgent returns once the agent of host has exited on signal.
func (fleet failoverFleet) stopAgent(host string, signal syscall.Signal) {
	requireSuccess(fleet.t, syscall.Kill(fleet.GetNode(host).PID, signal))
	harness.WaitUntil(fleet.t, harness.IOTimeout, func() error {
		if pid := fleet.GetNode(host).PID; pid != 0 {
			return fmt.Errorf("the agent still runs as process %d", pid)
		}
		return nil
	})
}

// openUnreadDownloads returns sessions whose clients lack more of the guest's bytes than a handoff carries.
func (fleet failoverFleet) openUnreadDownloads() (sessions []*duplex.Session) {
	const sessionCount = 7
	for range sessionCount {
		session := fleet.openSession("gateway-0")[0]
		// The gateway's window for the guest grows during this download.
		const size = 16 << 20
		deadline, written := time.Now().Add(2*harness.IOTimeout), make(chan error, 1)
		requireSuccess(fleet.t, errors.Join(session.Guest.SetDeadline(deadline), session.Client.SetDeadline(deadline)))
		go func() {
			_, err := session.Guest.Write(make([]byte, size))
			written <- err
		}()
		_, err := io.CopyN(io.Discard, session.Client, size)
		requireSuccess(fleet.t, errors.Join(err, <-written, session.EnterState(duplex.Blocked)))
		sessions = append(sessions, session)
	}
	return sessions
}

// waitForClaims returns once the agent of host-0 has granted count claims.
func (fleet failoverFleet) waitForClaims(count int) {
	harness.WaitUntil(fleet.t, harness.IOTimeout, func() error {
		if granted := harness.SumMetric(fleet.t, fleet.GetNode("host-0"), "ovgate_host_session_claims_total", `outcome="granted"`); int(granted) < count {
			return fmt.Errorf("the agent has granted %v claims, expected %d", granted, count)
		}
		return nil
	})
}

// No gateway takes the sessions until the guest has its next attachment.
func TestRecordsOutlastTheGuestsAttachment(t *testing.T) {
	t.Parallel()
	for name, disconnect := range map[string]func(failoverFleet){
		"agent_restart": func(fleet failoverFleet) {
			fleet.stopAgent("host-0", syscall.SIGTERM)
			fleet.RunSim("node", "start", "host-0")
		},
		"migration": func(fleet failoverFleet) {
			_, err := fleet.Migrate(fleet.Guest.Name, 50*time.Millisecond)
			requireSuccess(fleet.t, err)
		},
		"aborted_migration": func(fleet failoverFleet) {
			_, err := fleet.Migrate(fleet.Guest.Name, 50*time.Millisecond, "--abort")
			requireSuccess(fleet.t, err)
		},
	} {
		for _, isCrashFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "_after_crash_", isCrashFirst), func(t *testing.T) {
				t.Parallel()
				fleet := startFleet(t, 2, "--standalone-agents")
				fleet.RunOvgate("gateway", "drain", "gateway-1")
				idle := fleet.openSession("gateway-0")
				sessions := append(fleet.openUnreadDownloads(), idle...)
				if !isCrashFirst {
					disconnect(fleet)
					duplex.RequireExchange(t, idle...)
					fleet.waitForClaims(len(sessions))
				}
				fleet.RunSim("node", "kill", "gateway-0")
				if isCrashFirst {
					disconnect(fleet)
				}
				fleet.RunOvgate("gateway", "undrain", "gateway-1")
				fleet.requireFailover(sessions, "gateway-0")
				duplex.RequireClose(t, sessions...)
			})
		}
	}
}

// The source's agent is frozen, so the fetch of the first migration is still in progress when the second event begins.
func TestRecordsOutlastAnEventDuringTheirFetch(t *testing.T) {
	t.Parallel()
	for name, disconnect := range map[string]func(failoverFleet){
		"agent_restart": func(fleet failoverFleet) {
			fleet.stopAgent("host-1", syscall.SIGTERM)
			fleet.RunSim("node", "start", "host-1")
		},
		"migration": func(fleet failoverFleet) {
			fleet.RequireMigration(fleet.Guest.Name, 50*time.Millisecond, "--to", "host-2")
		},
		"aborted_migration": func(fleet failoverFleet) { fleet.RequireMigration(fleet.Guest.Name, 50*time.Millisecond, "--abort") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleet(t, 2, "--standalone-agents")
			fleet.RunOvgate("gateway", "drain", "gateway-1")
			sessions := fleet.openUnreadDownloads()
			source := fleet.GetNode("host-0").PID
			waitForResume := fleet.startPause(time.Second, "--to", "host-1")
			requireSuccess(t, syscall.Kill(source, syscall.SIGSTOP))
			time.AfterFunc(3*time.Second, func() { _ = syscall.Kill(source, syscall.SIGCONT) })
			waitForResume()
			disconnect(fleet)
			fleet.RunSim("node", "kill", "gateway-0")
			fleet.RunOvgate("gateway", "undrain", "gateway-1")
			fleet.requireFailover(sessions, "gateway-0")
			duplex.RequireClose(t, sessions...)
		})
	}
}

// The restored directory has the records from before the second agent, through which the session has advanced.
func TestRecordsOfAnOldDiskAreRefused(t *testing.T) {
	t.Parallel()
	fleet := startFleet(t, 2, "--standalone-agents")
	fleet.RunOvgate("gateway", "drain", "gateway-1")
	sessions := fleet.openSession("gateway-0")
	fleet.stopAgent("host-0", syscall.SIGTERM)
	paths, err := filepath.Glob(filepath.Join(fleet.Directory, "*", "host-0", "replays"))
	if len(paths) != 1 {
		t.Fatalf("the agent has saved the files %q, expected one: %v", paths, err)
	}
	dataDirectory, backup := filepath.Dir(paths[0]), t.TempDir()
	copyFiles := func(source, destination string) {
		for _, name := range []string{"state", "replays"} {
			data, err := os.ReadFile(filepath.Join(source, name))
			requireSuccess(t, err)
			requireSuccess(t, os.WriteFile(filepath.Join(destination, name), data, 0o600))
		}
	}
	copyFiles(dataDirectory, backup)
	fleet.RunSim("node", "start", "host-0")
	duplex.RequireExchange(t, sessions...)
	start := time.Now()
	fleet.RunSim("node", "kill", "gateway-0")
	fleet.stopAgent("host-0", syscall.SIGKILL)
	copyFiles(backup, dataDirectory)
	fleet.RunSim("node", "start", "host-0")
	fleet.RunOvgate("gateway", "undrain", "gateway-1")
	duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, start, 4*duplex.Timeout)
	requireMessage(t, sessions, "no record")
}
