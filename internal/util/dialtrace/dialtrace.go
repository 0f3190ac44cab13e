// Package dialtrace reports the attempts within one call of client.Client.Dial, so that the simulator can check each of them.
package dialtrace

import "context"

// Trace has the functions that Dial calls on its caller's goroutine.
type Trace struct {
	// OnFailure follows each attempt that fails, before any wait.
	OnFailure func(err error)
	// StartRetry precedes each attempt but the first. If it returns false, Dial returns the last failure instead.
	StartRetry func() bool
}

type traceKey struct{}

// WithTrace returns a context for Dial.
func WithTrace(ctx context.Context, trace Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// GetTrace returns functions without an effect if ctx has no Trace.
func GetTrace(ctx context.Context) Trace {
	if trace, ok := ctx.Value(traceKey{}).(Trace); ok {
		return trace
	}
	return Trace{OnFailure: func(error) {}, StartRetry: func() bool { return true }}
}
