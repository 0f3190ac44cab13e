// Package fastpath lets the kernel carry the small in-order segments of established connections between the
// underlay and a TAP device, without waking the agent. It needs Linux 6.6, and holds no policy: its owner
// decides which connections the kernel gets (journal/host-fast-path.md).
//
//	underlay ─ decapsulate ─▶ veth ─ deliver ──▶ input of the TAP device, as from the agent's write
//	underlay ◀─ encapsulate ─ veth ◀─ divert ─── output of the TAP device, before the agent's read
//
// A packet that a program does not take continues to the agent. The programs take none without a Slot
// that is armed and a lease that has not expired, and they end with the process.
package fastpath

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/checksum"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// Each connection has one possible slot. If another connection has that, it stays with the agent.
const (
	slotIndexBits = 15
	slotCount     = 1 << slotIndexBits
	// hashMultiplier is 2^32 divided by the golden ratio, which spreads consecutive ports evenly.
	hashMultiplier = 0x9E3779B1
)

// The values of slotData.state. A program changes stateArmed to stateBusy and back, and the agent makes the other changes.
const (
	stateWithdrawn = iota
	stateArmed
	stateBusy
)

// Progress describes the last segment in one direction.
type Progress struct {
	// Next is the sequence number that follows the segment.
	Next, Ack seqnum.Value
}

// Numbers is what the programs change in a Slot.
type Numbers struct {
	Gateway, Guest Progress
	// GuestSentAt is the CLOCK_MONOTONIC time of the guest's last data, or 0 if the kernel has carried none.
	GuestSentAt time.Duration
}

// Route describes one connection and its tunnel.
type Route struct {
	Key          model.ConnectionKey
	GuestAddress [4]byte
	// Header is that of the guest's packets. The gateway's must equal it, except for the epoch.
	Header             tunnel.Header
	Gateway            netip.AddrPort
	InnerMTU           int
	GuestMAC, AgentMAC [6]byte
	Port               *Port
}

// routeData is a Route as the programs read it. Arrays hold parts of packets.
type routeData struct {
	// ethernet, addresses and ports are those of a packet toward the guest.
	ethernet  [12]byte
	addresses [8]byte
	ports     [4]byte
	// outer is the encapsulation of a guest's packet. Its lengths are 0, and its checksum fields hold the sums of all that is constant.
	outer                 [tunnel.Overhead]byte
	innerMTU, deviceIndex uint32
}

// slotData belongs to the agent in stateWithdrawn, and to one program in stateBusy.
type slotData struct {
	state atomic.Uint32
	// generation is odd during a change of route, which the encapsulation reads in any state.
	generation atomic.Uint32
	numbers    Numbers
	route      routeData
	// isAllocated is only for the agent.
	isAllocated atomic.Bool
}

type trafficData struct{ packetCount, byteCount atomic.Uint64 }

type controlData struct {
	// leaseEnd is a CLOCK_MONOTONIC time.
	leaseEnd atomic.Int64
	// The counters have their own cache line.
	_                  [56]byte
	toGuest, fromGuest trafficData
}

// sharedArray is a BPF array that is mapped into this process.
type sharedArray[Element any] struct {
	*ebpf.Map
	memory   []byte
	elements []Element
}

func (array *sharedArray[Element]) create(name string, count int) (err error) {
	size := int(unsafe.Sizeof(array.elements[0]))
	array.Map, err = ebpf.NewMap(&ebpf.MapSpec{Name: name, Type: ebpf.Array, KeySize: 4, ValueSize: uint32(size), MaxEntries: uint32(count), Flags: unix.BPF_F_MMAPABLE})
	if err == nil {
		array.memory, err = unix.Mmap(array.FD(), 0, size*count, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return fmt.Errorf("create BPF array %s, which needs CAP_BPF: %w", name, err)
	}
	array.elements = unsafe.Slice((*Element)(unsafe.Pointer(&array.memory[0])), count)
	return nil
}

func (array *sharedArray[Element]) close() (err error) {
	if array.memory != nil {
		err = unix.Munmap(array.memory)
	}
	return errors.Join(err, array.Close())
}

// ReadClock returns CLOCK_MONOTONIC, which is the programs' clock.
func ReadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It cannot fail for this clock.
	return time.Duration(now.Nano())
}

// SetLease lets the programs take packets for duration from now. With 0 they take no further one.
func (path *Path) SetLease(duration time.Duration) {
	path.control.elements[0].leaseEnd.Store(int64(ReadClock() + duration))
}

// Traffic counts inner IP packets.
type Traffic struct{ PacketCount, ByteCount int }

// TakeTraffic returns what the programs have carried since the last call.
func (path *Path) TakeTraffic() (toGuest, fromGuest Traffic) {
	take := func(data *trafficData) Traffic {
		return Traffic{int(data.packetCount.Swap(0)), int(data.byteCount.Swap(0))}
	}
	return take(&path.control.elements[0].toGuest), take(&path.control.elements[0].fromGuest)
}

// Slot is the kernel's record of one connection. It is not safe for concurrent use.
type Slot struct {
	data  *slotData
	local netip.AddrPort
	route Route
}

// computeSlotIndex equals the result of assembler.findSlot.
func computeSlotIndex(vni model.VNI, guestAddress [4]byte, key model.ConnectionKey) (hash uint32) {
	for _, word := range []uint32{uint32(vni), binary.BigEndian.Uint32(guestAddress[:]), binary.BigEndian.Uint32(key.Gateway[:]), uint32(key.GuestPort), uint32(key.GatewayPort)} {
		hash = (hash + word) * hashMultiplier
	}
	return hash >> (32 - slotIndexBits)
}

// AllocateSlot returns nil if another connection has the slot.
func (path *Path) AllocateSlot(vni model.VNI, guestAddress [4]byte, key model.ConnectionKey) *Slot {
	data := &path.slots.elements[computeSlotIndex(vni, guestAddress, key)]
	if !data.isAllocated.CompareAndSwap(false, true) {
		return nil
	}
	return &Slot{data: data, local: path.local}
}

// Free takes a slot that is not armed.
func (slot *Slot) Free() { slot.data.isAllocated.Store(false) }

// Arm gives the connection to the kernel. The slot must not be armed.
func (slot *Slot) Arm(route Route, numbers Numbers) {
	if route != slot.route {
		slot.data.generation.Add(1)
		slot.route, slot.data.route = route, route.encode(slot.local)
		slot.data.generation.Add(1)
	}
	slot.data.numbers = numbers
	slot.data.state.Store(stateArmed)
}

// Withdraw takes an armed slot. When it returns, the programs accept no further packet of the connection.
// The result covers those that they have accepted.
func (slot *Slot) Withdraw() Numbers {
	// A program holds the slot for some dozens of instructions, and cannot sleep.
	for !slot.data.state.CompareAndSwap(stateArmed, stateWithdrawn) {
		runtime.Gosched()
	}
	return slot.data.numbers
}

func (route *Route) encode(local netip.AddrPort) routeData {
	data := routeData{
		ethernet:    [12]byte(append(route.GuestMAC[:], route.AgentMAC[:]...)),
		addresses:   [8]byte(append(route.Key.Gateway[:], route.GuestAddress[:]...)),
		innerMTU:    uint32(route.InnerMTU),
		deviceIndex: uint32(route.Port.outer.Attrs().Index),
	}
	binary.BigEndian.PutUint32(data.ports[:], uint32(route.Key.GatewayPort)<<16|uint32(route.Key.GuestPort))
	ip, udp := header.IPv4(data.outer[:header.IPv4MinimumSize]), header.UDP(data.outer[header.IPv4MinimumSize:])
	ip.Encode(&header.IPv4Fields{Flags: header.IPv4FlagDontFragment, TTL: 64, Protocol: unix.IPPROTO_UDP})
	copy(ip[sourceOffset:], local.Addr().AsSlice())
	copy(ip[destinationOffset:], route.Gateway.Addr().AsSlice())
	udp.Encode(&header.UDPFields{SrcPort: local.Port(), DstPort: route.Gateway.Port()})
	route.Header.Encode(udp.Payload())
	// An inner packet with correct checksums sums to the complement of its pseudo-header, so no payload has to be read.
	innerSum := ^checksum.Sum(data.addresses[:], unix.IPPROTO_TCP)
	udp.SetChecksum(checksum.Sum(udp, checksum.Sum(ip[sourceOffset:], checksum.Combine(unix.IPPROTO_UDP, innerSum))))
	ip.SetChecksum(checksum.Sum(ip, 0))
	return data
}
