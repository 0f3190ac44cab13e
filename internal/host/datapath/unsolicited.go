package datapath

import "time"

// A gateway's windows limit only the packets of its open connections. Other packets of a guest would
// fill the socket that a loop's tenants share. See journal/bug-guest-flood.md.
const (
	// unsolicitedRate is the number of such datagrams that a guest may send in a second.
	unsolicitedRate  = 200
	unsolicitedBurst = 1024
)

// unsolicitedBudget is a token bucket. Its zero value is full.
type unsolicitedBudget struct {
	usedCount float64
	updatedAt time.Duration
}

// takeDatagrams reports whether a frame that makes count datagrams may leave. The last one may exceed the budget.
func (budget *unsolicitedBudget) takeDatagrams(count int, now time.Duration) bool {
	budget.usedCount = max(0, budget.usedCount-(now-budget.updatedAt).Seconds()*unsolicitedRate)
	budget.updatedAt = now
	if budget.usedCount >= unsolicitedBurst {
		return false
	}
	budget.usedCount += float64(count)
	return true
}

// allowAnswer follows a gateway's segment other than a RST. So the connections that the agent has lost
// return as fast as the gateway answers.
func (budget *unsolicitedBudget) allowAnswer() { budget.usedCount = max(0, budget.usedCount-1) }

func (attached *Attachment) admitUnsolicited(datagramCount int) bool {
	attached.mutex.Lock()
	defer attached.mutex.Unlock()
	return attached.unsolicited.takeDatagrams(datagramCount, attached.plane.getUptime())
}
