package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
)

// maxFreePortAttempts bounds the search for a port that is free on both loopback addresses.
const maxFreePortAttempts = 20

func listenTCP(ctx context.Context, address netip.Addr, port uint16) (*net.TCPListener, error) {
	// Accepted sockets inherit the option before their first byte arrives.
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return inlineUrgentData(raw) }}
	listener, err := config.Listen(ctx, "tcp", netip.AddrPortFrom(address, port).String())
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// ListenLoopback returns listeners with one port on 127.0.0.1 and, if the machine has it, on ::1.
// Port 0 picks a free one. It fails if another program has the port on either address, since
// "localhost" would then reach that program.
func ListenLoopback(ctx context.Context, port uint16) ([]*net.TCPListener, error) {
	for range maxFreePortAttempts {
		first, err := listenTCP(ctx, netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
		if err != nil {
			return nil, err
		}
		second, err := listenTCP(ctx, netip.IPv6Loopback(), first.Addr().(*net.TCPAddr).AddrPort().Port())
		if err == nil {
			return []*net.TCPListener{first, second}, nil
		}
		if !errors.Is(err, errAddressInUse) {
			return []*net.TCPListener{first}, nil
		}
		first.Close()
		if port != 0 {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%d free ports of 127.0.0.1 are in use on ::1", maxFreePortAttempts)
}
