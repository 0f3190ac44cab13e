// Package wait lets a goroutine wait for a time or a notification, until its context ends.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration, and reports false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return Signal(nil).WaitUntil(ctx, time.Now().Add(duration))
}

// SleepOrFail is Sleep for a caller that returns an error, which is the cause of the end of ctx.
func SleepOrFail(ctx context.Context, duration time.Duration) error {
	if !Sleep(ctx, duration) {
		return context.Cause(ctx)
	}
	return nil
}

// Signal wakes one goroutine. Notifications that arrive while it works are merged. It is never closed.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify does not block.
func (signal Signal) Notify() {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// WaitUntil returns at the next notification or at deadline, if that is not zero. It reports false
// if ctx ends first. A nil Signal is never notified.
func (signal Signal) WaitUntil(ctx context.Context, deadline time.Time) bool {
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case <-ctx.Done():
		return false
	case <-signal:
	case <-timeout:
	}
	return true
}
