package datapath

import (
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

func TestKnownBugFullHostBudgetTrimsTheSmallestRecord(t *testing.T) {
	const holder, firstSequence, segmentSize, largeSize = model.IncarnationID(101), 1000, 1 << 10, 16 << 20
	path, _ := newRecordedPath(t)
	other, err := path.plane.Connect(VM{ID: model.VMID{2}, VNI: 8, Address: testVM.Address}, NewMemoryPort(func([][]byte) {}), GuestState{}, func(time.Time) error { return nil })
	requireSuccess(t, err)
	defer other.Disconnect()
	key := conntrack.Key{Gateway: ingressAddress.As4(), GatewayPort: 5000, GuestPort: 22}
	// sendBytes returns what a failover finds after the gateway has acknowledged size bytes that its client lacks.
	sendBytes := func(attached *Attachment, size uint32) model.FailoverOutcome {
		attached.mutex.Lock()
		attached.connections.ApplyClaim(holder, model.SessionClaim{Connection: key, Session: 7, Term: model.FirstTerm, Progress: &model.Progress{Received: firstSequence}}, 1, 1)
		attached.mutex.Unlock()
		data, answer := header.TCP(make([]byte, header.TCPMinimumSize+segmentSize)), header.TCP(make([]byte, header.TCPMinimumSize))
		for sequence := uint32(firstSequence); sequence < firstSequence+size; sequence += segmentSize {
			data.Encode(&header.TCPFields{SeqNum: sequence, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagAck})
			answer.Encode(&header.TCPFields{AckNum: sequence + segmentSize, DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagAck})
			attached.trackGuestReplay(key, &packet.Packet{TCP: data})
			attached.mutex.Lock()
			attached.trackGatewayReplayLocked(key, &inboundPacket{Packet: packet.Packet{TCP: answer}})
			attached.mutex.Unlock()
		}
		attached.mutex.Lock()
		defer attached.mutex.Unlock()
		query := model.FailoverQuery{Connection: key, Session: 7, LostHolder: holder, Position: firstSequence}
		return attached.connections.QueryFailover(query, 1, 1, func(model.IncarnationID) bool { return true }).Outcome
	}
	if outcome := sendBytes(other, largeSize); outcome != model.FailoverAvailable {
		t.Fatalf("the outcome of the large record is %d, expected %d", outcome, model.FailoverAvailable)
	}
	path.plane.replaySize.Add(int64(path.plane.getFreeReplaySize())) // Further VMs have the rest of the budget.
	if outcome := sendBytes(path.attached, segmentSize); outcome != model.FailoverDataLost {
		t.Errorf("the outcome of the small record is %d, expected %d; if the bug is fixed, update the known issues", outcome, model.FailoverDataLost)
	}
}
