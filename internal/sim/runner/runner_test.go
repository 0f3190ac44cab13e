package runner

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/node"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

func TestMain(m *testing.M) {
	node.RunIfRequested()
	traffic.RunWorkerIfRequested()
	os.Exit(m.Run())
}

// progressWatcher calls onMatch for each line of progress that contains text.
type progressWatcher struct {
	text    string
	onMatch func()
}

func (watcher progressWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(watcher.text)) {
		watcher.onMatch()
	}
	return len(line), nil
}

func loadShortWorkload(t *testing.T) *workload.Workload {
	t.Helper()
	definition, err := workload.Load("testdata/short.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return definition
}

// runWorkload also checks that no node outlives the run.
func runWorkload(ctx context.Context, t *testing.T, definition *workload.Workload, options Options, watcher io.Writer) (*checker.Report, error) {
	t.Helper()
	options.Progress = io.MultiWriter(t.Output(), watcher)
	report, runErr := Run(ctx, definition, options)
	closed, err := cluster.Open(options.Directory)
	if err != nil {
		t.Fatal(errors.Join(runErr, err))
	}
	processes, err := closed.Processes()
	for _, process := range processes {
		if process.PID != 0 {
			err = errors.Join(err, errors.New(process.Name+" is still running"))
		}
	}
	if err != nil {
		t.Error(err)
	}
	return report, runErr
}

func TestRunDrivesMigrationsAndFaults(t *testing.T) {
	report, err := runWorkload(t.Context(), t, loadShortWorkload(t), Options{Directory: t.TempDir()}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if !report.Passed() {
		t.Errorf("result is %s, expected pass; violations:\n%s", report.Result, strings.Join(report.Violations, "\n"))
	}
	// The restarted gateway leases a fourth address, while its old one is in quarantine.
	for name, minimum := range map[string]float64{
		"replaced_vm_count": 2, "ingress_address_peak_count": 4, "gateway_cpu_s": 0.01, "host_cpu_per_message_us": 1,
		"gateway_peak_resident_mib": 10, "gateway_peak_kernel_mib": 0.1,
	} {
		if report.Resources[name] < minimum {
			t.Errorf("%s is %v, expected at least %v", name, report.Resources[name], minimum)
		}
	}
}

func TestUnscheduledCrashFailsTheRun(t *testing.T) {
	definition, directory := loadShortWorkload(t), t.TempDir()
	definition.Faults, definition.Expected = nil, workload.Expected{}
	definition.Timeline.Phases[0].DurationS = 1
	killGateway := func() {
		other, err := cluster.Open(directory)
		if err == nil {
			err = other.Kill(cluster.GatewayName(0))
		}
		if err != nil {
			t.Error(err)
		}
	}
	report, err := runWorkload(t.Context(), t, definition, Options{Directory: directory}, progressWatcher{"ramp-up", killGateway})
	if err != nil || report.Passed() || !strings.Contains(strings.Join(report.Violations, "\n"), "gateway-0 exited without a scheduled fault") {
		t.Errorf("got report %+v and error %v, expected a violation for the exit of gateway-0", report, err)
	}
}

func TestCancelledRunEndsItsProcesses(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := runWorkload(ctx, t, loadShortWorkload(t), Options{Directory: t.TempDir()}, progressWatcher{"ramp-up", cancel}); !errors.Is(err, context.Canceled) {
		t.Errorf("got error %v, expected context.Canceled", err)
	}
}

// A node in a session of its own would get the CPU share of all client workers together.
func TestNodesShareTheSessionOfTheRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	directory := t.TempDir()
	var processes []cluster.Process
	checkSessions := sync.OnceFunc(func() {
		defer cancel()
		other, err := cluster.Open(directory)
		if err == nil {
			processes, err = other.Processes(cluster.GatewayName(0), cluster.HostName(0))
		}
		if err != nil {
			t.Error(err)
		}
		ownSession, _ := unix.Getsid(0)
		for _, process := range processes {
			if session, err := unix.Getsid(process.PID); err != nil || process.PID == 0 || session != ownSession {
				t.Errorf("%s (process %d) is in session %d (error %v), expected %d", process.Name, process.PID, session, err, ownSession)
			}
		}
	})
	if _, err := runWorkload(ctx, t, loadShortWorkload(t), Options{Directory: directory}, progressWatcher{"ramp-up", checkSessions}); !errors.Is(err, context.Canceled) || len(processes) != 2 {
		t.Errorf("got error %v and %d processes, expected context.Canceled and 2", err, len(processes))
	}
}
