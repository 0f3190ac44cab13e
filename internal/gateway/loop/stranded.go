package loop

import (
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
)

// ResetStrandedSessions resets the plain sessions whose VM's host is unheard. It is for a gateway that
// may have a verdict that it cannot learn: their clients ask no witness, and its backups may be cut off too.
func (loop *Loop) ResetStrandedSessions() {
	loop.postTask(func() {
		for _, r := range loop.routes {
			if loop.config.Gateway.IsHostHeard(r.location.Host.Name) || r.isPaused() && loop.config.Gateway.IsHostHeard(r.lastHost) {
				continue
			}
			for _, leg := range slices.Clone(r.legs) {
				// In later states no client waits, or its result does not depend on the guest.
				if s := leg.session; s != nil && s.request.Plain != nil && s.client.Descriptor() >= 0 && s.machine.State() <= session.Open {
					s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST, "the gateway is cut off from the VM's host and from a quorum")
				}
			}
		}
	})
}
