package control

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// A store that comes from a backup or an old disk lacks facts on which running nodes still act.
// The functions of this file copy them back.

const (
	// The first rounds of discovery follow each other quickly. Their first messages only introduce this node.
	initialDiscoveryRoundCount = 6
	initialDiscoveryInterval   = 250 * time.Millisecond

	maxConcurrentAdoptionCount = 256
)

// runDiscovery asks other nodes for the gateways that they hear, until ctx ends.
func (n *node) runDiscovery(ctx context.Context) {
	for range initialDiscoveryRoundCount {
		n.mesh.DiscoverGateways(n.config.IngressQuarantine)
		wait.Sleep(ctx, initialDiscoveryInterval)
	}
	n.fleet.IsDiscovered.Store(true)
	repeatTask(ctx, janitorInterval, nil, func() { n.mesh.DiscoverGateways(0) })
}

// adoptRunningGateways stores the leases of the gateways that the mesh knows and the store lacks, so
// that their addresses are not leased again and a drain waits for their sessions.
func (n *node) adoptRunningGateways(ctx context.Context) error {
	if err := n.adoptDeadGateways(ctx); err != nil {
		return err
	}
	peers := n.listUnstoredGateways()
	return n.mirror.Catalog.WriteEach(ctx, len(peers), func(transaction *directory.Transaction, index int) error {
		transaction.AdoptGateway(peers[index].Registration, peers[index].GetSigned())
		return nil
	})
}

// adoptDeadGateways starts the quarantine of the addresses that only recent verdicts name. It does
// so once for each listing, or it would store again what the janitor has removed.
func (n *node) adoptDeadGateways(ctx context.Context) error {
	listing, isDiscovered := n.lastListing.Load(), n.fleet.IsDiscovered.Load()
	if listing == nil || listing.hasVerdicts.Load() {
		return nil
	}
	var mutations []directory.Mutation
	verdicts := n.mesh.ListRecentVerdicts(n.config.IngressQuarantine)
	n.mirror.Read(func(state *directory.State) { mutations = state.ListVerdictAdoptions(verdicts) })
	err := n.writeMutations(ctx, mutations)
	if err == nil && isDiscovered {
		listing.hasVerdicts.Store(true)
	}
	return err
}

func (n *node) listUnstoredGateways() []*mesh.Peer {
	peers := n.mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY)
	n.mirror.Read(func(state *directory.State) {
		peers = slices.DeleteFunc(peers, func(peer *mesh.Peer) bool { return state.Gateways[peer.Incarnation] != nil })
	})
	return peers
}

// knowsAllGateways reports whether the store has every incarnation that other nodes hear.
func (n *node) knowsAllGateways() bool {
	return n.fleet.IsDiscovered.Load() && len(n.listUnstoredGateways()) == 0
}

// adoptDecisions stores the drains and public ports that only the gateways report, and the revocations that only this node has saved.
func (n *node) adoptDecisions(ctx context.Context) error {
	var mutations []directory.Mutation
	n.mirror.Read(func(state *directory.State) {
		for name, issuedBefore := range n.credentials.ListRevocations() {
			if !state.HasRevocation(name, issuedBefore) {
				mutations = append(mutations, directory.NewRemovalAdoption(&ovgatev1.Revocation{Name: name, IssuedBeforeUnix: issuedBefore}, n.credentials.Sign))
			}
		}
		for _, revocation := range state.ListIncompleteRemovals() {
			mutations = append(mutations, directory.NewRemovalAdoption(revocation, n.credentials.Sign))
		}
		lastUses := map[uint32]*ovgatev1.ReleasedPort{}
		for _, gateway := range n.fleet.ListGateways(state) {
			if name := gateway.Record.Registration.Name; state.HasDivergentDrain(name, gateway.Report) {
				mutations = append(mutations, func(transaction *directory.Transaction) error {
					return transaction.ReconcileDrain(name, gateway.Report)
				})
			}
			for _, use := range gateway.Report.GetLostPorts() {
				if use.LastUseUnixMs >= lastUses[use.Port].GetLastUseUnixMs() && state.HasLostPortUse(use) {
					lastUses[use.Port] = use
				}
			}
		}
		for _, use := range lastUses {
			mutations = append(mutations, directory.NewPortQuarantine(use, n.config.PublicQuarantine))
		}
	})
	return n.writeAdoptions(ctx, mutations)
}

// writeAdoptions commits each of mutations atomically, in any order. The writer groups concurrent ones.
func (n *node) writeAdoptions(ctx context.Context, mutations []directory.Mutation) error {
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentAdoptionCount)
	for _, mutation := range mutations {
		writes.Go(func() error { return n.mirror.Catalog.Write(ctx, mutation) })
	}
	return writes.Wait()
}
