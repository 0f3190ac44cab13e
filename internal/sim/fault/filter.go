package fault

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// sourceAddressOffset is SKF_NET_OFF plus the offset of the source address in the IPv4 header.
const sourceAddressOffset = 1<<32 - 0x100000 + 12

// AddressSet is a set of IPv4 addresses. The zero value is empty.
type AddressSet struct {
	// Inverted makes it the set of all addresses except those in Ranges.
	Inverted bool
	Ranges   []AddressRange
}

// AddressRange includes both bounds, which are addresses in integer form.
type AddressRange struct{ First, Last uint32 }

// NewAddressSet returns the set of the given addresses, or of all others if inverted is true.
func NewAddressSet(addresses []netip.Addr, inverted bool) AddressSet {
	set := AddressSet{Inverted: inverted}
	for _, address := range slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare) {
		value := binary.BigEndian.Uint32(address.AsSlice())
		if last := len(set.Ranges) - 1; last >= 0 && value-set.Ranges[last].Last <= 1 {
			set.Ranges[last].Last = value
		} else {
			set.Ranges = append(set.Ranges, AddressRange{First: value, Last: value})
		}
	}
	return set
}

// Contains reports whether the IPv4 address is in the set.
func (set AddressSet) Contains(address netip.Addr) bool {
	value := binary.BigEndian.Uint32(address.AsSlice())
	return set.Inverted != slices.ContainsFunc(set.Ranges, func(bounds AddressRange) bool {
		return bounds.First <= value && value <= bounds.Last
	})
}

// IsEmpty reports whether the set is the zero value.
func (set AddressSet) IsEmpty() bool { return !set.Inverted && len(set.Ranges) == 0 }

// Equal reports whether both sets have the same representation.
func (set AddressSet) Equal(other AddressSet) bool {
	return set.Inverted == other.Inverted && slices.Equal(set.Ranges, other.Ranges)
}

// compileFilter returns a classic BPF program that drops the packets from blocked addresses.
func compileFilter(blocked AddressSet) (*unix.SockFprog, error) {
	const returnValue = unix.BPF_RET | unix.BPF_K
	inside, outside := uint32(0), uint32(math.MaxUint32)
	if blocked.Inverted {
		inside, outside = outside, inside
	}
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sourceAddressOffset}}
	for _, bounds := range blocked.Ranges {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: bounds.First, Jf: 2},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: bounds.Last, Jt: 1},
			unix.SockFilter{Code: returnValue, K: inside})
	}
	program = append(program, unix.SockFilter{Code: returnValue, K: outside})
	if len(program) > unix.BPF_MAXINSNS {
		return nil, fmt.Errorf("%d address ranges exceed the size limit of a socket filter", len(blocked.Ranges))
	}
	return &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}, nil
}
