package store

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

const (
	minimumPollInterval = 20 * time.Millisecond
	maximumPollInterval = 500 * time.Millisecond
	waitLogInterval     = 30 * time.Second
)

// startupWaiter paces the retries of Open and reports their reason.
type startupWaiter struct {
	logger   *slog.Logger
	onWait   func(reason string)
	lifetime context.Context

	reason       string
	lastLogTime  time.Time
	pollInterval time.Duration
}

// waitForRetry reports reason and sleeps, with exponential backoff while reason stays
// the same. detail may be nil. An error means that Open must return.
func (w *startupWaiter) waitForRetry(ctx context.Context, reason string, detail error) error {
	if ctx.Err() == nil {
		w.reportReason(reason, detail)
	}
	select {
	case <-time.After(max(w.pollInterval, minimumPollInterval)):
		w.pollInterval = min(w.pollInterval*5/4, maximumPollInterval)
		return nil
	case <-w.lifetime.Done():
		return context.Cause(w.lifetime)
	case <-ctx.Done():
		if w.reason == "" {
			return ctx.Err()
		}
		return fmt.Errorf("%s: %w", w.reason, ctx.Err())
	}
}

func (w *startupWaiter) reportReason(reason string, detail error) {
	if reason != w.reason {
		w.reason, w.lastLogTime, w.pollInterval = reason, time.Time{}, minimumPollInterval
		if w.onWait != nil {
			w.onWait(reason)
		}
	}
	if time.Since(w.lastLogTime) >= waitLogInterval {
		w.lastLogTime = time.Now()
		w.logger.Warn("store is not ready", "reason", reason, "detail", detail)
	}
}
