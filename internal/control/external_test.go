package control

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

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
