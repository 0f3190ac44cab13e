package deterministic

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/gateway/path"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

const (
	guestMSS     = 1384
	guestTimeout = 200 * time.Millisecond
)

var (
	ingressAddress = netip.MustParseAddr("198.19.240.1")
	guestEndpoint  = netip.MustParseAddrPort("192.0.2.2:22")
)

// transfer is one connection with both its ends. The gateway's is the product's TCP in a path.Flow.
type transfer struct {
	route    *pathRoute
	endpoint *tcp.Endpoint
	flow     path.Flow
	guest    guestSocket
	// unacknowledgedSize and missingSize are the bytes that remain toward the guest and from it.
	unacknowledgedSize, missingSize int
	isConnected                     bool
	// isAnswering is set while the gateway handles a packet, for which it may send a duplicate ACK without a turn.
	isAnswering bool
}

func (x *transfer) isComplete() bool {
	return x.isConnected && x.unacknowledgedSize == 0 && x.missingSize == 0
}

func (x *transfer) startUpload(size int) {
	x.unacknowledgedSize += size
	x.endpoint.Write(make([]byte, size))
}

func (x *transfer) startDownload(size int) {
	x.missingSize += size
	x.guest.end += uint32(size)
}

func (x *transfer) HasUrgentOutput() bool { return x.endpoint.HasUrgentOutput(x.route.loop.now) }

func (x *transfer) Transmit(allowance tcp.Allowance) tcp.Status {
	return x.endpoint.Transmit(allowance)
}

func (x *transfer) ReservePacket(size int) []byte {
	packet, link := make([]byte, size), x.route.link
	x.flow.CountPacket(size)
	link.require(!link.IsSilent() || x.isAnswering, "a silent path carries a packet of %d bytes", size)
	link.sendToHost(size, func() {
		if vm := x.route.vm; vm.host == link.host && !vm.isPaused && header.IPv4(packet).TransportProtocol() == header.TCPProtocolNumber {
			x.receiveInGuest(header.IPv4(packet).Payload())
		}
	})
	return packet
}

func (x *transfer) OnData(data []byte) {
	x.missingSize -= len(data)
	x.flow.HandleData()
	x.endpoint.GrantWindow(len(data))
}

func (x *transfer) OnAcknowledged(count int) {
	x.unacknowledgedSize -= count
	x.flow.HandleAck(count)
}

func (x *transfer) OnConnected()                 { x.isConnected = true }
func (x *transfer) GetMinTimeout() time.Duration { return x.flow.GetMinTimeout() }

func (x *transfer) IsInTransit(sentAt time.Duration) bool { return x.flow.IsInTransit(sentAt) }

func (x *transfer) AllowProbe() bool          { return x.flow.AllowProbe() }
func (*transfer) OnPacingDelay(time.Duration) {}

func (x *transfer) OnTimeout() { x.flow.HandleTimeout() }
func (x *transfer) OnFin()     { x.OnClosed(nil) }
func (x *transfer) OnClosed(err error) {
	x.route.loop.require(false, "a connection has ended: %v", err)
}

// guestSocket is the simplest TCP that completes a transfer: it discards segments that arrive out
// of order, and goes back to the first unacknowledged byte at a timeout. It never probes a zero
// window, so every window update that the gateway fails to deliver stops a transfer for good.
type guestSocket struct {
	isOpen      bool
	receiveNext uint32
	// The sequence numbers of the guest's stream are its offsets.
	unacknowledged, next, highest, windowEdge, end uint32
	lastProgress                                   time.Duration
}

func (x *transfer) receiveInGuest(segment header.TCP) {
	guest := &x.guest
	if segment.Flags() == header.TCPFlagSyn {
		if !guest.isOpen {
			guest.receiveNext = segment.SequenceNumber() + 1
			x.sendFromGuest(header.TCPFlagSyn, ^uint32(0), 0)
		}
		return
	}
	guest.isOpen = true
	if segment.AckNumber() > guest.unacknowledged && segment.AckNumber() <= guest.highest {
		guest.unacknowledged, guest.lastProgress = segment.AckNumber(), x.route.loop.now
		guest.next = max(guest.next, guest.unacknowledged)
	}
	guest.windowEdge = max(guest.windowEdge, segment.AckNumber()+uint32(segment.WindowSize()))
	// A segment may begin with old bytes (RFC 9293, section 3.10.7.4).
	if oldSize, size := guest.receiveNext-segment.SequenceNumber(), uint32(len(segment.Payload())); oldSize < size {
		guest.receiveNext += size - oldSize
	}
	if len(segment.Payload()) > 0 || int32(segment.SequenceNumber()-guest.receiveNext) < 0 {
		x.sendFromGuest(0, guest.highest, 0)
	}
}

// runGuest sends the data that the window allows.
func (x *transfer) runGuest() {
	guest, now := &x.guest, x.route.loop.now
	if guest.next == guest.unacknowledged || now-guest.lastProgress >= guestTimeout {
		guest.next, guest.lastProgress = guest.unacknowledged, now
	}
	for limit := min(guest.end, guest.windowEdge); guest.next < limit; {
		size := min(limit-guest.next, guestMSS)
		x.sendFromGuest(0, guest.next, int(size))
		guest.next += size
		guest.highest = max(guest.highest, guest.next)
	}
}

func (x *transfer) sendFromGuest(flags header.TCPFlags, sequence uint32, payloadSize int) {
	const headerSize = header.TCPMinimumSize + header.TCPOptionMSSLength
	packet := make([]byte, header.IPv4MinimumSize+headerSize+payloadSize)
	header.IPv4(packet).SetHeaderLength(header.IPv4MinimumSize)
	segment := header.TCP(packet[header.IPv4MinimumSize:])
	segment.Encode(&header.TCPFields{SeqNum: sequence, AckNum: x.guest.receiveNext, DataOffset: headerSize, Flags: flags | header.TCPFlagAck, WindowSize: 0xFFFF})
	header.EncodeMSSOption(guestMSS, segment[header.TCPMinimumSize:])
	source, destination := tcpip.AddrFrom4(guestEndpoint.Addr().As4()), tcpip.AddrFrom4(ingressAddress.As4())
	segment.SetChecksum(^segment.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, source, destination, uint16(len(segment)))))
	x.route.loop.links[x.route.vm.host].sendToLoop(func() {
		x.isAnswering = true
		x.endpoint.Input(packet)
		x.isAnswering = false
	})
}
