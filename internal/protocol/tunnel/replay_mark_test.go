package tunnel

import "testing"

func TestReplayMarkNamesASequenceNumberNearTheACK(t *testing.T) {
	for _, acknowledgment := range []uint32{0, 5, 1 << 26, 1<<31 + 3, 1<<32 - 1} {
		for _, distance := range []int32{-20 << 20, -9, -1, 0, 1, 1 << 20} {
			sequence, datagram := acknowledgment+uint32(distance), make([]byte, HeaderSize)
			(&Header{VNI: 1}).Encode(datagram)
			NewReplayMark(sequence).Encode(datagram)
			var parsed Header
			_, err := Parse(datagram, &parsed)
			if decoded := parsed.Mark.GetSequence(acknowledgment); err != nil || parsed.Mark == 0 || parsed.HopCount != 0 || decoded != sequence&^7 {
				t.Errorf("the mark for %d gives %d at ACK %d, with hop count %d: %v", sequence, decoded, acknowledgment, parsed.HopCount, err)
			}
		}
	}
}
