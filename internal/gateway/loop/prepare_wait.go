package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// prepareSampleInterval separates the checks of a socket whose client has not answered a Prepare frame.
	prepareSampleInterval = 250 * time.Millisecond
	// maxPrepareTime cancels the transfer of a client that stays active without an answer.
	maxPrepareTime = 30 * time.Second
)

// prepareWait tells a client that is offline from one whose Prepare frame, or its answer, waits behind the session's bytes.
type prepareWait struct {
	startedAt time.Duration
	// deliveredAt is startedAt, or the last time at which the client was seen to acknowledge bytes that may precede the frame.
	deliveredAt time.Duration
	// acknowledgedSize is that of the last sample. frameEnd is 0 until the first, and then at least the frame's end in the TCP stream.
	acknowledgedSize, frameEnd uint64
}

// addSample takes the socket's state and its unacknowledged output. It returns the time from which the client counts as offline.
func (wait *prepareWait) addSample(info *unix.TCPInfo, queuedSize int, now time.Duration) (deadline time.Duration) {
	if wait.frameEnd == 0 {
		wait.frameEnd = info.Bytes_acked + uint64(queuedSize)
	} else if wait.acknowledgedSize < min(info.Bytes_acked, wait.frameEnd) {
		wait.deliveredAt = now
	}
	wait.acknowledgedSize = info.Bytes_acked
	// Later acknowledgments show nothing, since a proxy sends them too, as does the kernel of a stopped process.
	inputAt := now - time.Duration(info.Last_data_recv)*time.Millisecond
	return max(wait.deliveredAt, inputAt) + prepareTimeout + time.Duration(info.Rtt+4*info.Rttvar)*time.Microsecond
}

// checkPreparation is runTransitTimer in phasePreparing.
func (s *relay) checkPreparation() {
	t, now := s.transit, s.loop.now
	if info, err := unix.GetsockoptTCPInfo(s.client.Descriptor(), unix.SOL_TCP, unix.TCP_INFO); err == nil && !t.isUnready {
		t.deadline = t.wait.addSample(info, s.client.GetQueuedSize(), now)
	}
	switch {
	case !t.isUnready && now >= t.deadline:
		s.OnClientReady(t.peer)
	case !t.isUnready && now < t.wait.startedAt+maxPrepareTime:
		s.ScheduleTimer(min(t.deadline, now+prepareSampleInterval))
	case t.isUnready && now < t.deadline+unreadyExtension:
		s.ScheduleTimer(t.deadline + unreadyExtension)
	default:
		if s.canTransfer() {
			s.loop.transfers.holdSession(s).delayRetry(now)
		}
		s.cancelTransfer()
	}
}
