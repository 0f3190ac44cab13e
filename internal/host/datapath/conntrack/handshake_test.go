package conntrack

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

const (
	gatewayStart, guestStart = 1000, 5000
	probeSequence            = gatewayStart - cookieSequenceRange
	abandonedStart           = gatewayStart + packet.HandshakeDistance
)

func newOpeningTable() *Table {
	table := &Table{}
	table.TrackInbound(testKey, 1, header.TCPFlagSyn)
	table.TrackSYN(testKey, gatewayStart-1)
	table.TrackHandshake(testKey, header.TCPFlagSyn|header.TCPFlagAck, guestStart-1)
	return table
}

func checkDelivery(t *testing.T, table *Table, flags header.TCPFlags, sequence, ack seqnum.Value, isExpected bool) {
	t.Helper()
	if isDelivered := !table.IsLateDuplicate(testKey, flags, sequence, ack); isDelivered != isExpected {
		t.Fatalf("delivery of %s at %d with ack %d is %t, expected %t", flags, sequence, ack, isDelivered, isExpected)
	}
	if isExpected {
		table.TrackProgress(testKey, flags, sequence, ack)
	}
}

func TestHandshakeIsDeliveredInOrder(t *testing.T) {
	table := newOpeningTable()
	checkDelivery(t, table, header.TCPFlagAck, probeSequence, guestStart, false)
	checkDelivery(t, table, header.TCPFlagAck, abandonedStart, 77, false)
	checkDelivery(t, table, header.TCPFlagRst, abandonedStart, 0, true)
	checkDelivery(t, table, header.TCPFlagAck, gatewayStart, guestStart, true)
	checkDelivery(t, table, header.TCPFlagAck, probeSequence, guestStart, true)

	table.TrackHandshake(testKey, header.TCPFlagRst, guestStart)
	checkDelivery(t, table, header.TCPFlagAck, gatewayStart, guestStart, false)
	checkDelivery(t, table, header.TCPFlagAck, gatewayStart, 77, true) // A request socket has sent another SYN-ACK.
	checkDelivery(t, table, header.TCPFlagAck, probeSequence, guestStart, true)

	table.TrackHandshake(testKey, header.TCPFlagAck, guestStart)
	checkDelivery(t, table, header.TCPFlagAck, gatewayStart, guestStart, true)
	checkDelivery(t, table, header.TCPFlagAck, abandonedStart, guestStart, true) // An upload has reached that number.
}

// A record from a handoff or a file may predate the handshake's ACK.
func TestDecodedRecordDropsNoProbe(t *testing.T) {
	var decoded Table
	if err := decoded.Decode(newOpeningTable().Encode()); err != nil {
		t.Fatal(err)
	}
	checkDelivery(t, &decoded, header.TCPFlagAck, probeSequence, guestStart, true)
}

func TestFirstFlightEndsAtTheFirstAcknowledgedByte(t *testing.T) {
	table := newOpeningTable()
	table.TrackProgress(testKey, header.TCPFlagAck, gatewayStart, guestStart)
	for ack, expected := range map[seqnum.Value]bool{guestStart: true, guestStart + 1: false} {
		table.TrackGatewayNumbers(testKey, gatewayStart, ack)
		if actual := table.IsFirstFlight(testKey, guestStart+100); actual != expected {
			t.Errorf("IsFirstFlight is %t after the ack %d, expected %t", actual, ack, expected)
		}
	}
}
