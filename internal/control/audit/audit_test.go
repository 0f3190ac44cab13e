package audit

import (
	"log/slog"
	"os"
	"path/filepath"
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

// lineOutput takes one write for each receive from the channel.
type lineOutput chan string

func (output lineOutput) Write(record []byte) (int, error) {
	output <- string(record)
	return len(record), nil
}

func TestDroppedRecordIsLoggedWhenTheOutputResumes(t *testing.T) {
	source := storetest.Open(t)
	replica := mirror.New(mirror.Config{MaxOperationCount: 16, Metrics: prometheus.NewRegistry(), Logger: slog.Default(), OnChanges: func([]directory.Change, bool) {}})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { replica.Run(t.Context(), source) })

	output := make(lineOutput)
	queue := logqueue.New(output)
	if err := queue.StartSpool(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	for size := 32 << 20; size > 0; size /= 2 {
		_, _ = queue.Write(make([]byte, size))
	}
	log, lostCount := &Log{Logger: slog.New(slog.NewTextHandler(queue, nil)), Queue: queue}, queue.GetLostCount()
	createTenant := func(transaction *directory.Transaction) ([]Record, error) {
		return []Record{{slog.String("tenant", "red")}}, transaction.CreateTenant("red")
	}
	// Writes are refused until replica has loaded the store.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		err := log.Write(t.Context(), replica.Catalog, nil, createTenant)
		if queue.GetLostCount() > lostCount {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the queue has dropped no record; the last write returned %v", err)
		}
	}
	for {
		select {
		case line := <-output:
			if strings.Contains(line, "msg=audit tenant=red outcome=unknown attempted_at=") {
				return
			}
		case <-time.After(time.Minute):
			t.Fatal("the output has no record of the write")
		}
	}
}

func TestPendingFileOfTheLastReleaseIsLoggedOnce(t *testing.T) {
	const content = `[[{"Key":"tenant","Text":"red","Kind":5},{"Key":"vm_count","Text":"3","Kind":4}]]`
	pendingDirectory := t.TempDir()
	if err := os.WriteFile(filepath.Join(pendingDirectory, "01799526667000000000-A"), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	log := &Log{Logger: slog.New(slog.NewTextHandler(&output, nil))}
	log.ImportPending(t.Context(), pendingDirectory)
	log.ImportPending(t.Context(), pendingDirectory)
	if strings.Count(output.String(), "msg=audit tenant=red vm_count=3 outcome=unknown") != 1 {
		t.Errorf("the output is %q, expected one record of the write", output.String())
	}
}
