// Package store is the control plane's replicated key-value store: etcd,
// embedded in 1, 3 or 5 control nodes or external.
//
// An embedded member never trusts its own disk. Every start goes through these
// steps, and etcd runs only in the last:
//
//  1. Read the local replica (directory.go) and report it to the peers (node.go).
//  2. Ask the peers for theirs (peer.go) and choose a source (plan.go).
//  3. Copy the source's replica into a new directory (join.go).
//  4. Run etcd on that directory (etcd.go).
//
// A replica has a checksum for each revision (recorder.go). It is verified (inspection.go) in steps
// 1 and 3, and while etcd runs (verification.go).
//
// Keys with the prefix "store/" belong to this package.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	schemaVersionKey = "store/schema-version"
	barrierKey       = "store/barrier"

	// requestTimeout bounds one attempt of a request that needs a quorum.
	requestTimeout = 3 * time.Second
	retryInterval  = 100 * time.Millisecond
)

var (
	// ErrSchemaTooNew reports data written by a newer version of the program.
	ErrSchemaTooNew = errors.New("stored schema version is too new")
	// ErrClosed reports that Close has been called.
	ErrClosed = errors.New("store is closed")

	// ErrAuthoritiesChanged reports that the embedded member must be opened again to use a changed CA file.
	ErrAuthoritiesChanged = errors.New("the CA file has changed")

	errSchemaVersionInvalid = errors.New("stored schema version is not a decimal number")
	errExternalEmpty        = errors.New("the external etcd has no store")
)

// Store is an open connection to the replicated store. It is safe for concurrent use.
type Store struct {
	endpoints endpointSet
	logger    *slog.Logger
	node      *node // nil with an external cluster

	openingRevision int64
	externalUsage   atomic.Pointer[Usage]
	// confirmedRevision is the result of a recent ConfirmQuorum.
	confirmedRevision atomic.Int64

	// lifetime ends with Close or a failure of the embedded member.
	lifetime  context.Context
	terminate context.CancelCauseFunc
	closeOnce sync.Once
	closeErr  error
}

// Open connects to the external cluster, or starts the embedded member. It
// blocks until a quorum is confirmed or ctx ends, and reports why it waits to
// config.Logger and config.OnWait. ctx does not limit the Store's lifetime.
func Open(ctx context.Context, config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Store{logger: config.Logger}
	s.lifetime, s.terminate = context.WithCancelCause(context.Background())
	err := s.open(ctx, config)
	if err == nil && s.node != nil {
		err = s.node.directory.removeOldReplicas(0)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), s.Close())
	}
	if s.node == nil {
		go s.pollExternalUsage()
	}
	return s, nil
}

func (s *Store) open(ctx context.Context, config Config) (err error) {
	if config.SchemaVersion == 0 {
		return errors.New("schema version is 0, expected at least 1")
	}
	waiter := &startupWaiter{logger: config.Logger, onWait: config.OnWait, lifetime: s.lifetime}
	if len(config.ExternalEndpoints) > 0 {
		for _, endpoint := range config.ExternalEndpoints {
			client, err := connectExternal(config, endpoint)
			if err != nil {
				return err
			}
			s.endpoints.addClient(client)
		}
	} else if s.node, err = startNode(config, s.terminate); err == nil {
		s.node.serving.Go(func() { s.node.watchAuthorities(s.lifetime) })
		var client *clientv3.Client
		if client, err = s.node.joinCluster(ctx, waiter); err == nil {
			s.endpoints.addClient(client)
			s.node.serving.Go(func() { s.node.excludeRevokedPeers(s.lifetime) })
			s.node.serving.Go(func() { s.node.scrubDatabase(s.lifetime) })
			if len(config.Members) > 1 {
				s.node.serving.Go(func() { s.node.probeDisk(s.lifetime) })
				s.node.serving.Go(func() { s.node.yieldToFastMembers(s.lifetime) })
			}
		}
	}
	if err != nil {
		return err
	}
	for {
		err := s.applySchemaVersion(ctx, config)
		if err == nil || errors.Is(err, ErrSchemaTooNew) || errors.Is(err, errSchemaVersionInvalid) {
			return err
		}
		reason := "waiting for a quorum of the store's members"
		if errors.Is(err, errExternalEmpty) {
			reason = err.Error()
		}
		if err := waiter.waitForRetry(ctx, reason, err); err != nil {
			return err
		}
	}
}

// applySchemaVersion raises the stored schema version to that of config, or fails if
// it is higher. Success implies a linearizable read.
func (s *Store) applySchemaVersion(ctx context.Context, config Config) error {
	version := config.SchemaVersion
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for {
		response, err := s.endpoints.readKey(ctx, schemaVersionKey)
		if err != nil {
			return fmt.Errorf("read key %s: %w", schemaVersionKey, err)
		}
		if len(response.Kvs) == 0 && s.node == nil {
			if err := config.checkCreation(); err != nil {
				return fmt.Errorf("%w: %w", errExternalEmpty, err)
			}
		}
		s.openingRevision = response.Header.Revision
		var storedVersion uint64
		var modRevision int64
		if len(response.Kvs) > 0 {
			modRevision = response.Kvs[0].ModRevision
			if storedVersion, err = strconv.ParseUint(string(response.Kvs[0].Value), 10, 64); err != nil {
				return fmt.Errorf("%w: %w", errSchemaVersionInvalid, err)
			}
		}
		if storedVersion > version {
			return fmt.Errorf("%w: the data has version %d, this program supports up to %d", ErrSchemaTooNew, storedVersion, version)
		}
		if storedVersion == version {
			return nil
		}
		if _, err := s.Client().Txn(ctx).
			If(clientv3.Compare(clientv3.ModRevision(schemaVersionKey), "=", modRevision)).
			Then(clientv3.OpPut(schemaVersionKey, strconv.FormatUint(version, 10))).Commit(); err != nil {
			return fmt.Errorf("write key %s: %w", schemaVersionKey, err)
		}
	}
}

// Client returns the etcd client, for KV, Txn and Watch. The Store closes it, and may return another one later.
func (s *Store) Client() *clientv3.Client { return s.endpoints.selected.Load().client }

// GetUsedBytes returns the size of the embedded member's database without its free pages.
// It is 0 with an external cluster.
func (s *Store) GetUsedBytes() int64 {
	if s.node == nil {
		return 0
	}
	return s.node.etcd.Load().server.Backend().SizeInUse()
}

// Done is closed after Close, or when the embedded member stops by itself.
func (s *Store) Done() <-chan struct{} { return s.lifetime.Done() }

// Err returns nil until Done is closed, and then the cause.
func (s *Store) Err() error { return context.Cause(s.lifetime) }

// ConfirmQuorum performs a linearizable read and returns its revision, which
// includes every write that was confirmed before the call. A revision below an
// earlier one, or a missing schema version, ends the Store: an external cluster has then been rolled back.
func (s *Store) ConfirmQuorum(ctx context.Context) (revision int64, err error) {
	earlierRevision := s.confirmedRevision.Load()
	response, err := s.endpoints.readKey(ctx, schemaVersionKey)
	if err != nil {
		return 0, fmt.Errorf("confirm store quorum: %w", err)
	}
	if response.Count == 0 {
		s.terminate(fmt.Errorf("the store has lost its records: key %s is missing", schemaVersionKey))
		return 0, s.Err()
	}
	revision = response.Header.Revision
	if revision < earlierRevision {
		s.terminate(fmt.Errorf("the store has rolled back from revision %d to %d", earlierRevision, revision))
		return 0, s.Err()
	}
	s.confirmedRevision.Store(revision)
	return revision, nil
}

// OpeningRevision returns the revision that Open found.
func (s *Store) OpeningRevision() int64 { return s.openingRevision }

// Close closes the client and stops the embedded member, which first hands
// over its leadership. Further calls return the same result.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.terminate(ErrClosed)
		s.closeErr = s.endpoints.closeClients()
		if s.node != nil {
			s.closeErr = errors.Join(s.closeErr, s.node.close())
		}
	})
	return s.closeErr
}
