package gateway

import (
	"time"

	"github.com/ovgate/ovgate/internal/gateway/loop"
)

// A published client tries no other gateway once its connect has succeeded. So a drain first closes the public
// listeners and admits the connections that they have accepted. Only then does the gateway confirm it, or exit.

// maxDrainDelay bounds that time for an operator's drain, since any client can prolong its handshake on the shared port.
const maxDrainDelay = 2 * time.Second

func (status gateStatus) isDrainRefusing(request *loop.Request, origin sessionOrigin) bool {
	if status.admitsAccepted && origin == originNew && request.Plain != nil {
		return false
	}
	return status.drain.GetDraining() || status.isTerminating && !status.isReplaced
}

// getConfirmedRevision returns 0 while a session may still start in spite of the operator's drain.
func (status gateStatus) getConfirmedRevision() int64 {
	if status.admitsAccepted && status.drain.GetDraining() {
		return 0
	}
	return status.drain.GetRevision()
}

// updateAdmitsAccepted returns the status before and after it. Once it has ended during a drain, only that drain's end restores it.
func (g *gate) updateAdmitsAccepted(mayHaveAccepted bool) (previous, current gateStatus) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous = g.status
	g.status.admitsAccepted = !previous.isDraining() || previous.admitsAccepted && mayHaveAccepted
	return previous, g.status
}

// reviewAcceptedClients keeps the last time without an operator's drain in undrainedAt.
func (inc *incarnation) reviewAcceptedClients(undrainedAt *time.Duration, now time.Duration) {
	if inc.public == nil {
		return
	}
	if !inc.gate.getStatus().drain.GetDraining() {
		*undrainedAt = now
	}
	switch previous, current := inc.gate.updateAdmitsAccepted(now-*undrainedAt < maxDrainDelay && !inc.public.IsIdle()); {
	case current.admitsAccepted && current.isDraining():
		inc.public.RequestReview()
	case previous.admitsAccepted && !current.admitsAccepted:
		inc.reporter.Trigger()
	}
}
