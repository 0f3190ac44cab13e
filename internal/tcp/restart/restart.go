package restart

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/packet"
)

const (
	// maxSegmentInterval is the longest pause per unacknowledged segment that allows a full segment. BBR then
	// waits 1 s at worst. A small window always costs a timeout, because Linux fills it at its persist timer.
	maxSegmentInterval = 750 * time.Millisecond
	// maxGuestTimeout is the longest retransmission timeout for which a small window is worth that cost.
	maxGuestTimeout = 700 * time.Millisecond
	// A first retransmission may be a tail loss probe, after two smoothed round trips. After one late ACK
	// the timeout is nine of them, so only a probe within maxProbeTimeout implies a short timeout.
	maxProbeTimeout = 300 * time.Millisecond
	// SmallWindow takes 0.52 s at BBR's lowest rate, which is 0.75 segments in 16.8 s.
	SmallWindow = 32
	// smallWindowTimeout ends the wait for a guest that only resembles Linux, and never fills a small window.
	smallWindowTimeout = time.Minute
	// unreachableCount exceeds the backoff that Linux's default tcp_retries2 allows.
	unreachableCount = 16
)

// Action is a packet that the engine must send.
type Action uint8

const (
	ActionNone Action = iota
	// ActionProbe is one byte of payload at SND.UNA-2. The guest answers such an old segment without
	// processing its ACK, and limits its answers only for segments without data.
	ActionProbe
	// ActionUnreachable is a call of EmitUnreachable for the guest's segment at GetUnacknowledged.
	ActionUnreachable
	// ActionAck is any packet whose fields have passed LimitAck at the same time.
	ActionAck
)

// EmitUnreachable writes ICMP errors "network unreachable" for lost to buffers from reservePacket.
// Each reverts one doubling of the guest's timeout (RFC 6069).
func EmitUnreachable(lost packet.EmptySegment, reservePacket func(size int) []byte) {
	message := lost.EncodeUnreachable()
	for range unreachableCount {
		copy(reservePacket(len(message)), message[:])
	}
}

type phase uint8

const (
	// phaseProbing withholds all output, so that one ACK covers all data and echoes a current timestamp.
	phaseProbing phase = iota
	// phaseReverting withholds it too. It resets the timeout of a guest without timestamps, which confirms that with a retransmission.
	phaseReverting
	phaseSmallWindow
	phaseSegmentWindow
	// phaseFullWindow only provides the echo.
	phaseFullWindow
)

// schedules lists the times of each phase's actions after its start. The phases before phaseSegmentWindow end at their last time.
var schedules = [...][]time.Duration{
	phaseProbing:       {0, 20 * time.Millisecond, 60 * time.Millisecond, 140 * time.Millisecond, 300 * time.Millisecond},
	phaseReverting:     {0, 20 * time.Millisecond, 500 * time.Millisecond},
	phaseSmallWindow:   {0, 20 * time.Millisecond, 500 * time.Millisecond, smallWindowTimeout},
	phaseSegmentWindow: {0, 20 * time.Millisecond, 60 * time.Millisecond},
	phaseFullWindow:    {0, 20 * time.Millisecond, 60 * time.Millisecond},
}

type restart struct {
	phase phase
	// actionCount counts the actions since phaseStart, and actionTime is that of the last one.
	actionCount            uint8
	phaseStart, actionTime time.Duration
	// startTime is the beginning of the pause, for a guest without timestamps.
	startTime time.Duration
	// If hasRetransmission, sequence is the guest's SND.UNA, and firstTimeout the age of its data at the first one.
	// secondTimeout is that age at the next one, or 0.
	hasRetransmission           bool
	sequence                    seqnum.Value
	firstTimeout, secondTimeout time.Duration
	// isAnswered and hasDoubtfulAnswer describe the probes.
	isAnswered, hasDoubtfulAnswer bool
	// isWindowZero describes the engine's own window in its last packet.
	isWindowZero bool
}

func (r *restart) enterPhase(next phase, now time.Duration) {
	r.phase, r.phaseStart, r.actionCount = next, now, 0
}

// IsActive reports whether the engine must call Advance and LimitAck.
func (g *Guard) IsActive() bool { return g.restart != nil }

// IsWithholding reports whether the engine must send nothing but what Advance requests.
func (g *Guard) IsWithholding() bool { return g.restart != nil && g.restart.phase <= phaseReverting }

// GetUnacknowledged returns the guest's SND.UNA after ActionUnreachable.
func (g *Guard) GetUnacknowledged() seqnum.Value { return g.restart.sequence }

// GetDeadline returns the time at which Advance is due, or zero.
func (g *Guard) GetDeadline() time.Duration {
	if r := g.restart; r != nil && int(r.actionCount) < len(schedules[r.phase]) {
		return r.phaseStart + schedules[r.phase][r.actionCount]
	}
	return 0
}

// Advance precedes the engine's output, unless the connection is paused.
func (g *Guard) Advance(now time.Duration) Action {
	r := g.restart
	if deadline := g.GetDeadline(); deadline == 0 || now < deadline {
		return ActionNone
	}
	if r.actionCount == 0 {
		r.phaseStart = now
	} else if r.phase < phaseSegmentWindow && int(r.actionCount) == len(schedules[r.phase])-1 {
		r.enterPhase(g.chooseWindow(), now)
	}
	r.actionCount, r.actionTime = r.actionCount+1, now
	switch r.phase {
	case phaseProbing:
		return ActionProbe
	case phaseReverting:
		return ActionUnreachable
	default:
		return ActionAck
	}
}

// chooseWindow returns the phase for a guest that needs no small window, or cannot be given one.
func (g *Guard) chooseWindow() phase {
	if r := g.restart; r.hasRetransmission && g.isBulkFrom(r.sequence) {
		return phaseSegmentWindow
	}
	return phaseFullWindow
}

func (g *Guard) handleProbeAnswer(in Segment, isCurrent bool, now time.Duration) {
	r := g.restart
	if !isCurrent && !r.hasDoubtfulAnswer {
		// This may be the guest's delayed ACK from the pause, with retransmissions behind it.
		r.hasDoubtfulAnswer, r.phaseStart, r.actionCount = true, now-schedules[phaseProbing][1], 1
		return
	}
	r.isAnswered, g.clockOffset = true, in.Timestamp-convertToTicks(now)
	r.enterPhase(g.chooseWindow(), now)
	// After a gap in the data, a second ACK would give the guest a sample of the whole pause for its persist timer.
	if r.phase != phaseSegmentWindow || !g.isLinux || in.Sequence != g.next {
		return
	}
	pause := now - r.startTime
	if g.hasTimestamps {
		pause = subtractTicks(in.Timestamp, g.dataTimestamp)
	}
	segmentCount := (r.sequence.Size(g.next)-1)/seqnum.Size(g.mss) + 1
	switch {
	case pause <= time.Duration(segmentCount)*maxSegmentInterval || r.mayHaveLongTimeout(pause):
	case g.hasTimestamps:
		r.phase = phaseSmallWindow
	default:
		r.phase = phaseReverting
	}
}

// mayHaveLongTimeout reports whether the guest's persist timer may be too slow for a small window.
func (r *restart) mayHaveLongTimeout(pause time.Duration) bool {
	// A guest whose clock was stepped retransmits at the resume, which says nothing about its timeout.
	if r.firstTimeout <= maxProbeTimeout || pause-r.firstTimeout < minRetransmissionDelay {
		return false
	}
	return r.firstTimeout > maxGuestTimeout || r.secondTimeout == 0 || r.secondTimeout-r.firstTimeout > 2*maxGuestTimeout
}

// Fields are those of an outgoing packet that a restart changes. Window is shifted by the window scale.
type Fields struct {
	Acknowledgment seqnum.Value
	Window         uint16
	TimestampEcho  uint32
}

// LimitAck returns the fields for a packet that is sent while IsActive. The echo resets the guest's
// backed-off timeout, which is also that of its persist timer.
func (g *Guard) LimitAck(acknowledgment seqnum.Value, window uint16, windowScale uint8, now time.Duration) Fields {
	r, limit := g.restart, max(g.fullSegmentSize, g.mss)
	switch r.phase {
	case phaseFullWindow:
		return Fields{acknowledgment, window, g.timestamp}
	case phaseSmallWindow:
		if limit = SmallWindow; r.isWindowZero && window > 0 {
			r.phaseStart, r.actionCount, r.actionTime = now, 1, now
		}
		// Linux restarts its persist timer at each ACK, except at an old one, whose data it still accepts.
		if r.isWindowZero = window == 0; now != r.actionTime {
			acknowledgment--
		}
	}
	return Fields{acknowledgment, min(window, (limit-1)>>windowScale+1), g.timestamp}
}
