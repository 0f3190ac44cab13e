package tcp_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// lossKind names the one packet that is lost before a pause. Each leaves the guest with an unacknowledged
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

// measureStall returns the time from the resume, or from a later write, to the end of a reply.
func (c lossCase) measureStall(t *testing.T) time.Duration {
	g := startPacedGuest(t, c.algorithm, c.disabledOptions, &pausePath{dropsICMP: c.dropsICMP, exchangeDelay: 10 * time.Millisecond})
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
	g.receiveUpTo(g.writtenSize)
	return g.now - start
}

func TestLostPacketBeforeAPauseDoesNotPaceTheGuest(t *testing.T) {
	t.Parallel()
	var cases []lossCase
	for _, algorithm := range []string{"bbr", "cubic"} {
		for _, loss := range []lossKind{lossFirstSegment, lossOnlySegment} {
			for _, pause := range []time.Duration{time.Second, 3400 * time.Millisecond, 8 * time.Second, 15 * time.Second} {
				cases = append(cases, lossCase{algorithm: algorithm, loss: loss, pause: pause})
				cases = append(cases, lossCase{algorithm: algorithm, loss: loss, pause: pause, idleTime: time.Second})
			}
			base := lossCase{algorithm: algorithm, loss: loss, pause: 8 * time.Second}
			for _, change := range []func(*lossCase){
				func(c *lossCase) { c.dropsICMP = true },
				func(c *lossCase) { c.disabledOptions = []string{"tcp_timestamps"} },
				func(c *lossCase) { c.disabledOptions, c.dropsICMP = []string{"tcp_timestamps"}, true },
				func(c *lossCase) { c.disabledOptions = []string{"tcp_sack"} },
			} {
				c := base
				change(&c)
				cases = append(cases, c)
			}
		}
	}
	var group sync.WaitGroup
	for _, c := range cases {
		group.Go(func() {
			t.Run(c.String(), func(t *testing.T) {
				stall := c.measureStall(t)
				if t.Log("stall:", stall.Round(time.Millisecond)); stall > stallLimit {
					t.Errorf("the reply ended after %s, expected at most %s", stall, stallLimit)
				}
			})
		})
	}
	group.Wait()
}
