package tcp

import (
	"fmt"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// probeReport is the D-SACK block with which a socket answers the probe.
var probeReport = encodeSACK(1<<32-8, 1<<32-7)

func TestOnlyAckAndProbePrecedeTheAnswer(t *testing.T) {
	for _, size := range []int{0, 1, testMSS, 4000} {
		s := runHandshake(t)
		s.Write(make([]byte, size))
		s.CloseWrite()
		s.expect("")
		timeoutCount := 0
		for step := range 40 {
			if s.now = s.GetDeadline(); step == 20 {
				s.Resume(s.now)
			}
			s.queuedAt = s.probeAnswerDeadline - probeAnswerTimeout/2 // The host does not answer either.
			s.RunTimers(s.now)
			timeoutCount += len(s.events)
			s.events = nil
			s.expect(ackAndProbe)
		}
		if timeoutCount == 0 {
			t.Errorf("size %d: the owner had no timeout", size)
		}
	}
}

func TestStreamFollowsTheAnswer(t *testing.T) {
	for name, options := range map[string][]byte{"socket": probeReport, "request socket": nil} {
		t.Run(name, func(t *testing.T) {
			s := runHandshake(t, sackOption...)
			s.Write(make([]byte, 1500))
			s.CloseWrite()
			s.inject(syn|ack, -1, 0, nil, nil)
			s.expect(ackAndProbe)
			s.inject(ack, 0, 0, nil, options)
			s.expect("A -8+1000 ack 0, FA 992+508 ack 0")
			// The handshake's ACK would open another socket after an abort.
			for range 20 {
				s.now = s.GetDeadline()
				s.RunTimers(s.now)
				s.Flush(s.now)
			}
			for _, packet := range s.packets {
				if segment := header.TCP(packet[ipHeaderSize:]); segment.SequenceNumber() == localInitial+1 {
					t.Fatalf("the segment %s with %d bytes has the handshake's numbers", segment.Flags(), len(segment.Payload()))
				}
			}
		})
	}
}

func TestSocketsAnswerEndsTheRepeatsAndEnablesTheRestart(t *testing.T) {
	s := runHandshake(t, sackOption...)
	s.inject(ack, 0, 0, nil, probeReport)
	s.expect("")
	if deadline := s.GetDeadline(); deadline != 0 {
		t.Errorf("a confirmed idle connection has a timer after %s", deadline-s.now)
	}
	s.Pause(s.now)
	s.now += 14 * time.Second
	s.Resume(s.now)
	s.expect("A -8+1 ack 0")
}

func TestRefusedProbeRepeatsTheHandshake(t *testing.T) {
	const start = -handshakeDistance
	s := runHandshake(t)
	s.Write([]byte("request"))
	s.CloseWrite()
	s.GrantWindow(1000)
	for range 2 {
		s.inject(rst, 0, 0, nil, nil)
		s.expect("")
	}
	s.expectTimer(minProbeTimeout, fmt.Sprintf("S %d+0", start-1))
	s.inject(syn|ack, 4999, start, nil, mssOption)
	s.expect(fmt.Sprintf("A %d+0 ack 5000, A %d+1 ack 5000", start, start-8))
	s.inject(ack, 5000, start, nil, nil)
	s.expect(fmt.Sprintf("FA %d+15 ack 5000", start-8))
	if window := s.receive.next.Size(s.receive.edge); window != InitialWindow+1000 {
		t.Errorf("the window is %d, expected the granted %d", window, InitialWindow+1000)
	}
}

func TestLateRefusalOfAProbeEndsNoConnection(t *testing.T) {
	s := runHandshake(t, sackOption...)
	s.Write([]byte("request"))
	s.inject(ack, 0, 0, nil, probeReport)
	s.expect("A -8+15 ack 0")
	for range 2 {
		s.inject(rst, 0, 0, nil, nil)
		s.expect("A -9+1 ack -1")
	}
	s.inject(ack, 0, 7, nil, nil)
	s.expect("acked 7")
}

func TestSplitHandshakeIsRepeatedOnlyAfterEachRefusal(t *testing.T) {
	for _, isOtherRefused := range []bool{false, true} {
		s := runHandshake(t)
		s.inject(syn|ack, 999_999, 0, nil, mssOption)
		for s.Flush(s.now); s.receive.repeatsLeft > 0; s.Flush(s.now) {
			s.now = s.GetDeadline()
			s.RunTimers(s.now)
		}
		if isOtherRefused {
			s.inject(rst, 1_000_000, 0, nil, nil)
		}
		s.inject(rst, 0, 0, nil, nil)
		if isRepeated := s.state == stateSynSent; isRepeated != isOtherRefused {
			t.Errorf("isRepeated is %t with isOtherRefused %t, expected equal values", isRepeated, isOtherRefused)
		}
	}
}

func TestSocketOfAnEarlierHandshakeIsReset(t *testing.T) {
	const start = -handshakeDistance
	s := runHandshake(t)
	s.inject(rst, 0, 0, nil, nil)
	s.expectTimer(minProbeTimeout, fmt.Sprintf("S %d+0", start-1))
	s.inject(syn|ack, 4999, start, nil, mssOption)
	s.expect(fmt.Sprintf("A %d+0 ack 5000, A %d+1 ack 5000", start, start-8))
	s.inject(ack, 0, 0, nil, nil)
	s.expect("")
	s.expectTimer(2*minProbeTimeout, fmt.Sprintf("S %d+0", 2*start-1))
	s.inject(ack, 0, 0, nil, nil)
	s.expect("R 0+0")
}

func TestIgnoredProbesRepeatTheHandshakeWithoutPayload(t *testing.T) {
	const start = -handshakeDistance
	s := runHandshake(t)
	s.Write([]byte("request"))
	s.inject(rst, 0, 0, nil, nil)
	s.expectTimer(minProbeTimeout, fmt.Sprintf("S %d+0", start-1))
	s.inject(syn|ack, -1, start, nil, mssOption)
	s.Flush(s.now)
	s.Pause(s.now)
	s.now += time.Minute
	s.Resume(s.now)
	s.packets = nil
	for end := s.now + probeAnswerTimeout; s.now < end; s.now = s.GetDeadline() {
		s.RunTimers(s.now)
		s.events = nil
		s.expect(fmt.Sprintf("A %d+0 ack 0, A %d+1 ack 0", start, start-8))
	}
	s.RunTimers(s.now)
	s.expect(fmt.Sprintf("R %d+0, R 0+0", start))
	s.expectTimer(2*minProbeTimeout, fmt.Sprintf("S %d+0", 2*start-1))
}

func TestSynAfterARefusalIsRepeatedAtHalfOfItsAge(t *testing.T) {
	s := runHandshake(t)
	s.inject(rst, 0, 0, nil, nil)
	repeatedSyn := fmt.Sprintf("S %d+0", -handshakeDistance-1)
	s.expectTimer(minProbeTimeout, repeatedSyn)
	for _, delay := range []time.Duration{33, 49, 73, 110, 165, 247, 370, 500} {
		s.expectTimer(delay*time.Millisecond, "timeout, "+repeatedSyn)
	}
}

func TestRepeatedSynOffersTheSameMSS(t *testing.T) {
	s := runHandshake(t, encodeTimestamp(1)...)
	s.inject(rst, 0, 0, nil, nil)
	s.now = s.GetDeadline()
	s.RunTimers(s.now)
	s.SetMTU(1424)
	s.Flush(s.now)
	if mss := header.ParseSynOptions(header.TCP(s.packets[0][ipHeaderSize:]).Options(), false).MSS; mss != 1424-baseHeaderSize {
		t.Errorf("the SYN offers an MSS of %d, expected %d", mss, 1424-baseHeaderSize)
	}
}

func TestRefusedProbesEndInAReset(t *testing.T) {
	s := runHandshake(t)
	start := s.now
	for count := 1; count < maxHandshakeCount; count++ {
		s.inject(rst, 0, 0, nil, nil)
		s.now = s.GetDeadline()
		s.RunTimers(s.now)
		s.Flush(s.now)
		s.inject(syn|ack, -1, -count*handshakeDistance, nil, mssOption)
		s.Flush(s.now)
	}
	s.packets = nil
	s.inject(rst, 0, 0, nil, nil)
	s.expect("closed: the guest reset the connection")
	if duration := s.now - start; duration < 15*time.Second {
		t.Errorf("the handshakes took %s, expected at least 15 s", duration)
	}
}

func TestOnlyARefusedProbeRepeatsTheHandshake(t *testing.T) {
	for name, sendReset := range map[string]func(*script){
		"socket's abort": func(s *script) { s.inject(rst|ack, 0, 0, nil, nil) },
		"after the answer": func(s *script) {
			s.inject(ack, 0, 0, nil, nil)
			s.inject(rst, 0, 0, nil, nil)
			s.expect("A -9+1 ack -1")
			s.inject(rst, -1, 0, nil, nil)
		},
		"long after the answer": func(s *script) {
			s.inject(ack, 0, 0, nil, nil)
			s.now += maxRefusalDelay
			s.inject(rst, 0, 0, nil, nil)
		},
		"listener closed": func(s *script) {
			s.inject(rst, 0, 0, nil, nil)
			s.expectTimer(minProbeTimeout, fmt.Sprintf("S %d+0", -handshakeDistance-1))
			s.inject(rst|ack, 0, -handshakeDistance, nil, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := runHandshake(t)
			sendReset(s)
			s.expect("closed: the guest reset the connection")
		})
	}
}

func TestLastMessagePrecedesAnAbortWithoutTheAnswer(t *testing.T) {
	s := runHandshake(t)
	s.Write([]byte("bye"))
	s.Abort(s.now)
	s.expect("A -8+11 ack 0, RA 3+0 ack 0")
}

// The owner asks where the VM is at a timeout, and counts a backlog on a silent path toward the host timeout.
func TestUnansweredProbeTimesOutLikeData(t *testing.T) {
	s := runHandshake(t)
	s.Write([]byte("x"))
	s.expect("")
	s.now += minRetransmissionTimeout
	s.RunTimers(s.now)
	if !s.FlushWithin(Allowance{}, s.now).HasBacklog {
		t.Error("the probe is no backlog")
	}
	s.expect("timeout, " + ackAndProbe)
}
