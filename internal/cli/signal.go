package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// listTerminationSignals omits an ignored SIGINT. A script starts its background jobs so, since Ctrl-C is meant for its foreground job.
func listTerminationSignals() []os.Signal {
	if signal.Ignored(os.Interrupt) {
		return []os.Signal{syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM}
}

// raiseSignal ends the process by a signal that it has caught, since a shell stops a script only then.
// It returns the equivalent exit status where that has no effect.
func raiseSignal(number syscall.Signal) error {
	signal.Reset(number)
	removeSignalHandlers(number)
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Signal(number) // Windows cannot send it.
	}
	return exitStatus(128 + int(number))
}
