package relay

import (
	"errors"
	"io"
	"syscall"
)

// Winsock's SO_OOBINLINE, SO_ERROR and WSAEADDRINUSE.
const (
	socketOptionOOBInline = 0x100
	socketOptionError     = 0x1007
	errAddressInUse       = syscall.Errno(10048)
)

// getDescriptorLimit returns the fixed limit of a process's handles.
func getDescriptorLimit() int { return 1 << 24 }

// inlineUrgentData keeps a byte that the peer sends with MSG_OOB in the stream, where a read would skip it.
func inlineUrgentData(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(syscall.Handle(descriptor), syscall.SOL_SOCKET, socketOptionOOBInline, 1)
	})
	return errors.Join(err, optionErr)
}

// takeSocketError returns and clears the socket's pending error.
func takeSocketError(raw syscall.RawConn) (syscall.Errno, error) {
	var value int
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		value, optionErr = syscall.GetsockoptInt(syscall.Handle(descriptor), syscall.SOL_SOCKET, socketOptionError)
	})
	return syscall.Errno(value), errors.Join(err, optionErr)
}

// isConnected returns true, since Winsock reports a reset to every read, and never as EOF.
func isConnected(syscall.RawConn) bool { return true }

// newStandardEnd returns the local end of a session on the standard streams.
func newStandardEnd(stdin io.Reader, stdout io.WriteCloser, _ resetPolicy) (localEnd, error) {
	return localEnd{reader: stdin, writer: stdout, closeWrite: stdout.Close}, nil
}
