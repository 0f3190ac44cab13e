package tcp

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func (s *script) expectKeepalive(delay time.Duration, expected string) {
	s.t.Helper()
	s.now += delay
	s.KeepAlive(s.now)
	s.expect(expected)
}

func TestKeepaliveFindsALostSocket(t *testing.T) {
	s := connect(t)
	s.inject(ack, 0, 0, nil, nil)
	s.expectKeepalive(59*time.Second, "")
	s.expectKeepalive(time.Second, "A -1+0 ack 0")
	s.inject(ack, 0, 0, nil, nil)
	s.expectKeepalive(59*time.Second, "")
	s.expectKeepalive(time.Second, "A -1+0 ack 0")
	s.expectKeepalive(100*time.Millisecond, "")
	s.expectKeepalive(time.Second, "timeout, A -1+0 ack 0")
	s.inject(rst, 0, 0, nil, nil)
	s.expect("closed: the guest reset the connection")
}

func TestNoKeepaliveInAPause(t *testing.T) {
	s := connect(t)
	s.Pause(s.now)
	for range 2 {
		s.expectKeepalive(time.Hour, "")
	}
}

func TestKeepaliveAfterTheGuestsFinEndsNoOrderlyConnection(t *testing.T) {
	s := connectAtCookie(t)
	s.inject(ack|fin, 0, 0, nil, nil)
	s.expect("fin, A 0+0 ack 1")
	for range 100 {
		s.expectKeepalive(19*time.Second, "")
		s.expectKeepalive(time.Second, "A -7+0 ack 1")
	}
	s.inject(rst, 1, 0, nil, nil)
	s.expectKeepalive(time.Hour, "")
}

func TestHandshakeAckIsRepeatedUntilTheGuestAnswers(t *testing.T) {
	s := runHandshake(t)
	s.inject(ack, 0, 0, nil, nil) // A request socket may have sent this answer.
	s.expect("")
	start, count := s.now, 0
	for ; s.now-start < keepaliveDelay; count++ {
		delay := s.GetDeadline() - s.now
		if delay <= 0 || delay > maxConfirmationInterval {
			t.Fatalf("the next ACK is due after %s, expected at most %s", delay, maxConfirmationInterval)
		}
		s.expectTimer(delay.Round(time.Millisecond), "A 0+0 ack 0")
	}
	if count > 30 {
		t.Errorf("the ACK was repeated %d times, expected at most 30", count)
	}
	s.expectKeepalive(0, "A -8+0 ack 0")
	s.inject(ack, 0, 0, nil, nil)
	s.expect("")
	if deadline := s.GetDeadline(); deadline != 0 {
		t.Errorf("a confirmed idle connection has a timer after %s", deadline-s.now)
	}
}

func TestUnconfirmedIdleGuestGetsItsAckAgainAfterAPause(t *testing.T) {
	s := runHandshake(t)
	s.inject(ack, 0, 0, nil, nil)
	s.Pause(s.now)
	s.now += 14 * time.Second
	s.Resume(s.now)
	s.expect("A -8+1 ack 0")
	s.inject(ack, 0, 0, nil, nil) // A request socket may have sent this answer.
	s.expect("A 0+0 ack 0")
}

func TestHalfClosedKeepalivePrecedesNetfiltersTimeout(t *testing.T) {
	s := connect(t)
	s.CloseWrite()
	s.expect("FA 0+0 ack 0")
	s.inject(ack, 0, 1, nil, nil)
	s.expect("acked 0")
	for range 3 {
		s.expectKeepalive(19*time.Second, "")
		s.expectKeepalive(time.Second, "A 0+0 ack 0")
		s.inject(ack, 0, 1, nil, nil)
	}
}

func TestLateFinAfterTheGuestsFinFollowsAnAck(t *testing.T) {
	for delay, expected := range map[time.Duration]string{time.Second: "FA -7+8 ack 1", time.Minute: "A -7+0 ack 1, FA -7+8 ack 1"} {
		s := connectAtCookie(t)
		s.inject(ack|fin, 0, 0, nil, nil)
		s.expect("fin, A 0+0 ack 1")
		s.now += delay
		s.Write([]byte("x"))
		s.CloseWrite()
		s.expect(expected)
	}
}

func TestProbesForAClosedSocketMatchNoCookie(t *testing.T) {
	const replySize = 10
	for requestSize := range 30 {
		s := connectAtCookie(t, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACKPermitted, 2)
		s.Write(make([]byte, requestSize))
		s.Flush(s.now)
		s.inject(ack|fin, 0, requestSize, make([]byte, replySize), nil)
		s.Flush(s.now)
		checkNumbers := func(name string, sequence, acknowledgment uint32) {
			sentCount, receivedCount := int32(sequence-localInitial-1), replySize+1+int32(acknowledgment-uint32(s.receive.next))
			if max(sentCount-receivedCount, receivedCount-sentCount) < cookieSequenceRange || int(sentCount) >= requestSize {
				t.Errorf("requestSize %d: the %s has the offsets %d and %d", requestSize, name, sentCount, receivedCount)
			}
		}
		for name, requestProbe := range map[string]func(time.Duration) bool{"keepalive": s.KeepAlive, "socket probe": s.ProbeSocket} {
			s.now += time.Minute
			s.isGuestLinux, s.packets = true, nil
			requestProbe(s.now)
			s.Flush(s.now)
			var probe incoming
			if len(s.packets) != 1 || !s.parseSegment(s.packets[0], &probe) {
				t.Fatalf("requestSize %d: no valid %s", requestSize, name)
			}
			checkNumbers(name, uint32(probe.sequence), uint32(probe.acknowledgment))
		}
		sequence, acknowledgment := s.GetProbeNumbers()
		checkNumbers("tickle", sequence, acknowledgment)
	}
}

// A guest's own probe shows its socket, although it is unacceptable and confirms nothing.
func TestGuestsKeepaliveIsAnsweredAfterAPauseWithoutData(t *testing.T) {
	s := runHandshake(t)
	s.inject(ack, -1, 0, nil, nil)
	s.expect(ackAndProbe)
	s.Pause(s.now)
	s.now += 8 * time.Second
	s.Resume(s.now)
	s.expect("A -8+1 ack 0")
	s.inject(ack, 0, 0, nil, nil)
	s.inject(ack, -1, 0, nil, nil)
	s.expect("A 0+0 ack 0")
}
