package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// For each page, etcd visits all remaining keys to count them, so small pages take quadratic time.
	listPageSize     = 100000
	listPageTimeout  = 10 * time.Second
	progressInterval = 250 * time.Millisecond
)

// Change is the new state of one key.
type Change struct {
	Key         string
	Value       []byte
	Deleted     bool
	ModRevision int64
}

// Update is one step of Follow.
type Update struct {
	// Reset means that Changes is the complete content of the prefix, in key
	// order, and replaces the caller's cache.
	Reset bool
	// Changes are in revision order unless Reset is set. A transaction is never
	// split. A progress notification has no changes.
	Changes []Change
	// Revision is the store revision as of which the cache is current after
	// this update. It is comparable with the result of ConfirmQuorum.
	Revision int64
}

// Follow lists prefix and then watches it, calling apply serially; apply may
// retain the update. It resumes after the loss of the leader, and lists again
// after a compaction or an unverified change. It returns only when ctx ends or Done is closed.
func (s *Store) Follow(ctx context.Context, prefix string, apply func(Update)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.lifetime, func() { cancel(s.Err()) })()

	var revision int64 // 0 until a listing has been applied
	applyAndRecord := func(update Update) {
		revision = update.Revision
		// An embedded member returns all keys, because its checksums cover them all.
		update.Changes = slices.DeleteFunc(update.Changes, func(change Change) bool { return !strings.HasPrefix(change.Key, prefix) })
		apply(update)
	}
	if s.node != nil {
		if revision = s.node.preloadedRevision.Swap(0); revision != 0 {
			apply(Update{Revision: revision})
		}
	}
	for {
		var err error
		if revision == 0 {
			var listing Update
			if listing, err = s.listPrefix(ctx, prefix); err == nil {
				applyAndRecord(listing)
				continue
			}
		} else if err = s.watchPrefix(ctx, prefix, revision, applyAndRecord); errors.Is(err, rpctypes.ErrCompacted) || errors.Is(err, errUnverifiedChanges) {
			revision = 0
		}
		s.logger.Debug("store watch interrupted", "prefix", prefix, "error", err)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(retryInterval):
		}
	}
}

// listPrefix is readPrefix, but ends the Store if the embedded member returns damaged data.
func (s *Store) listPrefix(ctx context.Context, prefix string) (Update, error) {
	if s.node == nil {
		listing, err := s.readPrefix(ctx, prefix)
		if err == nil {
			_, err = s.ConfirmQuorum(ctx) // A lost store must not read as the deletion of every record.
		}
		return listing, err
	}
	// etcd panics if it reads a record that does not decode.
	etcd := s.node.etcd.Load()
	if err := s.node.verifyOpenDatabase(etcd); err != nil {
		return Update{}, err
	}
	listing, err := s.readPrefix(ctx, "")
	if err == nil {
		err = etcd.recorder.verifyListing(ctx, listing)
	}
	if errors.Is(err, errDamaged) {
		s.terminate(err)
	}
	if err != nil {
		return Update{}, err
	}
	return listing, nil
}

// readPrefix reads all keys with prefix at a single, current revision.
func (s *Store) readPrefix(ctx context.Context, prefix string) (Update, error) {
	listing := Update{Reset: true}
	// etcd rejects an empty start key; "\x00" is the lowest valid key.
	startKey, endKey := max(prefix, "\x00"), clientv3.GetPrefixRangeEnd(prefix)
	for {
		pageContext, cancel := context.WithTimeout(ctx, listPageTimeout)
		page, err := s.Client().Get(pageContext, startKey,
			clientv3.WithRange(endKey), clientv3.WithLimit(listPageSize), clientv3.WithRev(listing.Revision))
		cancel()
		if err != nil {
			return Update{}, fmt.Errorf("list prefix %q from key %q: %w", prefix, startKey, err)
		}
		if listing.Revision == 0 {
			listing.Revision = page.Header.Revision
		}
		for _, pair := range page.Kvs {
			listing.Changes = append(listing.Changes, Change{Key: string(pair.Key), Value: pair.Value, ModRevision: pair.ModRevision})
		}
		if !page.More {
			return listing, nil
		}
		startKey = listing.Changes[len(listing.Changes)-1].Key + "\x00"
	}
}

// watchPrefix applies the changes after revision until the watch fails.
func (s *Store) watchPrefix(ctx context.Context, prefix string, revision int64, apply func(Update)) error {
	// Without WithRequireLeader, a watch on a partitioned member stalls silently.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	endpoint := s.endpoints.selected.Load()
	defer context.AfterFunc(endpoint.lifetime, cancel)()
	if s.node != nil {
		prefix = ""
	}
	responses := endpoint.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	progressTicker := time.NewTicker(progressInterval)
	defer progressTicker.Stop()
	for {
		select {
		case <-progressTicker.C:
			if err := endpoint.client.RequestProgress(ctx); err != nil {
				return fmt.Errorf("request watch progress: %w", err)
			}
		case response, open := <-responses:
			if !open {
				return errors.New("watch channel closed")
			}
			if err := response.Err(); err != nil {
				return fmt.Errorf("watch from revision %d: %w", revision+1, err)
			}
			if update := convertWatchResponse(response); update.Revision >= revision || len(update.Changes) > 0 {
				if err := s.verifyUpdate(ctx, revision, update); err != nil {
					return err
				}
				revision = update.Revision
				apply(update)
			}
		}
	}
}

// verifyUpdate refuses the damaged changes of an embedded member, and keeps the deletion of an
// external store from reading as that of its records.
func (s *Store) verifyUpdate(ctx context.Context, previousRevision int64, update Update) error {
	if s.node != nil {
		return s.node.etcd.Load().recorder.applied.verifyUpdate(previousRevision, update)
	}
	if !slices.ContainsFunc(update.Changes, func(change Change) bool { return change.Deleted }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := s.ConfirmQuorum(ctx)
	return err
}

func convertWatchResponse(response clientv3.WatchResponse) Update {
	update := Update{Revision: response.Header.Revision}
	for _, event := range response.Events {
		// The header's revision is ahead of the events while the watch catches up.
		update.Revision = event.Kv.ModRevision
		update.Changes = append(update.Changes, Change{
			Key:         string(event.Kv.Key),
			Value:       event.Kv.Value,
			Deleted:     event.Type == clientv3.EventTypeDelete,
			ModRevision: event.Kv.ModRevision,
		})
	}
	return update
}
