package workloads

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/internal/sim/node"
	"github.com/ovgate/ovgate/internal/sim/runner"
	"github.com/ovgate/ovgate/internal/sim/traffic"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// TestMain also runs the nodes and clients of runWithDefect. The name of the cluster's directory selects the defect.
func TestMain(m *testing.M) {
	if len(os.Args) > 2 {
		node.RunWithHooksIfRequested(defects[filepath.Base(os.Args[2])].hooks)
	}
	traffic.RunWorkerIfRequested()
	os.Exit(m.Run())
}

// rampUpWatcher is called for each line of progress in the ramp-up.
type rampUpWatcher func()

func (notify rampUpWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("] ramp-up")) {
		notify()
	}
	return len(line), nil
}

func runWithDefect(t *testing.T, name string) *checker.Report {
	definition, err := workload.Load("testdata/defects.yaml")
	if err != nil {
		t.Fatal(err)
	}
	directory := filepath.Join(t.TempDir(), name)
	progress := t.Output()
	var damage sync.WaitGroup
	defer damage.Wait()
	if damageCluster := defects[name].damageCluster; damageCluster != nil {
		progress = io.MultiWriter(progress, rampUpWatcher(sync.OnceFunc(func() {
			damage.Go(func() {
				c, err := cluster.Open(directory)
				if err == nil {
					err = damageCluster(t.Context(), c)
				}
				if err != nil {
					t.Error(err)
				}
			})
		})))
	}
	report, err := runner.Run(t.Context(), definition, runner.Options{Directory: directory, Progress: progress, FinalWait: 3 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestRunnerPassesWithoutDefect(t *testing.T) {
	if report := runWithDefect(t, "no_defect"); !report.Passed() {
		t.Errorf("violations are %q, expected none; examples: %q", report.Violations, report.Examples)
	}
}

func TestRunnerFailsEachDefect(t *testing.T) {
	for name, injected := range defects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runWithDefect(t, name)
			for _, pattern := range injected.expectedViolations {
				if report.Passed() || !slices.ContainsFunc(report.Violations, regexp.MustCompile(pattern).MatchString) {
					t.Errorf("result is %s with the violations %q, expected one that matches %q", report.Result, report.Violations, pattern)
				}
			}
			// The gateways describe a session before and after the final wait.
			isExplained := func(example string) bool { return strings.Count(example, "; the gateway at ") == 2 }
			if examples := report.Examples["incomplete_hung"]; name == "hang_until_the_end" && !slices.ContainsFunc(examples, isExplained) {
				t.Errorf("the incomplete sessions are %v with the examples %q, expected a hung one with two views of its gateway", report.IncompleteSessions, examples)
			}
		})
	}
}
