package loop

import (
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
)

const (
	// suspicionTimeout follows the 1.5 s of silence that make a suspicion possible. The sum is liveness.IsolationThreshold.
	suspicionTimeout = 2500 * time.Millisecond
	// unheardHostTimeout follows the 2.5 s after which a host is unheard. The sum outlasts a freeze of 3 s
	// that begins just before the host's next heartbeat.
	unheardHostTimeout = 1750 * time.Millisecond
)

// reviewStranding reports whether the suspicion that followed unsuspectedAt and the host's silence have both lasted.
func (r *route) reviewStranding(isHostHeard bool, unsuspectedAt, now time.Duration) (isStranded bool) {
	if isHostHeard {
		r.hostHeardAt = now
	}
	return now-unsuspectedAt > suspicionTimeout && now-max(r.hostHeardAt, unsuspectedAt) > unheardHostTimeout
}

// ResetStrandedSessions resets the plain sessions whose VM's host is unheard. It is for a gateway that
// may have a verdict that it cannot learn: their clients ask no witness, and its backups may be cut off too.
// It must be called several times a second from unsuspectedAt on.
func (loop *Loop) ResetStrandedSessions(unsuspectedAt time.Duration) {
	loop.postTask(func() {
		for _, r := range loop.routes {
			isHostHeard := loop.config.Gateway.IsHostHeard(r.location.Host.Name) || r.isPaused() && loop.config.Gateway.IsHostHeard(r.lastHost)
			if !r.reviewStranding(isHostHeard, unsuspectedAt, loop.now) {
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
