package public

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// addressLifetimeSeconds makes the kernel drop the addresses of a killed or frozen process by the
// time of its verdict, so that the machine no longer answers ARP requests for them.
const addressLifetimeSeconds = 3

// routeKeepingAddress stays on an interface that has no permanent address, because Linux deletes an
// interface's routes with its last address. A loopback address is never used on the link.
var routeKeepingAddress = &netlink.Addr{IPNet: netlink.NewIPNet(net.IPv4(127, 111, 118, 1)), Scope: unix.RT_SCOPE_HOST}

// addressKeeper holds public addresses on a network interface. With an empty interfaceName it does
// nothing, since every loopback address is local. It keeps its sockets, so that it needs no free descriptor.
type addressKeeper struct {
	interfaceName string
	ownAddress    netip.Addr
	owner         ownerID
	held          map[netip.Addr]bool

	netlink *netlink.Handle
	arp     arpSocket
	// link is the interface as the last successful lookup has found it.
	link netlink.Link
}

// openSockets must be followed by closeSockets if it succeeds.
func (keeper *addressKeeper) openSockets() (err error) {
	if keeper.interfaceName == "" {
		return nil
	}
	if keeper.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return fmt.Errorf("open a netlink socket: %w", err)
	}
	if err = keeper.findLink(); err == nil {
		keeper.arp, err = openARPSocket()
	}
	if err != nil {
		keeper.netlink.Close()
	}
	return err
}

func (keeper *addressKeeper) closeSockets() {
	if keeper.interfaceName != "" {
		keeper.netlink.Close()
		unix.Close(int(keeper.arp))
	}
}

func (keeper *addressKeeper) findLink() error {
	link, err := keeper.netlink.LinkByName(keeper.interfaceName)
	if err != nil {
		return fmt.Errorf("find public-interface %q: %w", keeper.interfaceName, err)
	}
	if attributes := link.Attrs(); len(attributes.HardwareAddr) != header.EthernetAddressSize || attributes.Flags&net.FlagBroadcast == 0 {
		return fmt.Errorf("public-interface %q is not an Ethernet interface", keeper.interfaceName)
	}
	keeper.link = link
	return nil
}

// checkPermission removes an address that no interface has.
func (keeper *addressKeeper) checkPermission() error {
	if keeper.interfaceName == "" {
		return nil
	}
	if err := keeper.netlink.AddrDel(keeper.link, newLinkAddress(netip.AddrFrom4([4]byte{0, 0, 0, 1}))); errors.Is(err, unix.EPERM) {
		return fmt.Errorf("change the addresses of public-interface %q, which needs CAP_NET_ADMIN: %w", keeper.interfaceName, err)
	}
	return nil
}

func newLinkAddress(address netip.Addr) *netlink.Addr {
	return &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice()), ValidLft: addressLifetimeSeconds, PreferedLft: addressLifetimeSeconds}
}

// holdAddresses renews addresses, and removes the ones that it held besides.
func (keeper *addressKeeper) holdAddresses(addresses map[netip.Addr]bool) error {
	if keeper.interfaceName == "" {
		return nil
	}
	previous := keeper.held
	keeper.held = addresses
	if err := keeper.findLink(); err != nil {
		return err
	}
	if present, err := keeper.netlink.AddrList(keeper.link, netlink.FAMILY_V4); err == nil &&
		!slices.ContainsFunc(present, func(address netlink.Addr) bool { return address.Flags&unix.IFA_F_PERMANENT != 0 }) {
		_ = keeper.netlink.AddrReplace(keeper.link, routeKeepingAddress) // The renewal below fails for the same causes.
	}
	for address := range previous {
		if !addresses[address] {
			_ = keeper.netlink.AddrDel(keeper.link, newLinkAddress(address)) // The address has expired, or will.
		}
	}
	var problems []error
	for address := range addresses {
		if err := keeper.netlink.AddrReplace(keeper.link, newLinkAddress(address)); err != nil {
			problems = append(problems, fmt.Errorf("add %s to %s: %w", address, keeper.interfaceName, err))
		}
	}
	return errors.Join(problems...)
}

// announceAddresses broadcasts a gratuitous ARP request for each held address (RFC 5227, section 2.3).
func (keeper *addressKeeper) announceAddresses() error {
	var problems []error
	for address := range keeper.held {
		var owner ownerID
		if address == keeper.ownAddress {
			owner = keeper.owner
		}
		if err := keeper.arp.sendRequest(keeper.link.Attrs(), address, address, owner); err != nil {
			problems = append(problems, fmt.Errorf("announce %s on %s: %w", address, keeper.interfaceName, err))
		}
	}
	return errors.Join(problems...)
}

// probeOwnAddress makes every other machine that has ownAddress reply, also one whose gateway is frozen.
func (keeper *addressKeeper) probeOwnAddress() error {
	return keeper.arp.sendRequest(keeper.link.Attrs(), netip.IPv4Unspecified(), keeper.ownAddress, ownerID{})
}

func (keeper *addressKeeper) readMessages() []arpMessage {
	if keeper.interfaceName == "" {
		return nil
	}
	return keeper.arp.readMessages(keeper.link.Attrs().Index)
}

// isOwnAddressElsewhere reports whether one of messages shows ownAddress on another machine. Each of
// this machine's interfaces on the segment replies to a probe too.
func (keeper *addressKeeper) isOwnAddressElsewhere(messages []arpMessage) bool {
	return slices.ContainsFunc(messages, func(message arpMessage) bool {
		if message.address != keeper.ownAddress || message.owner == keeper.owner {
			return false
		}
		links, _ := keeper.netlink.LinkList()
		return !slices.ContainsFunc(links, func(link netlink.Link) bool { return bytes.Equal(link.Attrs().HardwareAddr, message.sender[:]) })
	})
}
