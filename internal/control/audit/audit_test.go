package audit

import (
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/mirror"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/internal/util/logqueue"
)

func newLog(pendingDirectory string, output io.Writer) *Log {
	queue := logqueue.New(output)
	return &Log{Logger: slog.New(slog.NewTextHandler(queue, nil)), Directory: pendingDirectory, Queue: queue}
}

func waitForOutput(queue *logqueue.Writer) {
	written := make(chan struct{})
	queue.RunAfterOutput(func() { close(written) })
	<-written
	queue.Flush() // An earlier callback may still be running.
}

// runWithFullQueue calls run with a Log that drops every record, and then empties its queue.
func runWithFullQueue(pendingDirectory string, run func(*Log)) {
	reader, output := io.Pipe()
	log := newLog(pendingDirectory, output)
	for size := 32 << 20; size > 0; size /= 2 {
		_, _ = log.Queue.Write(make([]byte, size))
	}
	run(log)
	reader.Close()
	waitForOutput(log.Queue)
}

func TestDroppedRecordIsLoggedAtALaterStart(t *testing.T) {
	source, pendingDirectory := storetest.Open(t), t.TempDir()
	replica := mirror.New(mirror.Config{MaxOperationCount: 16, Metrics: prometheus.NewRegistry(), Logger: slog.Default(), OnChanges: func([]directory.Change, bool) {}})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { replica.Run(t.Context(), source) })

	runWithFullQueue(pendingDirectory, func(log *Log) {
		droppedCount := log.Queue.GetDroppedCount()
		createTenant := func(transaction *directory.Transaction) ([]Record, error) {
			return []Record{{slog.String("tenant", "red")}}, transaction.CreateTenant("red")
		}
		// Writes are refused until replica has loaded the store.
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			err := log.Write(t.Context(), replica.Catalog, nil, createTenant)
			if log.Queue.GetDroppedCount() > droppedCount {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("the queue has dropped no record; the last write returned %v", err)
			}
		}
	})
	runWithFullQueue(pendingDirectory, func(log *Log) { log.ReplayPending(t.Context()) })

	var output strings.Builder
	log := newLog(pendingDirectory, &output)
	log.ReplayPending(t.Context())
	waitForOutput(log.Queue)
	if strings.Count(output.String(), "tenant=red") != 1 {
		t.Errorf("the output is %q, expected one record of the write", output.String())
	}
}
