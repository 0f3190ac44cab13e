package client

import (
	"context"
	"time"
)

// hedgeDelay is the time for which a server may be silent before the next one is tried as well.
const hedgeDelay = 300 * time.Millisecond

// hedge tries equivalent servers in order. It starts the next attempt when one fails or after
// hedgeDelay, and cancels the others when one succeeds.
type hedge[Result any] struct {
	count   int
	attempt func(ctx context.Context, index int) (Result, error)
	// isFinal, if set, reports whether an error makes further attempts pointless.
	isFinal func(error) bool
	// discard, if set, releases the result of an attempt that succeeded too late.
	discard func(Result)
}

// run returns the result and index of the deciding attempt: the first that succeeds or has a
// final error, or else the last that fails. It returns after every attempt has returned.
func (hedge hedge[Result]) run(ctx context.Context) (Result, int, error) {
	type outcome struct {
		result Result
		index  int
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, hedge.count)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	var decisive outcome
	startedCount, runningCount := 0, 0
	for {
		if index := startedCount; index < hedge.count && (index == 0 || ctx.Err() == nil) {
			startedCount++
			runningCount++
			timer.Reset(hedgeDelay)
			go func() {
				result, err := hedge.attempt(ctx, index)
				outcomes <- outcome{result, index, err}
			}()
		}
		if runningCount == 0 {
			break
		}
		select {
		case <-timer.C:
			continue
		case decisive = <-outcomes:
			runningCount--
		}
		if decisive.err == nil || hedge.isFinal != nil && hedge.isFinal(decisive.err) {
			break
		}
	}
	cancel()
	for range runningCount {
		if late := <-outcomes; late.err == nil && hedge.discard != nil {
			hedge.discard(late.result)
		}
	}
	return decisive.result, decisive.index, decisive.err
}
