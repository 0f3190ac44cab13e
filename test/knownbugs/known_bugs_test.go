// Package knownbugs shows the open bugs of docs/known-issues.md. Each case is expected to fail.
//
// A script exits with 1 and a last line "BUG: symptom" if its bug shows, with 0 if not, and with 2 if
// its setup fails. CONTROL=1 leaves the trigger out. A race is repeated until it shows, within a bound.
// A rare one shows in too few runs for that, so it runs once and may pass.
// The fix of a bug replaces its script with a Go test.
package knownbugs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	coresPerCase   = 2
	scriptTimeout  = 10 * time.Minute
	cleanupTimeout = 30 * time.Second
	// maxRaceAttempts bounds the runs of a script whose trigger can miss.
	maxRaceAttempts = 6
)

type knownBug struct {
	// command is a script, after any environment variables.
	command []string
	isRace  bool
	isRare  bool
	symptom *regexp.Regexp
}

func TestKnownBugsStillShow(t *testing.T) {
	testenv.RequireRoot(t)
	for _, program := range []string{"jq", "libvirtd", "nft", "python3", "qemu-system-x86_64", "socat", "strace"} {
		testenv.RequireProgram(t, program)
	}
	freeCores := partitionCores(t)
	var cases sync.WaitGroup
	for _, bug := range loadKnownBugs(t) {
		cores := <-freeCores
		cases.Go(func() {
			defer func() { freeCores <- cores }()
			t.Run(strings.ReplaceAll(strings.Join(bug.command, ","), "/", ":"), func(t *testing.T) {
				status, output := bug.repeatRace(t, func() (int, string) { return runScript(t, bug.command, cores) })
				if err := bug.checkResult(status, output); err != nil {
					t.Fatalf("%v:\n%s", err, output)
				}
				t.Log(getLastLine(output))
			})
		})
	}
	cases.Wait()
}

func TestOnlyTheSymptomIsExpected(t *testing.T) {
	for _, test := range []struct {
		status             int
		output             string
		isRare, isAccepted bool
	}{
		{1, "step\nBUG: it hangs\n", false, true},
		{1, "BUG: it crashes", true, false},
		{1, "Traceback: it hangs", true, false},
		{2, "BUG: it hangs", true, false},
		{0, "OK", false, false},
		{0, "OK", true, true},
	} {
		bug := knownBug{isRare: test.isRare, symptom: regexp.MustCompile("hangs")}
		if err := bug.checkResult(test.status, test.output); (err == nil) != test.isAccepted {
			t.Errorf("checkResult returned %v for %+v", err, test)
		}
	}
}

func TestOnlyARaceIsRepeated(t *testing.T) {
	for _, test := range []struct {
		isRace   bool
		statuses []int
	}{
		{false, []int{0}},
		{false, []int{2}},
		{true, []int{0, 2, 1}},
		{true, make([]int, maxRaceAttempts)},
	} {
		runCount := 0
		status, _ := knownBug{isRace: test.isRace}.repeatRace(t, func() (int, string) {
			runCount++
			return test.statuses[runCount-1], ""
		})
		if runCount != len(test.statuses) || status != test.statuses[runCount-1] {
			t.Errorf("repeatRace returned status %d after %d runs for %+v", status, runCount, test)
		}
	}
}

// repeatRace returns the last result of run, which it repeats for a race until the script reports a bug.
func (bug knownBug) repeatRace(t *testing.T, run func() (int, string)) (status int, output string) {
	for attempt := 1; ; attempt++ {
		if status, output = run(); status == 1 || !bug.isRace || attempt == maxRaceAttempts {
			return status, output
		}
		t.Logf("attempt %d ended with status %d: %s", attempt, status, getLastLine(output))
	}
}

func (bug knownBug) checkResult(status int, output string) error {
	symptom, hasBug := strings.CutPrefix(getLastLine(output), "BUG: ")
	switch {
	case status == 0 && bug.isRare:
	case status == 0:
		return fmt.Errorf("%v passed; if its bug is fixed, replace it with a test and update the known issues", bug.command)
	case status != 1 || !hasBug || !bug.symptom.MatchString(symptom):
		return fmt.Errorf("exit status is %d, expected 1 with the symptom %q", status, bug.symptom)
	}
	return nil
}

func getLastLine(output string) string {
	output = strings.TrimRight(output, "\n")
	return output[strings.LastIndex(output, "\n")+1:]
}

func loadKnownBugs(t *testing.T) (bugs []knownBug) {
	content, err := os.ReadFile("testdata/cases.tsv")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if len(fields) != 3 {
			t.Fatalf("line %q has %d fields, expected 3", line, len(fields))
		}
		bugs = append(bugs, knownBug{strings.Fields(fields[0]), fields[1] == "race", fields[1] == "rare", regexp.MustCompile(fields[2])})
	}
	return bugs
}

// partitionCores returns disjoint CPU lists for taskset, so that a script's load delays no other script.
func partitionCores(t *testing.T) chan string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	lists := make(chan string, len(cores))
	for group := range slices.Chunk(cores, coresPerCase) {
		lists <- strings.Join(group, ",")
	}
	return lists
}

func runScript(t *testing.T, words []string, cores string) (status int, output string) {
	root, binaryDirectory := harness.GetRepositoryRoot(t), filepath.Dir(harness.GetBinary(t, "ovgate"))
	// A pipe would stay open for as long as any process that the script has left behind.
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	variables, script := words[:len(words)-1], words[len(words)-1]
	command := exec.CommandContext(ctx, "taskset", "-c", cores, filepath.Join(root, "test/knownbugs/testdata", script))
	command.Dir, command.Stdout, command.Stderr = root, logFile, logFile
	command.Env = slices.Concat(os.Environ(), variables, []string{"BINARY_DIRECTORY=" + binaryDirectory, "PYTHONDONTWRITEBYTECODE=1"})
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGINT) }, cleanupTimeout
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(logFile.Name())
	if err != nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), string(content)
}
