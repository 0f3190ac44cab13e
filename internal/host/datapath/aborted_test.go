package datapath

import (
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

func TestAbortOutlastsARestartOfTheAgent(t *testing.T) {
	directory, isSnapshotTaken, hasStopped := t.TempDir(), make(chan struct{}), make(chan struct{})
	path, _ := newRecordedPath(t)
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
	request := newSegment(ingressAddress, testVM.Address, 100)
	path.receiveDatagram(path.encodeDatagram(request))
	path.attached.SendPackets([][]byte{guestSegment{ack: 110, flags: header.TCPFlagRst}.encode()})
	stopWriter()
	receiveValue(t, hasStopped)

	restarted := newTestPath(t, NewMemoryPort(func([][]byte) { t.Error("the guest has received the request again") }), nil)
	restarted.plane.State = statefile.New(directory)
	_, err := restarted.plane.State.Load()
	requireSuccess(t, err)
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
					segment, previousCount := header.IPv4(append(newSegment(ingressAddress, testVM.Address, sequence), payload...)), deliveredCount
					segment.SetTotalLength(uint16(len(segment)))
					header.TCP(segment.Payload()).SetFlags(uint8(flags))
					header.TCP(segment.Payload()).SetAckNumber(ack)
					path.receiveDatagram(path.encodeDatagram(segment))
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
				if !isDelivered(header.TCPFlagSyn, 5000, 0, "") || !isDelivered(header.TCPFlagAck, 5001, 20, "request") {
					t.Error("a segment of the next connection was dropped")
				}
			})
		}
	}
}
