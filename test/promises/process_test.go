package promises

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

// guestProgramVariable is set in the process of one test, and names the guest program that its parent has built.
const guestProgramVariable = "OVGATE_TEST_GUEST_PROGRAM"

// violationPattern matches each failure of checker.report, up to the start of its first violation.
var violationPattern = regexp.MustCompile(`\d+ violations of ".*\n.{0,1000}(\n.*ca_state:.*){0,3}|the history has no case of .*`)

// runInOwnProcess runs the test again in a new process, beside other tests, and returns true in that copy.
//
// The recorder's own delays count as stalls. The race detector stops a whole process whenever it resets
// its shadow memory, and both the frequency and the length of those stops grow with the process's load.
// And Linux divides CPU time among sessions first. Each node leads one, so the recorder does too. It would
// otherwise share one node's weight with the other recorders, the other test packages and the compiler.
func runInOwnProcess(t *testing.T) (isOwnProcess bool) {
	t.Helper()
	return runInProgram(t, os.Executable)
}

// runInProgram is runInOwnProcess with the build of this package that getProgram returns.
func runInProgram(t *testing.T, getProgram func() (string, error)) (isOwnProcess bool) {
	t.Helper()
	requirePrivileges(t)
	if os.Getenv(guestProgramVariable) != "" {
		return true
	}
	allowParallelRun(t)
	guestProgram, err := getGuestProgram()
	if err != nil {
		t.Fatal(err)
	}
	program, err := getProgram()
	if err != nil {
		t.Fatal(err)
	}
	arguments := []string{"-test.run=^" + t.Name() + "$", "-test.v"}
	flag.Visit(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") {
			arguments = append(arguments, "-"+option.Name+"="+option.Value.String())
		}
	})
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), guestProgramVariable+"="+guestProgram, "OVGATE_TEST_BIN="+filepath.Dir(harness.GetBinary(t, "ovgate")))
	// The parent-death signal is tied to the thread that starts the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	output, err := command.CombinedOutput()
	if t.Logf("%s", output); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		// A truncated log may keep only the end, which the nodes' logs would otherwise fill.
		t.Fatalf("the test's process reported no pass, and ended with error %v\n%s", err, strings.Join(violationPattern.FindAllString(string(output), -1), "\n"))
	}
	return false
}
