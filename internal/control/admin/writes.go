package admin

import (
	"cmp"
	"context"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/audit"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// writeChange commits mutate if the caller's token is valid in the same transaction. Every write of the service uses it.
func (server *Server) writeChange(ctx context.Context, mutate audit.Mutation) error {
	return server.AuditLog.Write(ctx, server.Mirror.Catalog, describeCall(ctx), func(transaction *directory.Transaction) ([]audit.Record, error) {
		if err := cmp.Or(checkCaller(ctx, transaction.State), checkSuspension(ctx, transaction.State)); err != nil {
			return nil, err
		}
		return mutate(transaction)
	})
}

// writeTenant commits mutate, with the tenant as in readTenant, and logs the change to the named object.
func (server *Server) writeTenant(ctx context.Context, requested, name string, mutate func(transaction *directory.Transaction, tenant string) error) error {
	tenant, err := getCaller(ctx).SelectTenant(requested)
	if err != nil {
		return err
	}
	return server.writeChange(ctx, func(transaction *directory.Transaction) ([]audit.Record, error) {
		return describeChange(tenant, name), mutate(transaction, tenant)
	})
}

// writeParts commits a change that may exceed one store transaction, until mutate reports its last part.
func (server *Server) writeParts(ctx context.Context, mutate func(transaction *directory.Transaction, partIndex int) (records []audit.Record, isLast bool, err error)) error {
	for partIndex := 0; ; partIndex++ {
		var isLast bool
		err := server.writeChange(ctx, func(transaction *directory.Transaction) (records []audit.Record, err error) {
			records, isLast, err = mutate(transaction, partIndex)
			return records, err
		})
		// connect.CodeUnavailable would state that nothing was written.
		if partIndex > 0 && connect.CodeOf(err) == connect.CodeUnavailable {
			return directory.NewError(connect.CodeDeadlineExceeded, "only the first %d transactions of the request are committed: %s", partIndex, directory.GetErrorMessage(err))
		}
		if err != nil || isLast {
			return err
		}
	}
}

// writeRanges commits mutate for consecutive ranges of the indexes below count. Each index makes at most one write.
func (server *Server) writeRanges(ctx context.Context, count int, mutate func(transaction *directory.Transaction, start, end int) ([]audit.Record, error)) error {
	size := server.Mirror.Catalog.MaxWriteCount()
	return server.writeParts(ctx, func(transaction *directory.Transaction, partIndex int) ([]audit.Record, bool, error) {
		end := min(count, (partIndex+1)*size)
		records, err := mutate(transaction, partIndex*size, end)
		return records, end == count, err
	})
}

// describeChange returns the audit record of a change to the named object.
func describeChange(tenant, name string, details ...slog.Attr) []audit.Record {
	return []audit.Record{append(audit.Record{slog.String("tenant", tenant), slog.String("name", name)}, details...)}
}

func (server *Server) newAuditLogger(ctx context.Context) *slog.Logger {
	return slog.New(server.Logger.Handler().WithAttrs(describeCall(ctx)))
}

func describeCall(ctx context.Context) audit.Record {
	caller := getCaller(ctx)
	record := audit.Record{slog.String("event", "change"), slog.String("user", caller.User), slog.String("token", caller.Name)}
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return append(record, slog.String("procedure", call.Spec().Procedure), slog.String("client", call.Peer().Addr))
	}
	return record
}
