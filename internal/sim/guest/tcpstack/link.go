package tcpstack

import (
	"gvisor.dev/gvisor/pkg/buffer"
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
	for _, packet := range packets.AsSlice() {
		l.writePacket(packet)
	}
	return packets.Len(), nil
}

func (l *link) writePacket(packet *stack.PacketBuffer) {
	if l.output == nil {
		return
	}
	if reader := newPacketReader(packet); packet.GSOOptions.Type == stack.GSONone {
		reader.read(l.output.AllocatePacket(packet.Size()))
	} else {
		l.writeSegments(&reader, packet)
	}
}

// writeSegments does a network card's segmentation and checksum offload for one TCP packet.
func (l *link) writeSegments(reader *packetReader, packet *stack.PacketBuffer) {
	var storage [header.IPv4MinimumSize + header.TCPHeaderMaximumSize]byte
	headers := storage[:packet.HeaderSize()]
	reader.read(headers)
	payloadBytes := packet.Data().Size()
	for offset := 0; ; {
		length := min(int(packet.GSOOptions.MSS), payloadBytes-offset)
		ip := header.IPv4(l.output.AllocatePacket(len(headers) + length))
		reader.read(ip[copy(ip, headers):])
		ip.SetTotalLength(uint16(len(ip)))
		ip.SetChecksum(0)
		ip.SetChecksum(^ip.CalculateChecksum())
		segment := getSegment(ip)
		segment.SetSequenceNumber(segment.SequenceNumber() + uint32(offset))
		if offset+length < payloadBytes {
			segment.SetFlags(uint8(segment.Flags() &^ (header.TCPFlagPsh | header.TCPFlagFin)))
		}
		segment.SetChecksum(0)
		segment.SetChecksum(^sumSegment(ip))
		if offset += length; offset == payloadBytes {
			return
		}
	}
}

// packetReader reads the bytes of a PacketBuffer without an allocation.
type packetReader struct {
	view   *buffer.View
	offset int // in view, and possibly beyond its end
}

func newPacketReader(packet *stack.PacketBuffer) packetReader {
	views, unusedHeaderBytes := packet.AsViewList()
	return packetReader{view: views.Front(), offset: unusedHeaderBytes}
}

// read fills destination, which must not be longer than the rest of the packet.
func (reader *packetReader) read(destination []byte) {
	for len(destination) > 0 {
		for reader.offset >= reader.view.Size() {
			reader.offset -= reader.view.Size()
			reader.view = reader.view.Next()
		}
		count := copy(destination, reader.view.AsSlice()[reader.offset:])
		destination, reader.offset = destination[count:], reader.offset+count
	}
}

// Capabilities states that Stack.Inject has verified the checksums.
func (*link) Capabilities() stack.LinkEndpointCapabilities { return stack.CapabilityRXChecksumOffload }

// SupportedGSO makes TCP pass segments of up to GSOMaxSize to writeSegments.
func (*link) SupportedGSO() stack.SupportedGSO { return stack.HostGSOSupported }
func (*link) GSOMaxSize() uint32               { return stack.GVisorGSOMaxSize }

func (l *link) Attach(dispatcher stack.NetworkDispatcher) { l.dispatcher = dispatcher }
func (l *link) IsAttached() bool                          { return l.dispatcher != nil }
func (l *link) MTU() uint32                               { return l.mtu }
func (l *link) SetMTU(mtu uint32)                         { l.mtu = mtu }
func (*link) MaxHeaderLength() uint16                     { return 0 }
func (*link) LinkAddress() tcpip.LinkAddress              { return "" }
func (*link) SetLinkAddress(tcpip.LinkAddress)            {}
func (*link) ARPHardwareType() header.ARPHardwareType     { return header.ARPHardwareNone }
func (*link) AddHeader(*stack.PacketBuffer)               {}
func (*link) ParseHeader(*stack.PacketBuffer) bool        { return true }
func (*link) Wait()                                       {}
func (*link) Close()                                      {}
func (*link) SetOnCloseAction(func())                     {}
