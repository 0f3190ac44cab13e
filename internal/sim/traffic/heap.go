package traffic

import (
	"math/rand/v2"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/wait"
)

const (
	// workerGCPercent makes collections rare, since each scans three goroutines for every session.
	workerGCPercent = 300
	// failureGCPercent applies for at least failureHoldTime after a user has missed a datagram.
	failureGCPercent = 600
	failureHoldTime  = 6 * time.Second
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

// postponeCollections keeps the garbage collector out of the time in which users learn a verdict, for the
// life of the process. A cycle over thousands of users' heaps delays all of them, which no user's own would.
func postponeCollections(datagramMissed wait.Signal) {
	for range datagramMissed {
		debug.SetGCPercent(failureGCPercent)
		// The jitter keeps the workers from collecting together afterwards.
		time.Sleep(failureHoldTime + rand.N(failureHoldTime))
		if len(datagramMissed) == 0 {
			debug.SetGCPercent(workerGCPercent)
		}
	}
}
