package public

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/model"
)

// maxARPBatchSize exceeds the number of messages that the socket's buffer holds.
const maxARPBatchSize = 1 << 15

// ownerID names the incarnation that announces its own address. It takes the place of the target's hardware
// address, which a request does not use. It is zero in a backup's announcements, and in those of older releases.
type ownerID [header.EthernetAddressSize]byte

func newOwnerID(incarnation model.IncarnationID) ownerID {
	return ownerID(binary.LittleEndian.AppendUint64(nil, uint64(incarnation)))
}

// arpMessage is an announcement or the reply to a probe (RFC 5227). Both show that sender has address.
type arpMessage struct {
	address netip.Addr
	sender  [header.EthernetAddressSize]byte
	owner   ownerID
}

// arpSocket is the descriptor of a non-blocking packet socket. It is bound to no interface, so that it outlasts one.
type arpSocket int

// encodeProtocol returns an EtherType in the byte order of a packet socket's address.
func encodeProtocol(protocol uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, protocol))
}

// openPacketSocket returns a socket for the payloads of the frames of protocol that filter accepts.
func openPacketSocket(protocol uint16, filter []unix.SockFilter) (int, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open a packet socket, which needs CAP_NET_RAW: %w", err)
	}
	enlargeReceiveBuffer(descriptor)
	if err = attachFilter(descriptor, filter); err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: encodeProtocol(protocol)})
	}
	if err != nil {
		unix.Close(descriptor)
		return -1, fmt.Errorf("configure a packet socket: %w", err)
	}
	return descriptor, nil
}

func openARPSocket() (arpSocket, error) {
	const senderAddressOffset, targetAddressOffset = 14, 24
	// The target's address is the sender's in an announcement, and zero in the reply to a probe.
	descriptor, err := openPacketSocket(unix.ETH_P_ARP, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: senderAddressOffset},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: targetAddressOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_X, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: header.ARPSize},
		{Code: unix.BPF_RET | unix.BPF_K, K: dropPacket},
	})
	return arpSocket(descriptor), err
}

// sendRequest broadcasts an announcement if source is target, and a probe if source is 0.0.0.0.
func (socket arpSocket) sendRequest(link *netlink.LinkAttrs, source, target netip.Addr, owner ownerID) error {
	// Without a carrier the kernel discards the frame and reports no error.
	if link.RawFlags&unix.IFF_LOWER_UP == 0 {
		return unix.ENETDOWN
	}
	request := header.ARP(make([]byte, header.ARPSize))
	request.SetIPv4OverEthernet()
	request.SetOp(header.ARPRequest)
	copy(request.HardwareAddressSender(), link.HardwareAddr)
	copy(request.ProtocolAddressSender(), source.AsSlice())
	copy(request.HardwareAddressTarget(), owner[:])
	copy(request.ProtocolAddressTarget(), target.AsSlice())
	return unix.Sendto(int(socket), request, 0, &unix.SockaddrLinklayer{
		Protocol: encodeProtocol(unix.ETH_P_ARP), Ifindex: link.Index,
		Halen: header.EthernetAddressSize, Addr: [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
	})
}

// readMessages returns the queued messages that arrived on the interface with linkIndex.
func (socket arpSocket) readMessages(linkIndex int) (messages []arpMessage) {
	received := header.ARP(make([]byte, header.ARPSize))
	for range maxARPBatchSize {
		size, source, err := unix.Recvfrom(int(socket), received, 0)
		if err != nil {
			break
		}
		if link, ok := source.(*unix.SockaddrLinklayer); !ok || link.Ifindex != linkIndex || !received[:size].IsValid() {
			continue
		}
		message := arpMessage{address: netip.AddrFrom4([4]byte(received.ProtocolAddressSender())), sender: [6]byte(received.HardwareAddressSender())}
		// Other programs fill the target's hardware address with ones.
		if owner := ownerID(received.HardwareAddressTarget()); received.Op() == header.ARPRequest && owner != newOwnerID(1<<48-1) {
			message.owner = owner
		}
		messages = append(messages, message)
	}
	return messages
}
