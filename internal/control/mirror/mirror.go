// Package mirror keeps a directory.State equal to the store, and commits mutations to the store.
//
// Reads come from memory. Synchronize makes the next read linearizable, and concurrent callers
// share one quorum round. Mutations are committed in groups; see writer.go.
package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	keyPrefix = "records/"
	// damageRetryDelay separates the listings of a store that has a damaged record.
	damageRetryDelay = time.Second
	// decodingBatchSize is the number of records that one goroutine decodes.
	decodingBatchSize = 4096
)

// Config configures a Mirror.
type Config struct {
	// MaxOperationCount is the store's limit on the operations in one transaction.
	MaxOperationCount int
	// OnChanges receives committed changes in order, before any Synchronize that covers them returns.
	// With isListing, they are the difference from a store that may have rolled back.
	OnChanges func(changes []directory.Change, isListing bool)
	// HoldsListings makes the Mirror refuse requests from each listing until its release; see GetHeldListing.
	HoldsListings bool
	Metrics       prometheus.Registerer
	Logger        *slog.Logger
}

// Mirror is safe for concurrent use. Until Run has confirmed quorum, its State may be empty and
// every operation that needs the store fails with connect.CodeUnavailable.
type Mirror struct {
	// Catalog commits mutations that depend on records other than those they write. They are
	// serializable across all control nodes.
	Catalog *Writer
	// Reports commits mutations that depend only on the records that they write. Those of
	// different control nodes conflict only on the same record.
	Reports *Writer

	config      Config
	store       atomic.Pointer[store.Store]
	confirmedAt atomic.Pointer[time.Time] // the start of the last successful quorum round
	damage      atomic.Pointer[error]     // set from a damaged record until an intact listing
	commitCount *prometheus.CounterVec
	// The Mirror is held while these differ.
	listingCount, releasedCount atomic.Uint64

	roundTrigger, pacedRoundTrigger wait.Signal

	// reservationKey names the reservation of Catalog.
	reservationKey string

	stateMutex sync.RWMutex
	state      *directory.State
	// simulationMutex limits the copies of state to one.
	simulationMutex sync.Mutex

	progressMutex    sync.Mutex
	revision         int64
	reservations     map[string]int64 // revision by key
	revisionAdvanced chan struct{}    // closed and replaced when revision changes
	nextRound        chan struct{}    // closed when a quorum round that has not yet started succeeds
}

// New returns a Mirror without a store.
func New(config Config) *Mirror {
	mirror := &Mirror{
		config:            config,
		state:             directory.NewState(),
		reservationKey:    reservationPrefix + rand.Text(),
		reservations:      map[string]int64{},
		roundTrigger:      wait.NewSignal(),
		pacedRoundTrigger: wait.NewSignal(),
		revisionAdvanced:  make(chan struct{}),
		nextRound:         make(chan struct{}),
		commitCount: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "ovgate_control_commits_total", Help: "Store transactions by result: committed, conflict or failed.",
		}, []string{"result"}),
	}
	mirror.Catalog, mirror.Reports = newWriter(mirror, true), newWriter(mirror, false)
	return mirror
}

// Run follows source until ctx ends or source stops. It may be called again with another store.
func (mirror *Mirror) Run(ctx context.Context, source *store.Store) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mirror.store.Store(source)
	mirror.setRevision(0) // That of an earlier store may belong to another history.
	var group sync.WaitGroup
	group.Go(func() {
		defer cancel()
		if err := mirror.followStore(ctx, source); err != nil && ctx.Err() == nil {
			mirror.config.Logger.Error("stopped following the store", "error", err)
		}
	})
	group.Go(func() { mirror.runQuorumRounds(ctx, source) })
	group.Go(func() { mirror.Catalog.run(ctx, source) })
	group.Go(func() { mirror.Reports.run(ctx, source) })
	select {
	case <-ctx.Done():
	case <-source.Done():
	}
	mirror.confirmedAt.Store(nil)
	cancel()
	group.Wait()
}

// Preload is store.Config.Preload. It must not be called during Run.
func (mirror *Mirror) Preload(listing store.Update) bool {
	listing.Changes = slices.DeleteFunc(listing.Changes, func(change store.Change) bool { return !strings.HasPrefix(change.Key, keyPrefix) })
	return mirror.applyUpdate(listing) == nil // Run lists the store again, and reports the damaged record.
}

// Read calls read with the State, which it must not modify or retain. It may retain records.
func (mirror *Mirror) Read(read func(*directory.State)) {
	mirror.stateMutex.RLock()
	defer mirror.stateMutex.RUnlock()
	read(mirror.state)
}

// Simulate runs mutation on a copy of the State, so that a long one delays no reader or writer.
func (mirror *Mirror) Simulate(mutation directory.Mutation) error {
	mirror.simulationMutex.Lock()
	defer mirror.simulationMutex.Unlock()
	var entries map[string]directory.Entry
	mirror.Read(func(state *directory.State) { entries = state.CloneEntries() })
	state := directory.NewState()
	for key, entry := range entries {
		state.SetEntry(key, entry)
	}
	return mutation(state.Begin())
}

// Backup writes a consistent copy of the store to output.
func (mirror *Mirror) Backup(ctx context.Context, output io.Writer) error {
	if err := mirror.Synchronize(ctx); err != nil {
		return err
	}
	return mirror.store.Load().Backup(ctx, output)
}

// followStore applies nothing after a damaged record, which may be a revocation, until a listing is intact.
func (mirror *Mirror) followStore(ctx context.Context, source *store.Store) error {
	for {
		var damage error
		followCtx, cancel := context.WithCancel(ctx)
		err := source.Follow(followCtx, keyPrefix, func(update store.Update) {
			if damage == nil {
				damage = mirror.applyUpdate(update)
			}
			if damage != nil {
				cancel()
			}
		})
		cancel()
		if damage == nil {
			return err
		}
		if mirror.damage.Swap(&damage) == nil {
			mirror.config.Logger.Error("refusing requests until the record is repaired or the store is restored", "error", damage)
		}
		if !wait.Sleep(ctx, damageRetryDelay) {
			return ctx.Err()
		}
	}
}

func (mirror *Mirror) applyUpdate(update store.Update) error {
	changes, err := decodeChanges(update.Changes)
	if err != nil {
		return err
	}
	if len(changes) > 0 || update.Reset {
		mirror.config.OnChanges(mirror.applyChanges(changes, update.Reset), update.Reset)
	}
	mirror.applyReservations(changes, update.Reset)
	mirror.damage.Store(nil)
	mirror.setRevision(update.Revision)
	return nil
}

func (mirror *Mirror) setRevision(revision int64) {
	mirror.progressMutex.Lock()
	defer mirror.progressMutex.Unlock()
	mirror.revision = revision
	close(mirror.revisionAdvanced)
	mirror.revisionAdvanced = make(chan struct{})
}

func decodeChanges(encoded []store.Change) ([]directory.Change, error) {
	changes := make([]directory.Change, len(encoded))
	if len(encoded) <= decodingBatchSize {
		return changes, decodeBatch(encoded, changes)
	}
	var batches errgroup.Group
	batches.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < len(encoded); first += decodingBatchSize {
		batches.Go(func() error {
			return decodeBatch(encoded[first:min(len(encoded), first+decodingBatchSize)], changes[first:])
		})
	}
	return changes, batches.Wait()
}

func decodeBatch(encoded []store.Change, changes []directory.Change) error {
	for index, change := range encoded {
		changes[index].Key = strings.TrimPrefix(change.Key, keyPrefix)
		if change.Deleted {
			continue
		}
		record, err := directory.DecodeRecord(changes[index].Key, change.Value)
		if err != nil {
			return err
		}
		changes[index].Current = directory.Entry{Record: record, Revision: change.ModRevision}
	}
	return nil
}

// applyChanges returns the changes that altered the State. If isComplete, every other key is deleted.
func (mirror *Mirror) applyChanges(changes []directory.Change, isComplete bool) (applied []directory.Change) {
	mirror.stateMutex.Lock()
	defer mirror.stateMutex.Unlock()
	if isComplete {
		mirror.listingCount.Add(1)
		if mirror.state.IsEmpty() {
			mirror.state.Load(changes)
			return changes
		}
		present := make(map[string]bool, len(changes))
		for _, change := range changes {
			present[change.Key] = true
		}
		for _, key := range mirror.state.ListKeys() {
			if !present[key] {
				changes = append(changes, directory.Change{Key: key})
			}
		}
	}
	for _, change := range changes {
		previous := mirror.state.GetEntry(change.Key)
		if previous.Revision != change.Current.Revision || !proto.Equal(previous.Record, change.Current.Record) {
			change.Previous = mirror.state.SetEntry(change.Key, change.Current)
			applied = append(applied, change)
		}
	}
	return applied
}

func (mirror *Mirror) waitForRevision(ctx context.Context, revision int64) error {
	for {
		mirror.progressMutex.Lock()
		reached, advanced := mirror.revision >= revision, mirror.revisionAdvanced
		mirror.progressMutex.Unlock()
		if reached {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errNoQuorum = errors.New("this control node has no confirmed store quorum")

func newNoQuorumError() error { return connect.NewError(connect.CodeUnavailable, errNoQuorum) }
