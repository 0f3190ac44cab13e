package client

import (
	"fmt"
	"io"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// pollGuest calls ProbeGuest for duration, and returns the last result.
func pollGuest(conn *Conn, duration time.Duration) bool {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
		conn.ProbeGuest()
	}
	return conn.ProbeGuest()
}

// Without an answer, nothing shows that the guest has acknowledged the last bytes.
func TestUnansweredGuestProbeCountsAsReading(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		conn, leg := openSession(t)
		leg.send(encodeFrame(frame.TypeFin, nil))
		_, err := io.ReadAll(conn)
		check(t, err)
		if !conn.ProbeGuest() {
			t.Fatal("ProbeGuest returns false before the first answer, expected true")
		}
		leg.send(encodeFrame(frame.TypeGuestProbe, []byte{0}))
		if pollGuest(conn, guestProbeInterval) {
			t.Fatal("ProbeGuest returns true after the answer 0, expected false")
		}
		if !pollGuest(conn, maxGuestProbeDelay+guestProbeInterval) {
			t.Fatal("ProbeGuest returns false while its answer is late, expected true")
		}
	})
}

// Behind a deep queue, the answers to earlier probes still arrive after a write.
func TestGuestProbeAnswerDoesNotCoverLaterBytes(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", hasFailover), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := newFakeCluster(t)
				results := cluster.startDial(t.Context(), cluster.newClient(Options{Failover: hasFailover}))
				leg := cluster.acceptTicket()
				leg.sendMessage(frame.TypeOpened, &ovgatev1.Opened{SessionId: 1, CanReattach: true})
				result := receive(t, results)
				check(t, result.err)
				conn := result.conn
				leg.send(frame.AppendOffset(nil, frame.TypeFin, 0))
				_, err := conn.Write([]byte("late"))
				check(t, err)
				leg.send(encodeFrame(frame.TypeGuestProbe, []byte{0}))
				if !pollGuest(conn, guestProbeInterval) {
					t.Error("ProbeGuest returns false before the Ack frame, expected true")
				}
				leg.send(frame.AppendOffset(nil, frame.TypeAck, 4))
				if pollGuest(conn, guestProbeInterval) {
					t.Error("ProbeGuest returns true after the Ack frame, expected false")
				}
				conn.endSession(nil, endByResult)
			})
		})
	}
}
