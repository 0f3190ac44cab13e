package testenv

import (
	"os"
	"os/exec"
	"testing"
)

// namespaceVariable marks the process that EnterNetworkNamespace has started.
const namespaceVariable = "OVGATE_TEST_HAS_NETWORK_NAMESPACE"

// EnterNetworkNamespace runs the top-level test t again, in a process with a network namespace that has only
// the loopback device. It returns true in that process. With false, the caller returns, and t has that run's result.
func EnterNetworkNamespace(t *testing.T) bool {
	t.Helper()
	if os.Getenv(namespaceVariable) != "" {
		return true
	}
	RequireRoot(t)
	t.Parallel()
	command := exec.CommandContext(t.Context(), RequireProgram(t, "unshare"), "--net", "sh", "-ec", `ip link set lo up; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("the test failed in its network namespace: %v\n%s", err, output)
	}
	return false
}
