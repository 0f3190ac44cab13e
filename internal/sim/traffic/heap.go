package traffic

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// workerGCPercent makes collections rare, since each scans three goroutines for every session.
	workerGCPercent = 300
	// heapBytesPerSession covers a session's stacks, its live objects and its share of the garbage.
	heapBytesPerSession = 256 << 10
)

// adviseHugeHeap requests transparent huge pages for the next size bytes by which the heap grows. Each
// message touches another session's memory, so small pages cost several TLB misses for each.
//
// The runtime replaces the mapping, and so drops the advice, when it first uses an address range.
// The range is therefore allocated once, without being touched.
func adviseHugeHeap(size int) {
	// Without transparent huge pages the call fails, and the heap keeps its ordinary pages.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
