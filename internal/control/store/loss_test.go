package store_test

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store"
)

func TestLossOfExternalRecordsEndsTheStore(t *testing.T) {
	t.Parallel()
	_, endpoint, files := startExternalEtcd(t)
	c := newStoppedCluster(t, []store.Config{{ExternalEndpoints: []string{endpoint}, TLS: files, SchemaVersion: 1}})
	c.startAndWait(0)
	_, err := c.store(0).Client().Delete(t.Context(), "store/", clientv3.WithPrefix())
	requireSuccess(t, err)
	_, err = c.store(0).ConfirmQuorum(t.Context())
	requireErrorText(t, err, "lost its records")
	requireErrorText(t, c.store(0).Err(), "lost its records")
}

func TestDeletionOfAnExternalStoreIsNoChangeOfItsRecords(t *testing.T) {
	t.Parallel()
	_, endpoint, files := startExternalEtcd(t)
	c := newStoppedCluster(t, []store.Config{{ExternalEndpoints: []string{endpoint}, TLS: files, SchemaVersion: 1}})
	c.startAndWait(0)
	c.writeRecords(0, 5)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := c.store(0).Follow(ctx, recordPrefix, func(update store.Update) {
		if update.Reset {
			_, err := c.store(0).Client().Delete(ctx, "", clientv3.WithPrefix())
			requireSuccess(t, err)
		} else if len(update.Changes) > 0 {
			t.Errorf("Follow applies %d deletions", len(update.Changes))
			cancel()
		}
	})
	requireErrorText(t, err, "lost its records")
}
