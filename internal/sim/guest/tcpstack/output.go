package tcpstack

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// networkProtocol is gVisor's IPv4 with a networkEndpoint.
type networkProtocol struct {
	stack.NetworkProtocol
	link *link
}

func (s *Stack) newNetworkProtocol(owner *stack.Stack) stack.NetworkProtocol {
	return networkProtocol{ipv4.NewProtocol(owner), &s.link}
}

func (protocol networkProtocol) NewEndpoint(nic stack.NetworkInterface, dispatcher stack.TransportDispatcher) stack.NetworkEndpoint {
	return &networkEndpoint{ipv4Endpoint: protocol.NetworkProtocol.NewEndpoint(nic, dispatcher).(ipv4Endpoint), link: protocol.link}
}

type ipv4Endpoint interface {
	stack.NetworkEndpoint
	stack.AddressableEndpoint
}

// networkEndpoint passes TCP's segments directly to the link. The layers between them have only
// empty packet filters and counters, whose lookups are all cache misses.
type networkEndpoint struct {
	ipv4Endpoint
	link *link
}

func (endpoint *networkEndpoint) MaxHeaderLength() uint16 { return header.IPv4MinimumSize }
func (endpoint *networkEndpoint) DefaultTTL() uint8       { return ipv4.DefaultTTL }

func (endpoint *networkEndpoint) WritePacket(route *stack.Route, parameters stack.NetworkHeaderParams, packet *stack.PacketBuffer) tcpip.Error {
	ip := header.IPv4(packet.NetworkHeader().Push(header.IPv4MinimumSize))
	ip.Encode(&header.IPv4Fields{
		TotalLength: uint16(packet.Size()), Flags: header.IPv4FlagDontFragment, TTL: parameters.TTL, TOS: parameters.TOS,
		Protocol: uint8(parameters.Protocol), SrcAddr: route.LocalAddress(), DstAddr: route.RemoteAddress(),
	})
	ip.SetChecksum(^ip.CalculateChecksum())
	endpoint.link.writePacket(packet)
	return nil
}
