package tcp

import "time"

const (
	// lossPeriod is the time after a lost packet in which the guest may be in loss recovery, or send the data that it has queued in it.
	lossPeriod = time.Second
	// segmentStepPeriod lets steps at the shortest interval exceed the 16 round trips after which BBR forgets a timeout.
	segmentStepPeriod = 40 * time.Second
	// minPacingDelay is the shortest delay that Owner.OnPacingDelay reports.
	minPacingDelay = 100 * time.Millisecond
	// minConstantTimestampTime is two ticks of the slowest timestamp clock of Linux.
	minConstantTimestampTime = 20 * time.Millisecond
)

// guestPackets detects loss and pacing delays in the headers of a Linux guest, which gives the
// packets of a connection consecutive IP identifications.
type guestPackets struct {
	// lossAt is the time of the last sign of a lost packet, or 0.
	lossAt time.Duration
	// duplicateAt is the time of the last segment that lay entirely below RCV.NXT, or 0.
	duplicateAt time.Duration
	// timestampAt is the arrival time of the first packet with timestamp, or 0.
	timestampAt time.Duration
	// timestampStep is the distance by which timestamp has advanced more than the gateway's clock.
	timestampStep time.Duration
	// timestamp and identification are those of the newest packet.
	timestamp      uint32
	identification uint16
	// segmentCount counts the segments with identification. A host that cuts a large packet gives each
	// segment the packet's value, but the guest has reserved one for each.
	segmentCount uint16
}

// addPacket returns the pacing delay that in confirms, or 0. echoAge is the age of the gateway's timestamp that in echoes.
//
// Linux takes TSval from the socket's next departure time. So a pacing delay advances TSval by its length, and
// keeps it constant in the bare ACKs until it ends. A stepped clock or a drained queue causes only the first of these effects.
// Only the echo shows that an ACK was sent later, since the gateway can read the packets of one flight at different times.
func (p *guestPackets) addPacket(in *incoming, isDuplicate bool, echoAge, now time.Duration) (pacingDelay time.Duration) {
	if isDuplicate {
		p.duplicateAt = now
	}
	isFirst, distance := p.timestampAt == 0, int16(in.identification-p.identification)
	if !isFirst && distance <= 0 {
		if distance == 0 && !isDuplicate {
			p.segmentCount++
		}
		return 0 // Other such packets are a host's copies, or were reordered.
	}
	if !isFirst && uint16(distance) > p.segmentCount {
		p.lossAt = now
	}
	p.identification, p.segmentCount = in.identification, 1
	switch {
	case isFirst:
		p.timestamp, p.timestampAt = in.timestamp, now
	case in.timestamp != p.timestamp:
		p.timestampStep = subtractTimestamps(in.timestamp, p.timestamp) - (now - p.timestampAt)
		p.timestamp, p.timestampAt = in.timestamp, now
	case len(in.payload) == 0 && p.timestampStep >= minPacingDelay && now-echoAge-p.timestampAt >= minConstantTimestampTime:
		pacingDelay, p.timestampStep = p.timestampStep, 0
	}
	return pacingDelay
}

// GetWindowStep returns the smallest window with which a blocked guest can safely make progress.
//
// Linux fills a window below one segment only at its persist timer, and so also during an outage. BBR takes timeouts in
// several outages for a policer, and then sends at the rate of the steps. A guest that may have timed out therefore gets
// a full segment, which it sends only when the window update has reached it (journal/bugs/lost-window-steps-slow-a-guest.md).
func (c *Conn) GetWindowStep(now time.Duration) int {
	if timeoutAt := max(c.guestPackets.lossAt, c.guestPackets.duplicateAt); timeoutAt == 0 || now-timeoutAt >= segmentStepPeriod {
		return WindowUnit
	}
	return (int(c.write.mss) + WindowUnit - 1) / WindowUnit * WindowUnit
}
