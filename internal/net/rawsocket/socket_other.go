//go:build !linux

package rawsocket

import (
	"io"
	"net"
	"syscall"
)

func wrapSocket(conn net.Conn, _ syscall.RawConn) io.ReadWriter { return conn }
