package feed

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// blockingHandler holds the goroutine that logs an error, as a disk that hangs would hold it in its write.
type blockingHandler struct {
	slog.Handler
	released chan struct{}
}

func (handler blockingHandler) Enabled(_ context.Context, level slog.Level) bool {
	if level == slog.LevelError {
		<-handler.released
	}
	return false
}

func TestBlockedWriteHoldsUpNeitherASubscriptionNorTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, handler := filepath.Join(t.TempDir(), PortUseFile), blockingHandler{slog.DiscardHandler, make(chan struct{})}
		defer close(handler.released)
		client := NewClient(ClientConfig{Controls: []string{"127.0.0.1:1"}, PortUsePath: path, Logger: slog.New(handler)})
		if err := os.Mkdir(path, 0o700); err != nil {
			t.Fatal(err)
		}
		client.portFile.queueUses([]*ovgatev1.ReleasedPort{{Port: 20000}})
		synctest.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		next := NewSubscription(client, Handler{}, nil)
		if next.Run(ctx); next.ports.unconfirmed[20000] == nil {
			t.Error("the next subscription lacks the use of port 20000")
		}
		startTime := time.Now()
		if client.Close(); time.Since(startTime) != lastWriteTimeout {
			t.Errorf("Close took %s, expected %s", time.Since(startTime), lastWriteTimeout)
		}
	})
}
