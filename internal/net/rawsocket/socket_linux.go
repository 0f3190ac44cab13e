package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

type socket struct {
	raw           syscall.RawConn
	input, output socketCall
}

// socketCall holds the arguments and results of a system call, so that a call allocates nothing.
type socketCall struct {
	number uintptr
	try    func(descriptor uintptr) (isDone bool)
	buffer []byte
	count  int
	errno  syscall.Errno
}

func wrapSocket(_ net.Conn, raw syscall.RawConn) io.ReadWriter { return New(raw) }

// New is Wrap for any connected, non-blocking socket. An empty datagram reads as io.EOF.
func New(raw syscall.RawConn) io.ReadWriter {
	s := &socket{raw: raw}
	s.input = socketCall{number: unix.SYS_RECVFROM, try: s.input.tryCall}
	s.output = socketCall{number: unix.SYS_SENDTO, try: s.output.tryCall}
	return s
}

func (call *socketCall) tryCall(descriptor uintptr) (isDone bool) {
	count, _, errno := unix.RawSyscall6(call.number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(call.buffer))), uintptr(len(call.buffer)), unix.MSG_NOSIGNAL, 0, 0)
	call.count, call.errno = int(count), errno
	return errno != unix.EAGAIN
}

// transferBytes makes the call once the socket is ready. poll is RawConn.Read or RawConn.Write.
func (call *socketCall) transferBytes(name string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	call.buffer = buffer
	err := poll(call.try)
	call.buffer = nil
	if err != nil {
		return 0, err
	}
	if call.errno != 0 {
		return 0, os.NewSyscallError(name, call.errno)
	}
	return call.count, nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.input.transferBytes("read", s.raw.Read, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (s *socket) Write(data []byte) (total int, err error) {
	for total < len(data) {
		count, err := s.output.transferBytes("write", s.pollOutput, data[total:])
		if err != nil {
			return total, err
		}
		total += count
	}
	return total, nil
}

// pollOutput is RawConn.Write, except that a deadline ends only a wait. RawConn.Write makes no
// attempt if the deadline has passed while the caller had no CPU.
func (s *socket) pollOutput(try func(descriptor uintptr) (isDone bool)) error {
	err := s.raw.Write(try)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		isDone := false
		if s.raw.Control(func(descriptor uintptr) { isDone = try(descriptor) }) == nil && isDone {
			return nil
		}
	}
	return err
}
