package mesh

import (
	"math/rand/v2"
	"testing"
)

func TestReplayWindowAgreesWithASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	accepted, highest := map[uint64]bool{}, uint64(1<<40)
	accepted[highest] = window.acceptCounter(highest)
	for range 100000 {
		counter := highest + 8 - random.Uint64N(replayWindowSize+16)
		if random.IntN(1000) == 0 {
			counter = highest + random.Uint64N(2*replayWindowSize)
		}
		highest = max(highest, counter)
		expected := !accepted[counter] && highest-counter < replayWindowSize
		if actual := window.acceptCounter(counter); actual != expected {
			t.Fatalf("acceptCounter returned %t for %d below the highest counter, expected %t", actual, highest-counter, expected)
		}
		accepted[counter] = true
	}
}
