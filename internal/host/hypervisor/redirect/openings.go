package redirect

import (
	"encoding/binary"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// CountOpenings returns a number that grows whenever a process opens the interface's device, or 0 after an error.
// It is the count of the transitions to a carrier, which a TAP device has while it is open.
func (guest Interface) CountOpenings() (count uint32, isOpen bool) {
	request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_ACK)
	header := nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index = int32(guest.DeviceIndex)
	request.AddData(header)
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if err != nil || len(messages) != 1 {
		return 0, false
	}
	attributes, _ := nl.ParseRouteAttr(messages[0][unix.SizeofIfInfomsg:])
	for _, attribute := range attributes {
		switch attribute.Attr.Type {
		case unix.IFLA_CARRIER_UP_COUNT:
			count = binary.NativeEndian.Uint32(attribute.Value) + 1
		case unix.IFLA_CARRIER:
			isOpen = attribute.Value[0] != 0
		}
	}
	return count, isOpen
}
