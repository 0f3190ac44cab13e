package packet

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func newTCPPacket(t testing.TB, flags header.TCPFlags, options []byte, payloadSize int) *Packet {
	empty := EmptySegment{Source: Address{10, 0, 0, 2}, Destination: Address{198, 19, 240, 1}, SourcePort: 22, DestinationPort: 4000, Sequence: 1<<32 - 2000, Flags: flags}.Encode()
	payload := make([]byte, payloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	ip := header.IPv4(append(append(empty[:], options...), payload...))
	ip.SetTotalLength(uint16(len(ip)))
	header.TCP(ip.Payload()).SetDataOffset(uint8(header.TCPMinimumSize + len(options)))
	setChecksums(ip)
	return parsePacket(t, ip)
}

func parsePacket(t testing.TB, data []byte) *Packet {
	t.Helper()
	parsed := &Packet{}
	if err := Parse(data, parsed); err != nil {
		t.Fatal(err)
	}
	return parsed
}

// requireChecksums verifies both checksums with gVisor's implementation.
func requireChecksums(t *testing.T, data []byte) {
	t.Helper()
	if verifyChecksums(data) != [2]bool{true, true} {
		t.Fatalf("packet %x has a wrong checksum", data)
	}
}

// verifyChecksums returns the validity of the IPv4 and of the TCP checksum, by gVisor's implementation.
func verifyChecksums(ip header.IPv4) [2]bool {
	tcp := header.TCP(ip.Payload())
	return [2]bool{ip.IsChecksumValid(), tcp.IsChecksumValid(ip.SourceAddress(), ip.DestinationAddress(), checksum.Checksum(tcp.Payload(), 0), uint16(len(tcp.Payload())))}
}

func splitPacket(whole *Packet, segmentSize int) (segments [][]byte) {
	payloadSize := len(whole.TCP.Payload())
	for offset := 0; offset < payloadSize; offset += segmentSize {
		segment := make([]byte, whole.GetHeaderSize()+min(segmentSize, payloadSize-offset))
		whole.WriteSegment(segment, offset)
		segments = append(segments, segment)
	}
	return segments
}

func TestCoalescingInvertsSegmentation(t *testing.T) {
	whole := newTCPPacket(t, header.TCPFlagAck|header.TCPFlagPsh, []byte{1, 1, 8, 10, 1, 2, 3, 4, 5, 6, 7, 8}, 60001)
	segments := splitPacket(whole, 1371)
	if count := CountCoalescible(append(segments, segments[0])); count != len(segments) {
		t.Fatalf("%d segments are coalescible, expected %d", count, len(segments))
	}
	joined := make([]byte, MaxHeaderSize)
	joined = joined[:WriteCoalescedHeader(joined, segments)]
	for _, segment := range segments {
		requireChecksums(t, segment)
		joined = append(joined, segment[whole.GetHeaderSize():]...)
	}
	// A device completes the checksum by summing from the TCP header on.
	tcp := header.TCP(joined[header.IPv4MinimumSize:])
	tcp.SetChecksum(^checksum.Checksum(tcp, 0))
	if !bytes.Equal(joined, whole.Data) {
		t.Fatalf("the coalesced headers are %x, expected %x", joined[:52], whole.Data[:52])
	}
}

func TestCoalescingStopsAtAnyOtherSegment(t *testing.T) {
	for field, offset := range map[string]int{
		"type of service": 1, "protocol": 9, "source": 15, "destination": 19, "source port": 21, "destination port": 23,
		"sequence number": 27, "acknowledgment number": 31, "flags": 33, "window": 35, "options": 43,
	} {
		segments := splitPacket(newTCPPacket(t, header.TCPFlagAck, []byte{1, 1, 1, 1}, 400), 100)
		segments[2][offset] ^= 1
		if count := CountCoalescible(segments); count != 2 {
			t.Errorf("%d segments are coalescible before one with another %s, expected 2", count, field)
		}
	}
}

func TestOnlyTheLastSegmentHasFin(t *testing.T) {
	for index, segment := range splitPacket(newTCPPacket(t, header.TCPFlagAck|header.TCPFlagFin, nil, 250), 100) {
		if flags := parsePacket(t, segment).TCP.Flags(); flags.Contains(header.TCPFlagFin) != (index == 2) {
			t.Errorf("segment %d has flags %s", index, flags)
		}
	}
}

func TestClampMSS(t *testing.T) {
	for offered, expected := range map[uint16]uint16{1460: 1384, 1000: 1000} {
		syn := newTCPPacket(t, header.TCPFlagSyn, binary.BigEndian.AppendUint16([]byte{1, 3, 3, 7, 2, 4}, offered), 0)
		syn.ClampMSS(1424)
		requireChecksums(t, syn.Data)
		if mss := header.ParseSynOptions(syn.TCP.Options(), false).MSS; mss != expected {
			t.Errorf("MSS %d became %d, expected %d", offered, mss, expected)
		}
	}
}

func TestICMPErrorGoesToTheQuotedPort(t *testing.T) {
	quoted := newTCPPacket(t, header.TCPFlagAck, nil, 0).Data
	ip := header.IPv4(append(append(bytes.Clone(quoted[:20]), byte(header.ICMPv4DstUnreachable), 0, 0, 0, 0, 0, 0, 0), quoted[:28]...))
	ip[9] = uint8(header.ICMPv4ProtocolNumber)
	ip.SetTotalLength(uint16(len(ip)))
	if port := parsePacket(t, ip).GetDestinationPort(); port != 22 {
		t.Fatalf("port is %d, expected 22", port)
	}
}

func FuzzParse(f *testing.F) {
	segments := splitPacket(newTCPPacket(f, header.TCPFlagAck, nil, 20), 10)
	f.Add(segments[0], segments[1])
	f.Add(newTCPPacket(f, header.TCPFlagSyn, []byte{2, 4, 5, 180}, 0).Data, segments[0])
	f.Fuzz(func(t *testing.T, firstData, secondData []byte) {
		var first, second Packet
		if Parse(firstData, &first) != nil || Parse(secondData, &second) != nil {
			return
		}
		first.GetDestinationPort()
		first.ParseFragmentationNeeded()
		if original := bytes.Clone(first.Data); first.ClampMSS(1000) && verifyChecksums(first.Data) != verifyChecksums(original) {
			t.Fatalf("ClampMSS has changed the validity of a checksum of %x", original)
		}
		if first.TCP != nil {
			first.ListSACKBlocks()
			first.SetTimestampValue(first.GetTimestampValue() + 1)
			first.ClearTimestampEcho()
			for _, segment := range splitPacket(&first, 100) {
				requireChecksums(t, segment)
			}
		}
		if pair := [][]byte{first.Data, second.Data}; CountCoalescible(pair) == 2 {
			if size := WriteCoalescedHeader(make([]byte, MaxHeaderSize), pair); second.TCP == nil || size != second.GetHeaderSize() {
				t.Fatalf("%x was coalesced with %x", first.Data, second.Data)
			}
		}
	})
}
