// Package workloads runs the workload files that fit on two cores.
package workloads

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func requirePass(t *testing.T, name string) {
	reportPath := filepath.Join(t.TempDir(), "report.json")
	summary, runErr := harness.Run(exec.CommandContext(t.Context(), harness.GetBinary(t, "ovgate-sim"),
		"run", filepath.Join(harness.GetRepositoryRoot(t), "workloads", name), "--report", reportPath))
	t.Log(summary)
	var report struct {
		Result     string              `json:"result"`
		Violations []string            `json:"violations"`
		Examples   map[string][]string `json:"examples"`
	}
	content, err := os.ReadFile(reportPath)
	if err == nil {
		err = json.Unmarshal(content, &report)
	}
	if runErr != nil || err != nil || report.Result != "pass" {
		t.Fatalf("result is %q, expected \"pass\"\nviolations: %q\nexamples: %q\nreport error: %v\nrun error: %v", report.Result, report.Violations, report.Examples, err, runErr)
	}
}

func TestSmoke(t *testing.T) { requirePass(t, "smoke.yaml") }

func TestEveryFault(t *testing.T) {
	testenv.RequireRoot(t)
	requirePass(t, "every-fault.yaml")
}

func TestMobility(t *testing.T) { requirePass(t, "mobility.yaml") }
