package traffic

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/net/rawsocket"
)

// datagramConn is a connected UDP socket that avoids ordinary system calls, for the reason that package rawsocket gives.
type datagramConn struct {
	*os.File
	stream        io.ReadWriter
	local, remote netip.AddrPort
}

// dialDatagram connects a socket from source to remote, both of which are IPv4.
func dialDatagram(source netip.Addr, remote netip.AddrPort) (net.Conn, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	conn := &datagramConn{File: os.NewFile(uintptr(descriptor), "udp"), remote: remote}
	if err := conn.connectSocket(descriptor, source); err != nil {
		conn.Close()
		return nil, fmt.Errorf("connect UDP socket from %s to %s: %w", source, remote, err)
	}
	return conn, nil
}

func (conn *datagramConn) connectSocket(descriptor int, source netip.Addr) error {
	if err := callWithAddress(unix.SYS_BIND, descriptor, netip.AddrPortFrom(source, 0)); err != nil {
		return err
	}
	if err := callWithAddress(unix.SYS_CONNECT, descriptor, conn.remote); err != nil {
		return err
	}
	name, err := unix.Getsockname(descriptor)
	if err != nil {
		return err
	}
	local := name.(*unix.SockaddrInet4)
	conn.local = netip.AddrPortFrom(netip.AddrFrom4(local.Addr), uint16(local.Port))
	raw, err := conn.SyscallConn()
	conn.stream = rawsocket.New(raw)
	return err
}

func callWithAddress(number uintptr, descriptor int, endpoint netip.AddrPort) error {
	address := struct {
		family  uint16
		port    [2]byte
		address [4]byte
		_       [8]byte
	}{family: unix.AF_INET, port: [2]byte{byte(endpoint.Port() >> 8), byte(endpoint.Port())}, address: endpoint.Addr().As4()}
	if _, _, errno := unix.RawSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address)); errno != 0 {
		return errno
	}
	return nil
}

func (conn *datagramConn) Read(buffer []byte) (int, error) {
	return conn.stream.Read(buffer)
}

func (conn *datagramConn) Write(data []byte) (int, error) {
	return conn.stream.Write(data)
}

func (conn *datagramConn) LocalAddr() net.Addr  { return net.UDPAddrFromAddrPort(conn.local) }
func (conn *datagramConn) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(conn.remote) }
