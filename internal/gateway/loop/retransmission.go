package loop

import "time"

const (
	// Time adds one credit in each creditInterval, up to idleCredit. An ACK adds ackCredit, up to maxCredit.
	creditInterval = 100 * time.Millisecond
	idleCredit     = 4
	ackCredit      = 2
	maxCredit      = 16
	// silenceReportInterval equals the minimum retransmission timeout.
	silenceReportInterval = 200 * time.Millisecond
)

// retransmissionBudget limits the retransmissions that the timers of a route's connections cause. If
// they all expire together, the guest has a long queue or is unreachable, and a few suffice to find out.
// The zero value has idleCredit.
type retransmissionBudget struct {
	// surplus is the credit minus idleCredit, as of refilledAt.
	surplus    int
	refilledAt time.Duration
	// silentSince is the time of the first timer since the VM's last packet or the last report, or zero.
	silentSince time.Duration
}

// countTimer reports whether the VM's silence is due to be reported. A connection's own timeout
// comes too late for that, because it and each probe before it may wait for credit.
func (budget *retransmissionBudget) countTimer(now time.Duration) bool {
	isDue := budget.silentSince != 0 && now-budget.silentSince >= silenceReportInterval
	if isDue || budget.silentSince == 0 {
		budget.silentSince = now
	}
	return isDue
}

func (budget *retransmissionBudget) countAck() {
	budget.surplus = min(budget.surplus+ackCredit, maxCredit-idleCredit)
}

func (budget *retransmissionBudget) takeCredit(now time.Duration) bool {
	if count := int((now - budget.refilledAt) / creditInterval); count > 0 {
		budget.surplus, budget.refilledAt = max(budget.surplus, min(budget.surplus+count, 0)), now
	}
	if budget.surplus == -idleCredit {
		return false
	}
	budget.surplus--
	return true
}
