package frame

import (
	"fmt"
	"time"
)

const (
	// MaxWindow sustains 1.3 Gbit/s over a path with a round trip of 100 ms.
	MaxWindow = 16 << 20
	// growthPeriod is the longest round trip for which a window grows: one that takes longer to
	// consume is limited by the sender or the consumer, not by credit.
	growthPeriod = 500 * time.Millisecond
	// shrinkPeriod is long enough that a steady transfer never shrinks a window that it has grown.
	shrinkPeriod = 4 * growthPeriod
)

// Window is the receiver's side of the credit for one direction. The zero value holds InitialCredit.
type Window struct {
	growth      int32 // the size minus InitialCredit
	buffered    int32 // received and not yet consumed
	unreturned  int32 // consumed and not yet granted again
	periodBytes int32
	periodStart time.Duration
}

// Size returns the most bytes that can be in transit or buffered.
func (window *Window) Size() int { return InitialCredit + int(window.growth) }

// Buffered returns the number of bytes that were received and not yet consumed.
func (window *Window) Buffered() int { return int(window.buffered) }

// Receive accounts for size bytes of Data. It fails if the peer exceeded its credit.
func (window *Window) Receive(size int) error {
	if credit := window.Credit(); size > credit {
		return fmt.Errorf("received %d data bytes with a credit of %d", size, credit)
	}
	window.buffered += int32(size)
	return nil
}

// Consume accounts for size bytes that left the buffer at the monotonic time now, and returns the
// increment to send in a Credit frame, or zero. The window doubles, up to maxSize, each time that
// a whole window passes quickly while the consumer keeps up.
func (window *Window) Consume(size int, now time.Duration, maxSize int) int {
	if window.periodBytes == 0 {
		window.periodStart = now
	}
	window.buffered -= int32(size)
	window.unreturned += int32(size)
	window.periodBytes += int32(size)
	if current := window.Size(); int(window.periodBytes) >= current {
		if now-window.periodStart < growthPeriod && int(window.buffered) < current/2 {
			extra := int32(max(0, min(current, maxSize-current)))
			window.growth += extra
			window.unreturned += extra
		}
		window.periodBytes = 0
	}
	threshold := window.Size() / 4
	if now-window.periodStart >= shrinkPeriod {
		// Linux discards a closed socket whose peer's window stays zero for a few minutes.
		threshold = min(threshold, InitialCredit/4)
	}
	if int(window.unreturned) < threshold {
		return 0
	}
	return window.TakeIncrement()
}

// TakeIncrement returns all consumed bytes that have not been granted again, and counts them as granted.
func (window *Window) TakeIncrement() int {
	increment := int(window.unreturned)
	window.unreturned = 0
	return increment
}

// Extend grows the window by size bytes, up to MaxWindow, and returns the increment to send in a Credit frame.
func (window *Window) Extend(size int) int {
	extra := min(size, MaxWindow-window.Size())
	window.growth += int32(extra)
	return extra + window.TakeIncrement()
}

// MayGrow reports whether Consume with size decides on the window's growth.
func (window *Window) MayGrow(size int) bool { return int(window.periodBytes)+size >= window.Size() }

// IsUnused reports whether the window is empty and was not consumed within shrinkPeriod.
func (window *Window) IsUnused(now time.Duration) bool {
	return window.buffered == 0 && now-window.periodStart >= shrinkPeriod
}

// Shrink removes size bytes of credit that the sender has given up. It fails if the sender
// has less, or if the window would fall below minSize.
func (window *Window) Shrink(size, minSize int) error {
	if limit := min(window.Credit(), window.Size()-minSize); size > limit {
		return fmt.Errorf("released %d bytes of credit, expected at most %d", size, limit)
	}
	window.growth -= int32(size)
	window.periodBytes = 0
	return nil
}

// Credit returns the number of bytes that the sender may still send, once it has every increment.
func (window *Window) Credit() int { return window.Size() - int(window.buffered+window.unreturned) }

// RestoreWindow returns a window of size bytes, whose Credit is the remainder after buffered and unreturned.
func RestoreWindow(size, buffered, unreturned int) Window {
	return Window{growth: int32(size - InitialCredit), buffered: int32(buffered), unreturned: int32(unreturned)}
}
