package redirect

import (
	"encoding/binary"
	"net"

	"github.com/vishvananda/netlink"
)

// fallbackPriority follows those of guestFilters, so a Link's filters take the frames first.
const fallbackPriority = 30002

// AddFallbackFilters keeps the guest's packets for ranges from the bridge after a flush of nftables.
// They return to the guest, which ignores them, because a kernel may lack the drop action.
func (guest Interface) AddFallbackFilters(ranges Ranges) error {
	if err := addQdisc(guest.DeviceIndex, QdiscIngress); err != nil {
		return err
	}
	kind := guestFilters[0]
	for _, prefix := range ranges.Prefixes {
		key := netlink.TcU32Key{
			Off: kind.addressOffset, Val: binary.BigEndian.Uint32(prefix.Masked().Addr().AsSlice()), Mask: binary.BigEndian.Uint32(net.CIDRMask(prefix.Bits(), 32)),
		}
		if err := addFilter(guest.DeviceIndex, kind.protocol, fallbackPriority, []netlink.TcU32Key{key}, netlink.NewMirredAction(guest.DeviceIndex)); err != nil {
			return err
		}
	}
	return nil
}
