package client

import (
	"context"
	"time"
)

// causeQueryTimeout bounds the query that tells a lost gateway from a client timeout.
const causeQueryTimeout = 2 * time.Second

// contacts describes a gateway's last bursts of frames. It uses the wall clock, because the
// monotonic clock stops while the machine is suspended.
type contacts struct {
	latest time.Time
	// previousGap is the silence before latest. Its frames may have waited in the socket or the network.
	previousGap time.Duration
}

func newContacts(now time.Time) contacts { return contacts{latest: now.Round(0)} }

func (c *contacts) recordContact(now time.Time) {
	c.previousGap = now.Sub(c.latest)
	c.latest = now.Round(0)
}

// findOutage returns the length of a recent silence after which a gateway with clientTimeout may
// have reset the session, or zero.
func (c *contacts) findOutage(now time.Time, clientTimeout time.Duration) time.Duration {
	if outage := max(c.previousGap, now.Sub(c.latest)); outage >= max(clientTimeout, silenceThreshold) {
		return outage
	}
	return 0
}

// hasVerdict reports whether a broker knows that incarnation is dead.
func (monitor *monitor) hasVerdict(incarnation uint64) bool {
	ctx, cancel := context.WithTimeout(context.Background(), causeQueryTimeout)
	defer cancel()
	return monitor.isVerdictValid(monitor.queryBrokers(ctx, incarnation).GetVerdict(), incarnation)
}
