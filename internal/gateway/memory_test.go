package gateway

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 100, 12: 100, 24: 50, 32: 40, 64: 60, 256: 75, 1 << 20: 79} {
		if percent := chooseGCPercent(liveMiB << 20); percent != expected {
			t.Errorf("the percentage is %d at %d MiB, expected %d", percent, liveMiB, expected)
		}
	}
}

func TestHugePageAdviceLeavesNoResidentMemory(t *testing.T) {
	getPeakSize := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	before := getPeakSize()
	adviseHugePages()
	adviseHugePages()
	if growth := getPeakSize() - before; growth > hugePageHeapEnd/8 {
		t.Errorf("the peak resident size grew by %d bytes, expected at most %d", growth, hugePageHeapEnd/8)
	}
}
