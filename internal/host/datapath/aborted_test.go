package datapath

import (
	"bytes"
	"context"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/host/statefile"
)

func TestRetransmissionDoesNotReachAGuestThatHasAborted(t *testing.T) {
	deliveredCount, sent := 0, &sendRecorder{packets: make(chan tunnelPacket, 16)}
	path := newTestPath(t, NewMemoryPort(func(packets [][]byte) { deliveredCount += len(packets) }), sent)
	checkDelivery := func(flags header.TCPFlags, expectedCount int) {
		t.Helper()
		segment := header.IPv4(newSegment(ingressAddress, testVM.Address, 100))
		header.TCP(segment.Payload()).SetFlags(uint8(flags))
		if path.receiveDatagram(path.encodeDatagram(segment)); deliveredCount != expectedCount {
			t.Fatalf("the guest has received %d packets, expected %d", deliveredCount, expectedCount)
		}
	}
	abortConnection := func() {
		path.attached.SendPackets([][]byte{guestSegment{ack: 110, flags: header.TCPFlagRst}.encode()})
		receiveValue(t, sent.packets)
	}
	checkDelivery(header.TCPFlagAck, 1)
	abortConnection()
	for range 5 {
		checkDelivery(header.TCPFlagAck, 1)
		if flags := header.TCP(header.IPv4(receiveValue(t, sent.packets).data).Payload()).Flags(); flags != header.TCPFlagRst|header.TCPFlagAck {
			t.Fatalf("the answer has the flags %s, expected RST and ACK", flags)
		}
		path.plane.SweepConnections(t.Context())
	}
	checkDelivery(header.TCPFlagAck, 2)
	abortConnection()
	checkDelivery(header.TCPFlagSyn, 3)
	checkDelivery(header.TCPFlagAck, 4)
}

func TestDuplicatesOfAnEndedConnectionDoNotReachTheListener(t *testing.T) {
	for name, endFlags := range map[string]header.TCPFlags{"RST": header.TCPFlagRst, "FIN": header.TCPFlagFin} {
		t.Run(name, func(t *testing.T) {
			deliveredCount := 0
			path := newTestPath(t, NewMemoryPort(func(packets [][]byte) { deliveredCount += len(packets) }), &sendRecorder{packets: make(chan tunnelPacket, 16)})
			checkDelivery := func(flags header.TCPFlags, sequence, ack uint32, isExpected bool) {
				t.Helper()
				segment, previousCount := header.IPv4(newSegment(ingressAddress, testVM.Address, sequence)), deliveredCount
				header.TCP(segment.Payload()).SetFlags(uint8(flags))
				header.TCP(segment.Payload()).SetAckNumber(ack)
				if path.receiveDatagram(path.encodeDatagram(segment)); (deliveredCount > previousCount) != isExpected {
					t.Fatalf("delivery of %s at %d is %t, expected %t", flags, sequence, !isExpected, isExpected)
				}
			}
			const first = header.TCPFlagAck | header.TCPFlagFin
			checkDelivery(header.TCPFlagSyn, 99, 0, true)
			checkDelivery(first, 100, 500, true)
			path.attached.SendPackets([][]byte{guestSegment{sequence: 500, ack: 110, flags: endFlags}.encode()})
			if endFlags == header.TCPFlagFin {
				checkDelivery(first, 100, 500, true) // The gateway may have missed the guest's answer.
				checkDelivery(header.TCPFlagAck, 110, 501, true)
				checkDelivery(header.TCPFlagRst, 100, 0, true) // It answers a duplicate of the guest's SYN-ACK.
				path.attached.SendPackets([][]byte{guestSegment{sequence: 501, flags: header.TCPFlagRst}.encode()})
			}
			checkDelivery(header.TCPFlagSyn, 99, 0, false)
			checkDelivery(first, 100, 500, false)
			checkDelivery(header.TCPFlagSyn, 5000, 0, true)
			checkDelivery(first, 5001, 20, true)
		})
	}
}

// recordState writes a state file during sendTraffic, and returns it as the next agent loads it.
func (path testPath) recordState(t *testing.T, sendTraffic func()) *statefile.File {
	directory, isSnapshotTaken, hasStopped := t.TempDir(), make(chan struct{}), make(chan struct{})
	path.plane.State = statefile.New(directory)
	path.plane.State.MarkGatewaysChanged()
	ctx, stopWriter := context.WithCancel(t.Context())
	go func() {
		defer close(hasStopped)
		path.plane.State.Run(ctx, statefile.Source{
			ListConnections: func() []*ovgatev1.VMConnections { close(isSnapshotTaken); return nil },
			EncodeGateways:  func() *ovgatev1.GatewayDocuments { return nil },
		}, func(err error) { t.Error(err) })
	}()
	receiveValue(t, isSnapshotTaken)
	sendTraffic()
	stopWriter()
	receiveValue(t, hasStopped)
	loaded := statefile.New(directory)
	_, err := loaded.Load()
	requireSuccess(t, err)
	return loaded
}

func TestAbortOutlastsARestartOfTheAgent(t *testing.T) {
	path, _ := newRecordedPath(t)
	request := newSegment(ingressAddress, testVM.Address, 100)
	state := path.recordState(t, func() {
		path.receiveDatagram(path.encodeDatagram(request))
		path.attached.SendPackets([][]byte{guestSegment{ack: 110, flags: header.TCPFlagRst}.encode()})
	})

	restarted := newTestPath(t, NewMemoryPort(func([][]byte) { t.Error("the guest has received the request again") }), nil)
	restarted.plane.State = state
	restarted.attached.restoreConnections()
	restarted.receiveDatagram(restarted.encodeDatagram(request))
}

func TestDuplicateRequestDoesNotReachTheListenerOnAnyHost(t *testing.T) {
	for name, endFlags := range map[string]header.TCPFlags{"gateway's RST": header.TCPFlagRst, "FIN": header.TCPFlagFin} {
		for _, migration := range []string{"never", "before the end", "after the end"} {
			t.Run(name+", migration "+migration, func(t *testing.T) {
				deliveredCount := 0
				newHost := func() testPath {
					return newTestPath(t, NewMemoryPort(func(packets [][]byte) { deliveredCount += len(packets) }), nil)
				}
				path := newHost()
				migrateIf := func(time string) {
					if migration == time {
						connections := path.attached.EncodeConnections()
						path = newHost()
						requireSuccess(t, path.attached.AddConnections(connections))
					}
				}
				isDelivered := func(flags header.TCPFlags, sequence, ack uint32, payload string) bool {
					previousCount := deliveredCount
					path.receiveDatagram(path.encodeDatagram(newGatewaySegment(flags, sequence, ack, payload)))
					return deliveredCount > previousCount
				}
				isDelivered(header.TCPFlagSyn, 99, 0, "")
				for range 2 {
					if !isDelivered(header.TCPFlagAck, 100, 500, "request") {
						t.Fatal("the request of an open connection was dropped")
					}
				}
				migrateIf("before the end")
				if isDelivered(header.TCPFlagAck|endFlags, 107, 500, ""); endFlags == header.TCPFlagFin {
					path.attached.SendPackets([][]byte{guestSegment{sequence: 500, ack: 108, flags: endFlags}.encode()})
					isDelivered(header.TCPFlagAck, 108, 501, "")
				}
				migrateIf("after the end")
				if isDelivered(header.TCPFlagSyn, 99, 0, "") || isDelivered(header.TCPFlagAck, 100, 500, "request") {
					t.Error("a duplicate was delivered")
				}
				if isDelivered(header.TCPFlagAck, 100, 500, "") {
					t.Error("a duplicate of the handshake's ACK was delivered")
				}
				if !isDelivered(header.TCPFlagAck, 92, 500, "") {
					t.Error("the gateway's tickle was dropped")
				}
				if !isDelivered(header.TCPFlagSyn, 5000, 0, "") || !isDelivered(header.TCPFlagAck, 5001, 20, "request") {
					t.Error("a segment of the next connection was dropped")
				}
			})
		}
	}
}

func newGatewaySegment(flags header.TCPFlags, sequence, ack uint32, payload string) header.IPv4 {
	segment := header.IPv4(append(newSegment(ingressAddress, testVM.Address, sequence), payload...))
	segment.SetTotalLength(uint16(len(segment)))
	header.TCP(segment.Payload()).SetFlags(uint8(flags))
	header.TCP(segment.Payload()).SetAckNumber(ack)
	return segment
}

// movingGuest keeps the last segment that it has received on any host.
type movingGuest struct {
	testPath
	received header.TCP
}

func (guest *movingGuest) moveToNewHost(t *testing.T) {
	source := guest.attached
	guest.testPath = newTestPath(t, NewMemoryPort(func(packets [][]byte) { guest.received = bytes.Clone(header.IPv4(packets[0]).Payload()) }), nil)
	if source != nil {
		requireSuccess(t, guest.attached.AddConnections(source.EncodeConnections()))
	}
}

func (guest *movingGuest) deliverSegment(segment header.IPv4) header.TCP {
	guest.received = nil
	guest.receiveDatagram(guest.encodeDatagram(segment))
	return guest.received
}

// sendRequest opens a connection whose guest acknowledges payload, and returns the segment.
func (guest *movingGuest) sendRequest(t *testing.T, flags header.TCPFlags, payload string) header.IPv4 {
	guest.moveToNewHost(t)
	guest.deliverSegment(newGatewaySegment(header.TCPFlagSyn, 99, 0, ""))
	request := newGatewaySegment(flags, 100, 500, payload)
	for _, ack := range []uint32{100, 100 + uint32(len(payload)) + uint32(flags&header.TCPFlagFin)} {
		if received := guest.deliverSegment(request); !bytes.Equal(received, request.Payload()) {
			t.Fatalf("the unacknowledged request arrived as %x", received)
		}
		guest.attached.SendPackets([][]byte{guestSegment{sequence: 500, ack: ack}.encode()})
	}
	return request
}

func TestSynOfAnAbandonedHandshakeIsDropped(t *testing.T) {
	const first, distance = 1<<30 + 99, 1 << 26
	var guest movingGuest
	guest.moveToNewHost(t)
	for _, step := range []struct {
		sequence           uint32
		isDeliveryExpected bool
	}{{first, true}, {first - distance, true}, {first, false}, {first - distance, true}, {first - 2*distance, true}, {first, false}, {first + 5000, true}} {
		if isDelivered := guest.deliverSegment(newGatewaySegment(header.TCPFlagSyn, step.sequence, 0, "")) != nil; isDelivered != step.isDeliveryExpected {
			t.Fatalf("the SYN at %d: isDelivered is %t, expected %t", step.sequence, isDelivered, step.isDeliveryExpected)
		}
	}
}

// After 4 GiB, a segment has the numbers of the first one. The 700 bytes before it are lost.
func TestUploadIsUnchangedWhenItsSequenceNumbersWrap(t *testing.T) {
	var guest movingGuest
	guest.sendRequest(t, header.TCPFlagAck, "the request")
	wrapped := newGatewaySegment(header.TCPFlagAck|header.TCPFlagFin, 100, 500, "the last bytes")
	for range 2 {
		guest.attached.SendPackets([][]byte{guestSegment{sequence: 500, ack: 1<<32 + 100 - 700}.encode()})
		if received := guest.deliverSegment(wrapped); !bytes.Equal(received, wrapped.Payload()) {
			t.Errorf("the segment arrived as %x, expected %x", received, wrapped.Payload())
		}
		guest.moveToNewHost(t)
		if received := guest.deliverSegment(wrapped); !bytes.Equal(received, wrapped.Payload()) {
			t.Errorf("on the next host, the segment arrived as %x, expected %x", received, wrapped.Payload())
		}
	}
}

// docs/known-issues.md has this limit, so the duplicate of the handshake's ACK is expected to arrive.
func TestKnownBugHandoffOmitsOldRecords(t *testing.T) {
	var guest movingGuest
	guest.moveToNewHost(t)
	syn, handshakeAck := newGatewaySegment(header.TCPFlagSyn, 99, 0, ""), newGatewaySegment(header.TCPFlagAck, 100, 500, "")
	guest.deliverSegment(syn)
	guest.deliverSegment(handshakeAck)
	guest.attached.SendPackets([][]byte{guestSegment{sequence: 500, ack: 107, flags: header.TCPFlagRst}.encode()})
	for index := range uint16(2048) {
		header.TCP(syn.Payload()).SetSourcePort(1024 + index)
		guest.deliverSegment(syn)
	}
	if guest.deliverSegment(handshakeAck) != nil {
		t.Fatal("the duplicate arrived without a migration")
	}
	if guest.moveToNewHost(t); !bytes.Equal(guest.deliverSegment(handshakeAck), handshakeAck.Payload()) {
		t.Error("the duplicate did not arrive; if the bug is fixed, update the known issues")
	}
}
