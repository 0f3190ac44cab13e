package control

import (
	"context"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// revocationListKey names a record that only the feed has.
const revocationListKey = "revocation-list"

// publishRevocationList gives the subscribers the stored revocations, signed with this node's current certificate.
func (n *node) publishRevocationList() {
	n.revocationListMutex.Lock()
	defer n.revocationListMutex.Unlock()
	list := &ovgatev1.RevocationList{}
	n.mirror.Read(func(state *directory.State) { list.Revocations = state.ListRevocations() })
	signed, err := n.credentials.Sign(list)
	if err != nil {
		n.logger.Error("revocation list not signed", "error", err)
		return
	}
	change := feed.Change{Key: revocationListKey}
	if len(list.Revocations) > 0 {
		change.Record = &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_RevocationList{RevocationList: signed}}
	}
	n.hub.Publish(change)
}

func (service nodeService) ReportRevocations(ctx context.Context, request *ovgatev1.ReportRevocationsRequest) (*ovgatev1.ReportRevocationsResponse, error) {
	if err := service.mirror.Synchronize(ctx); err != nil {
		return nil, err
	}
	list := &ovgatev1.RevocationList{}
	if _, err := service.credentials.Verify(request.RevocationList, list, ovgatev1.Role_ROLE_CONTROL); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	var mutations []directory.Mutation
	service.mirror.Read(func(state *directory.State) {
		for _, revocation := range list.Revocations {
			if !state.HasRevocation(revocation.Name, revocation.IssuedBeforeUnix) {
				mutations = append(mutations, newPeerMutation(ctx, directory.NewRemovalAdoption(revocation, service.credentials.Sign)))
			}
		}
	})
	return &ovgatev1.ReportRevocationsResponse{}, service.writeAdoptions(ctx, mutations)
}

// waitForRemovalReports returns once the running nodes have had the time to report the removals and leases that a backup lacks.
func (n *node) waitForRemovalReports(ctx context.Context) error {
	for {
		if _, err := n.mirror.CheckQuorum(); err != nil {
			return err
		}
		if !n.lastListing.Load().mayLackWrites.Load() || n.fleet.IsDiscovered.Load() {
			return nil
		}
		if !wait.Sleep(ctx, minTaskInterval) {
			return ctx.Err()
		}
	}
}
