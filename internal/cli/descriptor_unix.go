//go:build unix

package cli

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const errAddressInUse = unix.EADDRINUSE

// controlDescriptor calls operation with the descriptor of raw.
func controlDescriptor(raw syscall.RawConn, operation func(descriptor int) error) error {
	var operationErr error
	err := raw.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) })
	return errors.Join(err, operationErr)
}

// inlineUrgentData keeps a byte that the peer sends with MSG_OOB in the stream, where a read would skip it.
func inlineUrgentData(raw syscall.RawConn) error {
	return controlDescriptor(raw, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
	})
}

// takeSocketError returns and clears the socket's pending error.
func takeSocketError(raw syscall.RawConn) (pending syscall.Errno, err error) {
	err = controlDescriptor(raw, func(descriptor int) error {
		value, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
		pending = syscall.Errno(value)
		return err
	})
	return pending, err
}

func isConnected(raw syscall.RawConn) bool {
	err := controlDescriptor(raw, func(descriptor int) error {
		_, err := unix.Getpeername(descriptor)
		return err
	})
	return err == nil
}

// sharedFile is a standard stream, which another process can make non-blocking at any time.
type sharedFile struct {
	file *os.File
	raw  syscall.RawConn
	info os.FileInfo
}

func newSharedFile(file *os.File) (sharedFile, error) {
	raw, rawErr := file.SyscallConn()
	info, statErr := file.Stat()
	return sharedFile{file, raw, info}, errors.Join(rawErr, statErr)
}

func (shared sharedFile) waitUntilReady(events int16) error {
	return controlDescriptor(shared.raw, func(descriptor int) error {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, -1); !errors.Is(err, unix.EINTR) {
			return err
		}
		return nil
	})
}

func (shared sharedFile) Read(buffer []byte) (int, error) {
	for {
		if count, err := shared.file.Read(buffer); !errors.Is(err, unix.EAGAIN) {
			return count, err
		}
		if err := shared.waitUntilReady(unix.POLLIN); err != nil {
			return 0, err
		}
	}
}

func (shared sharedFile) Write(data []byte) (total int, _ error) {
	for {
		count, err := shared.file.Write(data[total:])
		total += count
		if !errors.Is(err, unix.EAGAIN) {
			return total, err
		}
		if err := shared.waitUntilReady(unix.POLLOUT); err != nil {
			return total, err
		}
	}
}

func (shared sharedFile) shutDownOutput() error {
	return controlDescriptor(shared.raw, func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) })
}

// newStandardEnd returns the local end of a session on the standard streams.
func newStandardEnd(streams Streams) (localEnd, error) {
	local := localEnd{reader: streams.In, writer: streams.Out, closeWrite: streams.Out.Close}
	inputFile, isInputFile := streams.In.(*os.File)
	outputFile, isOutputFile := streams.Out.(*os.File)
	if !isInputFile || !isOutputFile {
		return local, nil
	}
	input, inputErr := newSharedFile(inputFile)
	output, outputErr := newSharedFile(outputFile)
	local.reader, local.writer = input, output
	if err := errors.Join(inputErr, outputErr); err != nil || input.info.Mode()&os.ModeSocket == 0 {
		return local, err
	}
	if os.SameFile(input.info, output.info) {
		local.closeWrite = output.shutDownOutput // Stdin keeps the socket open, so a close would send no EOF.
	}
	return local, inlineUrgentData(input.raw)
}
