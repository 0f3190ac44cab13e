package public

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// addressLifetimeSeconds makes the kernel drop the addresses of a killed or frozen process by the
// time of its verdict, so that the machine no longer answers ARP requests for them.
const addressLifetimeSeconds = 3

// addressKeeper holds public addresses on a network interface. With an empty interfaceName it does
// nothing, since every loopback address is local.
type addressKeeper struct {
	interfaceName string
	held          map[netip.Addr]bool
}

// holdAddresses renews and announces addresses, and removes the ones that it held besides.
func (keeper *addressKeeper) holdAddresses(addresses map[netip.Addr]bool) error {
	if keeper.interfaceName == "" {
		return nil
	}
	link, err := netlink.LinkByName(keeper.interfaceName)
	if err != nil {
		return fmt.Errorf("find public-interface %q: %w", keeper.interfaceName, err)
	}
	newLinkAddress := func(address netip.Addr) *netlink.Addr {
		return &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice()), ValidLft: addressLifetimeSeconds, PreferedLft: addressLifetimeSeconds}
	}
	var problems []error
	for address := range keeper.held {
		if !addresses[address] {
			_ = netlink.AddrDel(link, newLinkAddress(address)) // The address has expired, or will.
		}
	}
	keeper.held = addresses
	for address := range addresses {
		if err := netlink.AddrReplace(link, newLinkAddress(address)); err != nil {
			problems = append(problems, fmt.Errorf("add %s to %s: %w", address, keeper.interfaceName, err))
		} else if err := announceAddress(link.Attrs(), address); err != nil {
			problems = append(problems, fmt.Errorf("announce %s on %s: %w", address, keeper.interfaceName, err))
		}
	}
	return errors.Join(problems...)
}

// announceAddress broadcasts a gratuitous ARP request (RFC 5227, section 2.3).
func announceAddress(link *netlink.LinkAttrs, address netip.Addr) error {
	if len(link.HardwareAddr) != header.EthernetAddressSize || link.Flags&net.FlagBroadcast == 0 {
		return errors.New("the interface is not an Ethernet interface")
	}
	request := header.ARP(make([]byte, header.ARPSize))
	request.SetIPv4OverEthernet()
	request.SetOp(header.ARPRequest)
	copy(request.HardwareAddressSender(), link.HardwareAddr)
	copy(request.ProtocolAddressSender(), address.AsSlice())
	copy(request.ProtocolAddressTarget(), address.AsSlice())
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return unix.Sendto(descriptor, request, unix.MSG_DONTWAIT, &unix.SockaddrLinklayer{
		Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP)), Ifindex: link.Index,
		Halen: header.EthernetAddressSize, Addr: [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
	})
}
