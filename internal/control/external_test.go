package control

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func startExternalCluster(t *testing.T) (*testCluster, *storetest.ExternalMember) {
	t.Parallel()
	etcd := storetest.StartExternalCluster(t, 1)[0]
	return startCluster(t, 1, func(config *Config) { config.Members, config.EtcdEndpoints = nil, []string{etcd.Endpoint} }), etcd
}

// A host repeats its registration and its locations after each snapshot, and a gateway reports lost ports.
func TestExternalRestoreEndsEveryStream(t *testing.T) {
	cluster, etcd := startExternalCluster(t)
	restoreSnapshot := etcd.SaveSnapshot()
	waitUntil(t, "a write", func() error {
		_, err := cluster.newOperator(0).CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Role: "operator"})
		return err
	})
	var snapshotCount atomic.Int64
	subscription := feed.NewSubscription(cluster.registerHost("host-0").Client, feed.Handler{SnapshotApplied: func() { snapshotCount.Add(1) }}, nil)
	var subscriber sync.WaitGroup
	t.Cleanup(subscriber.Wait)
	subscriber.Go(func() { subscription.Run(t.Context()) })
	waitForSnapshot := func(expectedCount int64) {
		waitUntil(t, "a snapshot", func() error {
			if snapshotCount.Load() < expectedCount {
				return errors.New("the stream has had no new snapshot")
			}
			return nil
		})
	}
	waitForSnapshot(1)
	restoreSnapshot()
	waitForSnapshot(2)
}

// docs/control-store.md has this step for a restored external cluster.
func TestExternalStoreIsFencedByAnEmptyKey(t *testing.T) {
	cluster, etcd := startExternalCluster(t)
	cluster.registerHost("host-0")
	cluster.stopAll()
	etcdClient, err := clientv3.New(clientv3.Config{Endpoints: []string{etcd.Endpoint}})
	requireSuccess(t, err)
	defer etcdClient.Close()
	requireSuccess(t, getError(etcdClient.Put(t.Context(), "/ovgate/records/restore-fence", "")))
	cluster.startNode(0)
	cluster.waitUntilReady()
	requireCode(t, "a ticket before the confirmation", getError(cluster.requestTickets(0, cluster.operatorToken, "web")), connect.CodeUnavailable)
	requireSuccess(t, getError(cluster.newOperator(0).ConfirmRestore(t.Context(), &ovgatev1.ConfirmRestoreRequest{Inventory: &ovgatev1.VMInventory{}})))
	requireCode(t, "a ticket for an unknown VM", getError(cluster.requestTickets(0, cluster.operatorToken, "web")), connect.CodeNotFound)
}

// The node's own last mark is the only evidence here.
func TestExternalSnapshotIsFencedByARunningControlNode(t *testing.T) {
	cluster, etcd := startExternalCluster(t)
	restoreSnapshot := etcd.SaveSnapshot()
	waitUntil(t, "a write", func() error {
		_, err := cluster.newOperator(0).CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Role: "operator"})
		return err
	})
	restoreSnapshot()
	waitUntil(t, "the fence", func() error { return cluster.checkFence(0, true) })
}
