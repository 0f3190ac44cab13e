package cli

import (
	"errors"
	"syscall"
)

// socketOptionOOBInline is Winsock's SO_OOBINLINE.
const socketOptionOOBInline = 0x100

// inlineUrgentData keeps a byte that the peer sends with MSG_OOB in the stream, where a read would skip it.
func inlineUrgentData(raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(syscall.Handle(descriptor), syscall.SOL_SOCKET, socketOptionOOBInline, 1)
	})
	return errors.Join(err, optionErr)
}

// newStandardEnd returns the local end of a session on the standard streams.
func newStandardEnd(streams Streams) (localEnd, error) {
	return localEnd{reader: streams.In, writer: streams.Out, closeWrite: streams.Out.Close}, nil
}
