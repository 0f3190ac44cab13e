package control

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/store"
)

// checkControlRemoval refuses a removal that would stop the control plane.
func (n *node) checkControlRemoval(ctx context.Context, request *ovgatev1.RemoveNodeRequest) error {
	name := request.Name
	if slices.ContainsFunc(n.storeConfig.Members, func(member store.Member) bool { return member.Name == name }) {
		if !request.Force {
			return directory.NewError(connect.CodeFailedPrecondition,
				"control node %q is a member of the store: --force excludes it until a replacement with new credentials starts", name)
		}
		source := n.openStore.Load()
		if source == nil {
			return directory.NewError(connect.CodeUnavailable, "this control node's store is not open")
		}
		if err := source.CheckQuorumWithout(ctx, name); err != nil {
			return directory.NewError(connect.CodeFailedPrecondition, "%v: start or replace the others first, or replace the CA", err)
		}
	}
	if name != n.credentials.Name {
		return nil
	}
	var controlCount int
	n.mirror.Read(func(state *directory.State) { controlCount = len(state.Controls) })
	if !request.Force || controlCount < 2 {
		return directory.NewError(connect.CodeFailedPrecondition, "control node %q is running: stop it first, or use --force while another one runs", name)
	}
	// This node could lose its quorum before it learns the outcome. The client moves to the next broker.
	return directory.NewError(connect.CodeUnavailable, "control node %q cannot remove itself: use another broker", name)
}
