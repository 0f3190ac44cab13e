package control

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/internal/model"
)

// feedCounter counts the calls of a subscriber's handler.
type feedCounter struct{ snapshotCount, locationCount, lossCount atomic.Int64 }

func (cluster *testCluster) countFeed(node testNode, isGateway bool) *feedCounter {
	counter := &feedCounter{}
	handler := feed.Handler{SnapshotApplied: func() { counter.snapshotCount.Add(1) }, ReportsLost: func() { counter.lossCount.Add(1) }}
	if isGateway {
		handler.Location = func(model.Location) { counter.locationCount.Add(1) }
	}
	var subscriber sync.WaitGroup
	cluster.t.Cleanup(subscriber.Wait)
	subscriber.Go(func() { feed.NewSubscription(node.Client, handler, nil).Run(cluster.t.Context()) })
	return counter
}

func (counter *feedCounter) requireCounts(t *testing.T, snapshotCount, locationCount, lossCount int64) {
	t.Helper()
	waitUntil(t, "the feed", func() error {
		if counter.snapshotCount.Load() < snapshotCount || counter.locationCount.Load() < locationCount {
			return fmt.Errorf("there were %d snapshots and %d locations, expected %d and %d", counter.snapshotCount.Load(), counter.locationCount.Load(), snapshotCount, locationCount)
		}
		return nil
	})
	if locations, losses := counter.locationCount.Load(), counter.lossCount.Load(); locations != locationCount || losses != lossCount {
		t.Fatalf("after snapshot %d there were %d locations and %d losses, expected %d and %d", snapshotCount, locations, losses, locationCount, lossCount)
	}
}

func TestFeedsResumeUnlessTheStoreHasLostALocation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, nil)
	host := cluster.registerHost("host-0")
	_, moved := cluster.createTenant(0, "red", "web", "member")
	cluster.createTenant(0, "blue", "web", "member")
	gatewayFeed := cluster.countFeed(cluster.newNode(ovgatev1.Role_ROLE_GATEWAY, "gateway-0", storetest.ReserveAddress(t)), true)
	hostFeed := cluster.countFeed(host, false)
	restartControl := func(whileStopped func()) {
		cluster.stopAll()
		whileStopped()
		cluster.startNode(0)
		cluster.waitUntilReady()
	}
	gatewayFeed.requireCounts(t, 1, 2, 0)
	hostFeed.requireCounts(t, 1, 0, 0)

	directory, oldDisk := cluster.configs[0].DataDirectory, filepath.Join(t.TempDir(), "old")
	restartControl(func() { requireSuccess(t, os.CopyFS(oldDisk, os.DirFS(directory))) })
	gatewayFeed.requireCounts(t, 2, 2, 0)
	hostFeed.requireCounts(t, 2, 0, 0)

	id, err := model.ParseVMID(moved.Id)
	requireSuccess(t, err)
	self := model.Host{Name: "host-0", Endpoint: netip.MustParseAddrPort(host.registration.Endpoint)}
	requireSuccess(t, getError(host.ReportLocations(t.Context(), []model.Claim{{Sender: "host-0", Location: model.Location{VM: id, Epoch: 2, State: model.StateRunning, Host: self}}})))
	gatewayFeed.requireCounts(t, 2, 3, 0)
	restartControl(func() {
		requireSuccess(t, errors.Join(os.RemoveAll(directory), os.Rename(oldDisk, directory)))
	})
	gatewayFeed.requireCounts(t, 3, 5, 1)
	hostFeed.requireCounts(t, 3, 0, 1)
}
