package control

import (
	"context"
	"slices"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// storeStops records the dead incarnations that can no longer relay: a successor has their endpoint,
// or every host with a VM has their verdict. It asks the hosts that have not confirmed that.
func (n *node) storeStops(ctx context.Context) {
	var stopped, unproven []model.IncarnationID
	var hosts map[string]bool
	n.mirror.Read(func(state *directory.State) {
		for incarnation, gateway := range state.Gateways {
			switch {
			case !directory.MayStillRelay(gateway):
			case state.HasSuccessor(gateway):
				stopped = append(stopped, incarnation)
			default:
				unproven = append(unproven, incarnation)
			}
		}
		if len(unproven) > 0 {
			hosts = state.ListHostsWithVMs()
		}
	})
	stopped = append(stopped, slices.DeleteFunc(unproven, func(incarnation model.IncarnationID) bool { return !n.mesh.ConfirmVerdict(incarnation, hosts) })...)
	if err := n.mirror.Catalog.WriteEach(ctx, len(stopped), func(transaction *directory.Transaction, index int) error {
		transaction.RecordStop(stopped[index])
		return nil
	}); err != nil {
		n.logger.Debug("the end of a gateway's sessions is not stored yet", "error", err)
	}
}
