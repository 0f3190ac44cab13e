package redirect

import (
	"fmt"

	"github.com/vishvananda/netlink"
)

const (
	// A limit's burst is the data of 1/burstsPerSecond seconds, and holds at least one segmentation offload.
	burstsPerSecond = 50
	minBurstSize    = 72 << 10
	maxBurstSize    = 16 << 20
)

// SetOutboundRate limits the guest's frames toward the agent to rate bytes per second. 0 removes the limit.
//
// A policer on the hypervisor's device cannot do that: it ends the classification of the frames that it
// passes, so the redirection has to precede it. The limit is a qdisc of the agent's device instead.
func (link *Link) SetOutboundRate(rate uint64) error {
	if rate == link.outboundRate.Load() {
		return nil
	}
	qdisc := &netlink.Tbf{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.ownIndex, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}}
	applyQdisc := netlink.QdiscDel
	if rate > 0 {
		burstSize := uint32(min(max(rate/burstsPerSecond, minBurstSize), maxBurstSize))
		qdisc.Rate = rate
		qdisc.Buffer = netlink.Xmittime(rate, burstSize)
		qdisc.Limit = 2 * burstSize
		applyQdisc = netlink.QdiscReplace
	}
	if err := applyQdisc(qdisc); err != nil {
		return fmt.Errorf("set a tbf qdisc to the outbound limit of %d bytes/s: %w", rate, err)
	}
	link.outboundRate.Store(rate)
	return nil
}

// HasOutboundRate reports whether SetOutboundRate has set a limit.
func (link *Link) HasOutboundRate() bool { return link.outboundRate.Load() != 0 }
