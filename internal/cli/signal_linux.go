package cli

import (
	"os"
	"os/signal"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelSignalSetSize is the size of the kernel's sigset_t in bytes.
const kernelSignalSetSize = 8

// signalHandlerDelay is 0, because no handler runs after removeSignalHandlers.
const signalHandlerDelay = 0

// removeSignalHandlers lets the kernel end the process at each of signals that is not ignored. The Go
// runtime's handler, which signal.Reset keeps, ends it too, but other threads continue until then.
func removeSignalHandlers(signals ...syscall.Signal) {
	if os.Getpid() == 1 {
		return // The kernel drops a signal with the default action for the first process of a PID namespace.
	}
	var defaultAction [4]uint64 // A struct sigaction with SIG_DFL.
	for _, number := range signals {
		if !signal.Ignored(number) {
			// A failure leaves the runtime's handler.
			_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, kernelSignalSetSize, 0, 0)
		}
	}
}
