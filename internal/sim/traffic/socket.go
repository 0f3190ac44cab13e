package traffic

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directConn reads and writes with system calls that the runtime does not see. An ordinary one
// wakes the runtime's monitor thread, which gives the processor to another thread if the call
// lasts 20 µs, as a write on loopback does. The socket is non-blocking, so neither is needed.
//
// It allows one Read and one Write at a time.
type directConn struct {
	*net.TCPConn
	raw           syscall.RawConn
	input, output socketCall
	// attempt is set until the first read, which the TLS key exchange follows.
	attempt *queuedAttempt
}

// socketCall holds the arguments and results of a system call, so that a call allocates nothing.
type socketCall struct {
	number uintptr
	try    func(descriptor uintptr) (isDone bool)
	buffer []byte
	count  int
	errno  syscall.Errno
}

func newDirectConn(socket *net.TCPConn) (net.Conn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		socket.Close()
		return nil, err
	}
	conn := &directConn{TCPConn: socket, raw: raw}
	conn.input = socketCall{number: unix.SYS_RECVFROM, try: conn.input.tryCall}
	conn.output = socketCall{number: unix.SYS_SENDTO, try: conn.output.tryCall}
	return conn, nil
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

func (conn *directConn) Read(buffer []byte) (int, error) {
	count, err := conn.input.transferBytes("recvfrom", conn.raw.Read, buffer)
	if conn.attempt != nil {
		conn.attempt.waitForProcessor()
		conn.attempt = nil
	}
	if count == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return count, err
}

func (conn *directConn) Write(data []byte) (total int, err error) {
	for total < len(data) {
		count, err := conn.output.transferBytes("sendto", conn.raw.Write, data[total:])
		if err != nil {
			return total, err
		}
		total += count
	}
	return total, nil
}
