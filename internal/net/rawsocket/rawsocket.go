// Package rawsocket reads and writes non-blocking sockets with system calls that the Go runtime does not see.
//
// An ordinary call wakes the runtime's monitor thread, which costs more than a small transfer, and which
// gives the processor to another thread if the call lasts 20 µs (journal/client-cost.md).
package rawsocket

import (
	"io"
	"net"
	"syscall"
)

// Wrap returns the Read and Write of conn, for one call of each at a time. Its deadlines and Close apply.
// On Linux, a Write after its deadline still sends what the socket takes without a wait.
// A custom type of connection may transform the bytes, and so is returned as it is.
func Wrap(conn net.Conn) io.ReadWriter {
	switch conn.(type) {
	case *net.TCPConn, *net.UDPConn:
		if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
			return wrapSocket(conn, raw)
		}
	}
	return conn
}
