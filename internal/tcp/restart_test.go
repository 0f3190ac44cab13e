package tcp

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/tcp/restart"
)

const (
	// fullSize is the payload of a full segment with timestamps.
	fullSize = testMSS - timestampOptionSize
	// The guest's timestamps of its data, of the retransmission and of the answer to the probe.
	dataTimestamp, retransmissionTimestamp, answerTimestamp = 1000, 1200, 4100
)

// expectFields is expect for packets whose last one has a window between minWindow and maxWindow, and echoes timestamp.
func (s *script) expectFields(expected string, minWindow, maxWindow int, timestamp uint32) {
	s.t.Helper()
	s.RunTimers(s.now)
	s.Flush(s.now)
	packets := s.packets
	s.expect(expected)
	last := header.TCP(header.IPv4(packets[len(packets)-1]).Payload())
	if window, echo := int(last.WindowSize()), last.ParsedOptions().TSEcr; window < minWindow || window > maxWindow || echo != timestamp {
		s.t.Fatalf("window %d and echo %d, expected %d to %d and %d", window, echo, minWindow, maxWindow, timestamp)
	}
}

// pauseWithData resumes after 3 s, in which the guest sent segments of the given sizes and repeated the first with timestamp.
func pauseWithData(t *testing.T, timestamp uint32, sizes ...int) *script {
	s := connect(t, encodeTimestamp(100)...)
	s.now -= time.Minute // The guest's clock has run since the handshake.
	s.Pause(s.now)
	offset := 0
	for _, size := range sizes {
		s.inject(ack, offset, 0, make([]byte, size), encodeTimestamp(dataTimestamp))
		offset += size
	}
	s.inject(ack, 0, 0, make([]byte, sizes[0]), encodeTimestamp(timestamp))
	s.now += 3 * time.Second
	s.Resume(s.now)
	return s
}

func TestRestartOffersASmallWindowUntilNewData(t *testing.T) {
	s := pauseWithData(t, retransmissionTimestamp, fullSize, 12)
	s.Write([]byte("x"))
	s.expect("A -2+1 ack 1000")
	s.inject(ack, 1000, 0, nil, encodeTimestamp(answerTimestamp))
	s.expectFields("A 0+1 ack 1000", restart.SmallWindow, restart.SmallWindow, answerTimestamp)
	s.inject(ack, 1000, 1, nil, encodeTimestamp(answerTimestamp))
	s.expect("acked 1")
	s.expectTimer(20*time.Millisecond, "A 1+0 ack 1000")
	s.expectTimer(40*time.Millisecond, "A 1+0 ack 999")
	s.now += time.Second
	s.expectFields("A 1+0 ack 1000", restart.SmallWindow, restart.SmallWindow, answerTimestamp)

	s.now += 50 * time.Second
	s.Write([]byte("y"))
	s.expectFields("A 1+1 ack 999", restart.SmallWindow, restart.SmallWindow, answerTimestamp)
	s.inject(ack, 1000, 2, make([]byte, restart.SmallWindow), encodeTimestamp(answerTimestamp+1))
	s.expectFields("acked 1, A 2+0 ack 1032", 60000, 0xFFFF, answerTimestamp+1)
}

func TestRestartAcknowledgesAFin(t *testing.T) {
	s := pauseWithData(t, retransmissionTimestamp, fullSize)
	s.expect("A -2+1 ack 988")
	s.inject(ack, fullSize, 0, nil, encodeTimestamp(answerTimestamp))
	s.expect("A 0+0 ack 988")
	s.now += 100 * time.Millisecond
	s.inject(ack|fin, fullSize, 0, nil, encodeTimestamp(answerTimestamp))
	s.expect("fin, A 0+0 ack 989")
}

func TestRestartWithoutAnAnswerOffersOneSegment(t *testing.T) {
	s := pauseWithData(t, retransmissionTimestamp, fullSize)
	s.expect("A -2+1 ack 988")
	for _, delay := range []time.Duration{20, 40, 80} {
		s.expectTimer(delay*time.Millisecond, "A -2+1 ack 988")
	}
	s.now += 160 * time.Millisecond
	s.expectFields("A 0+0 ack 988", fullSize, fullSize, retransmissionTimestamp)
}

func TestRestartOfAnInteractiveGuestOnlyRenewsTheEcho(t *testing.T) {
	s := pauseWithData(t, retransmissionTimestamp, 10)
	s.expect("A -2+1 ack 10")
	s.inject(ack, 10, 0, nil, encodeTimestamp(answerTimestamp))
	s.expectFields("A 0+0 ack 10", 60000, 0xFFFF, answerTimestamp)
}

func TestDuplicateOfTheNetworkCausesNoRestart(t *testing.T) {
	pauseWithData(t, dataTimestamp, 10).expectFields("A 0+0 ack 10", 60000, 0xFFFF, dataTimestamp)
}

func TestEndOfABurstIsAcknowledgedAtOnce(t *testing.T) {
	s := connect(t)
	s.inject(ack, 0, 0, []byte("a"), nil)
	s.Write([]byte("x"))
	s.expect("A 0+1 ack 1")
	s.inject(ack, 1, 1, make([]byte, testMSS), nil)
	s.expect("acked 1, A 1+0 ack 1001")
	s.inject(ack, 1001, 1, []byte("b"), nil)
	s.expect("A 1+0 ack 1002")
	s.inject(ack, 1002, 1, []byte("c"), nil)
	s.expect("")
}
