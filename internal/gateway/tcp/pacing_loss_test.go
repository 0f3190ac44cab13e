package tcp_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// lossKind names the segment that is lost before a pause. Each leaves the guest with an unacknowledged
// flight that begins a write, and that Linux has nevertheless not marked as application-limited.
type lossKind string

const (
	// lossFirstSegment drops the first of two segments. The pause begins at its fast retransmission.
	lossFirstSegment lossKind = "first segment"
	// lossOnlySegment drops a short write. The next one waits for the ACK of the retransmission, and the pause begins at it.
	lossOnlySegment lossKind = "only segment"
)

// crossingKind names the packet of a repair that a retransmission of the guest crosses.
type crossingKind string

const (
	crossingProbe crossingKind = "probe of the request"
	crossingAck   crossingKind = "final ACK"
)

// minRetransmissionAge separates the guest's last retransmission from a resume with a crossing. ICMP errors
// cause the next one at once only after a timeout without backoff, which each wait for a CPU can raise.
const minRetransmissionAge = time.Second

// lossCase describes a pause that follows a lost packet.
type lossCase struct {
	algorithm string
	loss      lossKind
	pause     time.Duration
	// idleTime, if not 0, separates the resume from the guest's next write.
	idleTime        time.Duration
	disabledOptions []string
	dropsICMP       bool
	crossing        crossingKind
}

func (c lossCase) String() string {
	return fmt.Sprintf("%s,%s,pause=%s,idle=%s,disabled=%v,ICMP=%t,crossing=%s", c.algorithm, c.loss, c.pause, c.idleTime, c.disabledOptions, !c.dropsICMP, c.crossing)
}

func hasPayload(data []byte) bool {
	var parsed packet.Packet
	return packet.Parse(data, &parsed) == nil && parsed.TCP != nil && len(parsed.TCP.Payload()) > 0
}

// loseSegment returns when the guest has sent the segment at which the pause begins.
func (c lossCase) loseSegment(g *pacedGuest) {
	path, segmentCount, dropCount := g.path, 0, 1
	if c.loss == lossOnlySegment && !slices.Contains(c.disabledOptions, "tcp_sack") {
		dropCount++ // The tail loss probe would prevent the timeout.
	}
	g.filter = func(direction int, data []byte) bool {
		if direction != toGuest && hasPayload(data) {
			segmentCount++
			switch {
			case segmentCount <= dropCount:
				return false
			case segmentCount == dropCount+1 && c.loss == lossOnlySegment:
				g.writeBytes(100)
			case segmentCount == dropCount+2:
				path.isPaused = true
			}
		}
		return path.filterPacket(direction, data)
	}
	if c.loss == lossFirstSegment {
		g.writeBytes(g.mss + 100)
	} else {
		g.writeBytes(100)
	}
	g.runUntil(func() bool { return path.isPaused })
}

// crossRetransmission makes the guest retransmit just before it gets c.crossing. ICMP errors stand for the expiry of its timer.
// The caller passes the retransmission to the connection.
func (c lossCase) crossRetransmission(g *pacedGuest) (retransmission []byte) {
	var unreachable []byte
	hasCrossed := false
	g.filter = func(direction int, data []byte) bool {
		var parsed packet.Packet
		if hasCrossed && direction != toGuest && hasPayload(data) {
			retransmission = data
			return false
		}
		if hasCrossed || direction != toGuest || packet.Parse(data, &parsed) != nil || parsed.TCP == nil {
			return true
		}
		switch segment := parsed.TCP; {
		case len(parsed.ListSACKBlocks()) > 0:
			message := packet.EmptySegment{
				Source: parsed.Destination, Destination: parsed.Source,
				SourcePort: segment.DestinationPort(), DestinationPort: segment.SourcePort(), Sequence: segment.AckNumber(),
			}.EncodeUnreachable()
			unreachable = message[:]
		case unreachable != nil && (len(segment.Payload()) > 0) == (c.crossing == crossingProbe):
			for range 8 {
				g.peer.deliver(unreachable)
			}
			for !slices.ContainsFunc(g.incoming, hasPayload) {
				if !g.readPacket(testTimeout) {
					g.t.Fatalf("the guest has not retransmitted %s after the ICMP errors", testTimeout)
				}
			}
			hasCrossed = true
		}
		return true
	}
	g.runUntil(func() bool { return retransmission != nil })
	g.filter = nil
	return retransmission
}

// The guest replies to each byte at once, so the byte must not arrive before the small window.
func TestDataWaitsUntilNoRetransmissionCanCrossTheFinalAck(t *testing.T) {
	t.Parallel()
	c := lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: 5 * time.Second, crossing: crossingAck}
	g := c.startGuest(t)
	c.resumeAfterLoss(g, false)
	retransmission := c.crossRetransmission(g)
	start, hasInput := g.now, false
	g.filter = func(direction int, data []byte) bool {
		if direction == toGuest && !hasInput && bytes.HasSuffix(data, []byte("request")) {
			hasInput = true
			g.writeBytes(40 * g.mss)
		}
		return true
	}
	g.conn.Write([]byte("request"))
	g.stack.Flush()
	g.conn.Input(retransmission)
	g.runUntil(func() bool { return hasInput })
	g.receiveUpTo(g.writtenSize)
	if stall := g.now - start; stall > stallLimit {
		t.Errorf("the reply ended after %s, expected at most %s", stall, stallLimit)
	}
}

// A lossy path can fall silent and recover at any time, which is a further resume.
func TestDataAfterASecondResumeKeepsTheSmallWindow(t *testing.T) {
	t.Parallel()
	c := lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: 5 * time.Second, crossing: crossingProbe}
	g := c.startGuest(t)
	g.conn.GrantWindow(tcp.InitialWindow) // With such a window, no older ACK can be held.
	c.resumeAfterLoss(g, false)
	g.conn.Input(c.crossRetransmission(g))
	g.runFor(1200 * time.Millisecond)
	g.filter = func(direction int, _ []byte) bool { return direction == toGuest }
	g.conn.Write([]byte("x"))
	g.conn.Resume()
	g.runFor(5 * time.Millisecond)
	start := g.now
	g.writeBytes(40 * g.mss)
	g.runFor(20 * time.Millisecond)
	g.filter = nil
	g.receiveUpTo(g.writtenSize)
	if stall := g.now - start; stall > stallLimit {
		t.Errorf("the reply ended after %s, expected at most %s", stall, stallLimit)
	}
}

func (c lossCase) startGuest(t *testing.T) *pacedGuest {
	return startPacedGuest(t, c.algorithm, c.disabledOptions, &pausePath{dropsICMP: c.dropsICMP, exchangeDelay: 10 * time.Millisecond})
}

// resumeAfterLoss returns the time of the resume. With hasReply, the guest writes at the end of the pause.
func (c lossCase) resumeAfterLoss(g *pacedGuest, hasReply bool) time.Duration {
	path := g.path
	path.edge = 0
	g.conn.Write([]byte("x")) // Its packet restores the window.
	g.runFor(50 * time.Millisecond)
	c.loseSegment(g)
	g.conn.Pause()
	g.runFor(c.pause - minRetransmissionAge)
	queuedCount := len(path.queue)
	g.runFor(minRetransmissionAge)
	for c.crossing != "" && len(path.queue) > queuedCount {
		queuedCount = len(path.queue)
		g.runFor(minRetransmissionAge)
	}
	if hasReply {
		g.writeBytes(40 * g.mss)
		g.runFor(10 * time.Millisecond)
	}

	path.isPaused, path.delay = false, 0
	start := g.now
	g.incoming = append(path.queue, g.incoming...)
	g.runUntil(func() bool { return len(g.incoming) == 0 })
	g.conn.Resume()
	return start
}

// measureStall returns the time from the resume, or from a later write, to the end of a reply.
func (c lossCase) measureStall(g *pacedGuest) time.Duration {
	start := c.resumeAfterLoss(g, c.idleTime == 0)
	if c.crossing != "" {
		g.conn.Input(c.crossRetransmission(g))
	}
	if c.idleTime != 0 {
		g.runFor(c.idleTime)
		start = g.now
		g.writeBytes(40 * g.mss)
	}
	g.receiveUpTo(g.writtenSize)
	return g.now - start
}

// The guest's clock runs in all these cases. repair_test.go and the QEMU tests have stopped and stepped clocks.
func TestLostPacketBeforeAPauseDoesNotPaceTheGuest(t *testing.T) {
	t.Parallel()
	const pause, longPause = 5 * time.Second, 8 * time.Second
	noTimestamps, neither := []string{"tcp_timestamps"}, []string{"tcp_sack", "tcp_timestamps"}
	var cases []lossCase
	for _, algorithm := range []string{"bbr", "cubic"} {
		for _, loss := range []lossKind{lossFirstSegment, lossOnlySegment} {
			for _, duration := range []time.Duration{time.Second, 3400 * time.Millisecond, longPause, 15 * time.Second} {
				cases = append(cases,
					lossCase{algorithm: algorithm, loss: loss, pause: duration},
					lossCase{algorithm: algorithm, loss: loss, pause: duration, idleTime: time.Second},
				)
			}
			cases = append(cases,
				lossCase{algorithm: algorithm, loss: loss, pause: longPause, dropsICMP: true},
				lossCase{algorithm: algorithm, loss: loss, pause: longPause, disabledOptions: noTimestamps},
				lossCase{algorithm: algorithm, loss: loss, pause: longPause, disabledOptions: noTimestamps, dropsICMP: true},
				lossCase{algorithm: algorithm, loss: loss, pause: longPause, disabledOptions: []string{"tcp_dsack"}},
			)
		}
	}
	cases = append(cases,
		lossCase{algorithm: "cubic", loss: lossFirstSegment, pause: longPause, disabledOptions: []string{"tcp_sack"}},
		lossCase{algorithm: "bbr", loss: lossFirstSegment, pause: longPause, disabledOptions: []string{"tcp_sack"}},
		lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: pause, idleTime: time.Second, crossing: crossingProbe},
		lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: pause, idleTime: time.Second, crossing: crossingAck},
		lossCase{algorithm: "cubic", loss: lossOnlySegment, pause: pause, idleTime: time.Second, crossing: crossingAck},
		lossCase{algorithm: "cubic", loss: lossOnlySegment, pause: longPause, disabledOptions: []string{"tcp_sack"}},
		lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: longPause, disabledOptions: []string{"tcp_sack"}},
		lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: longPause, idleTime: time.Second, disabledOptions: []string{"tcp_sack"}},
		lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: longPause, disabledOptions: neither},
		lossCase{algorithm: "cubic", loss: lossOnlySegment, pause: longPause, disabledOptions: neither},
		lossCase{algorithm: "cubic", loss: lossOnlySegment, pause: longPause, disabledOptions: neither, dropsICMP: true},
		lossCase{algorithm: "bbr", loss: lossFirstSegment, pause: 25 * time.Second, idleTime: time.Second},
	)
	var group sync.WaitGroup
	for _, c := range cases {
		group.Go(func() {
			t.Run(c.String(), func(t *testing.T) {
				stall := c.measureStall(c.startGuest(t))
				if t.Log("stall:", stall.Round(time.Millisecond)); stall > stallLimit {
					t.Errorf("the reply ended after %s, expected at most %s", stall, stallLimit)
				}
			})
		})
	}
	group.Wait()
}
