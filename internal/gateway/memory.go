package gateway

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A collection delays messages while it competes with the loops, and handshakes are most of the garbage.
	// So the heap may grow between two by sessionGrowthPercent of what is live beyond fixedHeapSize, and by at
	// least minHeapGrowth. That trades memory for latency (journal/garbage-collection.md).
	sessionGrowthPercent = 80
	fixedHeapSize        = 16 << 20
	minHeapGrowth        = 12 << 20
	defaultGCPercent     = 100
	heapCheckInterval    = 500 * time.Millisecond
	// The heap uses huge pages from hugePageHeapStart to hugePageHeapEnd bytes, which hold more than 60,000 sessions.
	hugePageHeapStart = 32 << 20
	hugePageHeapEnd   = 1 << 30
	// hugePageBlockSize bounds what the runtime clears if a block begins in memory that was in use.
	hugePageBlockSize = 8 << 20
)

// adviseHugePages asks for transparent huge pages at the addresses into which the heap will grow,
// because a message touches a dozen objects of its session, each in another small page. The runtime has
// no such setting, but it reuses the addresses of freed blocks. It touches a block only at that reuse.
var adviseHugePages = sync.OnceFunc(func() {
	var blocks [][]byte
	for size := int64(hugePageBlockSize); size < min(debug.SetMemoryLimit(-1), hugePageHeapEnd); size += hugePageBlockSize {
		block := make([]byte, hugePageBlockSize)
		blocks = append(blocks, block)
		if size > hugePageHeapStart {
			_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // It fails only on a kernel without huge pages.
		}
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
})

// adjustGCPercent runs until ctx ends. It leaves an operator's GOGC in effect.
func adjustGCPercent(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live, percent := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, defaultGCPercent
	for ticks := time.Tick(heapCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		runtimemetrics.Read(live)
		// SetGCPercent stops all goroutines for a moment. The live size changes only with a collection.
		if next := chooseGCPercent(live[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

func chooseGCPercent(liveBytes uint64) int {
	live := max(int64(liveBytes), minHeapGrowth)
	return int(max(100*minHeapGrowth, sessionGrowthPercent*(live-fixedHeapSize)) / live)
}
