package conntrack

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestRemoveClosedKeepsWhatMayStillNeedAReset(t *testing.T) {
	const fin, ack, rst = header.TCPFlagFin, header.TCPFlagAck, header.TCPFlagRst
	for name, test := range map[string]struct {
		gatewayFlags, guestFlags header.TCPFlags
		guestSentAt              time.Duration
		expectedCount            int
	}{
		"closed":             {fin, fin, time.Second, 0},
		"just closed":        {fin, fin, time.Hour, 1},
		"only gateway's FIN": {fin, ack, time.Second, 1},
		"only guest's FIN":   {ack, fin, time.Second, 1},
		"unconfirmed reset":  {rst, ack, time.Second, 1},
	} {
		var table Table
		key := Key{GatewayPort: 2000, GuestPort: 80}
		table.TrackInbound(key, 1, header.TCPFlagSyn)
		table.TrackSYN(key, 100)
		table.TrackOutbound(key, test.guestFlags)
		table.TrackGuestSequence(key, 1, 2, test.guestSentAt)
		table.TrackInbound(key, 1, test.gatewayFlags)
		table.RemoveClosed(time.Minute)
		if table.Len() != test.expectedCount {
			t.Errorf("%s: %d connections remain, expected %d", name, table.Len(), test.expectedCount)
		}
	}
}

func TestConnectionWithAnUnansweredFINStaysForItsReset(t *testing.T) {
	for name, isRetransmitted := range map[string]bool{"first transmission": false, "retransmission": true} {
		table := newOpenTable()
		table.TrackSYN(testKey, 100)
		sendGuestFIN := func(now time.Duration) {
			table.TrackOutbound(testKey, fin)
			table.TrackGuestSequence(testKey, 1, 2, now)
		}
		if isRetransmitted {
			sendGuestFIN(time.Second)
		}
		table.TrackInbound(testKey, 1, fin)
		sendGuestFIN(2 * time.Second)
		table.RemoveClosed(time.Minute)
		table.Sweep()
		table.Sweep()
		if tickles := listTickles(table); len(tickles) != 1 {
			t.Errorf("%s: the verdict causes %d tickles, expected 1", name, len(tickles))
		}
	}
}

// The client may still lack the guest's last bytes, or the result.
func TestRemoveClosedKeepsAConnectionThatAllowsFailover(t *testing.T) {
	table := newFailoverTable()
	key := table.claim.Connection
	table.TrackSYN(key, 9)
	table.TrackOutbound(key, header.TCPFlagFin)
	table.TrackGuestSequence(key, 1, 2, time.Second)
	table.TrackInbound(key, lostHolder, header.TCPFlagFin)
	table.RemoveClosed(time.Minute)
	if count := len(table.EncodeReplays(time.Minute)); count != 1 {
		t.Errorf("the handoff has %d replay records, expected 1", count)
	}
	table.ApplyReplayNotice(lostHolder, table.claim, true)
	if table.RemoveClosed(time.Minute); table.Len() != 0 {
		t.Errorf("%d connections remain after the session's end, expected 0", table.Len())
	}
}
