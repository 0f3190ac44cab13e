package gateway

import (
	"errors"
	"fmt"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/daemon"
)

// firstCheckTimeout bounds the time for which silent hosts delay the readiness of a new incarnation.
const firstCheckTimeout = time.Second

var errCheckingHosts = errors.New("the gateway waits for the hosts' first answers")

// firstHostChecks delays readiness until the incarnation covers the running hosts, because the
// operator drains its predecessor at that moment.
type firstHostChecks struct {
	deadline time.Duration
}

// areComplete starts the timeout at its first call.
func (checks *firstHostChecks) areComplete(silentHostCount int, now time.Duration) bool {
	if checks.deadline == 0 {
		checks.deadline = now + firstCheckTimeout
	}
	return silentHostCount == 0 || now >= checks.deadline
}

func (inc *incarnation) updateReadiness(checks *firstHostChecks) {
	if inc.hasCheckedHosts.Load() || !inc.gate.getStatus().isReady {
		return
	}
	pendingCount := inc.countSilentHosts()
	// The claim of the public address shares the hosts' timeout.
	if inc.public != nil && !inc.public.ClaimAddress() {
		pendingCount++
	}
	if !checks.areComplete(pendingCount, inc.getTime()) {
		return
	}
	inc.hasCheckedHosts.Store(true)
	if inc.public != nil {
		inc.public.RequestReview()
	}
	if inc.predecessor == nil {
		daemon.NotifyReady()
	}
}

func (inc *incarnation) countSilentHosts() (count int) {
	for _, host := range inc.mesh.ListPeers(ovgatev1.Role_ROLE_HOST) {
		if !inc.isHostAnswering(host.Name) {
			count++
		}
	}
	return count
}

// checkReady is /readyz. A draining gateway is ready: it works as the operator asked.
func (inc *incarnation) checkReady() error {
	if !inc.gate.getStatus().isReady {
		return errStarting
	}
	if !inc.hasCheckedHosts.Load() {
		return errCheckingHosts
	}
	if lag := inc.subscription.Lag(); lag > feed.MaxLag {
		return fmt.Errorf("the directory feed is %s behind", lag.Round(time.Second))
	}
	return nil
}
