package client

import (
	"cmp"
	"context"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// causeQueryTimeout bounds the queries that tell a lost gateway from one that has ended the session. The
// monitor watches a silent session meanwhile, so they do not delay the reset for a verdict.
const causeQueryTimeout = 2 * time.Second

// contacts describes a gateway's last bursts of frames. It uses the wall clock, because the
// monotonic clock stops while the machine is suspended.
type contacts struct {
	latest time.Time
	// previousGap is the silence before latest. Its frames may have waited in the socket or the network.
	previousGap time.Duration
	// latestClock is the value of readClock at latest. previousSuspend is the suspended part of previousGap.
	latestClock, previousSuspend time.Duration
}

func newContacts(now time.Time) contacts {
	return contacts{latest: now.Round(0), latestClock: readClock()}
}

func (c *contacts) recordContact(now time.Time) {
	c.previousGap, c.previousSuspend = now.Sub(c.latest), c.measureSuspend(now)
	c.latest, c.latestClock = now.Round(0), readClock()
}

// measureSuspend returns the time since the latest contact that only the wall clock has counted.
func (c *contacts) measureSuspend(now time.Time) time.Duration {
	return now.Sub(c.latest) - (readClock() - c.latestClock)
}

// findOutage returns the length of a recent silence after which a gateway with clientTimeout may
// have reset the session, or zero.
func (c *contacts) findOutage(now time.Time, clientTimeout time.Duration) time.Duration {
	if outage := max(c.previousGap, now.Sub(c.latest)); outage >= max(clientTimeout, silenceThreshold) {
		return outage
	}
	return 0
}

// failAfterOutage ends an opened session whose connection has broken after an outage, unless the gateway
// may have been lost. The Reset frame with the cause is gone once the gateway has closed its socket.
func (conn *Conn) failAfterOutage(heard *contacts) (hasFailed bool) {
	outage := conn.measureOutage(heard)
	gatewayTimeout := cmp.Or(time.Duration(conn.gatewayTimeoutMillis)*time.Millisecond, DefaultClientTimeout)
	timedOutAfter := heard.findOutage(time.Now(), gatewayTimeout)
	if conn.Err() != nil || !conn.hasOpened() || (outage < silenceThreshold && timedOutAfter == 0) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), causeQueryTimeout)
	defer cancel()
	isRunning, verdict := conn.monitor.queryGatewayState(ctx, conn.info)
	switch {
	case verdict != nil:
		conn.failForVerdict(verdict.Retired)
	case timedOutAfter > 0:
		conn.failSession(CodeClientTimeout, "the connection to gateway %s ended while this machine was unreachable for %v", conn.info.Gateway, timedOutAfter.Round(time.Second))
	case isRunning:
		conn.failSession(CodeConnectionReset, "an administrator, a drain of gateway %s or a NAT ended the session while this machine was unreachable", conn.info.Gateway)
	default:
		return false
	}
	return true
}

// measureOutage returns a lower bound of the recent time without a heartbeat of either kind.
func (conn *Conn) measureOutage(heard *contacts) time.Duration {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	now := time.Now()
	outage := max(heard.findOutage(now, 0)-conn.getSubscribedInterval(), heard.previousSuspend, heard.measureSuspend(now))
	if conn.heartbeatSource == heartbeatsInDatagrams {
		return outage
	}
	return max(outage, readClock()-conn.heardAt)
}

// probeSocket makes the kernel send a segment where a Heartbeat frame cannot: behind a full send buffer,
// and after the close_notify alert.
func (conn *Conn) probeSocket() {
	pushUnsentBytes(conn.transport.Conn)
	conn.mutex.Lock()
	isClosed := conn.isClosed
	conn.mutex.Unlock()
	if isClosed {
		setKeepAliveProbes(conn.transport.Conn, true)
	}
}

func (conn *Conn) hasOpened() bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return conn.isOpened
}

// failForVerdict ends the session of a dead incarnation. One that has retired had ended the session before.
func (conn *Conn) failForVerdict(isRetired bool) {
	if isRetired && conn.hasOpened() {
		conn.failSession(CodeConnectionReset, "a drain of gateway %s ended the session while this machine was unreachable", conn.info.Gateway)
	} else {
		conn.failSession(CodeGatewayLost, "gateway %s was declared dead", conn.info.Gateway)
	}
}

// queryGatewayState reports whether the session's incarnation answers. If not, it returns a broker's verdict, or nil.
func (monitor *monitor) queryGatewayState(ctx context.Context, info Info) (isRunning bool, verdict *ovgatev1.Verdict) {
	monitor.runQuery(ctx, query{transportStream, info.GatewayEndpoint}, info.Incarnation, func(received answer) {
		isRunning = received.GetWitness() == info.Incarnation && received.GetVerdict() == nil
	})
	if isRunning {
		return true, nil
	}
	return false, monitor.verifyVerdict(monitor.queryBrokers(ctx, info.Incarnation).GetVerdict(), info.Incarnation)
}
