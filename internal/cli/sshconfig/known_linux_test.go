package sshconfig

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

func TestKnownBugMatchExecBelowTheBlocksFailsEveryVM(t *testing.T) {
	t.Parallel()
	for line, expectsRefusal := range map[string]bool{"Match exec false": true, "Match exec false originalhost *,!*.ovgate": false} {
		path := writeBlocks(t, t.TempDir(), "")
		content, _ := os.ReadFile(path)
		writeFile(t, path, string(content)+line+"\nProxyCommand staging-proxy\n")
		if err := CheckProxies("/home/missing", path, "web.ovgate"); (err != nil) != expectsRefusal {
			t.Errorf("with %q, the check returned %v, expected a refusal: %t; if the bug is fixed, update the known issues", line, err, expectsRefusal)
		}
	}
}

// The test's program runs again as the client, which starts it a third time as the proxy.
func TestKnownBugProxysMessageMissesAStderrThatIsASocket(t *testing.T) {
	const roleVariable, message = "SSHCONFIG_TEST_ROLE", "the session was reset\n"
	runRole := func(role string, stderr io.Writer) {
		executable, err := os.Executable()
		if err == nil {
			command := exec.CommandContext(t.Context(), executable, "-test.run=^"+t.Name()+"$")
			command.Args[0], command.Env, command.Stderr = role, append(os.Environ(), roleVariable+"="+role, "GORACE=atexit_sleep_ms=0"), stderr
			err = command.Run()
		}
		if err != nil {
			t.Fatalf("run the role %s: %v", role, err)
		}
	}
	switch os.Getenv(roleVariable) {
	case "ssh":
		runRole("proxy", nil)
		return
	case "proxy":
		client, _ := FindClient()
		client.WriteStderr([]byte(message))
		return
	}
	var piped strings.Builder
	if runRole("ssh", &piped); !strings.Contains(piped.String(), message) {
		t.Fatalf("a pipe has got %q, expected %q", piped.String(), message)
	}
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	runRole("ssh", writer)
	writer.Close()
	if received, err := io.ReadAll(reader); err != nil || strings.Contains(string(received), message) {
		t.Errorf("a socket has got %q with error %v, expected no message; if the bug is fixed, update the known issues", received, err)
	}
}
