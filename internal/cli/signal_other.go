//go:build !linux

package cli

import "syscall"

// removeSignalHandlers leaves the end of the process to the Go runtime's handler.
func removeSignalHandlers(...syscall.Signal) {}
