package mesh

import "math"

// replayWindowSize exceeds the announcements that a host sends to a new gateway at once. They wait in
// the control socket, and the answer to a heartbeat overtakes them on a data port.
const replayWindowSize = 1024

// replayWindow accepts each counter once, unless it is replayWindowSize or more below the highest one.
type replayWindow struct {
	highest uint64
	// bitmap has the bit counter%replayWindowSize set for each accepted counter in the window.
	bitmap [replayWindowSize / 64]uint64
}

func (window *replayWindow) locateBit(counter uint64) (word *uint64, mask uint64) {
	return &window.bitmap[counter%replayWindowSize/64], 1 << (counter % 64)
}

func (window *replayWindow) acceptCounter(counter uint64) bool {
	if counter > window.highest {
		for age := range min(counter-window.highest, replayWindowSize) {
			word, mask := window.locateBit(counter - age)
			*word &^= mask
		}
		window.highest = counter
	}
	word, mask := window.locateBit(counter)
	if window.highest-counter >= replayWindowSize || *word&mask != 0 {
		return false
	}
	*word |= mask
	return true
}

// rejectEarlierCounters makes every counter up to the highest one a replay.
func (window *replayWindow) rejectEarlierCounters() {
	for index := range window.bitmap {
		window.bitmap[index] = math.MaxUint64
	}
}
