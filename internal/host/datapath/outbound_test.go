package datapath

import (
	"bytes"
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// guestSegment describes a segment from testVM.
type guestSegment struct {
	sequence, ack uint32
	payload       string
	// flags are set besides ACK.
	flags                      header.TCPFlags
	hasSACK, isOtherConnection bool
}

func (segment guestSegment) encode() []byte {
	ip := header.IPv4(newSegment(testVM.Address, ingressAddress, segment.sequence))
	if segment.hasSACK {
		ip = append(ip, header.TCPOptionNOP, header.TCPOptionNOP, header.TCPOptionSACK, 10, 0, 0, 1, 0, 0, 0, 2, 0)
	}
	headerSize := len(ip) - header.IPv4MinimumSize
	ip = append(ip, segment.payload...)
	ip.SetTotalLength(uint16(len(ip)))
	tcp := header.TCP(ip.Payload())
	tcp.SetDataOffset(uint8(headerSize))
	tcp.SetAckNumber(segment.ack)
	tcp.SetFlags(uint8(header.TCPFlagAck | segment.flags))
	if segment.isOtherConnection {
		tcp.SetDestinationPort(23)
	}
	return ip
}

func TestBareAckIsOmittedOnlyIfTheNextSegmentRepeatsIt(t *testing.T) {
	const previousAck = 10
	answer := guestSegment{ack: 20, payload: "answer"}
	for name, test := range map[string]struct {
		segments        []guestSegment
		expectedIndexes []int
	}{
		"answer":                   {[]guestSegment{{ack: 20}, answer}, []int{1}},
		"two ACKs":                 {[]guestSegment{{ack: 15}, {ack: 20}, answer}, []int{0, 2}},
		"after data":               {[]guestSegment{{ack: previousAck, payload: "earlier"}, {ack: 20}, answer, answer}, []int{0, 2, 3}},
		"no answer":                {[]guestSegment{{ack: 20}}, []int{0}},
		"duplicate ACK":            {[]guestSegment{{ack: previousAck}, {ack: previousAck, payload: "answer"}}, []int{0, 1}},
		"duplicate of a run's ACK": {[]guestSegment{{ack: previousAck, payload: "earlier"}, answer, {ack: 20}, answer}, []int{0, 1, 2, 3}},
		"SACK":                     {[]guestSegment{{ack: 20, hasSACK: true}, answer}, []int{0, 1}},
		"FIN":                      {[]guestSegment{{ack: 20, flags: header.TCPFlagFin}, answer}, []int{0, 1}},
		"retransmission":           {[]guestSegment{{sequence: 6, ack: 20}, answer}, []int{0, 1}},
		"other connection":         {[]guestSegment{{ack: 20}, {ack: 20, payload: "answer", isOtherConnection: true}}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			path, sent := newRecordedPath(t)
			path.receiveDatagram(path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
			path.attached.SendPackets([][]byte{guestSegment{ack: previousAck}.encode()})
			receiveValue(t, sent.packets)
			var batch [][]byte
			for _, segment := range test.segments {
				batch = append(batch, segment.encode())
			}
			path.attached.SendPackets(batch)
			for position, index := range test.expectedIndexes {
				// The tunnel may pad a datagram.
				if data := receiveValue(t, sent.packets).data; !bytes.HasPrefix(data, batch[index]) {
					t.Fatalf("packet %d is %x, expected segment %d, %x", position, data, index, batch[index])
				}
			}
		})
	}
}

func TestSegmentationKeepsAGuestsWrongChecksum(t *testing.T) {
	path, sent := newRecordedPath(t)
	// The checksum does not cover the payload that encode appends.
	path.attached.SendPackets([][]byte{guestSegment{payload: strings.Repeat("x", 2000)}.encode()})
	for index := range 2 {
		ip := header.IPv4(receiveValue(t, sent.packets).data)
		tcp := header.TCP(ip.Payload())
		if tcp.IsChecksumValid(ip.SourceAddress(), ip.DestinationAddress(), checksum.Checksum(tcp.Payload(), 0), uint16(len(tcp.Payload()))) {
			t.Errorf("segment %d of a corrupted packet has a valid checksum", index)
		}
	}
}
