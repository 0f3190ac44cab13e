// Package audit commits the writes that need audit records.
package audit

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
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
	// Queue is the one to which Logger writes.
	Queue *logqueue.Writer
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
	release, hasReturned := func() {}, false
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		hasReturned = true
		release()
	}()
	prepareCommit := func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !hasReturned {
			release()
			release = log.holdRecords(ctx, records)
		}
	}
	err := writer.WriteWithPreparation(writeCtx, prepareCommit, func(transaction *directory.Transaction) error {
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
		log.Logger.LogAttrs(ctx, slog.LevelInfo, "audit", record...)
	}
	return err
}

// holdRecords precedes a commit. If the process is killed before release, the next one logs records with UnknownOutcome.
func (log *Log) holdRecords(ctx context.Context, records []Record) (release func()) {
	if len(records) == 0 || !log.Logger.Enabled(ctx, slog.LevelInfo) {
		return func() {}
	}
	var lines bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&lines, nil))
	for _, record := range records {
		logger.LogAttrs(ctx, slog.LevelInfo, "audit", slices.Concat(record, Record{UnknownOutcome, slog.Time("attempted_at", time.Now())})...)
	}
	return log.Queue.HoldRecord(lines.Bytes())
}
