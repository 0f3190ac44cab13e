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
	// The garbage collector lets the heap grow by a percentage of its live size. Sessions are most of a
	// large heap and handshakes most of the garbage, so a large heap needs less than the default.
	smallHeapGCPercent = 100
	largeHeapGCPercent = 40
	// A heap counts as large from largeHeapSize live bytes on, until it has shrunk to half of that.
	largeHeapSize     = 32 << 20
	heapCheckInterval = 500 * time.Millisecond
	// The heap uses huge pages from largeHeapSize to hugePageHeapEnd bytes, which hold 60,000 sessions.
	hugePageHeapEnd = 1 << 30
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
		if size > largeHeapSize {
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
	live, percent := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, smallHeapGCPercent
	for ticks := time.Tick(heapCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		runtimemetrics.Read(live)
		// SetGCPercent stops all goroutines for a moment.
		if next := chooseGCPercent(percent, live[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

func chooseGCPercent(current int, liveBytes uint64) int {
	switch {
	case liveBytes >= largeHeapSize:
		return largeHeapGCPercent
	case liveBytes < largeHeapSize/2:
		return smallHeapGCPercent
	}
	return current
}
