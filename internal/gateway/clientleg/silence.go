package clientleg

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minUnansweredCount keeps a transmission that is still in flight from counting as unanswered.
	minUnansweredCount = 2
	// maxAnswerDelay covers a late timer and a delayed ACK, so that silence never counts from before an outage.
	maxAnswerDelay = 200 * time.Millisecond
	// maxKernelRTO is the longest time between two of the kernel's transmissions of pending output.
	maxKernelRTO = 2 * time.Minute
)

// hiddenSilence holds what an injected ACK has erased from TCP_INFO.
type hiddenSilence struct {
	answerTime, injectionTime time.Time
	wasUnreachable            bool
}

// measureSilence implements GetSilence for a leg that provokes an ACK after each probeInterval without one.
func (s *socket) measureSilence(probeInterval time.Duration) (silence time.Duration, isUnreachable bool) {
	info, err := unix.GetsockoptTCPInfo(s.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	sinceAnswer, isUnreachable := s.getAnswerAge(info)
	return max(0, sinceAnswer-probeInterval-maxAnswerDelay), isUnreachable
}

// getAnswerAge returns the time since the client's last segment, which an injected ACK is not.
func (s *socket) getAnswerAge(info *unix.TCPInfo) (age time.Duration, isUnreachable bool) {
	age = time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
	isUnreachable = max(info.Retransmits, info.Probes) >= minUnansweredCount
	if hidden := s.hiddenSilence; hidden != nil && age+maxAnswerDelay > time.Since(hidden.injectionTime) {
		age = time.Since(hidden.answerTime)
		isUnreachable = isUnreachable || hidden.wasUnreachable || age > minUnansweredCount*maxKernelRTO
	}
	return age, isUnreachable
}

// preventKernelTimeout leaves it to the session to give up a client. Whatever TCP_USER_TIMEOUT says, Linux aborts a
// connection after tcp_retries2 probes, which include the sends that a full interface queue has dropped, and after
// one or two maxKernelRTO with segments in flight behind a zero window. Only an ACK restarts either limit.
func (s *socket) preventKernelTimeout() {
	info, err := unix.GetsockoptTCPInfo(s.Descriptor(), unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	isDue := info.Probes >= minUnansweredCount
	if info.Unacked > 0 {
		isDue = info.Snd_wnd == 0 && time.Duration(info.Last_ack_recv)*time.Millisecond > maxKernelRTO/2
	}
	if isDue {
		age, isUnreachable := s.getAnswerAge(info)
		answerTime := time.Now().Add(-age)
		if injectAck(s.Descriptor(), info) {
			s.hiddenSilence = &hiddenSilence{answerTime: answerTime, injectionTime: time.Now(), wasUnreachable: isUnreachable}
		}
	}
}
