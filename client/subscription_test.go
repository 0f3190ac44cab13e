package client

import "testing"

// An absent client waits longSearchTimeout for a silent gateway before it reports a crash.
func TestSessionWithHeartbeatDatagramsIsNotAbsentAtAReset(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fleet := newFakeFleet(t, 1)
		conn, monitor := fleet.conn, fleet.conn.monitor
		current := &subscription{sessions: map[*Conn]struct{}{conn: {}}}
		monitor.subscriptions.mutex.Lock()
		conn.subscription = current
		monitor.subscriptions.mutex.Unlock()
		conn.mutex.Lock()
		conn.heartbeatSource, conn.heardAt = heartbeatsInDatagrams, readClock()-2*minAbsence
		conn.mutex.Unlock()

		datagramTime := readClock()
		monitor.subscriptions.checkSessions(current)
		// The only gateway stops answering, so nothing ends the watch.
		gateway := fleet.gateways[0]
		gateway.issueVerdict(false)
		fleet.leg.reset()
		waitUntilWatchedAt(t, conn.client, gateway.incarnation, 1)

		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		if watched := monitor.watches[gateway.incarnation].sessions[conn.getConnection()]; watched.heardAt < datagramTime {
			t.Errorf("the session counts as absent for %v, expected at most the %v since the last datagram", watched.addedAt-watched.heardAt, watched.addedAt-datagramTime)
		}
	})
}
