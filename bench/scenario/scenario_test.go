package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ovgate/ovgate/bench/load"
	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// TestMain also runs the guests and recorders of a scenario.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) == 3 && os.Args[1] == testbed.GuestCommand:
		err = load.ServeGuest(os.Args[2], os.Stdout)
	case len(os.Args) == 2 && os.Args[1] == testbed.RecorderCommand:
		err = load.RunRecorder(os.Stdin, os.Stdout)
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// The underlay's delay is a known lower bound of the stall, and the blackout must not be part of it.
func TestRunMeasuresAnInjectedDelay(t *testing.T) {
	testenv.RequireRoot(t)
	for _, program := range []string{"ip", "nsenter", "sysctl", "taskset"} {
		testenv.RequireProgram(t, program)
	}
	const duration, blackout = 4 * time.Second, 3 * time.Second
	scenario := newScenario("test", newLoad(load.KindFeed, load.FeedPort, 4, 8, duration))
	scenario.vms[0].congestionControl = "reno"
	scenario.loads[sameVMShells] = newShells(duration)
	scenario.loads[otherDials] = newLoad(load.KindRequest, load.SSHPort, 0, 2, time.Second)
	scenario.events = []event{newEvent(0, injectFault("network", "--delay=100ms"), migrateVM(mainVM, 1, blackout))}
	scenario.computeFigures = func(observed *observation) []Figure {
		return []Figure{
			newPercentile("feed", observed.measureStalls(mainLoad, mainVM), 50),
			newPercentile("echo", observed.measureStalls(sameVMShells, mainVM), 50),
			observed.countFailedDials(otherDials),
		}
	}
	cpus, err := testbed.GetAllowedCPUs()
	if err != nil {
		t.Fatal(err)
	}
	result, err := scenario.Run(t.Context(), Config{
		BinaryDirectory: filepath.Dir(harness.GetBinary(t, "ovgate-sim")), ParentDirectory: t.TempDir(), CPUs: cpus, GatewayCount: 2,
	})
	if err != nil {
		t.Fatal(err)
	}
	for index, minimumMs := range []float64{100, 200} {
		if figure := result.Figures[index]; figure.Value < minimumMs || !figure.Meets(new(convertToMilliseconds(blackout))) {
			t.Errorf("%s is %v ms, expected %v ms to %s", figure.Name, figure.Value, minimumMs, blackout)
		}
	}
	expectEqual(t, "count of failed dials to a closed port", result.Figures[2].Value, 2)
	expectEqual(t, "missing_messages", result.Figures[3].Value, 0)
}
