package datapath

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

type datagramCounter struct{ count int }

func (counter *datagramCounter) Intercept(_ netip.AddrPort, message []byte, segmentSize int, _ tunnel.SendFunc) bool {
	counter.count += (len(message) + segmentSize - 1) / segmentSize
	return true
}

func TestOnlyOpenConnectionsMaySendWithoutLimit(t *testing.T) {
	const frameCount, segmentsPerFrame = 500, 100
	payload := strings.Repeat("x", segmentsPerFrame*minSegmentSize)
	for name, test := range map[string]struct {
		// gatewayFlags are those of the gateway's segments before the first frame.
		gatewayFlags []header.TCPFlags
		segment      guestSegment
		isLimited    bool
	}{
		"open connection":    {[]header.TCPFlags{header.TCPFlagAck}, guestSegment{payload: payload}, false},
		"half-closed":        {[]header.TCPFlags{header.TCPFlagAck | header.TCPFlagFin}, guestSegment{payload: payload}, false},
		"after both FINs":    {[]header.TCPFlags{header.TCPFlagAck | header.TCPFlagFin}, guestSegment{payload: payload, flags: header.TCPFlagFin}, false},
		"no connection":      {nil, guestSegment{payload: payload}, true},
		"reset connection":   {[]header.TCPFlags{header.TCPFlagAck, header.TCPFlagRst}, guestSegment{payload: payload}, true},
		"outside the window": {[]header.TCPFlags{header.TCPFlagAck}, guestSegment{sequence: 1 << 30, payload: payload}, true},
	} {
		counter := &datagramCounter{}
		path := newTestPath(t, NewMemoryPort(func([][]byte) {}), counter)
		for _, flags := range test.gatewayFlags {
			segment := header.IPv4(newSegment(ingressAddress, testVM.Address, 1))
			header.TCP(segment.Payload()).SetFlags(uint8(flags))
			path.receiveDatagram(path.encodeDatagram(segment))
		}
		start, batch := time.Now(), outboundBatch{attached: path.attached}
		for index := range frameCount {
			segment := test.segment
			segment.sequence += uint32(index * (len(payload) + 1)) // A FIN takes one number.
			batch.HandlePacket(segment.encode(), tap.Offload{SegmentSize: minSegmentSize})
		}
		batch.EndBatch()
		limit := unsolicitedBurst + segmentsPerFrame + int(time.Since(start).Seconds()*unsolicitedRate)
		if test.isLimited && (counter.count < unsolicitedBurst || counter.count > limit) {
			t.Errorf("%s: %d datagrams left, expected %d to %d", name, counter.count, unsolicitedBurst, limit)
		} else if !test.isLimited && counter.count != frameCount*segmentsPerFrame {
			t.Errorf("%s: %d datagrams left, expected all %d", name, counter.count, frameCount*segmentsPerFrame)
		}
	}
}

// An agent without its state file learns each connection from the gateway's answer.
func TestAnsweredSegmentsOfUnknownConnectionsAllPass(t *testing.T) {
	const connectionCount = 10 * unsolicitedBurst
	counter := &datagramCounter{}
	path := newTestPath(t, NewMemoryPort(func([][]byte) {}), counter)
	for port := range uint16(connectionCount) {
		segment, answer := header.IPv4(newSegment(testVM.Address, ingressAddress, 1)), header.IPv4(newSegment(ingressAddress, testVM.Address, 1))
		header.TCP(segment.Payload()).SetDestinationPort(port)
		header.TCP(answer.Payload()).SetSourcePort(port)
		path.attached.SendPackets([][]byte{segment})
		path.receiveDatagram(path.encodeDatagram(answer))
	}
	if counter.count != connectionCount {
		t.Errorf("%d datagrams left, expected %d", counter.count, connectionCount)
	}
}

// A RST gets no answer and is not repeated, so its loss would leave the client waiting.
func TestResetsOfUnknownConnectionsAllPass(t *testing.T) {
	const connectionCount = 20000
	counter := &datagramCounter{}
	path := newTestPath(t, NewMemoryPort(func([][]byte) {}), counter)
	for port := range uint16(connectionCount) {
		segment := header.IPv4(guestSegment{flags: header.TCPFlagRst}.encode())
		header.TCP(segment.Payload()).SetDestinationPort(port)
		path.attached.SendPackets([][]byte{segment})
	}
	if counter.count != connectionCount {
		t.Errorf("%d datagrams left, expected %d", counter.count, connectionCount)
	}
}

// queuedPort holds packets that the guest has emitted while no agent ran.
type queuedPort struct {
	memoryDevice
	packets [][]byte
}

func (port queuedPort) Open() (Device, error)           { return port, nil }
func (port queuedPort) DrainQueue(attached *Attachment) { attached.SendPackets(port.packets) }

func TestRestartedAgentLimitsOnlyQueuedSegmentsOfUnknownConnections(t *testing.T) {
	const segmentCount = 10 * unsolicitedBurst
	for _, isUnknown := range []bool{false, true} {
		previous, _ := newRecordedPath(t)
		state := previous.recordState(t, func() {
			previous.receiveDatagram(previous.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1)))
		})
		port := queuedPort{memoryDevice: memoryDevice{NewMemoryPort(func([][]byte) {})}}
		for sequence := range uint32(segmentCount) {
			port.packets = append(port.packets, guestSegment{sequence: sequence, payload: "x", isOtherConnection: isUnknown}.encode())
		}
		counter := &datagramCounter{}
		restarted := newTestPath(t, port.port, counter)
		restarted.attached.Disconnect()
		restarted.plane.State = state
		start := time.Now()
		attached, err := restarted.plane.Connect(testVM, port, GuestState{}, func(time.Time) error { return nil })
		requireSuccess(t, err)
		attached.Disconnect()
		limit := unsolicitedBurst + 1 + int(time.Since(start).Seconds()*unsolicitedRate)
		if isUnknown && counter.count > limit {
			t.Errorf("%d datagrams of an unknown connection left, expected at most %d", counter.count, limit)
		} else if !isUnknown && counter.count != segmentCount {
			t.Errorf("%d datagrams of a saved connection left, expected all %d", counter.count, segmentCount)
		}
		if count := attached.GetConnectionCount(); count != 1 {
			t.Errorf("%d connections were restored, expected 1", count)
		}
	}
}
