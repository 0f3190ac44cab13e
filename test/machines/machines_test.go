// Package machines_test runs one workload as several machines, each a process with its own
// loopback address and directory.
package machines_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/test/harness"
)

// startupTime suffices for 2 loaded cores.
const startupTime = 25 * time.Second

// Each of the three gateway nodes has two machines.
var machineRoles = []string{"client", "control, gateway", "control, host", "gateway, host, client", "gateway", "gateway", "gateway", "gateway"}

func TestWorkloadRunsOnSeveralMachines(t *testing.T) {
	directory := t.TempDir()
	workloadPath := filepath.Join(harness.GetRepositoryRoot(t), "internal/sim/runner/testdata/short.yaml")
	binary := harness.GetBinary(t, "ovgate-sim")
	runSimulator := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), binary, arguments...)
		command.Dir = directory
		// The scheduler can give each session one share of the cores. Without their own, all machines together
		// would get that of one node of another test. The parent-death signal is tied to this thread.
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		output, err := command.CombinedOutput()
		return string(output), err
	}
	// The simulator's own clusters use the addresses from 127.16.0.0.
	prefix := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(15), rand.IntN(256))
	topology := "schema_version: 1\ncredentials: credentials\nmachines:\n"
	var names []string
	for index, roles := range machineRoles {
		names = append(names, "machine-"+strconv.Itoa(index))
		topology += fmt.Sprintf("- {name: %s, address: %s%d, roles: [%s]}\n", names[index], prefix, index+1, roles)
	}
	if err := os.WriteFile(filepath.Join(directory, "topology.yaml"), []byte(topology), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := runSimulator("credentials", workloadPath, "credentials"); err != nil {
		t.Fatalf("create the credentials: %v\n%s", err, output)
	}

	startTime := strconv.FormatInt(time.Now().Add(startupTime).Unix(), 10)
	var machines sync.WaitGroup
	for _, name := range names {
		machines.Go(func() {
			output, err := runSimulator("run", workloadPath, "--topology", "topology.yaml", "--machine", name, "--start-time", startTime, "--dir", name)
			if t.Logf("%s:\n%s", name, output); err != nil {
				t.Errorf("%s failed: %v", name, err)
			}
		})
	}
	machines.Wait()

	if output, err := runSimulator(append([]string{"check", "--report", "report.json"}, names...)...); err != nil {
		t.Fatalf("check: %v\n%s", err, output)
	}
	var report checker.Report
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err == nil {
		err = json.Unmarshal(content, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	// The workload has nine faults, in some of which several machines take part.
	if len(report.Faults) != 9 || report.Resources["machine_count"] != 8 || report.Resources["replaced_vm_count"] != 2 || report.ClockErrorBound.Count == 0 {
		t.Errorf("expected 9 faults, 8 machines, 2 replaced VMs and samples with a clock error bound:\n%s", content)
	}
	if output, err := runSimulator(append([]string{"check"}, names[1:]...)...); err == nil || !strings.Contains(output, `0 directories are from machine "machine-0"`) {
		t.Errorf("check without machine-0 returned %v, expected an error that names it:\n%s", err, output)
	}
}
