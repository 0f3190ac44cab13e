package runner

import (
	"context"
	"fmt"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/sim/checker"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// finalWaitPollInterval is well below shutdownDelay, so each machine sees the last session end before the control nodes stop.
const finalWaitPollInterval = time.Second

// waitForIncompleteSessions keeps the run going for up to Options.FinalWait while a session is open, so that the checker
// can tell a delay from a hang and from a loss. It adds the gateways' views before and after that wait to state.
func (r *run) waitForIncompleteSessions(ctx context.Context, state *finalState) {
	state.finalWaitEnd = monotime.Now()
	if state.gatewaySessionCount > 0 {
		state.gatewayViews = r.listGatewayViews(ctx)
	}
	if r.options.FinalWait == 0 || !r.mayHaveIncompleteSessions(ctx) {
		return
	}
	r.printf("sessions are open after verification; waiting up to %v for them", r.options.FinalWait)
	deadline, isIncomplete := r.timeline.End+int64(r.options.FinalWait), true
	for isIncomplete && monotime.Now() < deadline && wait.Sleep(ctx, finalWaitPollInterval) {
		isIncomplete = r.mayHaveIncompleteSessions(ctx)
	}
	if isIncomplete && r.isFirstMachine() {
		state.gatewayViews = append(state.gatewayViews, r.listGatewayViews(ctx)...)
	}
	state.finalWaitEnd = monotime.Now()
}

// mayHaveIncompleteSessions reports true if a count is unknown. The gateways' counts stand for the sessions of other machines.
func (r *run) mayHaveIncompleteSessions(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	count, err := r.countGuestConnections(ctx)
	if err != nil || count+r.clients.GetProgress().OpenCount > 0 {
		return true
	}
	if r.share == nil {
		return false
	}
	gateways, err := r.listLiveGateways(ctx)
	return err != nil || countGatewaySessions(gateways) > 0
}

// listGatewayViews also prints what the first sessions are waiting for.
func (r *run) listGatewayViews(ctx context.Context) (views []checker.GatewayView) {
	const maxPrintedCount = 5
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	response, err := callAdmin(ctx, measurementTimeout, r.cluster.Admin().ListSessions, &ovgatev1.ListSessionsRequest{})
	if err != nil {
		r.printf("list the leaked sessions: %v", err)
		return nil
	}
	if names := response.UnreachableGateways; len(names) > 0 {
		r.printf("the list of leaked sessions lacks those of %v", names)
	}
	for index, session := range response.Sessions {
		views = append(views, checker.GatewayView{SessionID: session.Id, Time: monotime.Now(), Description: fmt.Sprint(session)})
		if index < maxPrintedCount {
			r.printf("leaked session: %v", session)
		}
	}
	return views
}
