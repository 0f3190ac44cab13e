package tcp

import (
	"bytes"
	"testing"
	"time"
)

func TestLateDataMatchesNoCookie(t *testing.T) {
	stream := make([]byte, 4*testMSS)
	for index := range stream {
		stream[index] = byte(1 + index%251)
	}
	for _, replySize := range []int{0, 20, testMSS} {
		for requestSize := range 40 {
			for _, lateSize := range []int{1, 9, 16, 3 * testMSS} {
				s := connect(t)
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
	s := connect(t)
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
	s := connect(t)
	s.CloseWrite()
	s.expect("FA 0+0 ack 0")
	s.inject(ack|fin, 0, 1, nil, nil)
	s.expect("acked 0, fin, closed: <nil>, A 1+0 ack 1")
	s.inject(ack|fin, 0, 1, nil, nil)
	s.expect("A -7+0 ack 1")
	s.inject(ack, 1, 1, nil, nil)
	s.expect("A 1+0 ack 1")
}
