package tcp

import (
	"encoding/binary"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	duplicateAckThreshold = 3
	// minReorderingStep and maxReorderingSteps bound RACK's reordering window from both sides.
	minReorderingStep  = 500 * time.Microsecond
	maxReorderingSteps = 16
	// maxFlightCount bounds the work for one ACK, whatever SACK blocks the guest invents.
	maxFlightCount = 2048
	// retainedFlightCapacity is the largest allocation that an idle connection keeps.
	retainedFlightCapacity = 4
)

// flight is a range of sequence numbers that was sent together. It starts where the previous one ends.
type flight struct {
	end seqnum.Value
	// order ranks transmissions, of which many share one sentAt.
	order                             uint32
	sentAt                            time.Duration
	isSacked, isLost, isRetransmitted bool
}

// scoreboard tracks everything between SND.UNA and SND.NXT.
type scoreboard struct {
	flights                []flight
	sackedBytes, lostBytes int32
	lastOrder              uint32

	// deliveredOrder, deliveredEnd and deliveredRoundTrip describe the delivered transmission that was
	// sent last: RACK.xmit_ts, RACK.end_seq and RACK.rtt. highestDelivered is RACK.fack.
	deliveredOrder     uint32
	deliveredEnd       seqnum.Value
	deliveredRoundTrip time.Duration
	highestDelivered   seqnum.Value
	reorderingSteps    uint8
	// sackRoundTrip is that of the last first transmission with a SACK. No guest delays a SACK, and
	// unlike the minimum round trip, it follows a path that has become longer.
	sackRoundTrip time.Duration

	isRecovering, isFastRetransmitDue bool
	recoveryPoint                     seqnum.Value
	duplicateAckCount                 uint8
	// priorWindow and priorThreshold are the congestion state before the last recovery.
	priorWindow, priorThreshold int32
}

func (s *sender) getFlightStart(index int) seqnum.Value {
	if index == 0 {
		return s.unacknowledged
	}
	return s.flights[index-1].end
}

func (s *sender) getFlightSize(index int) int32 {
	return int32(s.flights[index].end - s.getFlightStart(index))
}

// addFlight records the new data that ends at next.
func (s *sender) addFlight(now time.Duration) {
	s.lastOrder++
	added := flight{end: s.next, order: s.lastOrder, sentAt: now}
	if last := len(s.flights) - 1; last >= maxFlightCount && !s.flights[last].isSacked && !s.flights[last].isLost {
		added.isRetransmitted = true // The merged range has no single send time.
		s.flights[last] = added
		return
	}
	s.flights = append(s.flights, added)
}

// splitFlight makes a flight end at sequence, and reports whether that lies inside it.
func (s *sender) splitFlight(index int, sequence seqnum.Value) bool {
	if !sequence.InRange(s.getFlightStart(index)+1, s.flights[index].end) {
		return false
	}
	s.flights = slices.Insert(s.flights, index, s.flights[index])
	s.flights[index].end = sequence
	return true
}

// setFlightState keeps sackedBytes and lostBytes in step with the flags.
func (s *sender) setFlightState(index int, isSacked, isLost bool) {
	f, size := &s.flights[index], s.getFlightSize(index)
	s.countBytes(f, -size)
	f.isSacked, f.isLost = isSacked, isLost
	s.countBytes(f, size)
}

func (s *sender) countBytes(f *flight, size int32) {
	if f.isSacked {
		s.sackedBytes += size
	} else if f.isLost {
		s.lostBytes += size
	}
}

func (s *sender) markRetransmitted(index int, now time.Duration) {
	s.setFlightState(index, false, false)
	s.lastOrder++
	f := &s.flights[index]
	f.order, f.sentAt, f.isRetransmitted = s.lastOrder, now, true
}

// markAllLost also keeps the flights from giving RTT samples. The guest may have discarded data
// that it selectively acknowledged (RFC 2018, section 8), which forgetsSACK allows for.
func (s *sender) markAllLost(forgetsSACK bool) {
	for index := range s.flights {
		if forgetsSACK || !s.flights[index].isSacked {
			s.setFlightState(index, false, true)
			s.flights[index].isRetransmitted = true
		}
	}
}

func (s *sender) markFirstLost() {
	if len(s.flights) > 0 {
		s.splitFlight(0, s.unacknowledged.Add(seqnum.Size(s.mss)))
		s.setFlightState(0, false, true)
		s.isFastRetransmitDue = true
	}
}

// countDuplicateAck is fast retransmit for a guest without SACK.
func (s *sender) countDuplicateAck() {
	if s.isRecovering {
		return
	}
	if s.duplicateAckCount++; s.duplicateAckCount == duplicateAckThreshold {
		s.enterRecovery()
		s.markFirstLost()
	}
}

// removeFlights advances SND.UNA.
func (s *sender) removeFlights(acknowledgment seqnum.Value, now time.Duration) {
	count, sample := 0, time.Duration(-1)
	for s.unacknowledged != acknowledgment {
		f := &s.flights[count]
		end := f.end
		if acknowledgment.LessThan(end) {
			end = acknowledgment
		} else {
			count++
		}
		if !f.isSacked {
			s.recordDelivery(f, end, now)
			if sample = now - f.sentAt; f.isRetransmitted {
				sample = -1 // Karn's algorithm.
			}
		}
		s.countBytes(f, -int32(end-s.unacknowledged))
		s.unacknowledged = end
	}
	// A probe that still waits for its turn means that the path was blocked, and an earlier ACK may be lost.
	if sample >= 0 && sample < MaxRetransmissionTimeout && !s.isProbeDue {
		s.roundTrip.addSample(sample)
	}
	if s.flights = slices.Delete(s.flights, 0, count); len(s.flights) == 0 && cap(s.flights) > retainedFlightCapacity {
		s.flights = nil
	}
}

// recordDelivery follows RFC 8985, section 6.2, steps 2 and 3, for the part of f up to end.
func (s *sender) recordDelivery(f *flight, end seqnum.Value, now time.Duration) {
	roundTrip := now - f.sentAt
	isEarlierTransmission := f.isRetransmitted && roundTrip < max(s.roundTrip.minimum, s.sackRoundTrip/2)
	if s.highestDelivered.LessThan(end) {
		s.highestDelivered = end
	} else if !f.isRetransmitted || isEarlierTransmission {
		// The recovery has assumed a path that keeps the order. A long one would need seconds to regain its rate.
		if s.reorderingSteps == 0 && s.isRecovering {
			s.congestionWindow, s.slowStartThreshold = s.priorWindow, s.priorThreshold
		}
		s.reorderingSteps = min(s.reorderingSteps+1, maxReorderingSteps)
	}
	if !isEarlierTransmission && !s.wasSentBeforeDelivered(f.order, end) {
		s.deliveredOrder, s.deliveredEnd, s.deliveredRoundTrip = f.order, end, roundTrip
	}
}

func (s *sender) wasSentBeforeDelivered(order uint32, end seqnum.Value) bool {
	return int32(order-s.deliveredOrder) < 0 || order == s.deliveredOrder && end.LessThan(s.deliveredEnd)
}

func (s *sender) applySACK(blocks []byte, now time.Duration) {
	for ; len(blocks) >= 8; blocks = blocks[8:] {
		start, end := seqnum.Value(binary.BigEndian.Uint32(blocks)), seqnum.Value(binary.BigEndian.Uint32(blocks[4:]))
		if !start.InRange(s.unacknowledged+1, s.next) || !end.InRange(start+1, s.next+1) || len(s.flights) == 0 {
			continue
		}
		for index := 0; index < len(s.flights) && s.getFlightStart(index).LessThan(end); index++ {
			if f := &s.flights[index]; f.isSacked || f.end.LessThanEq(start) {
				continue
			}
			if len(s.flights) >= 2*maxFlightCount {
				return
			}
			if s.splitFlight(index, start) {
				continue
			}
			s.splitFlight(index, end)
			if f := &s.flights[index]; !f.isRetransmitted {
				s.sackRoundTrip = min(now-f.sentAt, minRetransmissionTimeout)
			}
			s.recordDelivery(&s.flights[index], s.flights[index].end, now)
			s.setFlightState(index, true, false)
		}
	}
}

// detectLoss follows RFC 8985, section 6.2, steps 4 and 5.
func (s *sender) detectLoss(now time.Duration) {
	if s.sackedBytes == 0 && !s.isRecovering {
		return
	}
	window := time.Duration(max(1, s.reorderingSteps)) * max(s.roundTrip.minimum/4, minReorderingStep)
	if s.reorderingSteps > 0 {
		window = max(window, s.sackRoundTrip)
	} else if s.isRecovering || s.sackedBytes >= duplicateAckThreshold*s.mss {
		window = 0
	}
	for index := range s.flights {
		f := &s.flights[index]
		if f.isSacked || f.isLost || !s.wasSentBeforeDelivered(f.order, f.end) {
			continue
		}
		if due := f.sentAt + s.deliveredRoundTrip + window; due <= now {
			s.enterRecovery()
			s.setFlightState(index, false, true)
		} else if s.timerAt == 0 || due < s.timerAt {
			s.timer, s.timerAt = timerReordering, due
		}
	}
}
