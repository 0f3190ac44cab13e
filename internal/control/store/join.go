package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// joinCluster obtains a replica with which this member may vote, starts etcd on it
// and returns a client. The member may not have a quorum yet.
func (n *node) joinCluster(ctx context.Context, waiter *startupWaiter) (*clientv3.Client, error) {
	for {
		statuses, detail := n.peerClient.collectStatuses(ctx)
		// A request that ctx has canceled says nothing about a member named in AssumeLost.
		plan := planWait("")
		if ctx.Err() == nil {
			statuses[n.config.Name] = n.getStoredStatus()
			plan = planStart(n.config, statuses)
		}
		reason := plan.waitReason
		if plan.action != actionWait {
			if detail = n.executePlan(ctx, plan, statuses); detail == nil {
				break
			}
			reason = "cannot install a replica in " + n.config.DataDirectory + "; retrying"
			if errors.Is(detail, errNoMajority) {
				reason = detail.Error()
			}
		}
		if err := waiter.waitForRetry(ctx, reason, detail); err != nil {
			return nil, err
		}
	}
	// The two replicas of the last successful start stay until another start succeeds.
	if err := n.directory.removeOldReplicas(2); err != nil {
		return nil, err
	}
	summary := n.directory.built
	n.directory.built = nil
	var preloading sync.WaitGroup
	defer preloading.Wait()
	if n.config.Preload != nil {
		listing := summary.takeListing()
		preloading.Go(func() {
			if n.config.Preload(listing) {
				n.preloadedRevision.Store(listing.Revision)
			}
		})
	}
	etcd, err := startEtcd(n.config, n.directory.currentPath(), summary, n.copiedTerm, n.terminate)
	if err != nil {
		return nil, err
	}
	n.etcd.Store(etcd)
	return etcd.connectClient()
}

func (n *node) executePlan(ctx context.Context, plan startPlan, statuses map[string]memberStatus) error {
	if plan.action == actionCreate {
		n.config.Logger.Warn("creating a new, empty store because every member has an empty data directory", "members", n.config.memberNames())
		return n.directory.createCluster(1, nil)
	}
	var lastEntry logPosition
	path := plainReplicaPath
	if plan.action == actionCopyLeader {
		path = barrierReplicaPath
	}
	err := n.readReplica(ctx, plan.source.Name, path, func(log raftLog, database io.Reader) error {
		// The source may have restarted with another disk since it sent its status.
		if lastEntry = log.lastEntry(); log.ClusterID != plan.source.ClusterID || lastEntry.compare(plan.source.LastEntry) < 0 {
			return fmt.Errorf("log of cluster %x ends at %+v, expected cluster %x and at least %+v",
				log.ClusterID, lastEntry, plan.source.ClusterID, plan.source.LastEntry)
		}
		log.CurrentTerm = max(log.CurrentTerm, plan.minimumTerm)
		n.copiedTerm = log.CurrentTerm
		return n.directory.installReplica(log, func(databasePath string) error {
			if err := writeDatabaseFile(databasePath, database); err != nil || len(log.Checksums) > 0 {
				return err
			}
			return n.compareReplicas(ctx, databasePath, plan.source.Name, statuses)
		})
	})
	if err != nil {
		return fmt.Errorf("copy replica of %s: %w", plan.source.Name, err)
	}
	if len(plan.omittedNames) > 0 {
		n.config.Logger.Warn("store started without comparing the logs of members assumed lost; remove --assume-lost before the next start", "members", plan.omittedNames)
	}
	n.config.Logger.Info("store replica installed", "source", plan.source.Name, "source_state", plan.source.State,
		"index", lastEntry.Index, "previous_state", n.storedStatus.State, "previous_index", n.storedStatus.LastEntry.Index)
	return nil
}

// readReplica passes the named member's replica to install. A peer serves it at path.
func (n *node) readReplica(ctx context.Context, name, path string, install func(raftLog, io.Reader) error) error {
	for _, peer := range n.config.listPeers() {
		if peer.Name == name {
			return n.peerClient.fetchReplica(ctx, peer, path, install)
		}
	}
	database, err := os.Open(n.stored.databasePath)
	if err != nil {
		return err
	}
	defer database.Close()
	return install(n.stored.log, database)
}
