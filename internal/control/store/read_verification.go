package store

import (
	"bytes"
	"context"
	"fmt"
	"reflect"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Each member evaluates a transaction's conditions on its own database. With a damaged revision it
// would take the other branch, and answer without a write that the others have confirmed. So each read
// of a transaction is compared with etcd's index, which is in memory.

// installReadVerification must precede server.Start. It panics, in every test, if another version of etcd has other fields.
func installReadVerification(server *etcdserver.EtcdServer, applied *appliedChanges, onDamage func(error)) {
	setField := func(name string, value reflect.Value) {
		field := reflect.ValueOf(server).Elem().FieldByName(name)
		reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(value)
	}
	setField("kv", reflect.ValueOf(&verifiedKV{WatchableKV: server.KV(), applied: applied, onDamage: onDamage, forceSnapshot: server.ForceSnapshot}))
	setField("uberApply", reflect.ValueOf(server.NewUberApplier()))
}

type verifiedKV struct {
	mvcc.WatchableKV
	applied  *appliedChanges
	onDamage func(error)
	// Only etcd's goroutine that applies entries may use these.
	forceSnapshot      func()
	bytesSinceSnapshot int
}

func (kv *verifiedKV) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	return verifiedRead{kv.WatchableKV.Read(mode, trace), kv.onDamage}
}

type verifiedRead struct {
	mvcc.TxnRead
	onDamage func(error)
}

// Range corrects the result instead of failing, because etcd takes an error for a false condition.
// A listing has its own verification.
func (read verifiedRead) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	result, err := read.TxnRead.Range(ctx, key, end, options)
	if err != nil || end != nil || len(result.KVs) == 0 {
		return result, err
	}
	indexed, err := read.TxnRead.Range(ctx, key, nil, mvcc.RangeOptions{Rev: options.Rev, FastKeysOnly: true})
	if err != nil || len(indexed.KVs) == 0 {
		return result, nil //nolint:nilerr // A compaction has overtaken the read, which cannot happen to that of a write.
	}
	if stored, expected := result.KVs[0], indexed.KVs[0]; stored.ModRevision != expected.ModRevision || !bytes.Equal(stored.Key, key) {
		read.onDamage(fmt.Errorf("%w: key %q of revision %d reads as key %.64q of revision %d", errDamaged, key, expected.ModRevision, stored.Key, stored.ModRevision))
		stored.Key, stored.ModRevision = key, expected.ModRevision
	}
	return result, nil
}
