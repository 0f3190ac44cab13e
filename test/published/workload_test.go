package published

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// TestEveryFault runs every-fault.yaml with all sessions but SSH's through published services.
func TestEveryFault(t *testing.T) {
	testenv.RequireRoot(t)
	original, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(t), "workloads", "every-fault.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "published.yaml")
	changed := strings.NewReplacer("ingress_type: load_balanced", "ingress_type: published", "ingress_type: port_forward", "ingress_type: published").Replace(string(original))
	if err := os.WriteFile(path, []byte(changed), 0o600); err != nil || changed == string(original) {
		t.Fatalf("write a workload with published sessions: %v", err)
	}
	summary, err := harness.Run(exec.CommandContext(t.Context(), harness.GetBinary(t, "ovgate-sim"), "run", path))
	if t.Log(summary); err != nil {
		t.Fatal(err)
	}
}
