// Package harness runs a simulated cluster for end-to-end tests. It uses only the documented
// commands, and imports nothing from internal/.
package harness

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	// commandTimeout bounds each command that a test waits for.
	commandTimeout   = 3 * time.Minute
	pollInterval     = 50 * time.Millisecond
	logTailLineCount = 40
)

// crashPattern matches the Go runtime's reports in a node's log.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// Cluster is a running cluster with tenant "demo" and overlay "default". Methods without an error
// result fail the test, so only the test's own goroutine may call them.
type Cluster struct {
	// Directory is the state directory.
	Directory string
	// ConfigFile is the operator's client configuration.
	ConfigFile string

	t testing.TB
}

// Start runs `ovgate-sim up` with the given flags. The cluster ends with the test or its process.
// The test fails if a node crashes, and a failed test prints the end of each node's log.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartWithSimulator(t, GetBinary(t, "ovgate-sim"), flags...)
}

// StartWithSimulator is Start with the nodes of another ovgate-sim. Later commands use the current one.
func StartWithSimulator(t testing.TB, simulator string, flags ...string) *Cluster {
	t.Helper()
	directory := t.TempDir()
	c := &Cluster{Directory: directory, ConfigFile: filepath.Join(directory, "admin.yaml"), t: t}
	t.Cleanup(c.checkLogs)
	up := c.NewCommand(simulator, slices.Concat([]string{"--dir", directory, "up"}, flags)...)
	// A killed `up` would leave its nodes to end in the background, during the directory's removal.
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	up.WaitDelay = commandTimeout
	StartProcess(t, up)
	return c
}

// WithTest returns the same cluster for a subtest: failures go to t, and commands end with it.
func (c *Cluster) WithTest(t testing.TB) *Cluster {
	view := *c
	view.t = t
	return &view
}

// StartProcess starts command, which must end with the test's context, and returns its first line
// of output. The process is killed if the test binary dies.
func StartProcess(t testing.TB, command *exec.Cmd) (firstLine string) {
	t.Helper()
	output, outputWriter := io.Pipe()
	var errorOutput bytes.Buffer
	command.Stdout, command.Stderr = outputWriter, &errorOutput
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	exited := make(chan struct{})
	go func() {
		// The parent-death signal is tied to the thread that starts the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(exited)
		outputWriter.CloseWithError(command.Run())
	}()
	t.Cleanup(func() {
		<-exited
		if t.Failed() && errorOutput.Len() > 0 {
			t.Logf("stderr of %s:\n%s", command, getLastLines(errorOutput.String()))
		}
	})
	firstLine, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatalf("read the first line of %s: %v", command, err)
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return strings.TrimSuffix(firstLine, "\n")
}

func (c *Cluster) checkLogs() {
	paths, _ := filepath.Glob(filepath.Join(c.Directory, "logs", "*.log"))
	logs := map[string]string{}
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		logs[path] = string(content)
		if location := crashPattern.FindIndex(content); location != nil {
			report := content[location[0]:]
			c.t.Errorf("%s reports a crash:\n%s", filepath.Base(path), report[:min(len(report), 8192)])
		}
	}
	for _, path := range paths {
		if c.t.Failed() && logs[path] != "" {
			c.t.Logf("end of %s:\n%s", filepath.Base(path), getLastLines(logs[path]))
		}
	}
}

func getLastLines(text string) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(len(lines)-logTailLineCount, 0):], "\n")
}

// NewSimCommand returns an ovgate-sim command for this cluster. It is killed when the test ends.
func (c *Cluster) NewSimCommand(arguments ...string) *exec.Cmd {
	return c.NewCommand(GetBinary(c.t, "ovgate-sim"), append([]string{"--dir", c.Directory}, arguments...)...)
}

// NewOvgateCommand returns an ovgate command with the operator's configuration.
func (c *Cluster) NewOvgateCommand(arguments ...string) *exec.Cmd {
	return c.NewCommand(GetBinary(c.t, "ovgate"), arguments...)
}

// NewCommand returns a command with OVGATE_CONFIG set. It is killed when the test ends.
func (c *Cluster) NewCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), program, arguments...)
	command.Env = append(os.Environ(), "OVGATE_CONFIG="+c.ConfigFile, "OVGATE_TOKEN=")
	// On two busy CPUs, collecting the end of a large output can take over a second.
	command.WaitDelay = 5 * time.Second
	return command
}

// Run runs command and returns its standard output. The error includes its standard error.
// Any goroutine may call it.
func Run(command *exec.Cmd) (string, error) {
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	err := command.Start()
	if err == nil {
		timer := time.AfterFunc(commandTimeout, func() { _ = command.Process.Kill() })
		if err = command.Wait(); !timer.Stop() {
			err = errors.Join(err, context.DeadlineExceeded)
		}
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", command, err, strings.TrimSpace(errorOutput.String()))
	}
	return output.String(), err
}

func (c *Cluster) requireSuccess(command *exec.Cmd) string {
	c.t.Helper()
	output, err := Run(command)
	if err != nil {
		c.t.Fatal(err)
	}
	return output
}

// RunSim runs an ovgate-sim command that must succeed, and returns its output.
func (c *Cluster) RunSim(arguments ...string) string {
	c.t.Helper()
	return c.requireSuccess(c.NewSimCommand(arguments...))
}

// RunOvgate runs an ovgate command that must succeed, and returns its output.
func (c *Cluster) RunOvgate(arguments ...string) string {
	c.t.Helper()
	return c.requireSuccess(c.NewOvgateCommand(arguments...))
}

// DecodeRows parses the output of a listing with --output json.
func DecodeRows[Row any](t testing.TB, output string) []Row {
	t.Helper()
	var rows []Row
	if err := json.Unmarshal([]byte(output), &rows); err != nil {
		t.Fatalf("parse listing %q: %v", output, err)
	}
	return rows
}

// WaitUntil repeats check until it returns nil, and fails the test with its last error after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", timeout, err)
		}
	}
}
