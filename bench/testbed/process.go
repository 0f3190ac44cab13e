package testbed

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// outputTimeout covers the opening of the largest number of sessions, and the longest recording.
	outputTimeout = 3 * time.Minute
	logTailBytes  = 1000
)

// resources owns the processes and namespaces of a Deployment or a Cluster.
type resources struct {
	// Directory holds the logs.
	Directory string

	mutex    sync.Mutex
	cleanups []func() error
}

func (owner *resources) addCleanup(cleanup func() error) {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	owner.cleanups = append(owner.cleanups, cleanup)
}

// Close ends all processes and removes the namespaces. It keeps the directory, and may be repeated.
func (owner *resources) Close() (err error) {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	for _, cleanup := range slices.Backward(owner.cleanups) {
		err = errors.Join(err, cleanup())
	}
	owner.cleanups = nil
	return err
}

// Process is a child that ends at the latest with its Deployment or Cluster.
type Process struct {
	Input   io.Writer
	command *exec.Cmd
	pipe    *os.File
	output  *bufio.Reader
	logPath string
	exited  chan struct{}
}

// newCommand returns a command that ends with this process, and not at the terminal's SIGINT.
func newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command
}

func runCommand(arguments ...string) error {
	_, err := readCommandOutput(arguments...)
	return err
}

func readCommandOutput(arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := newCommand(arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(standardError.Bytes()))
	}
	return bytes.TrimSpace(output), nil
}

func pinArguments(cpus CPUSet, arguments []string) []string {
	return append([]string{"taskset", "--cpu-list", cpus.String()}, arguments...)
}

// startProcess sends the standard error of command to a log file named after label.
func (owner *resources) startProcess(label string, command *exec.Cmd, start func(*exec.Cmd) error) (*Process, error) {
	log, err := os.CreateTemp(owner.Directory, label+"-*.log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	process := &Process{command: command, pipe: reader, output: bufio.NewReader(reader), logPath: log.Name(), exited: make(chan struct{})}
	command.Stdout, command.Stderr = writer, log
	if process.Input, err = command.StdinPipe(); err == nil {
		err = start(command)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", label, err), reader.Close())
	}
	go func() {
		defer close(process.exited)
		_ = command.Wait() // Wait reports it.
	}()
	owner.addCleanup(func() error { process.Stop(); return nil })
	return process, nil
}

// ReadLine returns the next line of the standard output.
func (process *Process) ReadLine() ([]byte, error) {
	_ = process.pipe.SetReadDeadline(time.Now().Add(outputTimeout))
	line, err := process.output.ReadBytes('\n')
	if err != nil {
		return nil, process.explainError(err)
	}
	return bytes.TrimSpace(line), nil
}

// Wait returns when the process has exited, with an error unless it succeeded.
func (process *Process) Wait() error {
	<-process.exited
	if state := process.command.ProcessState; !state.Success() {
		return process.explainError(errors.New(state.String()))
	}
	return nil
}

// Stop kills the process and its children. It may be repeated.
func (process *Process) Stop() {
	select {
	case <-process.exited:
	default:
		_ = syscall.Kill(-process.command.Process.Pid, syscall.SIGKILL)
		<-process.exited
	}
	process.pipe.Close()
}

func (process *Process) explainError(err error) error {
	log, _ := os.ReadFile(process.logPath)
	return fmt.Errorf("%w; the end of %s: %s", err, process.logPath, bytes.TrimSpace(log[max(0, len(log)-logTailBytes):]))
}
