//go:build !linux

package cli

import (
	"syscall"
	"time"
)

// signalHandlerDelay is the time that the runtime's handler gets to end the process before an EOF of stdin is relayed.
const signalHandlerDelay = 100 * time.Millisecond

// removeSignalHandlers leaves the end of the process to the Go runtime's handler.
func removeSignalHandlers(...syscall.Signal) {}
