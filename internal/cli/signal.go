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
