// Package timerwheel schedules visits of many objects in constant time.
//
// Nothing is ever cancelled. An object decides at its visit what is due, and schedules the next
// one, so that traffic which only postpones a deadline costs no timer operation.
package timerwheel

import (
	"math/bits"
	"time"
)

const (
	slotCount = 512
	// chunkCapacity gives a chunk 256 bytes.
	chunkCapacity = 15
)

// Timer is an object that a Wheel visits.
type Timer interface {
	HandleTimer()
}

// chunk is a part of a slot. All slots share the chunks, because a burst of periodic timers passes
// through every slot in turn, and would leave each with a slice of its size.
type chunk struct {
	next   *chunk
	count  int
	timers [chunkCapacity]Timer
}

type slot struct{ first, last *chunk }

// Wheel is not safe for concurrent use. Every time is monotonic.
type Wheel struct {
	resolution time.Duration
	slots      [slotCount]slot
	freeChunks *chunk
	occupied   [slotCount / 64]uint64
	// nextTick is the first tick that has not been visited.
	nextTick uint64
	count    int
}

// New returns a Wheel that spans 510 times resolution.
func New(resolution time.Duration) *Wheel { return &Wheel{resolution: resolution} }

// Schedule adds a visit at due, rounded up to the resolution, and returns its time.
// The visit is earlier if due lies beyond the wheel's span.
func (wheel *Wheel) Schedule(timer Timer, due time.Duration) time.Duration {
	tick := min(max(uint64((due+wheel.resolution-1)/wheel.resolution), wheel.nextTick), wheel.nextTick+slotCount-2)
	index := tick % slotCount
	wheel.appendTimer(&wheel.slots[index], timer)
	wheel.occupied[index/64] |= 1 << (index % 64)
	wheel.count++
	return time.Duration(tick) * wheel.resolution
}

func (wheel *Wheel) appendTimer(target *slot, timer Timer) {
	switch {
	case target.last == nil:
		target.first = wheel.acquireChunk()
		target.last = target.first
	case target.last.count == chunkCapacity:
		target.last.next = wheel.acquireChunk()
		target.last = target.last.next
	}
	target.last.timers[target.last.count] = timer
	target.last.count++
}

func (wheel *Wheel) acquireChunk() *chunk {
	acquired := wheel.freeChunks
	if acquired == nil {
		return &chunk{}
	}
	wheel.freeChunks = acquired.next
	acquired.next = nil
	return acquired
}

// visitChunk frees visited, and returns its successor.
func (wheel *Wheel) visitChunk(visited *chunk) *chunk {
	wheel.count -= visited.count
	for _, timer := range visited.timers[:visited.count] {
		timer.HandleTimer()
	}
	next := visited.next
	*visited = chunk{next: wheel.freeChunks}
	wheel.freeChunks = visited
	return next
}

// Advance makes the visits that are due at now.
func (wheel *Wheel) Advance(now time.Duration) {
	lastTick := uint64(now / wheel.resolution)
	for wheel.nextTick <= lastTick {
		if wheel.count == 0 {
			wheel.nextTick = lastTick + 1
			return
		}
		index := wheel.nextTick % slotCount
		due := wheel.slots[index].first
		wheel.slots[index] = slot{}
		wheel.nextTick++
		wheel.occupied[index/64] &^= 1 << (index % 64)
		for due != nil {
			due = wheel.visitChunk(due)
		}
	}
}

// GetDeadline returns the time of the next visit, or zero if there is none.
func (wheel *Wheel) GetDeadline() time.Duration {
	if wheel.count == 0 {
		return 0
	}
	for tick := wheel.nextTick; ; tick += 64 - tick%64 {
		if word := wheel.occupied[tick%slotCount/64] >> (tick % 64); word != 0 {
			return max(1, time.Duration(tick+uint64(bits.TrailingZeros64(word)))*wheel.resolution)
		}
	}
}

// GetEarlier returns the earlier of two deadlines, where zero means never.
func GetEarlier(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
