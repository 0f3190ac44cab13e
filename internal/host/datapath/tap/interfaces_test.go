package tap

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// interfaceGuest is a guest that answers ARP on each of its interfaces, and IP packets on at most one.
type interfaceGuest struct {
	t           *testing.T
	device      *Device
	descriptors [2]int
	// interfaces is in the order of the ARP replies.
	interfaces [][6]byte
	accepting  [6]byte
}

func newInterfaceGuest(t *testing.T, interfaces [][6]byte, initialMAC [6]byte, isStated bool) *interfaceGuest {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Close(descriptors[0]); unix.Close(descriptors[1]) })
	guest := &interfaceGuest{t: t, device: &Device{}, descriptors: descriptors, interfaces: interfaces}
	guest.device.neighbor.initialize(initialMAC, isStated)
	return guest
}

func (guest *interfaceGuest) sendPacket(source [6]byte) {
	guest.device.handleFrame(newFrame(RouterMAC, source, []byte{8, 0}, make([]byte, 12), guestAddress[:], ingressAddress[:]), &countingHandler{})
}

// writePacket writes one packet with an ARP request, lets the guest answer, and returns the destinations of the packet.
func (guest *interfaceGuest) writePacket() (destinations [][6]byte) {
	device := guest.device
	device.neighbor.nextCheck = 0
	device.neighbor.isConfirmed.Store(false)
	device.writer.packets = [][]byte{slices.Concat([]byte{0x45}, make([]byte, 11), ingressAddress[:], guestAddress[:])}
	device.writeFrames(uintptr(guest.descriptors[0]))
	for frame := make([]byte, 1500); ; {
		if _, err := unix.Read(guest.descriptors[1], frame); err != nil {
			return destinations
		}
		ethernet := header.Ethernet(frame[virtioHeaderSize:])
		if ethernet.Type() == header.ARPProtocolNumber {
			for _, mac := range guest.interfaces {
				device.handleFrame(newFrame(RouterMAC, mac, []byte{8, 6}, []byte{0, 1, 8, 0, 6, 4, 0, 2}, mac[:], guestAddress[:], RouterMAC[:], ingressAddress[:]), &countingHandler{})
			}
			continue
		}
		if destinations = append(destinations, [6]byte(ethernet)); [6]byte(ethernet) == guest.accepting {
			guest.sendPacket(guest.accepting)
		}
	}
}

// expectDelivery lets the guest accept packets on accepting, which must get one of the next writeCount, and then each one alone.
func (guest *interfaceGuest) expectDelivery(accepting [6]byte, writeCount int) {
	guest.t.Helper()
	guest.accepting = accepting
	for count := 1; !slices.Contains(guest.writePacket(), accepting); count++ {
		if count == writeCount {
			guest.t.Fatalf("the interface %x got none of %d packets", accepting, writeCount)
		}
	}
	for range 2 * preferredRequestCount {
		if destinations := guest.writePacket(); !slices.Equal(destinations, [][6]byte{accepting}) {
			guest.t.Fatalf("a packet went to %x, expected only %x", destinations, accepting)
		}
	}
}

func TestGuestWithSeveralInterfacesGetsItsPackets(t *testing.T) {
	interfaces := [][6]byte{guestMAC, {2, 0, 0, 0, 0, 8}, {2, 0, 0, 0, 0, 9}}
	for index, accepting := range interfaces {
		t.Run(fmt.Sprint("first start, reply ", index), func(t *testing.T) {
			newInterfaceGuest(t, interfaces, [6]byte{}, false).expectDelivery(accepting, 2)
		})
		t.Run(fmt.Sprint("slow arrival, reply ", index), func(t *testing.T) {
			guest := newInterfaceGuest(t, interfaces, accepting, true)
			for range preferredRequestCount {
				if destinations := guest.writePacket(); destinations[0] != accepting {
					t.Fatalf("a packet went to %x, expected %x before any copy", destinations, accepting)
				}
			}
			guest.expectDelivery(accepting, 1)
		})
		t.Run(fmt.Sprint("wrong stated address, reply ", index), func(t *testing.T) {
			newInterfaceGuest(t, interfaces, interfaces[(index+1)%len(interfaces)], true).expectDelivery(accepting, 2)
		})
		t.Run(fmt.Sprint("changed MAC address, reply ", index), func(t *testing.T) {
			guest := newInterfaceGuest(t, interfaces, [6]byte{}, false)
			guest.sendPacket([6]byte{2, 0, 0, 0, 0, 7})
			guest.expectDelivery(accepting, 2)
		})
		t.Run(fmt.Sprint("silence, reply ", index), func(t *testing.T) {
			guest := newInterfaceGuest(t, interfaces, [6]byte{}, false)
			guest.sendPacket(accepting)
			for range 5 * preferredRequestCount {
				guest.writePacket()
			}
			guest.expectDelivery(accepting, 1)
		})
		t.Run(fmt.Sprint("moved address, reply ", index), func(t *testing.T) {
			guest := newInterfaceGuest(t, interfaces, [6]byte{}, false)
			guest.sendPacket(interfaces[(index+1)%len(interfaces)])
			guest.expectDelivery(accepting, preferredRequestCount+2)
		})
	}
}
