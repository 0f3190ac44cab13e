package gateway

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// watchSecondSignal returns a channel that the second SIGINT or SIGTERM closes. That signal would
// otherwise kill the process before it has audited the ends of its sessions. Later signals, and
// those after the end of ctx, are not intercepted.
func watchSecondSignal(ctx context.Context) <-chan struct{} {
	signals, received := make(chan os.Signal, 2), make(chan struct{})
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		defer signal.Stop(signals)
		for range cap(signals) {
			select {
			case <-signals:
			case <-ctx.Done():
				return
			}
		}
		close(received)
	}()
	return received
}
