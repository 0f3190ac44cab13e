package client

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// After its burst, each kind of TCP query leaves once in streamInterval.
const (
	streamInterval     = 2 * attemptTimeout
	pollStreamBurst    = 2
	witnessStreamBurst = 4
	brokerCallBurst    = 1
)

// streamBudget limits a watch's TCP queries in a network that passes datagrams. There an unanswered datagram means an outage or
// congestion, and a TCP query would add six packets to that (journal/queries-on-a-shared-link.md). It is safe for concurrent use.
type streamBudget struct {
	polls, witnesses, brokers *rate.Limiter

	mutex sync.Mutex
	// isLimited is assumed from before the watch, until the first answer.
	isLimited bool
	// liftsAt is the value of readClock from which an answer over TCP lifts the limit.
	liftsAt time.Duration
}

func newStreamBudget(isLimited bool) *streamBudget {
	limit := rate.Every(streamInterval)
	return &streamBudget{
		polls: rate.NewLimiter(limit, pollStreamBurst), witnesses: rate.NewLimiter(limit, witnessStreamBurst), brokers: rate.NewLimiter(limit, brokerCallBurst),
		isLimited: isLimited,
	}
}

func (budget *streamBudget) allowPoll() bool { return budget.takeToken(budget.polls) }

func (budget *streamBudget) allowBrokerCall() bool { return budget.takeToken(budget.brokers) }

// allowWitnessQuery allows every query if budget is nil.
func (budget *streamBudget) allowWitnessQuery() bool {
	return budget == nil || budget.takeToken(budget.witnesses)
}

func (budget *streamBudget) takeToken(limiter *rate.Limiter) bool {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	return !budget.isLimited || limiter.Allow()
}

// recordAnswer lifts the limit if only TCP has had an answer for attemptTimeout, because the network may have begun to block UDP.
// budget may be nil.
func (budget *streamBudget) recordAnswer(transport queryTransport) {
	if budget == nil {
		return
	}
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	now := readClock()
	if transport == transportDatagram {
		budget.liftsAt = now + attemptTimeout
	}
	budget.isLimited = now < budget.liftsAt
}

// resetNetwork discards what is known of the previous network.
func (budget *streamBudget) resetNetwork() {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.isLimited, budget.liftsAt = false, 0
}
