package inplace

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// resetTimeout is the promised time from a crash to the resets.
const resetTimeout = 5 * time.Second

func TestFailedStartChangesNothing(t *testing.T) {
	s := startSite(t, 1)
	endpoint := s.publishPort("server", harness.EchoPort)
	idle := append(s.openEchoClients(endpoint, 50), s.OpenEchoSession("server", ""))
	all := newTraffic(t)
	all.addDialers(endpoint, 2)
	badFile := filepath.Join(t.TempDir(), "gateway.yaml")
	if err := os.WriteFile(badFile, []byte("lops: 2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for flag, expected := range map[string]string{
		"--config=" + badFile:           "lops",
		"--mtu=1":                       "mtu",
		"--public-address=127.0.0.99":   "would lose their address",
		"--cluster-listen=127.0.0.1:99": "none runs here",
		"--max-sessions=10":             "a capacity of 10",
		"--listen=192.0.2.1:7446":       "listen",
	} {
		// The running process notices the end of the last attempt a moment later.
		harness.WaitUntil(t, waitTimeout, func() error {
			_, err := harness.Run(s.newGatewayCommand(flag, "--background"))
			if err != nil && strings.Contains(err.Error(), "another process is replacing it") {
				return err
			}
			if err == nil || !strings.Contains(strings.SplitN(err.Error(), "exit status 1", 2)[1], expected) {
				t.Fatalf("with %s, the error is %v, expected %q", flag, err, expected)
			}
			return nil
		})
	}

	// This process never registers, since it reaches no control node.
	flags := s.flags
	s.flags = append(slices.DeleteFunc(slices.Clone(flags), func(flag string) bool { return strings.HasPrefix(flag, "--controls=") }), "--controls="+s.node.Address+":1")
	waitForFailureCount(t, s.node.LogFile, 3)
	stuck := s.startSuccessor()
	s.flags = flags
	waitForLog(t, stuck.logPath, "waiting for the control plane")
	if _, err := harness.Run(s.newGatewayCommand()); err == nil || !strings.Contains(err.Error(), "another process is replacing it") {
		t.Errorf("a concurrent attempt has the error %v, expected a refusal", err)
	}
	signalProcess(t, stuck.Pid, syscall.SIGKILL)
	<-stuck.exited
	requireEchoes(t, idle)

	waitForFailureCount(t, s.node.LogFile, 4)
	s.replaceGateway()
	waitForExit(t, s.node.PID)
	all.stop()
	requireEchoes(t, idle)
}

// waitForFailureCount returns when the running process takes another attempt.
func waitForFailureCount(t *testing.T, logPath string, expected int) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		content, err := os.ReadFile(logPath)
		if count := strings.Count(string(content), "replacement failed"); count < expected {
			return errors.Join(err, fmt.Errorf("the log has %d failed replacements, expected %d", count, expected))
		}
		return nil
	})
}

// holdReplacement keeps the next replacement incomplete for 3 s after its last transfer, by a session that cannot move yet.
func (s *site) holdReplacement() (connecting *net.TCPConn) {
	s.RunSim("vm", "create", "paused")
	endpoint := s.publishPort("paused", harness.EchoPort)
	s.pauseVM("paused", time.Hour)
	return s.dialEndpoint(endpoint)
}

// listSurvivors expects that each client either is reset by deadline, or still works then.
func listSurvivors(t *testing.T, clients []net.Conn, deadline time.Time) (survivors []net.Conn) {
	t.Helper()
	var readers sync.WaitGroup
	isReset := make([]atomic.Bool, len(clients))
	for index, conn := range clients {
		readers.Go(func() {
			_ = conn.SetDeadline(deadline)
			_, err := conn.Read(make([]byte, 1))
			if isReset[index].Store(errors.Is(err, syscall.ECONNRESET)); !isReset[index].Load() && !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the read of client %d returned %v, expected a reset or nothing", index, err)
			}
		})
	}
	readers.Wait()
	for index, conn := range clients {
		if !isReset[index].Load() {
			survivors = append(survivors, conn)
		}
	}
	requireEchoes(t, survivors)
	t.Logf("%d of %d sessions continue", len(survivors), len(clients))
	return survivors
}

func TestFailureHalfway(t *testing.T) {
	for name, test := range map[string]struct {
		failsSuccessor bool
		signal         syscall.Signal
	}{
		"successor killed": {true, syscall.SIGKILL}, "successor frozen": {true, syscall.SIGSTOP}, "successor terminated": {true, syscall.SIGTERM},
		"predecessor killed": {false, syscall.SIGKILL}, "predecessor frozen": {false, syscall.SIGSTOP},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, 1)
			endpoint := s.publishPort("server", harness.EchoPort)
			clients := s.openEchoClients(endpoint, 600)
			s.holdReplacement()
			next := s.startSuccessor()
			waitForLog(t, next.logPath, "event=session_adopt")
			pid := s.node.PID
			if test.failsSuccessor {
				pid = next.Pid
			}
			failedAt := time.Now()
			signalProcess(t, pid, test.signal)
			survivors := listSurvivors(t, clients, failedAt.Add(resetTimeout))
			if test.signal == syscall.SIGTERM && len(survivors) < len(clients) {
				t.Errorf("%d sessions were reset, expected none", len(clients)-len(survivors))
			} else if test.signal != syscall.SIGTERM {
				waitForExit(t, pid)
			}

			// The other process serves every port, and can be replaced.
			survivors = append(survivors, s.openEchoClients(endpoint, 20)...)
			survivors = append(survivors, s.OpenEchoSession("server", ""))
			if !test.failsSuccessor {
				waitForLog(t, next.logPath, "previous process replaced")
			}
			s.replaceGateway()
			requireEchoes(t, survivors)
		})
	}
}

func TestUpgradeRightAfterAHostHasStopped(t *testing.T) {
	s := startSite(t, 1, "--host", "host-0")
	session := s.OpenEchoSession("server", gatewayName)
	s.RunSim("node", "kill", "host-1")
	s.replaceGateway()
	waitForExit(t, s.node.PID)
	harness.RequireEcho(t, session)
}

func TestBackgroundUpgradeReturnsWhileItsTerminatedProcessDrains(t *testing.T) {
	s := startSite(t, 1)
	clients := s.openEchoClients(s.publishPort("server", harness.EchoPort), 5)
	s.holdReplacement()
	log, err := os.Create(filepath.Join(s.Directory, "logs", "background.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	command := s.newGatewayCommand("--background")
	command.Stderr = log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	waitForLog(t, log.Name(), "event=session_adopt")
	pid := findDetachedProcess(t, log.Name())
	t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGKILL) })
	signalProcess(t, pid, syscall.SIGTERM)
	waitForLog(t, log.Name(), "has not replaced the gateway process, and drains")
	if err := command.Wait(); err == nil {
		t.Error("the command has succeeded, expected a failure")
	}
	requireEchoes(t, clients)
}

// findDetachedProcess returns the process of --background whose stderr is logPath.
func findDetachedProcess(t *testing.T, logPath string) (pid int) {
	t.Helper()
	paths, _ := filepath.Glob("/proc/[0-9]*/fd/2")
	for _, path := range paths {
		if target, _ := os.Readlink(path); target == logPath {
			arguments, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "..", "cmdline"))
			if _, err := fmt.Sscanf(path, "/proc/%d/", &pid); err == nil && strings.Contains(string(arguments), "--background=false") {
				return pid
			}
		}
	}
	t.Fatalf("no detached process writes to %s", logPath)
	return 0
}

// The successor kills a predecessor that stays frozen, so this one continues right after its verdict.
func TestPredecessorThatOutlivesItsVerdictExits(t *testing.T) {
	s := startSite(t, 1)
	endpoint := s.publishPort("server", harness.EchoPort)
	s.openEchoClients(endpoint, 1)
	s.holdReplacement()
	next := s.startSuccessor()
	waitForLog(t, next.logPath, "event=session_adopt")
	signalProcess(t, s.node.PID, syscall.SIGSTOP)
	waitForLog(t, next.logPath, "previous process replaced")
	_ = syscall.Kill(s.node.PID, syscall.SIGCONT) // On a busy machine, the successor has killed it.
	waitForExit(t, s.node.PID)
	s.openEchoClients(endpoint, 1)
	s.OpenEchoSession("server", "")
}
