package packet

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestCorruptedSegmentIsNotCoalesced(t *testing.T) {
	for index := range 4 {
		segments := splitPacket(newTCPPacket(t, header.TCPFlagAck, nil, 400), 100)
		segments[index][EmptySegmentSize+7] ^= 0x10
		if count, expected := CountCoalescible(segments), max(1, index); count != expected {
			t.Errorf("with segment %d corrupted, %d are coalescible, expected %d", index, count, expected)
		}
	}
}

func TestRewritingPreservesTheChecksumsValidity(t *testing.T) {
	for _, isCorrupted := range []bool{false, true} {
		large := newTCPPacket(t, header.TCPFlagAck, nil, 1000)
		aligned := newTCPPacket(t, header.TCPFlagSyn, []byte{2, 4, 5, 180}, 0)
		unaligned := newTCPPacket(t, header.TCPFlagSyn, []byte{1, 2, 4, 5, 180, 1, 1, 1}, 0)
		if isCorrupted {
			large.TCP.Payload()[999]++
			aligned.TCP.SetSequenceNumber(1)
			unaligned.TCP.SetSequenceNumber(1)
		}
		if !aligned.ClampMSS(1000) || !unaligned.ClampMSS(1000) {
			t.Fatal("an MSS of 1460 was not clamped")
		}
		outputs := [][]byte{aligned.Data, unaligned.Data}
		large.WriteWithin(600, func(size int) []byte {
			outputs = append(outputs, make([]byte, size))
			return outputs[len(outputs)-1]
		})
		for index, output := range outputs {
			if hasValidChecksums(output) == isCorrupted {
				t.Errorf("isCorrupted is %t, and so is the validity of output %d", isCorrupted, index)
			}
		}
	}
}
