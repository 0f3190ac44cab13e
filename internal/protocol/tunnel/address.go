package tunnel

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketAddress holds a sockaddr_in or a sockaddr_in6. An IPv6 socket can send to either.
type socketAddress struct{ unix.RawSockaddrInet6 }

func (address *socketAddress) getIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(address))
}

// getPortBytes returns the port, which has the same offset in both families, in network byte order.
func (address *socketAddress) getPortBytes() []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}

func encodeAddress(endpoint netip.AddrPort) (address socketAddress) {
	if endpoint.Addr().Is4() {
		address.Family, address.getIPv4().Addr = unix.AF_INET, endpoint.Addr().As4()
	} else {
		address.Family, address.Addr = unix.AF_INET6, endpoint.Addr().As16()
	}
	binary.BigEndian.PutUint16(address.getPortBytes(), endpoint.Port())
	return address
}

// decodeEndpoint gives an IPv4 peer of an IPv6 socket its IPv4 address.
func (address *socketAddress) decodeEndpoint() netip.AddrPort {
	port := binary.BigEndian.Uint16(address.getPortBytes())
	if address.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(address.getIPv4().Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), port)
}
