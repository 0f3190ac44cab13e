package redirect

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// guestFilter describes the filters of one protocol on the hypervisor's device.
type guestFilter struct {
	protocol, priority uint16
	// addressOffset is the offset of the destination or target address in the protocol's header.
	addressOffset int32
}

// guestFilters have priorities that leave room for the provider's own filters before and after them.
var guestFilters = []guestFilter{{unix.ETH_P_IP, 30000, 16}, {unix.ETH_P_ARP, 30001, 24}}

// Ranges selects the destinations that a Link takes from the guest.
type Ranges struct {
	// Prefixes are IPv4 prefixes. The slice is immutable.
	Prefixes []netip.Prefix
	// IsComplete is unset while gateways may have other addresses. A Link then also keeps those of a device's present filters.
	IsComplete bool
}

// Equal reports whether ranges and other have the same fields.
func (ranges Ranges) Equal(other Ranges) bool {
	return ranges.IsComplete == other.IsComplete && slices.Equal(ranges.Prefixes, other.Prefixes)
}

// AddPrefixes returns a copy that also has prefixes.
func (ranges Ranges) AddPrefixes(prefixes []netip.Prefix) Ranges {
	for _, prefix := range prefixes {
		if !slices.Contains(ranges.Prefixes, prefix) {
			ranges.Prefixes = append(slices.Clip(ranges.Prefixes), prefix)
		}
	}
	return ranges
}

// AddAddresses returns a copy with a further prefix for each IPv4 address that no prefix contains, in ascending order.
func (ranges Ranges) AddAddresses(addresses []netip.Addr) Ranges {
	for _, address := range slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare) {
		if address.Is4() && !slices.ContainsFunc(ranges.Prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
			ranges.Prefixes = append(slices.Clip(ranges.Prefixes), netip.PrefixFrom(address, address.BitLen()))
		}
	}
	return ranges
}

// SetRanges replaces the argument of Open. After an error, Connect applies it again.
func (link *Link) SetRanges(ranges Ranges) (err error) {
	if ranges.Equal(link.ingressRanges) {
		return nil
	}
	link.ingressRanges = ranges
	for _, guest := range link.interfaces {
		err = errors.Join(err, link.replaceGuestFilters(guest))
	}
	return err
}

// compareFilters returns the keys for which the device lacks a filter of the given kind, and the filters that it should not have.
func (link *Link) compareFilters(existing []*netlink.U32, kind guestFilter) (missing []netlink.TcU32Key, obsolete []*netlink.U32) {
	existing = slices.DeleteFunc(slices.Clone(existing), func(filter *netlink.U32) bool { return filter.Priority != kind.priority })
	addKey := func(key netlink.TcU32Key) {
		if !slices.Contains(missing, key) {
			missing = append(missing, key)
		}
	}
	for _, prefix := range link.ingressRanges.Prefixes {
		addKey(netlink.TcU32Key{
			Off: kind.addressOffset, Val: binary.BigEndian.Uint32(prefix.Masked().Addr().AsSlice()), Mask: binary.BigEndian.Uint32(net.CIDRMask(prefix.Bits(), 32)),
		})
	}
	for _, filter := range existing {
		if keys := filter.Sel.Keys; !link.ingressRanges.IsComplete && len(keys) == 1 && keys[0].Off == kind.addressOffset {
			addKey(keys[0])
		}
	}
	for _, filter := range existing {
		index := slices.IndexFunc(missing, func(key netlink.TcU32Key) bool { return slices.Equal(filter.Sel.Keys, []netlink.TcU32Key{key}) })
		if index >= 0 && filter.RedirIndex == link.ownIndex {
			missing = slices.Delete(missing, index, index+1)
		} else {
			obsolete = append(obsolete, filter)
		}
	}
	return missing, obsolete
}

// replaceGuestFilters adds the new filters before it deletes the old ones, so that no frame passes between the two.
func (link *Link) replaceGuestFilters(guest Interface) error {
	if err := addQdisc(guest.DeviceIndex, link.qdisc); err != nil {
		return err
	}
	existing := listFilters(guest.DeviceIndex)
	for _, kind := range guestFilters {
		missing, obsolete := link.compareFilters(existing, kind)
		for _, key := range missing {
			if err := addFilter(guest.DeviceIndex, kind.protocol, kind.priority, []netlink.TcU32Key{key}, netlink.NewMirredAction(link.ownIndex)); err != nil {
				return err
			}
		}
		for _, filter := range obsolete {
			if err := deleteFilter(filter.FilterAttrs); err != nil {
				return err
			}
		}
	}
	return nil
}

// lacksFilters counts an obsolete filter as well, since that may precede the one which replaces it.
func (link *Link) lacksFilters(guest Interface) bool {
	existing := listFilters(guest.DeviceIndex)
	return slices.ContainsFunc(guestFilters, func(kind guestFilter) bool {
		missing, obsolete := link.compareFilters(existing, kind)
		return len(missing)+len(obsolete) > 0
	}) && !guest.IsMissing()
}
