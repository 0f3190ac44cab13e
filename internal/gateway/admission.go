package gateway

import (
	"context"
	"errors"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// Every session enters a gateway in the same stages:
//
//  1. Identify: a ticket, a published service or a moved session's record yields a loop.Request.
//  2. Authorize: the current policy allows the request's tenant and token, and no revocation selects it.
//  3. Select a backend: the request gets its Targets.
//  4. Start: admitRequest counts the session, and an event loop takes it.
//
// A token's own rules never change, so the broker's ticket vouches for them. Authorize checks what can change
// after that. It also decides on each reattachment, and on all open sessions in runPolicyEnforcement.

// sessionOrigin tells a new session from one that has been open elsewhere.
type sessionOrigin uint8

const (
	originNew sessionOrigin = iota
	// originFailover is a session whose holder has died. Like a transferred one, it is exempt from the limit on its tenant's sessions.
	originFailover
	// originTransfer is admitted even if the policy forbids it, and then reset. After a refusal it would
	// stay with a holder that may not know the policy.
	originTransfer
)

// enforcementInterval bounds both the delay of a policy's effect on open sessions, and the rate at which it visits them.
const enforcementInterval = 250 * time.Millisecond

// Authorize returns nil if the current policy allows the session of request. It reads only ID, Tenant, Token and Principal.
func (inc *incarnation) Authorize(request *loop.Request) *ovgatev1.Failure {
	return describeRefusal(inc.gate.authorize(request))
}

// admitRequest authorizes and counts a session. Unless EndSession follows, the caller must call gate.releaseSession.
func (inc *incarnation) admitRequest(request *loop.Request, origin sessionOrigin) *ovgatev1.Failure {
	return describeRefusal(inc.gate.admitRequest(request, origin))
}

// describeRefusal returns nil for nil.
func describeRefusal(err error) *ovgatev1.Failure {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errTicketUsed), errors.Is(err, errTokenRevoked), errors.Is(err, errSessionDeleted):
		return newFailure(ovgatev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)
	case errors.Is(err, tenancy.ErrSuspended):
		return newFailure(ovgatev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, err)
	case errors.Is(err, tenancy.ErrSessionLimit):
		return newFailure(ovgatev1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED, err)
	}
	return newFailure(ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE, err)
}

func newFailure(code ovgatev1.ErrorCode, err error) *ovgatev1.Failure {
	failure := &ovgatev1.Failure{Code: code, Message: err.Error()}
	if errors.Is(err, errOverloaded) || errors.Is(err, feed.ErrAccessUnconfirmed) || errors.Is(err, tenancy.ErrSessionLimit) {
		failure.RetryAfterMs = uint32(admission.OverloadRetryDelay.Milliseconds())
	}
	return failure
}

// runPolicyEnforcement resets the sessions that Authorize refuses, until ctx ends. It repeats that while
// the gate counts one, so it also finds a session that was on its way to an event loop.
func (inc *incarnation) runPolicyEnforcement(ctx context.Context) {
	for wait.Sleep(ctx, enforcementInterval) {
		for _, cause := range inc.gate.listViolations(max(0, inc.reporter.GetFleetFeedTime().Sub(inc.startTime)), inc.getTime()) {
			for _, eventLoop := range inc.loops {
				eventLoop.ResetSessions(func(request *loop.Request) bool { return errors.Is(inc.gate.authorize(request), cause) }, cause.Error(), false)
			}
		}
	}
}
