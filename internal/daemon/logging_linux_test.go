package daemon

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/util/logqueue"
	"github.com/ovgate/ovgate/test/testenv"
)

// roleVariable tells a child process of these tests what to do.
const roleVariable = "LOGGING_TEST_ROLE"

// runChild returns the output of the test's process in the given role.
func runChild(t *testing.T, role, runtimeDirectory string, attributes *syscall.SysProcAttr) (string, error) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.SysProcAttr = append(os.Environ(), roleVariable+"="+role, "RUNTIME_DIRECTORY="+runtimeDirectory), attributes
	output, err := command.CombinedOutput()
	return string(output), err
}

// runDaemon ends the process if that is a child of requireRecovery.
func runDaemon(t *testing.T) {
	role := os.Getenv(roleVariable)
	if role != "blocked" && role != "last" {
		return
	}
	if role == "blocked" {
		_, blocked := io.Pipe()
		queue := logqueue.New(blocked)
		getLogQueue = func() *logqueue.Writer { return queue }
	}
	config := &Config{Credentials: os.Getenv("LOGGING_TEST_CREDENTIALS")}
	if err := config.ConfigureLogging(); err != nil {
		t.Fatal(err)
	}
	config.StartLogSpool()
	_, _ = io.WriteString(GetLogQueue(), role+"\n")
	if role == "last" {
		FlushLog()
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

// requireRecovery kills two processes in turn behind a blocked log, and expects their records from the third.
func requireRecovery(t *testing.T, runtimeDirectory string) {
	t.Setenv("LOGGING_TEST_CREDENTIALS", t.TempDir())
	var output string
	for _, role := range []string{"blocked", "blocked", "last"} {
		output, _ = runChild(t, role, runtimeDirectory, nil) // The error is the signal.
	}
	if expected := "blocked\nblocked\nlast\n"; output != expected {
		t.Errorf("the last process logged %q, expected %q", output, expected)
	}
}

func TestSpoolUsesOneOfSeveralRuntimeDirectories(t *testing.T) {
	runDaemon(t)
	requireRecovery(t, strings.Join([]string{t.TempDir(), t.TempDir()}, ":"))
}

func TestRuntimeDirectoryNeedsSpaceForOnlyOneSpool(t *testing.T) {
	testenv.RequireRoot(t)
	runDaemon(t)
	if os.Getenv(roleVariable) == "" {
		if output, err := runChild(t, "mount", t.TempDir(), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}); err != nil {
			t.Fatalf("the test failed in its mount namespace: %v\n%s", err, output)
		}
		return
	}
	directory := os.Getenv("RUNTIME_DIRECTORY")
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=33m"); err != nil {
		t.Fatal(err)
	}
	requireRecovery(t, directory)
}
