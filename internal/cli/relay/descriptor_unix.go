//go:build unix

package relay

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const errAddressInUse = unix.EADDRINUSE

func getDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}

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

func (shared sharedFile) SyscallConn() (syscall.RawConn, error) { return shared.raw, nil }

func (shared sharedFile) CloseWrite() error {
	return controlDescriptor(shared.raw, func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) })
}

// SetLinger is that of net.TCPConn.
func (shared sharedFile) SetLinger(seconds int) error {
	var linger unix.Linger
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	return controlDescriptor(shared.raw, func(descriptor int) error {
		return unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &linger)
	})
}

func (shared sharedFile) isTCP() bool {
	return controlDescriptor(shared.raw, func(descriptor int) error {
		_, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY)
		return err
	}) == nil
}

// timedWriter records the start of each write.
type timedWriter struct {
	io.Writer
	startTime atomic.Pointer[time.Time]
}

func (writer *timedWriter) Write(data []byte) (int, error) {
	writer.startTime.Store(new(time.Now()))
	return writer.Writer.Write(data)
}

func (writer *timedWriter) getStartTime() time.Time {
	return *cmp.Or(writer.startTime.Load(), &time.Time{})
}

// newStandardEnd returns the local end of a session on the standard streams. policy applies if stdin is a TCP socket.
func newStandardEnd(stdin io.Reader, stdout io.WriteCloser, policy resetPolicy) (localEnd, error) {
	local := localEnd{reader: stdin, writer: stdout, closeWrite: stdout.Close}
	inputFile, isInputFile := stdin.(*os.File)
	outputFile, isOutputFile := stdout.(*os.File)
	if !isInputFile || !isOutputFile {
		return local, nil
	}
	input, inputErr := newSharedFile(inputFile)
	output, outputErr := newSharedFile(outputFile)
	timed := &timedWriter{Writer: output}
	local.reader, local.writer, local.getOutputProgress = input, timed, timed.getStartTime
	local.enlargeOutput = func() { enlargeOutput(output.raw) }
	if outputErr == nil && output.isTCP() {
		local.enlargeOutput = nil // The reset at this process's exit would discard the queue.
		local.openOutput = func() error { return output.SetLinger(0) }
		local.flushOutput = func() { waitUntilAcknowledged(output.raw) }
		local.getOutputProgress = newProgressClock(output.raw)
		local.closeWrite = func() error {
			err := output.SetLinger(-1)
			waitUntilAcknowledged(output.raw)
			return errors.Join(err, outputFile.Close())
		}
	}
	if err := errors.Join(inputErr, outputErr); err != nil || input.info.Mode()&os.ModeSocket == 0 {
		return local, err
	}
	isOneSocket := os.SameFile(input.info, output.info)
	if isOneSocket {
		local.closeWrite = output.CloseWrite // Stdin keeps the socket open, so a close would send no EOF.
	}
	if input.isTCP() {
		conn, err := newLocalConn(input, policy)
		if err != nil {
			return local, err
		}
		if local.reader = conn; isOneSocket {
			openOutput := local.openOutput
			local = conn.newEnd()
			local.openOutput = openOutput
		}
	}
	return local, inlineUrgentData(input.raw)
}
