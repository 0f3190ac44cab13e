package rawsocket

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// DecodeEndpoint gives an IPv4 end of an IPv6 socket its IPv4 address. The result is invalid for nil and for other families.
func DecodeEndpoint(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}

// GetTCPEndpoint is DecodeEndpoint for a *net.TCPAddr.
func GetTCPEndpoint(address net.Addr) netip.AddrPort {
	endpoint := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(endpoint.Addr().Unmap(), endpoint.Port())
}
