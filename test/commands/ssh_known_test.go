package commands_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

func TestKnownBugSSHSharesAConnectionAcrossTenants(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	server, sockets := cluster.StartSSHServer("Box"), createSocketDirectory(t)
	// The other tenant has no VM, so only a connection of the first can run a command.
	cluster.RunOvgate("tenant", "create", "staging")
	sshPath, err := exec.LookPath("ssh")
	check(t, err)
	program, err := os.ReadFile(sshPath)
	check(t, err)
	renamedPath := filepath.Join(t.TempDir(), "remote-shell")
	check(t, os.WriteFile(renamedPath, program, 0o700))
	for name, test := range map[string]struct{ path, target string }{
		"no-ssh-host": {sshPath, "Box"},
		"other-name":  {renamedPath, "--ssh-host %n"},
	} {
		newCommand := func(tenant string, arguments ...string) *exec.Cmd {
			proxy := fmt.Sprintf("-oProxyCommand=%s connect --tenant %s %s %%p", harness.GetBinary(t, "ovgate"), tenant, test.target)
			return cluster.NewCommand("env", append([]string{test.path, "-F", server.ClientConfigFile, proxy,
				"-oControlMaster=auto", "-oControlPersist=10m", "-S", filepath.Join(sockets, name), server.HostName}, arguments...)...)
		}
		first := runProgram(t, newCommand("demo", "echo $SSH_CONNECTION"))
		if second, err := harness.Run(newCommand("staging", "echo $SSH_CONNECTION")); err != nil || second != first {
			t.Errorf("%s: the other tenant's command got %q with error %v, expected the connection %q; if the bug is fixed, update the known issues", name, second, err, first)
		}
		_ = newCommand("demo", "-O", "exit").Run() // It fails if there is no master.
	}
}
