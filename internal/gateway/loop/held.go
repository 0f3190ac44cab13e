package loop

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/ovgate/ovgate/internal/model"
)

// The limits of one loop's heldDatagrams.
const (
	maxHeldCount = 1024
	maxHeldSize  = 2 << 20
)

// heldDatagrams keeps the newest packets of hosts that are not in their VM's chain, unseen by TCP.
//
// A gateway that has missed a pause gets the resumed guest's packets before the grant. Dropping them
// would make the session wait for the guest's retransmission timer, which the pause may have backed off.
// No packet outlasts its epoch: when the VM returns to that host, the sequence numbers may have wrapped.
type heldDatagrams struct {
	queue []heldDatagram
	size  int
}

type heldDatagram struct {
	vm     model.VMID
	epoch  model.Epoch
	source netip.AddrPort
	data   []byte
}

// addDatagram copies datagram, which may displace the oldest ones.
func (held *heldDatagrams) addDatagram(vm model.VMID, epoch model.Epoch, source netip.AddrPort, datagram []byte) {
	held.queue = append(held.queue, heldDatagram{vm: vm, epoch: epoch, source: source, data: bytes.Clone(datagram)})
	held.size += len(datagram)
	for len(held.queue) > maxHeldCount || held.size > maxHeldSize {
		held.size -= len(held.queue[0].data)
		held.queue[0] = heldDatagram{}
		held.queue = held.queue[1:]
	}
}

// takeDatagrams removes and returns what the host of location has sent for its VM, in order.
// It discards the VM's packets from earlier epochs.
func (held *heldDatagrams) takeDatagrams(location model.Location) (taken [][]byte) {
	held.queue = slices.DeleteFunc(held.queue, func(datagram heldDatagram) bool {
		isStale := datagram.epoch < location.Epoch
		if datagram.vm != location.VM || (!isStale && datagram.source != location.Host.Endpoint) {
			return false
		}
		if !isStale {
			taken = append(taken, datagram.data)
		}
		held.size -= len(datagram.data)
		return true
	})
	return taken
}
