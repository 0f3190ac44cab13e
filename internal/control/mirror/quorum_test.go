package mirror

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// startMirror returns a Mirror of source that has confirmed quorum.
func startMirror(t *testing.T, source *store.Store) *Mirror {
	mirror := New(Config{MaxOperationCount: 16, OnChanges: func([]directory.Change, bool) {}, Metrics: prometheus.NewRegistry(), Logger: slog.Default()})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { mirror.Run(t.Context(), source) })
	for deadline := time.Now().Add(time.Minute); mirror.Synchronize(t.Context()) != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout while waiting for the first quorum round")
		}
	}
	return mirror
}

func TestPacedSynchronizationIsCurrentAndLimitsTheRateOfRounds(t *testing.T) {
	source := storetest.Open(t)
	mirror := startMirror(t, source)
	written, err := source.Client().Put(t.Context(), keyPrefix+directory.VersionKey, "")
	if err != nil {
		t.Fatal(err)
	}
	// Each sequential call needs a round of its own.
	const callCount = 20
	startTime := time.Now()
	for range callCount {
		if err := mirror.SynchronizePaced(t.Context()); err != nil {
			t.Fatal(err)
		}
		mirror.Read(func(state *directory.State) {
			if revision := state.GetEntry(directory.VersionKey).Revision; revision != written.Header.Revision {
				t.Errorf("revision of the record is %d, expected %d", revision, written.Header.Revision)
			}
		})
	}
	// A pending trigger of Synchronize may start one round early.
	if elapsed, minimum := time.Since(startTime), (callCount-2)*pacedRoundInterval; elapsed < minimum {
		t.Errorf("%d rounds took %v, expected at least %v", callCount, elapsed, minimum)
	}
}

func TestSlowRoundIsRepeatedAtOnce(t *testing.T) {
	source := storetest.Open(t)
	mirror := startMirror(t, source)
	var releasedAt time.Time
	// A reader delays the application of the write, and so each round that starts after it.
	mirror.Read(func(*directory.State) {
		if _, err := source.Client().Put(t.Context(), keyPrefix+directory.VersionKey, ""); err != nil {
			t.Fatal(err)
		}
		mirror.roundTrigger.Notify()
		time.Sleep(2 * roundInterval)
		releasedAt = time.Now()
	})
	for mirror.confirmedAt.Load().Before(releasedAt) && time.Since(releasedAt) < time.Minute {
		time.Sleep(time.Millisecond)
	}
	if delay := mirror.confirmedAt.Load().Sub(releasedAt); delay < 0 || delay >= roundInterval {
		t.Errorf("the next round started %v after the slow one, expected less than %v", delay, roundInterval)
	}
}
