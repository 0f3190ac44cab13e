package tcp

import "time"

// Preload lets a paused connection send its data, without timers and with an old acknowledgment number,
// to a host that keeps it for the guest until end. A Resume before end does not retransmit that data,
// which saves a round trip. An end of 0 means that the data is lost.
func (c *Conn) Preload(end time.Duration) {
	c.preloadEnd = 0
	if end != 0 && c.isPaused && c.isHoldingAck() && !c.isHoldingData() && !c.IsCheckingLineage() {
		c.preloadEnd = end
		c.send.handleResume()
	}
}

// Preload is Conn.Preload.
func (e *Endpoint) Preload(end time.Duration) {
	e.Conn.Preload(end)
	if e.preloadEnd != 0 && e.send.hasBacklog() {
		e.markPending()
	}
}

// flushPreload is FlushWithin for a paused connection.
func (c *Conn) flushPreload(allowance Allowance, now time.Duration, status *Status) {
	if now < c.preloadEnd && c.isHoldingAck() {
		maySendData := !allowance.IsPreloadFull && !c.isHoldingData()
		if maySendData {
			c.flushData(allowance.DataSize, now)
		}
		c.send.describeData(status)
		// Resume submits the connection again, so it need not wait for a turn.
		status.HasBacklog = status.HasBacklog && maySendData
		status.IsPreloading = true
	}
}

// handlePreloadDelivery counts the timers of the preloaded data from now, and keeps it from giving RTT samples.
func (s *sender) handlePreloadDelivery(now time.Duration) {
	for index := range s.flights {
		s.flights[index].sentAt = now
		s.flights[index].isRetransmitted = true
	}
	s.timerAt = 0
	s.isResuming = true
}
