package tcp

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"
)

func TestOnlyAConstantTimestampConfirmsAPacingDelay(t *testing.T) {
	// A timedPacket has its arrival time, its TSval, and the send time of the packet that it echoes, in milliseconds.
	type timedPacket struct{ arrival, timestamp, echo, size int }
	for name, test := range map[string]struct {
		packets  []timedPacket
		expected string
	}{
		"pacing delay":  {[]timedPacket{{0, 0, 0, 0}, {100, 5100, 100, 0}, {200, 5100, 200, 0}, {300, 5100, 300, 0}}, "paced 5s"},
		"stepped clock": {[]timedPacket{{0, 0, 0, 0}, {100, 5100, 100, 0}, {200, 5200, 200, 0}, {300, 5300, 300, 0}}, ""},
		"shortest":      {[]timedPacket{{0, 0, 0, 0}, {10, 110, 10, 0}, {70, 110, 30, 0}}, "paced 100ms"},
		"too short":     {[]timedPacket{{0, 0, 0, 0}, {10, 109, 10, 0}, {70, 109, 30, 0}}, ""},
		// These packets were recorded from Linux with BBR and without SACK, whose reply continued at 1862.
		"after a pause": {[]timedPacket{
			{1012, 0, 0, 100}, {1012, 225, 0, 0}, {1012, 697, 0, 0}, {1012, 1012, 0, 0}, {1012, 1012, 1012, 0}, {1012, 1012, 1012, 1372}, {1012, 1012, 1012, 4},
			{1074, 1862, 1033, 0}, {1137, 1862, 1095, 0}, {1201, 1862, 1158, 0},
		}, "paced 788ms"},
		// These were recorded from a gateway that waited for a CPU within a flight.
		"late read": {[]timedPacket{{600, 0, 0, 1372}, {600, 478, 478, 1372}, {645, 478, 478, 1372}, {714, 478, 478, 1372}, {714, 478, 478, 0}}, ""},
	} {
		s := connect(t, encodeTimestamp(1000)...)
		start, offset := s.now, 0
		for _, packet := range test.packets {
			s.now = start + time.Duration(packet.arrival)*time.Millisecond
			options := encodeTimestamp(uint32(1000 + packet.timestamp))
			binary.BigEndian.PutUint32(options[8:], s.timestamps.read(start)+uint32(packet.echo))
			s.inject(ack, offset, 0, make([]byte, packet.size), options)
			offset += packet.size
		}
		if actual := strings.Join(s.events, ", "); actual != test.expected {
			t.Errorf("%s: the events are %q, expected %q", name, actual, test.expected)
		}
	}
}
