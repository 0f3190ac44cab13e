package commands_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestSSHProxyRefusesSettingsThatItCannotRead(t *testing.T) {
	testenv.RequireProgram(t, harness.SSHDaemon)
	cluster := startLinuxVM(t)
	server, directory := cluster.StartSSHServer("Box"), t.TempDir()
	content, err := os.ReadFile(server.ClientConfigFile)
	check(t, err)
	runSSH := func(stdin string, arguments ...string) error {
		command := cluster.NewCommand("ssh", append(arguments, "true")...)
		command.Stdin = strings.NewReader(stdin)
		_, err := harness.Run(command)
		return err
	}
	expectFailure(t, runSSH(string(content), "-F", "/dev/stdin", server.HostName), "-F /dev/stdin cannot be checked")
	expectFailure(t, runSSH(string(content), server.HostName, "-TF/dev/stdin"), "-F /dev/stdin cannot be checked")
	check(t, runSSH(string(content), "-F", "/dev/stdin", "-S", "none", server.HostName))

	connect := fmt.Sprintf("%s connect --config %s --ssh-host Box", harness.GetBinary(t, "ovgate"), cluster.ConfigFile)
	for _, proxy := range []string{connect + " %p", "sh -c '" + connect + " %p; true'"} {
		option := "ProxyCommand=unshare --pid --fork --mount-proc " + proxy
		expectFailure(t, runSSH("", "-F", server.ClientConfigFile, "-o", option, server.HostName), "another PID namespace cannot be checked")
	}
	// The first wrapper keeps the outer /proc. Without its capabilities, the proxy cannot read ssh's executable, as if ssh were another user's.
	for _, wrapper := range []string{"unshare --pid --fork", "setpriv --bounding-set -all --inh-caps -all"} {
		option := fmt.Sprintf("ProxyCommand=%s sh -c '%s %%p; true'", wrapper, connect)
		expectFailure(t, runSSH("", "-F", server.ClientConfigFile, "-o", option, server.HostName), "another PID namespace cannot be checked")
	}

	// Below the namespace's first process, which it cannot read, the proxy knows only whether a readable ancestor has made its stdin.
	const firstProcess = `unshare --pid --fork --mount-proc sh -c '"$@"; true' sh`
	const container = firstProcess + " setpriv --reuid 65534 --inh-caps +dac_override --ambient-caps +dac_override"
	for _, proxy := range []string{connect + " %p", "sh -c '" + connect + " %p; true'"} {
		option := "ProxyCommand=" + container + " " + proxy
		expectFailure(t, runSSH("", "-F", server.ClientConfigFile, "-o", option, server.HostName), "another PID namespace cannot be checked")
	}
	dropCapabilities := "setpriv --bounding-set -all --inh-caps -all " + connect
	option := "ProxyCommand=" + firstProcess + " " + dropCapabilities + " %p"
	expectFailure(t, runSSH("", "-F", server.ClientConfigFile, "-o", option, server.HostName), "another PID namespace cannot be checked")
	banner, err := harness.Run(cluster.NewCommand("sh", "-c", fmt.Sprintf("%s sh -c 'echo | %s 22 2>&1; true'", container, connect)))
	if !strings.HasPrefix(banner, "SSH-2.0") {
		t.Errorf("a client inside the namespace got %q and %v, expected the server's identification", banner, err)
	}
	// This is a known bug: a client inside the namespace that is unreadable, as after its own setuid, is refused too.
	output, err := harness.Run(cluster.NewCommand("sh", "-c", fmt.Sprintf("%s sh -c 'echo | %s 22 2>&1'", firstProcess, dropCapabilities)))
	check(t, err)
	expectText(t, output, "another PID namespace cannot be checked")

	// The query finds a relative path in the client's directory.
	match := fmt.Sprintf("Match exec \"test $PWD = %s\"\n ControlMaster yes\n ControlPath %[1]s/master\nHost *\n", directory)
	check(t, os.WriteFile(filepath.Join(directory, "relative"), append([]byte(match), content...), 0o600))
	for _, change := range []string{"true", "cd /"} {
		command := cluster.NewCommand("ssh", "-F", "relative", "-o", fmt.Sprintf("ProxyCommand=sh -c '%s && %s %%p'", change, connect), server.HostName, "true")
		command.Dir = directory
		_, err = harness.Run(command)
		expectFailure(t, err, "would start a master connection")
	}

	// The proxy checks a client whose executable has another name.
	sshPath, err := exec.LookPath("ssh")
	check(t, err)
	check(t, exec.Command("cp", sshPath, filepath.Join(directory, "ssh.openssh")).Run())
	check(t, os.Symlink("ssh.openssh", filepath.Join(directory, "ssh")))
	_, err = harness.Run(cluster.NewCommand("env", filepath.Join(directory, "ssh"), "-F", server.ClientConfigFile, server.HostName, "true"))
	check(t, err)
	_, err = harness.Run(cluster.NewCommand("env", filepath.Join(directory, "ssh"), "-F", server.ClientConfigFile, "-M", "-S", filepath.Join(directory, "master"), server.HostName, "true"))
	expectFailure(t, err, "would start a master connection")

	// ssh and its proxy each evaluate the line, and so does a connect that takes itself for the proxy.
	for producer, expectedCount := range map[string]int{"": 2, "true|": 3} {
		path, log := filepath.Join(directory, "config"), filepath.Join(t.TempDir(), "evaluations")
		match := fmt.Sprintf("Match exec \"echo >> %s; test $(wc -l < %[1]s) -gt 5 || %s%s 22\"\n", log, producer, connect)
		check(t, os.WriteFile(path, append([]byte(match+"Host *\n"), content...), 0o600))
		check(t, runSSH("", "-F", path, server.HostName))
		if evaluations, _ := os.ReadFile(log); len(evaluations) != expectedCount {
			t.Errorf("%s was evaluated %d times, expected %d", match, len(evaluations), expectedCount)
		}
	}
}
