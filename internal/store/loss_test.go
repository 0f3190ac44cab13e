package store_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/store"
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
