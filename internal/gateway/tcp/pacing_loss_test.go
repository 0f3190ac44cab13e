package tcp_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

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

// lossCase describes a pause that follows a lost packet.
type lossCase struct {
	algorithm string
	loss      lossKind
	pause     time.Duration
	// idleTime, if not 0, separates the resume from the guest's next write.
	idleTime        time.Duration
	disabledOptions []string
	dropsICMP       bool
}

func (c lossCase) String() string {
	return fmt.Sprintf("%s,%s,pause=%s,idle=%s,disabled=%v,ICMP=%t", c.algorithm, c.loss, c.pause, c.idleTime, c.disabledOptions, !c.dropsICMP)
}

// loseSegment returns when the guest has sent the segment at which the pause begins.
func (c lossCase) loseSegment(g *pacedGuest) {
	path, segmentCount, dropCount := g.path, 0, 1
	if c.loss == lossOnlySegment && !slices.Contains(c.disabledOptions, "tcp_sack") {
		dropCount++ // The tail loss probe would prevent the timeout.
	}
	g.filter = func(direction int, data []byte) bool {
		var parsed packet.Packet
		if direction != toGuest && packet.Parse(data, &parsed) == nil && parsed.TCP != nil && len(parsed.TCP.Payload()) > 0 {
			segmentCount++
			switch {
			case segmentCount <= dropCount:
				return false
			case segmentCount == dropCount+1 && c.loss == lossOnlySegment:
				g.writeBytes(100)
				time.Sleep(20 * time.Millisecond) // The write must precede the ACK for this retransmission.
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

func (c lossCase) startGuest(t *testing.T) *pacedGuest {
	return startPacedGuest(t, c.algorithm, c.disabledOptions, &pausePath{dropsICMP: c.dropsICMP, exchangeDelay: 10 * time.Millisecond})
}

// measureStall returns the time from the resume, or from a later write, to the end of a reply.
func (c lossCase) measureStall(g *pacedGuest) time.Duration {
	path := g.path
	path.edge = 0
	g.conn.Write([]byte("x")) // Its packet restores the window.
	g.runFor(50 * time.Millisecond)
	c.loseSegment(g)
	g.conn.Pause()
	g.runFor(c.pause)
	if c.idleTime == 0 {
		g.writeBytes(40 * g.mss)
		g.runFor(10 * time.Millisecond)
	}

	path.isPaused, path.delay = false, 0
	start := g.now
	for _, data := range path.queue {
		g.incoming <- data
	}
	g.runUntil(func() bool { return len(g.incoming) == 0 })
	g.conn.Resume()
	if c.idleTime != 0 {
		g.runFor(c.idleTime)
		start = g.now
		g.writeBytes(40 * g.mss)
	}
	for g.inputInterval != 0 && len(g.received) < g.writtenSize {
		g.conn.Write([]byte("x"))
		g.runFor(g.inputInterval)
	}
	g.receiveUpTo(g.writtenSize)
	return g.now - start
}

// The guest's clock runs in all these cases. repair_test.go and the QEMU tests have stopped and stepped clocks.
func TestLostPacketBeforeAPauseDoesNotPaceTheGuest(t *testing.T) {
	t.Parallel()
	const pause = 5 * time.Second
	noTimestamps := []string{"tcp_timestamps"}
	var cases []lossCase
	for _, algorithm := range []string{"bbr", "cubic"} {
		for _, loss := range []lossKind{lossFirstSegment, lossOnlySegment} {
			cases = append(cases,
				lossCase{algorithm: algorithm, loss: loss, pause: time.Second},
				lossCase{algorithm: algorithm, loss: loss, pause: pause},
				lossCase{algorithm: algorithm, loss: loss, pause: pause, idleTime: time.Second},
				lossCase{algorithm: algorithm, loss: loss, pause: pause, dropsICMP: true},
				lossCase{algorithm: algorithm, loss: loss, pause: pause, disabledOptions: noTimestamps},
				lossCase{algorithm: algorithm, loss: loss, pause: pause, disabledOptions: noTimestamps, dropsICMP: true},
			)
		}
	}
	cases = append(cases,
		lossCase{algorithm: "bbr", loss: lossFirstSegment, pause: 15 * time.Second},
		lossCase{algorithm: "cubic", loss: lossOnlySegment, pause: pause, disabledOptions: []string{"tcp_sack"}},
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

// A guest without SACK is a known fault of docs/guarantees.md, so it has a pacing delay to report.
func TestPacingDelayOfALinuxGuestIsReported(t *testing.T) {
	t.Parallel()
	c := lossCase{algorithm: "bbr", loss: lossOnlySegment, pause: 3 * time.Second, disabledOptions: []string{"tcp_sack"}}
	g := c.startGuest(t)
	g.inputInterval = 20 * time.Millisecond
	stall := c.measureStall(g)
	t.Logf("stall: %s, pacing delay: %s", stall, g.pacingDelay)
	if stall < time.Second {
		t.Skipf("the reply ended after %s; the fault depends on BBR's bandwidth samples, and did not show", stall)
	}
	if g.pacingDelay < stall/2 || g.pacingDelay > stall {
		t.Errorf("the reported pacing delay is %s, expected most of the stall of %s", g.pacingDelay, stall)
	}
}
