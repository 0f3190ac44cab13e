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
