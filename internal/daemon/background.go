package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
)

// failurePrefix begins the report of ReportFailure.
const failurePrefix = "failed: "

// Background runs the present command again as a detached process, and waits for that one's report. An
// intermediate process starts it and exits, so that it becomes a child of the init system. Only then does
// systemd wait for a main process after SIGTERM, instead of killing it.
type Background struct {
	IsRequested bool
	// reportDescriptor is zero in the first of the three processes.
	reportDescriptor int
}

// AddFlags defines --background.
func (background *Background) AddFlags(flags *pflag.FlagSet, usage string) {
	flags.BoolVar(&background.IsRequested, "background", false, usage)
	flags.IntVar(&background.reportDescriptor, "report-descriptor", 0, "set by --background")
	flags.Lookup("report-descriptor").Hidden = true
}

// Start copies the report to output. The detached process shares stderr, where it explains a failure.
func (background *Background) Start(output io.Writer) error {
	if background.reportDescriptor != 0 {
		command := newOwnCommand("--background=false", os.NewFile(uintptr(background.reportDescriptor), "report"))
		command.Stdin = os.Stdin
		return command.Start()
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("create the pipe for the background process: %w", err)
	}
	defer reader.Close()
	command := newOwnCommand("--report-descriptor=3", writer)
	// Run closes the pipe after the intermediate process's exit, which ends WaitUntilDetached.
	if _, err = command.StdinPipe(); err == nil {
		err = command.Run()
	}
	if writer.Close(); err != nil {
		return fmt.Errorf("start the background process: %w", err)
	}
	report, _ := io.ReadAll(reader)
	if len(report) == 0 {
		return errors.New("the background process has ended early")
	}
	if message, isFailure := strings.CutPrefix(string(report), failurePrefix); isFailure {
		return errors.New(strings.TrimSpace(message))
	}
	_, _ = output.Write(report) // The process has taken over nevertheless.
	return nil
}

// newOwnCommand returns the present command with a further flag, and with report as descriptor 3.
func newOwnCommand(flag string, report *os.File) *exec.Cmd {
	program, err := os.Executable()
	return &exec.Cmd{
		Path: program, Err: err, Args: append(os.Args[:len(os.Args):len(os.Args)], flag),
		Stderr: os.Stderr, ExtraFiles: []*os.File{report}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
}

// WaitUntilDetached returns once the intermediate process has exited, if there is one.
func (background *Background) WaitUntilDetached() {
	if background.reportDescriptor != 0 {
		_, _ = io.Copy(io.Discard, os.Stdin)
	}
}

// ReportSuccess ends the Start that has created this process, if one has.
func (background *Background) ReportSuccess(line string) { background.sendReport(line) }

// ReportFailure makes that Start return err while this process still runs.
func (background *Background) ReportFailure(err error) {
	background.sendReport(failurePrefix + err.Error())
}

func (background *Background) sendReport(line string) {
	if background.reportDescriptor != 0 {
		pipe := os.NewFile(uintptr(background.reportDescriptor), "report")
		_, _ = fmt.Fprintln(pipe, line) // The first process may have been interrupted.
		pipe.Close()
	}
}
