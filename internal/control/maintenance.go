package control

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// maintenanceWarningDelay is the time for which the store's maintenance fails before each warning.
	maintenanceWarningDelay = time.Minute
	// minTaskInterval bounds the rate at which a triggered task repeats.
	minTaskInterval = 50 * time.Millisecond
	verdictInterval = 250 * time.Millisecond
	janitorInterval = time.Second
	// peerInterval repeats the registrations that the mesh declined because it still heard a predecessor.
	peerInterval = 5 * time.Second
)

// runMaintenance registers this node, and then keeps the mesh and the store consistent until ctx ends.
func (n *node) runMaintenance(ctx context.Context) {
	for n.registerSelf(ctx) != nil {
		if !wait.Sleep(ctx, minTaskInterval) {
			return
		}
	}
	n.readyAt.Store(new(time.Now()))
	n.hostGate.open()
	n.logger.Info("control node ready")
	if n.options.OnReady != nil {
		n.options.OnReady()
	}
	var group sync.WaitGroup
	group.Go(func() {
		hosts := n.updateMesh(nil)
		// Discovery needs the peers that updateMesh adds.
		group.Go(func() { n.runDiscovery(ctx) })
		repeatTask(ctx, peerInterval, n.peersChanged, func() { hosts = n.updateMesh(hosts) })
	})
	group.Go(func() { repeatTask(ctx, verdictInterval, n.verdictLearned, func() { n.storeLearnedVerdicts(ctx) }) })
	group.Go(func() { repeatTask(ctx, verdictInterval, nil, func() { n.storeStops(ctx) }) })
	group.Go(func() {
		warnAt := time.Now().Add(maintenanceWarningDelay)
		repeatTask(ctx, janitorInterval, nil, func() {
			err := errors.Join(n.storeHostReports(ctx), n.adoptRunningGateways(ctx), n.adoptDecisions(ctx), n.removeExpired(ctx), n.renewSignatures(ctx), n.storeRotation(ctx))
			if err != nil && time.Now().Before(warnAt) {
				n.logger.Debug("store maintenance postponed", "error", err)
				return
			}
			if warnAt = time.Now().Add(maintenanceWarningDelay); err != nil {
				n.logger.Warn("store maintenance keeps failing", "duration", maintenanceWarningDelay, "error", err)
			}
		})
	})
	group.Wait()
}

// repeatTask runs task at once, after each interval and after each trigger, until ctx ends.
func repeatTask(ctx context.Context, interval time.Duration, trigger wait.Signal, task func()) {
	for ctx.Err() == nil {
		task()
		wait.Sleep(ctx, minTaskInterval)
		trigger.WaitUntil(ctx, time.Now().Add(interval-minTaskInterval))
	}
}

func (n *node) registerSelf(ctx context.Context) error {
	signed := n.mesh.GetRegistration()
	certificate, err := x509.ParseCertificate(signed.Certificate)
	if err != nil {
		return err
	}
	err = n.mirror.Catalog.Write(ctx, func(transaction *directory.Transaction) error {
		if err := authenticateWriter(transaction, certificate); err != nil {
			return err
		}
		transaction.RegisterNode(&ovgatev1.StoredNode{Registration: n.self, Signed: signed})
		return transaction.Bootstrap(n.bootstrap)
	})
	if code := connect.CodeOf(err); err != nil && code != connect.CodeUnavailable && ctx.Err() == nil {
		n.logger.Warn("registration not stored", "error", err)
		wait.Sleep(ctx, janitorInterval) // A removed node is refused until it has new credentials.
	}
	return err
}

// publishChanges passes committed changes to the feed and the mesh.
func (n *node) publishChanges(changes []directory.Change, isListing bool) {
	var admissions []feed.Change
	var describing sync.WaitGroup
	describing.Go(func() { n.mirror.Read(func(state *directory.State) { admissions = state.DescribeAdmissions(changes) }) })
	published := make([]feed.Change, 0, 2*len(changes))
	var revision int64
	for _, change := range changes {
		revision = max(revision, change.Current.Revision)
		if described, ok := change.DescribeForFeed(); ok {
			published = append(published, described)
		}
		if revocation := change.Current.Record.GetRevocation(); revocation != nil {
			n.mesh.Revoke(revocation)
		}
		if change.Current.Record.GetNode() != nil || change.Previous.Record.GetNode() != nil || change.Current.Record.GetGateway() != nil {
			n.peersChanged.Notify()
		}
	}
	describing.Wait()
	n.mirror.Read(func(state *directory.State) { published = state.ApplyFence(changes, published) })
	published = append(published, admissions...)
	// Hosts report again only after a snapshot.
	if isListing || slices.ContainsFunc(changes, directory.Change.StartsHostReports) {
		n.recordListing()
		n.marks.changed.Notify()
		n.hub.PublishListing(published...)
		n.isRenewalPending.Store(true) // The store may have lost this node's registration.
	} else {
		n.hub.Publish(published...)
	}
	n.hub.AdvanceRevision(revision)
	if slices.ContainsFunc(changes, directory.Change.IsCatalogWrite) {
		n.publishHistoryMark()
	}
	if slices.ContainsFunc(changes, func(change directory.Change) bool { return change.Current.Record.GetRevocation() != nil }) {
		n.publishRevocationList()
	}
}

// updateMesh gives the mesh the stored registrations and verdicts. It returns the stored hosts,
// which the next call takes as previousHosts.
func (n *node) updateMesh(previousHosts map[string]*ovgatev1.StoredNode) (hosts map[string]*ovgatev1.StoredNode) {
	var nodes []*ovgatev1.StoredNode
	var verdicts []*ovgatev1.Signed
	n.mirror.Read(func(state *directory.State) {
		for _, gateway := range state.Gateways {
			if gateway.Verdict != nil {
				verdicts = append(verdicts, gateway.Verdict)
			} else {
				nodes = append(nodes, &ovgatev1.StoredNode{Registration: gateway.Registration, Signed: gateway.Signed})
			}
		}
		nodes, hosts = slices.AppendSeq(nodes, maps.Values(state.Controls)), maps.Clone(state.Hosts)
	})
	for _, verdict := range verdicts {
		if err := n.mesh.AddVerdict(verdict); err != nil {
			n.logger.Warn("stored verdict refused", "error", err)
		}
	}
	for _, stored := range slices.AppendSeq(nodes, maps.Values(hosts)) {
		if peer := n.mesh.GetPeer(model.IncarnationID(stored.Registration.Incarnation)); peer != nil && bytes.Equal(peer.GetSigned().Certificate, stored.Signed.Certificate) {
			continue
		}
		if _, err := n.mesh.AddRegistration(stored.Signed); err != nil {
			n.logger.Warn("stored registration refused", "name", stored.Registration.Name, "error", err)
		}
	}
	for name := range previousHosts {
		if peer := n.mesh.GetHost(name); hosts[name] == nil && peer != nil {
			n.mesh.RemovePeer(peer.Incarnation)
		}
	}
	n.mesh.SetKnowsAllHosts()
	return hosts
}

// handleVerdict ends the incarnation's coverage at once, without waiting for the store.
func (n *node) handleVerdict(verdict *ovgatev1.Verdict, _ *ovgatev1.Signed) {
	n.fleet.RemoveGateway(model.IncarnationID(verdict.Incarnation))
	n.verdictLearned.Notify()
}

// storeLearnedVerdicts persists the verdicts that only the mesh has, such as those from an outage of the store.
func (n *node) storeLearnedVerdicts(ctx context.Context) {
	var gateways map[model.IncarnationID]*ovgatev1.StoredGateway
	n.mirror.Read(func(state *directory.State) { gateways = maps.Clone(state.Gateways) })
	for incarnation, gateway := range gateways {
		// After a failure, the next run tries again.
		if verdict := n.mesh.GetVerdict(incarnation); verdict != nil && gateway.Verdict == nil && n.mirror.Reports.Write(ctx, newVerdictMutation(incarnation, verdict)) == nil {
			n.logger.Info("verdict stored", "gateway", gateway.Registration.Name, "incarnation", incarnation)
		}
	}
}

func newVerdictMutation(incarnation model.IncarnationID, verdict *ovgatev1.Signed) directory.Mutation {
	return func(transaction *directory.Transaction) error {
		transaction.RecordVerdict(incarnation, verdict)
		return nil
	}
}

func (n *node) removeExpired(ctx context.Context) error {
	var mutations []directory.Mutation
	n.janitorMutex.Lock()
	n.mirror.Read(func(state *directory.State) {
		n.janitor.ObserveAddresses(state, n.listAddressReports(state), time.Now())
		feedTime := n.fleet.GetFeedTime(state, time.Now())
		n.fleetFeedTime.Store(&feedTime)
		mutations = append(n.janitor.FindExpired(state, time.Now()), n.portJanitor.FindExpired(state, n.config.PublicQuarantine, time.Now())...)
		mutations = append(mutations, n.revocationJanitor.FindExpired(state, feedTime, time.Now())...)
	})
	n.janitorMutex.Unlock()
	return n.writeMutations(ctx, mutations)
}

// writeMutations commits mutations, each of which makes at most one write.
func (n *node) writeMutations(ctx context.Context, mutations []directory.Mutation) error {
	return n.mirror.Catalog.WriteEach(ctx, len(mutations), func(transaction *directory.Transaction, index int) error {
		return mutations[index](transaction)
	})
}

// getFleetFeedLag returns an age from which on every change of the directory has reached every live gateway.
func (n *node) getFleetFeedLag() time.Duration {
	if feedTime := n.fleetFeedTime.Load(); feedTime != nil {
		return time.Since(*feedTime)
	}
	return math.MaxInt64
}

func (n *node) getReleaseTime(incarnation model.IncarnationID) time.Time {
	n.janitorMutex.Lock()
	defer n.janitorMutex.Unlock()
	return n.janitor.GetReleaseTime(incarnation, time.Now())
}
