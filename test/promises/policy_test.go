package promises

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

const (
	ruleRevocation   = "Access: a revocation or a suspension ends the sessions within 5 s"
	ruleSuspension   = "Access: a suspended tenant opens no session"
	ruleSessionLimit = "Limits: a tenant has no more sessions than its limit"

	// limitedTenant has the session limit of a scenario, and is the one that is suspended.
	limitedTenant = "blue"

	revokedSessionCount = 6
	revocationLimit     = 5 * time.Second
)

// withdrawalRecord is a token's deletion or a user's revocation, with the sessions that it must end.
type withdrawalRecord struct {
	Call       span
	SessionIDs []uint64
}

// TestPolicyKeepsPromises revokes access and limits a tenant's sessions, while sessions move and clients reattach.
func TestPolicyKeepsPromises(t *testing.T) {
	if requireExtendedRun(t); !runInOwnProcess(t) {
		return
	}
	s := newScenario("policy")
	s.duration = max(s.duration, 60*time.Second)
	s.gatewayCount, s.hasTransfers, s.hasWithdrawals, s.sessionLimit = 4, true, true, 16
	s.upFlags = []string{"--ingress-range", "198.19.241.0/24"}
	s.schedules = []faultSchedule{
		newSchedule(time.Second, gatewayTransferDrain, gatewayTermination, networkRebalancing, networkClientReset),
		newSchedule(15*time.Second, networkSuspension),
	}
	checkHistory(recordHistory(t, s)).report(t, ruleBytes, ruleEOF, ruleSurvival, ruleStall, ruleRevocation, ruleSuspension, ruleSessionLimit)
}

func suspendTenant(r *run, _ *rand.Rand, _ *faultRecord) func() {
	r.retryOvgate("tenant", "update", limitedTenant, "--suspend")
	return func() { r.retryOvgate("tenant", "update", limitedTenant, "--resume") }
}

// runWithdrawals repeatedly opens sessions with a new token, and then deletes that token or revokes its user.
func (r *run) runWithdrawals(ctx context.Context, random *rand.Rand, user string) {
	base := r.newDelayedClient(0)
	for ctx.Err() == nil {
		s := r.getBusiestSlot()
		created, err := r.operator.Admin().CreateToken(r.t.Context(), &ovgatev1.CreateTokenRequest{Tenant: s.tenant, User: user, Role: "member"})
		if r.reportError(err); err != nil {
			return
		}
		records := make([]sessionRecord, revokedSessionCount)
		var dials, sessions sync.WaitGroup
		dials.Add(len(records))
		for index := range records {
			plan := sessionPlan{maxMessageSize: 200, interval: []time.Duration{messageInterval, time.Hour}[index%2], lifetime: 20 * time.Second}
			dial := func(ctx context.Context, target client.Target) (*client.Conn, error) {
				defer dials.Done()
				return base.WithToken(created.Secret).Dial(ctx, target)
			}
			sessions.Go(func() { records[index] = r.runSession(r.t.Context(), dial, s.current.Load().name, plan) })
		}
		dials.Wait()
		time.Sleep(drawDuration(random, 0, 4*time.Second))
		withdrawal := withdrawalRecord{Call: span{Start: time.Now()}}
		if random.IntN(2) == 0 {
			_, err = r.operator.Admin().DeleteToken(r.t.Context(), &ovgatev1.DeleteTokenRequest{Name: created.Token.Name})
		} else {
			_, err = r.operator.Admin().RevokeUser(r.t.Context(), &ovgatev1.RevokeUserRequest{Tenant: s.tenant, User: user})
		}
		withdrawal.Call.End = time.Now()
		r.reportError(err)
		sessions.Wait()
		for _, record := range records {
			withdrawal.SessionIDs = append(withdrawal.SessionIDs, record.ID)
			r.finishSession(ctx, record)
		}
		addRecord(r.history, &r.history.Withdrawals, withdrawal)
	}
}

func (s sessionRecord) isOfLimitedTenant() bool { return strings.HasPrefix(s.VM, limitedTenant+"-") }

// listWithdrawals returns the calls that withdrew the access of s before its end.
func (c *checker) listWithdrawals(s sessionRecord) (calls []span) {
	for _, withdrawal := range c.Withdrawals {
		if withdrawal.Call.Start.Before(s.EndTime) && slices.Contains(withdrawal.SessionIDs, s.ID) {
			calls = append(calls, withdrawal.Call)
		}
	}
	for _, suspension := range c.findSuspensions(s, span{s.Dial.Start, s.EndTime}) {
		calls = append(calls, span{suspension.Outer.Start, suspension.Inner.Start})
	}
	return calls
}

// findSuspensions allows for gateways and brokers that learn of a suspension's end after its confirmation.
func (c *checker) findSuspensions(s sessionRecord, interval span) []faultRecord {
	if !s.isOfLimitedTenant() {
		return nil
	}
	return c.findFaults("", interval.shift(-deliveryAllowance, 0), networkSuspension)
}

// mayHideSessionLimit reports whether the last attempt of a dial that retried at the limit may have met a
// gateway that had just begun to drain. A dial returns the failure of its last attempt.
func (c *checker) mayHideSessionLimit(s sessionRecord) bool {
	lastAttempt := span{s.Dial.End.Add(-reportLimit), s.Dial.End}
	return c.SessionLimit > 0 && s.isOfLimitedTenant() && len(c.findFaults("", lastAttempt, gatewayTransferDrain, gatewayTermination)) > 0
}

func (c *checker) checkPolicy(s sessionRecord) {
	for _, suspension := range c.findSuspensions(s, s.Dial) {
		if suspension.Inner.shift(deliveryAllowance, 0).contains(s.Dial) {
			c.expect(ruleSuspension, s.Gateway == "", "%s; %s", s, suspension)
		}
	}
	for _, call := range c.listWithdrawals(s) {
		if s.Gateway != "" && s.Dial.End.Before(call.Start) {
			c.expect(ruleRevocation, s.EndTime.Sub(call.End) <= revocationLimit, "%s; its access was withdrawn %s", s, call)
		}
	}
}

// checkSessionLimit counts a session from its dial's return until deliveryAllowance before its client saw the end.
func (c *checker) checkSessionLimit() {
	type change struct {
		time  time.Time
		delta int
	}
	var changes []change
	for _, s := range c.Sessions {
		if end := s.EndTime.Add(-deliveryAllowance); c.SessionLimit > 0 && s.isOfLimitedTenant() && s.Gateway != "" && end.After(s.Dial.End) {
			changes = append(changes, change{s.Dial.End, 1}, change{end, -1})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.delta, b.delta)) })
	sessionCount := 0
	for _, next := range changes {
		// Only a count at the limit is a case, so that a run which never reaches it fails.
		if sessionCount += next.delta; next.delta > 0 && sessionCount >= c.SessionLimit {
			c.expect(ruleSessionLimit, sessionCount == c.SessionLimit, "%d sessions at %s", sessionCount, next.time.Format("15:04:05.000"))
		}
	}
}
