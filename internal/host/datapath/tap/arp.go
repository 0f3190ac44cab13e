package tap

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// resolutionInterval is the silence of a guest, while it is being written to, after which the
	// device asks for its MAC address. It is below TCP's shortest retransmission timeout.
	resolutionInterval = 150 * time.Millisecond
	// idleTimeout is the time without a write after which the next one asks at once. It is below the
	// time to a verdict, so that the first round of tickles finds the address.
	idleTimeout = 2 * time.Second
	// preferredRequestCount is the number of ARP requests after a guest's IP packet for which that interface's reply prevents copies.
	preferredRequestCount = 4
	// maxCandidateCount bounds the other interfaces that wait for a packet. Further ones wait for the next request.
	maxCandidateCount = 16
)

// startTime is the origin of the monotonic times in this package.
var startTime = time.Now()

var broadcastMAC = [6]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// neighbor holds the guest's MAC address. A guest that changes it need not announce that, and ignores
// the frames for the old one. So the reader learns the address from each frame, and the writer sends
// an ARP request to a guest that does not answer.
//
// Linux answers that request on every interface, also one on which it accepts no packet. So the reply of
// the interface that has sent the last IP packet outranks the others, in whichever order they arrive.
// No reply shows that the address has moved to another interface. So while the guest sends no IP packet,
// each other interface gets a copy of one packet for each request, and the guest's answer decides.
type neighbor struct {
	// mac holds the address in its first 6 bytes.
	mac atomic.Uint64
	// isConfirmed is set if the guest has sent a frame since the last check.
	isConfirmed atomic.Bool
	// nextCheck belongs to the writer.
	nextCheck time.Duration
	// requestCount is the number of ARP requests so far.
	requestCount atomic.Uint64
	// candidates passes the addresses of the other interfaces from the reader to the writer.
	candidates chan [6]byte

	// The other fields belong to the reader. preferredMAC is the source of the last IP packet.
	// Its reply prevents further candidates while requestCount is below preferenceEnd.
	preferredMAC  [6]byte
	preferenceEnd uint64
	// nextRequestCount is the requestCount from which on a reply is the first to its request.
	nextRequestCount uint64
}

// initialize sets the first address. isStated means that it comes from the hypervisor. For a libvirt
// domain that can be just the first interface's, so it is preferred but delays no copy.
func (guest *neighbor) initialize(mac [6]byte, isStated bool) {
	guest.candidates = make(chan [6]byte, maxCandidateCount)
	guest.setMAC(mac)
	if isStated {
		guest.preferredMAC = mac
	}
}

func (guest *neighbor) setMAC(mac [6]byte) {
	var word [8]byte
	copy(word[:], mac[:])
	guest.mac.Store(binary.NativeEndian.Uint64(word[:]))
}

func (guest *neighbor) getMAC() [6]byte {
	var word [8]byte
	binary.NativeEndian.PutUint64(word[:], guest.mac.Load())
	return [6]byte(word[:])
}

// GetGuestMAC returns the address to which the device sends.
func (device *Device) GetGuestMAC() [6]byte { return device.neighbor.getMAC() }

// confirmMAC takes the source of a frame with the guest's IP address.
func (guest *neighbor) confirmMAC(mac [6]byte) {
	if !guest.isConfirmed.Load() || mac != guest.getMAC() {
		guest.setMAC(mac)
		guest.isConfirmed.Store(true)
	}
}

// handlePacketSource takes the source of a frame with an IP packet from the guest's address.
func (guest *neighbor) handlePacketSource(mac [6]byte) {
	count := guest.requestCount.Load()
	guest.preferredMAC, guest.preferenceEnd, guest.nextRequestCount = mac, count+1+preferredRequestCount, count+1
	guest.confirmMAC(mac)
}

// handleReplySource takes the sender of an ARP reply for the guest's address.
func (guest *neighbor) handleReplySource(mac [6]byte) {
	count := guest.requestCount.Load()
	if count >= guest.nextRequestCount {
		guest.nextRequestCount = count + 1
		guest.confirmMAC(mac)
		return
	}
	selected, other := guest.getMAC(), mac
	if mac == guest.preferredMAC {
		selected, other = other, selected
	}
	guest.confirmMAC(selected)
	if other != selected && (count >= guest.preferenceEnd || selected != guest.preferredMAC) {
		select {
		case guest.candidates <- other:
		default:
		}
	}
}

// isResolutionDue reports whether an ARP request must accompany a write at the time now.
func (guest *neighbor) isResolutionDue(now time.Duration) bool {
	if now < guest.nextCheck {
		return false
	}
	wasIdle := now > guest.nextCheck+idleTimeout
	guest.nextCheck = now + resolutionInterval
	isConfirmed := guest.isConfirmed.Swap(false)
	if isConfirmed && !wasIdle {
		return false
	}
	guest.requestCount.Add(1)
	return true
}

// buildARPRequest writes to frame the request for the destination of the IPv4 packet ip. The sender
// is the packet's source, so that the reply passes the filters that select the ingress range.
func buildARPRequest(frame, ip []byte, ownMAC [6]byte) []byte {
	return buildARP(frame, header.ARPRequest, ownMAC, [4]byte(ip[12:]), [4]byte(ip[16:]), broadcastMAC)
}

// NewARPRequest returns the Ethernet frame with which the agent, at the address sender, asks a redirected guest for target.
func NewARPRequest(sender, target [4]byte) []byte {
	return buildARP(make([]byte, frameHeaderSize+header.ARPSize), header.ARPRequest, RedirectMAC, sender, target, broadcastMAC)[virtioHeaderSize:]
}

// buildARP writes an ARP message from the agent to frame, and returns the part that it fills.
func buildARP(frame []byte, operation header.ARPOp, ownMAC [6]byte, sender, target [4]byte, targetMAC [6]byte) []byte {
	writeFrameHeader(frame, ownMAC, targetMAC, uint16(header.ARPProtocolNumber))
	arp := header.ARP(frame[frameHeaderSize:])
	arp.SetIPv4OverEthernet()
	arp.SetOp(operation)
	copy(arp.HardwareAddressSender(), ownMAC[:])
	copy(arp.ProtocolAddressSender(), sender[:])
	copy(arp.HardwareAddressTarget(), targetMAC[:])
	copy(arp.ProtocolAddressTarget(), target[:])
	return frame[:frameHeaderSize+header.ARPSize]
}

// handleARP takes a frame with a valid ARP message. It returns the reply, which aliases frame, to a
// request for one of the agent's addresses.
func (device *Device) handleARP(frame []byte, handler Handler) (reply []byte) {
	arp := header.ARP(frame[frameHeaderSize:])
	sender := [4]byte(arp.ProtocolAddressSender())
	senderMAC := [6]byte(arp.HardwareAddressSender())
	target := [4]byte(arp.ProtocolAddressTarget())
	isFromGuest := sender == handler.GetGuestAddress()
	if isFromGuest && arp.Op() == header.ARPReply {
		device.neighbor.handleReplySource(senderMAC)
	} else if isFromGuest {
		device.neighbor.confirmMAC(senderMAC)
	}
	isForAgent := netip.AddrFrom4(target) == device.router || handler.IsIngressAddress(target)
	if isForAgent && arp.Op() == header.ARPRequest {
		return buildARP(frame, header.ARPReply, device.getOwnMAC(), target, sender, senderMAC)
	}
	if !isForAgent || !isFromGuest {
		handler.HandleForeignFrame()
	}
	return nil
}
