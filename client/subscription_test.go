package client

import (
	"net"
	"testing"

	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// An absent client waits longSearchTimeout for a silent gateway before it reports a crash.
func TestSessionWithHeartbeatDatagramsIsNotAbsentAtAReset(t *testing.T) {
	t.Parallel()
	fleet := newFakeFleet(t, 1)
	conn, monitor := fleet.conn, fleet.conn.monitor
	current := &subscription{sessions: map[*Conn]struct{}{conn: {}}}
	monitor.subscriptions.mutex.Lock()
	conn.subscription = current
	monitor.subscriptions.mutex.Unlock()
	conn.mutex.Lock()
	conn.heartbeatSource, conn.heardAt = heartbeatsInDatagrams, readClock()-2*minAbsence
	conn.mutex.Unlock()

	receiver, sender := net.Pipe()
	go func() {
		_, _ = sender.Write(frame.AppendHeartbeatDatagram(nil, frame.Cookie{}, 2*frame.HeartbeatInterval))
		sender.Close()
	}()
	monitor.subscriptions.receiveHeartbeats(current, receiver, frame.Cookie{})
	// The only gateway stops answering, so nothing ends the watch.
	gateway := fleet.gateways[0]
	gateway.issueVerdict(false)
	fleet.leg.reset()
	waitUntilWatchedAt(t, conn.client, gateway.incarnation, 1)

	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	watched := *monitor.watches[gateway.incarnation].sessions[conn.getConnection()]
	if watched.lostAt = watched.addedAt; watched.wasAbsent() {
		t.Errorf("the session counts as absent for %v, expected the time since the last datagram", watched.lostAt-watched.heardAt)
	}
}
