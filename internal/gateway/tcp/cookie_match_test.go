package tcp

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestLateDataMatchesNoCookie(t *testing.T) {
	stream := make([]byte, 4*testMSS)
	for index := range stream {
		stream[index] = byte(1 + index%251)
	}
	for _, replySize := range []int{0, 20, testMSS} {
		for requestSize := range 40 {
			for _, lateSize := range []int{1, 9, 16, 3 * testMSS} {
				s := connectAtCookie(t)
				s.Write(stream[:requestSize])
				s.Flush(s.now)
				s.inject(ack|fin, 0, requestSize, make([]byte, replySize), nil)
				s.Flush(s.now)
				s.packets = nil
				s.Write(stream[requestSize:][:lateSize])
				s.CloseWrite()
				s.Flush(s.now + time.Minute)
				next, hasFin := requestSize, false
				for _, packet := range s.packets {
					var in incoming
					isValid := s.parseSegment(packet, &in)
					offset := int(int32(uint32(in.sequence) - localInitial - 1))
					end, distance := offset+len(in.payload), offset-replySize-1
					if !isValid || max(distance, -distance) < cookieSequenceRange || offset > next ||
						end > 0 && !bytes.HasSuffix(in.payload, stream[max(0, offset):end]) {
						t.Fatalf("sizes %d, %d and %d: unexpected segment %s from %d to %d", replySize, requestSize, lateSize, in.flags, offset, end)
					}
					next, hasFin = max(next, end), in.flags.Contains(fin) && end == requestSize+lateSize
				}
				if !hasFin {
					t.Fatalf("sizes %d, %d and %d: the segments end at %d without the FIN", replySize, requestSize, lateSize, next)
				}
			}
		}
	}
}

// connectHalfClosed returns a connection whose guest may have forgotten it, and whose numbers match its cookie.
func connectHalfClosed(t *testing.T) *script {
	s := connectAtCookie(t)
	s.inject(ack|fin, 0, 0, nil, nil)
	s.expect("fin, A 0+0 ack 1")
	s.now += minFinTimeout
	return s
}

func TestLateFinMatchesACookieOnlyAfterASocketsAnswer(t *testing.T) {
	for name, finish := range map[string]func(*script){
		"forgotten socket": func(s *script) {
			s.inject(rst, 1, 0, nil, nil)
			s.expect("closed: <nil>")
		},
		"Linux": func(s *script) {
			s.inject(ack, 1, 1, nil, nil)
			s.expect("acked 0, closed: <nil>")
		},
		"gVisor": func(s *script) {
			s.inject(ack, 1, 0, nil, nil)
			s.expect("FA 0+0 ack 1")
			s.expectTimer(55*time.Millisecond, "FA -7+7 ack 1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := connectHalfClosed(t)
			s.CloseWrite()
			s.expect("FA -7+7 ack 1")
			finish(s)
		})
	}
}

func TestResumesAckMatchesACookieOnlyAfterASocketsAnswer(t *testing.T) {
	s := connectHalfClosed(t)
	for range 2 {
		s.Resume(s.now)
		s.expect("A -7+0 ack 1")
		s.inject(ack, 1, 0, nil, nil)
		s.expect("A 0+0 ack 1")
		s.inject(ack, 1, 0, nil, nil)
		s.expect("")
	}
}

func TestTimeWaitMatchesACookieOnlyAfterASocketsAnswer(t *testing.T) {
	s := connectAtCookie(t)
	s.CloseWrite()
	s.expect("FA 0+0 ack 0")
	s.inject(ack|fin, 0, 1, nil, nil)
	s.expect("acked 0, fin, closed: <nil>, A 1+0 ack 1")
	s.inject(ack|fin, 0, 1, nil, nil)
	s.expect("A -7+0 ack 1")
	s.inject(ack, 1, 1, nil, nil)
	s.expect("A 1+0 ack 1")
}

// requireNoPayloadAtCookie checks and discards the packets. The difference of a cookie's numbers is that of the two initial ones.
func (s *script) requireNoPayloadAtCookie() {
	s.t.Helper()
	for _, packet := range s.packets {
		ip := header.IPv4(packet)
		if ip.TransportProtocol() != header.TCPProtocolNumber {
			continue
		}
		segment := header.TCP(ip.Payload())
		offset, acknowledged := int32(segment.SequenceNumber()-localInitial-1), int32(segment.AckNumber()-guestInitial-1)
		if distance := offset - acknowledged; len(segment.Payload()) > 0 && -cookieSequenceRange < distance && distance < cookieSequenceRange {
			s.t.Fatalf("the segment %d+%d with the acknowledgment %d matches the cookie", offset, len(segment.Payload()), acknowledged)
		}
	}
	s.packets = nil
}

// The guest's side of the stream is rebuilt from the segments, as a socket would trim them.
func (s *script) requireStream(stream []byte, start, end int) {
	s.t.Helper()
	for _, packet := range s.packets {
		segment := header.TCP(packet[ipHeaderSize:])
		offset, payload := int(int32(segment.SequenceNumber()-localInitial-1)), segment.Payload()
		payloadEnd := offset + len(payload)
		if len(payload) == 0 || payloadEnd <= 0 {
			continue
		}
		if offset > start || len(payload) > testMSS || !bytes.HasSuffix(payload, stream[max(0, offset):payloadEnd]) {
			s.t.Fatalf("the segment %d+%d does not continue the stream at %d", offset, len(payload), start)
		}
		start = max(start, payloadEnd)
	}
	if start != end {
		s.t.Fatalf("the segments end at %d, expected %d", start, end)
	}
	s.requireNoPayloadAtCookie()
}

func TestNoPayloadMatchesACookie(t *testing.T) {
	stream := make([]byte, 4*testMSS)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	for _, replySize := range []int{0, 5, 20, testMSS - 8, testMSS, testMSS + 20, 2*testMSS + 30} {
		for requestSize := range 45 {
			for _, nextSize := range []int{1, 16, testMSS, 3 * testMSS} {
				s := connectAtCookie(t)
				s.Write(stream[:requestSize])
				s.Flush(s.now)
				s.requireStream(stream, 0, requestSize)
				s.inject(ack, 0, requestSize, make([]byte, replySize), nil)
				s.Write(stream[requestSize:][:nextSize])
				s.Flush(s.now)
				s.requireStream(stream, requestSize, requestSize+nextSize)
				for range 6 {
					s.now = s.GetDeadline()
					s.RunTimers(s.now)
					s.Flush(s.now)
					s.requireNoPayloadAtCookie()
				}
			}
		}
	}
}

// A restart's data carries an old acknowledgment number, and its probe the current one.
func TestNoPayloadOfARestartMatchesACookie(t *testing.T) {
	stream := make([]byte, 100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	const replySize, lateReplySize, nextSize = 20, 30, 10
	for requestSize := range 70 {
		s := connectAtCookie(t)
		s.Write(stream[:requestSize])
		s.Flush(s.now)
		s.inject(ack, 0, requestSize, make([]byte, replySize), nil)
		s.now += time.Second
		s.RunTimers(s.now)
		s.Flush(s.now)
		s.packets = nil
		s.Pause(s.now)
		s.inject(ack, replySize, requestSize, make([]byte, lateReplySize), nil)
		s.Write(stream[requestSize:][:nextSize])
		s.now += 5 * time.Second
		s.Resume(s.now)
		s.Flush(s.now)
		if len(s.packets) != 2 || !s.isHoldingAck() {
			t.Fatalf("requestSize %d: %d packets, expected a probe and data with a held ACK", requestSize, len(s.packets))
		}
		s.requireStream(stream, requestSize, requestSize+nextSize)
	}
}

func TestKeepaliveMatchesNoCookie(t *testing.T) {
	s := connectAtCookie(t)
	s.expectKeepalive(keepaliveDelay, "A -8+0 ack 0")
}
