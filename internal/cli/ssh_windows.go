package cli

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
)

// runSSH returns the exit status of ssh, which gets Ctrl-C from the console itself.
func (app *application) runSSH(arguments []string) error {
	ssh := exec.Command("ssh", arguments...)
	ssh.Stdin, ssh.Stdout, ssh.Stderr = app.In, app.Out, app.Err
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, listTerminationSignals()...)
	defer signal.Stop(signals)
	if err := ssh.Start(); err != nil {
		return newFailure(codeLocal, stepInstallSSH, "%v", err)
	}
	err := ssh.Wait()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exitStatus(exit.ExitCode() & 0xff)
	}
	return err
}

// detachFromTerminal does nothing, because the OpenSSH of Windows never continues in the background.
func detachFromTerminal(chan<- os.Signal) {}

// discardStderr does nothing, for the same reason.
func discardStderr() {}
