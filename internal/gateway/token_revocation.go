package gateway

import (
	"context"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// revocationInterval bounds both the delay of a revocation and the rate at which revocations visit all sessions.
const revocationInterval = 250 * time.Millisecond

// runTokenRevocations resets the sessions of revoked tokens, until ctx ends. It repeats that while the
// gate counts one, so it also finds a session that was on its way to an event loop.
func (inc *incarnation) runTokenRevocations(ctx context.Context) {
	for wait.Sleep(ctx, revocationInterval) {
		tokens := inc.gate.collectRevokedTokens(max(0, inc.reporter.GetFleetFeedTime().Sub(inc.startTime)))
		if len(tokens) == 0 {
			continue
		}
		for _, eventLoop := range inc.loops {
			eventLoop.ResetSessions(func(request *loop.Request) bool { return tokens[request.Token] }, "the session's token was deleted", false)
		}
	}
}
