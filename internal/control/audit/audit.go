// Package audit commits the writes that need audit records.
package audit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/mirror"
	"github.com/ovgate/ovgate/internal/util/logqueue"
)

// outcomeTimeout bounds the wait for a write's outcome after its caller has gone.
const outcomeTimeout = 10 * time.Second

// Record holds the attributes of one audit record.
type Record []slog.Attr

// UnknownOutcome marks the record of a change that may or may not have taken effect.
var UnknownOutcome = slog.String("outcome", "unknown")

// Mutation is a directory.Mutation that also returns the audit records of its writes.
type Mutation func(*directory.Transaction) ([]Record, error)

// Log is a control node's log of writes.
type Log struct {
	Logger *slog.Logger
	// Directory holds the records that may be committed and have not reached the output.
	Directory string
	// Queue is the one to which Logger writes.
	Queue *logqueue.Writer

	// hasSaveFailed limits a read-only Directory to one warning.
	hasSaveFailed atomic.Bool
}

// Write is writer.Write, and logs the records of mutate, each after prefix, unless it has certainly written nothing.
// The end of ctx prevents further runs of mutate, but Write still waits for a commit in progress.
func (log *Log) Write(ctx context.Context, writer *mirror.Writer, prefix Record, mutate Mutation) error {
	writeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(outcomeTimeout, cancel) })()

	// After outcomeTimeout, a run of mutate can outlast writer.Write.
	var mutex sync.Mutex
	var records []Record
	path, isSaved, isDropped, hasReturned := log.newPendingPath(), false, false, false
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		if hasReturned = true; isSaved && !isDropped {
			log.removePending(path)
		}
	}()
	savePending := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if len(records) > 0 && !hasReturned {
			isSaved = true
			log.savePending(path, records)
		}
	}
	err := writer.WriteWithPreparation(writeCtx, savePending, func(transaction *directory.Transaction) error {
		mutex.Lock()
		defer mutex.Unlock()
		records = nil // An earlier run ended in a conflict.
		if err := ctx.Err(); err != nil {
			return err
		}
		written, err := mutate(transaction)
		if err != nil {
			return err
		}
		for _, record := range written {
			records = append(records, slices.Concat(prefix, record))
		}
		return nil
	})
	if err != nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
		return err
	}
	mutex.Lock()
	defer mutex.Unlock()
	for _, record := range records {
		if err != nil {
			record = append(record, UnknownOutcome)
		}
		isDropped = log.queueRecord(ctx, record) || isDropped
	}
	return err
}

// queueRecord logs record. isDropped is also set if Queue has dropped a concurrent record, which at worst repeats this one.
func (log *Log) queueRecord(ctx context.Context, record Record) (isDropped bool) {
	previousCount := log.Queue.GetDroppedCount()
	log.Logger.LogAttrs(ctx, slog.LevelInfo, "audit", record...)
	return log.Queue.GetDroppedCount() != previousCount
}
