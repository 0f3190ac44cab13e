package tcpstack

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// link is a stack.LinkEndpoint without a link-layer header that copies packets to an Output.
type link struct {
	mtu        uint32
	output     Output // nil discards packets
	dispatcher stack.NetworkDispatcher
}

func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	if l.output == nil {
		return packets.Len(), nil
	}
	for _, packet := range packets.AsSlice() {
		destination := l.output.AllocatePacket(packet.Size())
		views, unusedHeaderBytes := packet.AsViewList()
		for view := views.Front(); view != nil; view = view.Next() {
			skipped := min(unusedHeaderBytes, view.Size())
			unusedHeaderBytes -= skipped
			destination = destination[copy(destination, view.AsSlice()[skipped:]):]
		}
	}
	return packets.Len(), nil
}

// SupportedGSO makes TCP queue large segments and split them only when it sends them.
func (*link) SupportedGSO() stack.SupportedGSO { return stack.GVisorGSOSupported }
func (*link) GSOMaxSize() uint32               { return stack.GVisorGSOMaxSize }

func (l *link) Attach(dispatcher stack.NetworkDispatcher)  { l.dispatcher = dispatcher }
func (l *link) IsAttached() bool                           { return l.dispatcher != nil }
func (l *link) MTU() uint32                                { return l.mtu }
func (l *link) SetMTU(mtu uint32)                          { l.mtu = mtu }
func (*link) MaxHeaderLength() uint16                      { return 0 }
func (*link) LinkAddress() tcpip.LinkAddress               { return "" }
func (*link) SetLinkAddress(tcpip.LinkAddress)             {}
func (*link) Capabilities() stack.LinkEndpointCapabilities { return stack.CapabilityNone }
func (*link) ARPHardwareType() header.ARPHardwareType      { return header.ARPHardwareNone }
func (*link) AddHeader(*stack.PacketBuffer)                {}
func (*link) ParseHeader(*stack.PacketBuffer) bool         { return true }
func (*link) Wait()                                        {}
func (*link) Close()                                       {}
func (*link) SetOnCloseAction(func())                      {}
