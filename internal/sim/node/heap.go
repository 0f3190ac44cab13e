package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// hugeHeapSize is several times the heap of a host with an average share of the sessions.
	hugeHeapSize = 48 << 20
)

// adviseHugeHeap asks for huge pages for the next hugeHeapSize bytes by which the heap grows. A host
// that shares its core with others starts each wake-up with an empty TLB (journal/host-cost.md).
//
// The runtime replaces the mapping, and so drops the advice, when it first uses an address range.
// The range is therefore allocated once, without being touched.
func adviseHugeHeap() {
	reserved := make([]byte, hugeHeapSize)
	// A kernel without transparent huge pages refuses, and the heap keeps its ordinary pages.
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
