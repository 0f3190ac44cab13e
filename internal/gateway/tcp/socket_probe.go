package tcp

import (
	"math"
	"time"
)

// The FIN of close and that of shutdown are the same. But Linux reduces a closed socket to a TIME-WAIT
// entry, which answers a repeated byte without a D-SACK block (journal/bugs/connect-gives-up-stdin.md).

// canProbeSocket excludes other systems, where a probe can restart the timer of a closed socket.
func (c *Conn) canProbeSocket() bool {
	s := &c.send
	return c.receive.hasFin && c.state == stateSynchronized && c.hasSACK && c.isGuestLinux && !s.isUnconfirmed && !s.isFinQueued && s.queue.Len() == 0
}

// ProbeSocket reports whether a guest that has sent its FIN may still read. The result is false only if the guest
// has acknowledged every byte and has shown that its socket is closed: by its answer to the last probe, or by a RST.
// The next Flush repeats the last acknowledged byte, at most every keepaliveInterval.
func (c *Conn) ProbeSocket(now time.Duration) (mayRead bool) {
	s := &c.send
	isUnanswered := s.probeCount > 0
	if c.canProbeSocket() && !c.isPaused && now >= c.socketProbeAt {
		s.isProbeDue, s.probeCount, c.socketProbeAt = true, 1, now+keepaliveInterval
		if isUnanswered {
			// The previous answer may have been a window update that crossed its probe.
			c.isSocketClosed = false
			c.owner.OnTimeout()
		}
	}
	isClosed := c.isSocketClosed || c.socketProbeAt == math.MaxInt64
	// A closed socket answers queued bytes with a RST.
	return !isClosed || c.isPaused || s.queue.Len() > 0
}

// ProbeSocket is Conn.ProbeSocket.
func (e *Endpoint) ProbeSocket() (mayRead bool) {
	if mayRead = e.Conn.ProbeSocket(e.stack.config.Now()); e.send.isProbeDue {
		e.markPending()
	}
	return mayRead
}

// recordSocketState takes an acceptable segment. A missing D-SACK block shows a closed socket only if the guest has sent one before.
func (c *Conn) recordSocketState(in *incoming) {
	if in.getDuplicateSize() != 0 {
		c.hasDSACK, c.isSocketClosed = true, false
	} else if c.send.probeCount > 0 && c.canProbeSocket() {
		c.isSocketClosed = c.hasDSACK
	}
}
