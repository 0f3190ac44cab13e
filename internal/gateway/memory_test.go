package gateway

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestGCPercentHasHysteresis(t *testing.T) {
	percent := smallHeapGCPercent
	for _, step := range []struct {
		liveBytes uint64
		expected  int
	}{
		{largeHeapSize - 1, smallHeapGCPercent},
		{largeHeapSize, largeHeapGCPercent},
		{largeHeapSize / 2, largeHeapGCPercent},
		{largeHeapSize/2 - 1, smallHeapGCPercent},
	} {
		if percent = chooseGCPercent(percent, step.liveBytes); percent != step.expected {
			t.Fatalf("the percentage is %d at %d live bytes, expected %d", percent, step.liveBytes, step.expected)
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
