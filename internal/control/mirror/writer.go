package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

const (
	// contentionKey is written by a catalog transaction that loses, to make a winner yield that predates reservations.
	contentionKey = "contention"

	queueLength   = 4096
	maxGroupBytes = 1 << 20
	// commitTimeout ends the wait for a proposal that a failed leader has lost.
	commitTimeout = 3 * time.Second
)

var errGroupFull = errors.New("the group is full")

// Writer commits mutations with optimistic concurrency control. It runs all waiting mutations in
// order against the State, and commits their writes in one store transaction on the condition that
// the store has not changed since. After a conflict it runs them again.
type Writer struct {
	mirror    *Mirror
	isCatalog bool
	queue     chan *writeRequest // never closed; a sender waits while it is full
	budget    writeBudget        // used only by run
}

type writeRequest struct {
	ctx      context.Context
	mutation directory.Mutation
	// prepareCommit may be nil.
	prepareCommit func()
	ignoresHold   bool
	result        chan error // has capacity for the one result
}

// group is the outcome of running mutations against the State.
type group struct {
	// results has one element for each request of a prefix of the pending ones.
	results         []error
	changes         []directory.Change
	versionRevision int64
	// dependencies compares the keys that the mutations of a report have only read.
	dependencies []clientv3.Cmp
}

func newWriter(mirror *Mirror, isCatalog bool) *Writer {
	return &Writer{mirror: mirror, isCatalog: isCatalog, queue: make(chan *writeRequest, queueLength), budget: writeBudget{}}
}

// MaxWriteCount returns the number of writes that one mutation may make.
func (writer *Writer) MaxWriteCount() int { return writer.mirror.config.MaxOperationCount - 1 }

// Write commits mutation or returns its error. connect.CodeUnavailable means that nothing was
// written, and connect.CodeDeadlineExceeded that the outcome is unknown. In that case mutation
// may still run, and the caller must not read its results.
func (writer *Writer) Write(ctx context.Context, mutation directory.Mutation) error {
	return writer.WriteWithPreparation(ctx, nil, mutation)
}

// WriteWithPreparation is Write, and calls prepareCommit without a lock before each attempt to commit a successful run of mutation.
func (writer *Writer) WriteWithPreparation(ctx context.Context, prepareCommit func(), mutation directory.Mutation) error {
	if _, err := writer.mirror.CheckQuorum(); err != nil {
		return err
	}
	return writer.submitRequest(&writeRequest{ctx: ctx, mutation: mutation, prepareCommit: prepareCommit})
}

// WriteDespiteHold is Write, and also works while the Mirror is held.
func (writer *Writer) WriteDespiteHold(ctx context.Context, mutation directory.Mutation) error {
	return writer.submitRequest(&writeRequest{ctx: ctx, mutation: mutation, ignoresHold: true})
}

func (writer *Writer) submitRequest(request *writeRequest) error {
	if _, err := writer.mirror.getQuorumAge(); err != nil {
		return err
	}
	ctx := request.ctx
	request.result = make(chan error, 1)
	select {
	case writer.queue <- request:
	case <-ctx.Done():
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("wait for the write queue: %w", ctx.Err()))
	}
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		return newUnknownOutcomeError(ctx.Err())
	}
}

// WriteEach commits apply for each index below count, in order. Each call makes at most one write.
// It is not atomic: a transaction ends at MaxWriteCount calls, or with the one that reaches maxGroupBytes.
func (writer *Writer) WriteEach(ctx context.Context, count int, apply func(transaction *directory.Transaction, index int) error) error {
	for first, end := 0, 0; first < count; first = end {
		err := writer.Write(ctx, func(transaction *directory.Transaction) error {
			_, earlierBytes := transaction.Size()
			for end = first; end < min(count, first+writer.MaxWriteCount()); end++ {
				if _, byteCount := transaction.Size(); byteCount-earlierBytes >= maxGroupBytes {
					break
				}
				if err := apply(transaction, end); err != nil {
					return err
				}
			}
			return nil
		})
		if first > 0 && connect.CodeOf(err) == connect.CodeUnavailable {
			return newUnknownOutcomeError(fmt.Errorf("stopped after %d of %d items: %w", first, count, errNoQuorum))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newUnknownOutcomeError(cause error) error {
	return connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("the write may or may not have been committed: %w", cause))
}

func (writer *Writer) run(ctx context.Context, source *store.Store) {
	var pending []*writeRequest
	for {
		if len(pending) == 0 {
			select {
			case request := <-writer.queue:
				pending = append(pending, request)
			case <-ctx.Done():
				return
			}
		}
		// A request that arrives during the round waits for the next: this one may miss a write that preceded it.
		for len(pending) < queueLength && len(writer.queue) > 0 {
			pending = append(pending, <-writer.queue)
		}
		if err := writer.mirror.waitForRound(ctx, writer.mirror.roundTrigger); err != nil {
			for _, request := range pending {
				request.result <- err
			}
			pending = nil
			continue
		}
		pending = writer.processRequests(ctx, source, pending)
	}
}

// processRequests commits one group, and returns the requests that have no result yet.
func (writer *Writer) processRequests(ctx context.Context, source *store.Store, pending []*writeRequest) []*writeRequest {
	if writer.isCatalog {
		writer.mirror.waitForReservations(ctx, source)
	}
	prepared := writer.prepareGroup(pending, source.GetUsage)
	for index, result := range prepared.results {
		if prepareCommit := pending[index].prepareCommit; result == nil && prepareCommit != nil {
			prepareCommit()
		}
	}
	committed, err := writer.commitGroup(ctx, source, prepared)
	if err == nil && !committed {
		return pending
	}
	writer.budget.chargeChanges(prepared.changes, source.GetUsage, time.Now())
	for index, result := range prepared.results {
		if err != nil {
			// Even a refusal may have depended on an earlier write of the group.
			result = newUnknownOutcomeError(err)
		}
		pending[index].result <- result
	}
	if writer.isCatalog && writer.mirror.hasReservation() {
		writer.mirror.deleteReservation(ctx, source, writer.mirror.reservationKey)
	}
	return slices.Delete(pending, 0, len(prepared.results))
}

func (writer *Writer) prepareGroup(pending []*writeRequest, getUsage func() store.Usage) group {
	writer.mirror.stateMutex.Lock()
	defer writer.mirror.stateMutex.Unlock()
	transaction := writer.mirror.state.Begin()
	prepared := group{versionRevision: transaction.GetEntry(directory.VersionKey).Revision}
	for index, request := range pending {
		err := transaction.Apply(func(transaction *directory.Transaction) error {
			if err := request.ctx.Err(); err != nil {
				return err
			}
			if !request.ignoresHold && writer.mirror.isHeld() {
				return newHoldError()
			}
			earlierCount, _ := transaction.Size()
			if err := request.mutation(transaction); err != nil {
				return err
			}
			if err := writer.budget.checkChanges(transaction.ListWritesFrom(earlierCount), getUsage, time.Now()); err != nil {
				return err
			}
			if writeCount, byteCount := transaction.Size(); index > 0 && (writeCount+len(transaction.ListDependencies()) > writer.MaxWriteCount() || byteCount > maxGroupBytes) {
				return errGroupFull
			}
			return nil
		})
		if errors.Is(err, errGroupFull) {
			break
		}
		prepared.results = append(prepared.results, err)
	}
	prepared.changes = transaction.Rollback()
	if !writer.isCatalog {
		for _, key := range transaction.ListDependencies() {
			prepared.dependencies = append(prepared.dependencies, clientv3.Compare(clientv3.ModRevision(keyPrefix+key), "=", transaction.GetEntry(key).Revision))
		}
	}
	return prepared
}

// commitGroup reports false after a conflict. When it returns, the State includes the outcome.
func (writer *Writer) commitGroup(ctx context.Context, source *store.Store, prepared group) (bool, error) {
	if len(prepared.changes) == 0 {
		return true, nil // Synchronize has made the results linearizable.
	}
	conditions := prepared.dependencies
	var writes, fallback []clientv3.Op
	for _, change := range prepared.changes {
		key := keyPrefix + change.Key
		// The catalog needs this condition too, since reports do not write VersionKey. Its tombstones
		// supersede every report, and with the condition a migration storm could starve a large deletion.
		if !writer.isCatalog || change.Current.Record.GetTombstone() == nil {
			conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", change.Previous.Revision))
		}
		if change.Current.Record == nil {
			writes = append(writes, clientv3.OpDelete(key))
			continue
		}
		value, err := proto.Marshal(change.Current.Record)
		if err != nil {
			return false, fmt.Errorf("encode record %s: %w", change.Key, err)
		}
		writes = append(writes, clientv3.OpPut(key, string(value)))
	}
	if writer.isCatalog {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(keyPrefix+directory.VersionKey), "=", prepared.versionRevision))
		writes = append(writes, clientv3.OpPut(keyPrefix+directory.VersionKey, ""))
		fallback = append(fallback, clientv3.OpPut(keyPrefix+contentionKey, ""))
		if !writer.mirror.hasReservation() {
			fallback = append(fallback, clientv3.OpPut(keyPrefix+writer.mirror.reservationKey, ""))
		}
	}

	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	response, err := source.Client().Txn(ctx).If(conditions...).Then(writes...).Else(fallback...).Commit()
	if err == nil {
		err = writer.mirror.waitForRevision(ctx, response.Header.Revision)
	}
	result := "committed"
	if err != nil {
		result = "failed"
	} else if !response.Succeeded {
		result = "conflict"
	}
	writer.mirror.commitCount.WithLabelValues(result).Inc()
	return err == nil && response.Succeeded, err
}
