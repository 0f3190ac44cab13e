// Package audit commits the writes that need audit records.
package audit

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/mirror"
)

// outcomeTimeout bounds the wait for a write's outcome after its caller has gone.
const outcomeTimeout = 10 * time.Second

// Record holds the attributes of one audit record.
type Record []slog.Attr

// UnknownOutcome marks the record of a change that may or may not have taken effect.
var UnknownOutcome = slog.String("outcome", "unknown")

// Mutation is a directory.Mutation that also returns the audit records of its writes.
type Mutation func(*directory.Transaction) ([]Record, error)

// Write is writer.Write, and logs the records of mutate unless it has certainly written nothing.
// The end of ctx prevents further runs of mutate, but Write still waits for a commit in progress.
func Write(ctx context.Context, writer *mirror.Writer, logger *slog.Logger, mutate Mutation) error {
	writeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(outcomeTimeout, cancel) })()

	// After outcomeTimeout, a run of mutate can outlast writer.Write.
	var mutex sync.Mutex
	var records []Record
	err := writer.Write(writeCtx, func(transaction *directory.Transaction) error {
		mutex.Lock()
		defer mutex.Unlock()
		records = nil // An earlier run ended in a conflict.
		if err := ctx.Err(); err != nil {
			return err
		}
		written, err := mutate(transaction)
		if err == nil {
			records = written
		}
		return err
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
		logger.LogAttrs(ctx, slog.LevelInfo, "audit", record...)
	}
	return err
}
