package tcp

import "time"

// The FIN of close and that of shutdown are the same. But Linux reduces a closed socket to a TIME-WAIT
// entry, which answers a repeated byte without a D-SACK block (journal/bugs/connect-gives-up-stdin.md).

// canProbeSocket excludes other systems, where a probe can restart the timer of a closed socket.
func (c *Conn) canProbeSocket() bool {
	s := &c.send
	return c.receive.hasFin && c.state == stateSynchronized && c.hasSACK && c.isGuestLinux && !s.isUnconfirmed && !s.isFinQueued && s.queue.Len() == 0
}

// ProbeSocket reports whether a guest that has sent its FIN may still read: it is paused, has bytes to take, or its last answer
// came from an open socket. The next Flush repeats the last acknowledged byte, at most every keepaliveInterval.
func (c *Conn) ProbeSocket(now time.Duration) (mayRead bool) {
	s := &c.send
	isUnanswered := s.probeCount > 0
	if c.canProbeSocket() && !c.isPaused && now >= c.socketProbeAt {
		s.isProbeDue, s.probeCount, c.socketProbeAt = true, 1, now+keepaliveInterval
		if isUnanswered && c.isSocketOpen {
			c.owner.OnTimeout()
		}
	}
	// A closed socket answers queued bytes with a RST.
	return c.isSocketOpen || c.isPaused || s.queue.Len() > 0
}

// ProbeSocket is Conn.ProbeSocket.
func (e *Endpoint) ProbeSocket() (mayRead bool) {
	if mayRead = e.Conn.ProbeSocket(e.stack.config.Now()); e.send.isProbeDue {
		e.markPending()
	}
	return mayRead
}

// recordSocketState takes an acceptable segment. Without outstanding data, every SACK block is a D-SACK.
func (c *Conn) recordSocketState(in *incoming) {
	if hasDSACK := len(in.sackBlocks) > 0; c.canProbeSocket() && (hasDSACK || c.send.probeCount > 0) {
		c.isSocketOpen = hasDSACK
	}
}
