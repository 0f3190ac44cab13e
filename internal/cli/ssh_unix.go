//go:build unix

package cli

import (
	"errors"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// runSSH replaces this process with ssh, so that no other process holds its standard streams or takes its signals.
func (*application) runSSH(arguments []string) error {
	path, err := exec.LookPath("ssh")
	if err == nil {
		err = syscall.Exec(path, append([]string{"ssh"}, arguments...), os.Environ())
	}
	return newFailure(codeLocal, stepInstallSSH, "%v", err)
}

// detachFromTerminal ends the terminal's signals to this process. It sends SIGHUP to signals once stdin has
// no writer, because an ssh that dies of a signal does not pass it on.
func detachFromTerminal(signals chan<- os.Signal) {
	_, _ = unix.Setsid() // It fails for the leader of a process group, which is not in the job of ssh.
	go func() {
		stdin := []unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLHUP}}
		for stdin[0].Revents == 0 {
			if _, err := unix.Poll(stdin, -1); err != nil && !errors.Is(err, unix.EINTR) {
				return
			}
		}
		if stdin[0].Revents&unix.POLLHUP != 0 {
			signals <- syscall.SIGHUP
		}
	}()
}

// discardStderr replaces stderr with the null device. A failure leaves it as it is.
func discardStderr() {
	if null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0); err == nil {
		_ = errors.Join(unix.Dup2(int(null.Fd()), unix.Stderr), null.Close())
	}
}
