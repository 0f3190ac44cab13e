package tcp

import (
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/util/bytequeue"
)

// maxFragmentCount bounds the work for a segment that arrives out of order.
const maxFragmentCount = 128

// fragment is a range of sequence numbers that arrived out of order.
type fragment struct{ start, end seqnum.Value }

// reassembly holds the data beyond a gap. Each byte is stored at its position in the window, so
// that merging fragments copies nothing, in whichever order they arrive.
type reassembly struct {
	// buffer starts at the sequence number base. Only the bytes of the fragments are defined.
	buffer bytequeue.Queue
	base   seqnum.Value
	// fragments are ordered, and neither overlap nor touch. latest lies in the one that grew last.
	latest    seqnum.Value
	fragments []fragment
}

// findFragment returns the index of the first fragment that does not end before sequence.
func (r *reassembly) findFragment(sequence seqnum.Value) int {
	index, _ := slices.BinarySearchFunc(r.fragments, sequence, func(f fragment, target seqnum.Value) int { return int(int32(f.end - target)) })
	return index
}

// storeFragment merges data, which lies beyond next and inside the window, into the fragments. It reports whether they have grown.
func (r *receiver) storeFragment(start seqnum.Value, data []byte) bool {
	if len(data) == 0 {
		return false
	}
	if r.reassembly == nil {
		r.reassembly = &reassembly{base: r.next}
	}
	stored, merged := r.reassembly, fragment{start, start.Add(seqnum.Size(len(data)))}
	index := stored.findFragment(start)
	endIndex := index
	for ; endIndex < len(stored.fragments) && stored.fragments[endIndex].start.LessThanEq(merged.end); endIndex++ {
		other := stored.fragments[endIndex]
		if other.start.LessThan(merged.start) {
			merged.start = other.start
		}
		if merged.end.LessThan(other.end) {
			merged.end = other.end
		}
	}
	if endIndex == index && len(stored.fragments) == maxFragmentCount {
		return false
	}
	hasGrown := endIndex == index || merged != stored.fragments[index]
	stored.fragments = slices.Replace(stored.fragments, index, endIndex, merged)
	stored.latest = start
	stored.buffer.CopyFrom(data, int(stored.base.Size(start)))
	return hasGrown
}

// deliverFragments delivers the stored data before which no gap remains.
func (c *Conn) deliverFragments() {
	r := &c.receive
	// The owner may release the connection in any delivery, which removes the reassembly.
	for stored := r.reassembly; stored != nil; stored = r.reassembly {
		stored.buffer.Discard(int(stored.base.Size(r.next)))
		stored.base = r.next
		stored.fragments = slices.Delete(stored.fragments, 0, stored.findFragment(r.next+1))
		switch {
		case len(stored.fragments) == 0:
			r.reassembly = nil
		case r.next.LessThan(stored.fragments[0].start):
			return
		default:
			data := stored.buffer.Peek(0)
			c.deliverData(data[:min(len(data), int(r.next.Size(stored.fragments[0].end)))])
		}
	}
}
