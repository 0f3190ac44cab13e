package recovery

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

const firstGuestSequence, cookieDistance = 1<<32 - 50, 12345

// crash describes a session at its holder's death. The upload's sizes are distances from uploadOffset, and a FIN counts as a byte.
type crash struct {
	uploadOffset, downloadOffset               uint64
	confirmedSize, acknowledgedSize, sentSize  uint16
	clientSentSize, replaySize, downloadCredit uint16
	hasSentFin, hasGuestFin, clientHasFin      bool
}

func readUpload(start, end frame.Offset) (data []byte) {
	for offset := start; offset < end; offset++ {
		data = append(data, byte(offset%251))
	}
	return data
}

// recoverSession returns nil if the Plan refuses the state.
func (c crash) recoverSession() *ovgatev1.SessionSnapshot {
	ticket := &ovgatev1.FailoverTicket{Key: &ovgatev1.TransferKey{VmId: bytes.Repeat([]byte{1}, 16), SessionId: 7}, Session: &ovgatev1.SessionSnapshot{Guest: &ovgatev1.ConnectionSnapshot{
		CookieDistance: cookieDistance, Send: &ovgatev1.SendSnapshot{OfferedMss: 1000}, Receive: &ovgatev1.ReceiveSnapshot{First: firstGuestSequence}, Write: &ovgatev1.GuestWriteSnapshot{Mss: 1000},
	}}}
	sentOffset := c.uploadOffset + uint64(c.clientSentSize)
	plan, err := NewPlan(ticket, &ovgatev1.Attach{
		SessionId: 7, Counter: 1, Download: &ovgatev1.ReceiverState{Offset: c.downloadOffset, HasFin: c.clientHasFin, CreditLimit: c.downloadOffset + uint64(c.downloadCredit)},
		Failover: &ovgatev1.FailoverRequest{AcknowledgedOffset: c.uploadOffset + uint64(c.confirmedSize), SentOffset: sentOffset, CreditLimit: sentOffset, HasSentFin: c.hasSentFin},
	})
	if err != nil {
		return nil
	}
	query, base := plan.GetQuery(), firstGuestSequence-cookieDistance+uint32(c.uploadOffset)
	progress := model.Progress{Received: query.Position, Unacknowledged: base + uint32(c.acknowledgedSize), Sent: base + uint32(c.sentSize)}
	plan.AddAnswer(query, model.FailoverResult{Progress: progress, Size: int(c.replaySize), HasFin: c.hasGuestFin}, 0, make([]byte, c.replaySize))
	start, end, err := plan.PlanResend()
	if err != nil {
		return nil
	}
	return plan.BuildSnapshot(readUpload(start, end), tcp.InitialWindow, time.Now())
}

// Each accepted state must give a snapshot that both legs import, with the client's bytes at their offsets.
func FuzzPlan(f *testing.F) {
	for _, offset := range []uint64{0, 5, 1<<32 - 10, 5 << 32} {
		for flags := range uint8(8) {
			f.Add(offset, offset, uint16(0), uint16(20), uint16(70), uint16(100), uint16(900), uint16(500), flags)
			f.Add(offset, offset, uint16(50), uint16(20), uint16(101), uint16(100), uint16(0), uint16(0), flags|1)
			f.Add(offset, offset, uint16(100), uint16(101), uint16(101), uint16(100), uint16(10), uint16(500), flags|1)
			f.Add(offset, offset, uint16(50), uint16(20), uint16(49), uint16(100), uint16(0), uint16(0), flags)
		}
	}
	f.Fuzz(func(t *testing.T, uploadOffset, downloadOffset uint64, confirmedSize, acknowledgedSize, sentSize, clientSentSize, replaySize, downloadCredit uint16, flags uint8) {
		c := crash{uploadOffset % (1 << 60), downloadOffset % (1 << 60), confirmedSize, acknowledgedSize, sentSize, clientSentSize, replaySize, downloadCredit, flags&1 != 0, flags&2 != 0, flags&4 != 0}
		limit := int(clientSentSize) + int(flags&1)
		snapshot := c.recoverSession()
		if isValid := confirmedSize <= min(clientSentSize, sentSize) && int(max(acknowledgedSize, sentSize)) <= limit; (snapshot != nil) != isValid {
			t.Fatalf("%+v: the Plan accepts it: %t, expected %t", c, snapshot != nil, isValid)
		}
		if snapshot == nil {
			return
		}
		var machine session.Session
		shift, limits := timerwheel.NewShift(snapshot.FrozenAtNs, time.Hour), &session.Limits{GrowthBudget: 1 << 30}
		if err := machine.Import(snapshot.Streams, snapshot.Guest, shift, nil, nil, limits.GetAccount("demo")); err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		defer machine.Vacate()
		stack, endpoint := tcp.NewStack(tcp.StackConfig{MTU: 1400, Now: func() time.Duration { return time.Hour }}), netip.MustParseAddrPort("10.0.0.1:22")
		conn, err := stack.Import(endpoint, endpoint, snapshot.Guest, shift, nil)
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		conn.Release()
		acknowledged := frame.Offset(c.uploadOffset) + frame.Offset(min(max(confirmedSize, acknowledgedSize), clientSentSize))
		send := snapshot.Guest.Send
		if !bytes.Equal(send.Data, readUpload(acknowledged, machine.ToGuest.Offset())) || machine.ToGuest.Offset() < frame.Offset(c.uploadOffset)+frame.Offset(min(sentSize, clientSentSize)) {
			t.Errorf("%+v: %d bytes are outstanding up to offset %d", c, len(send.Data), machine.ToGuest.Offset())
		}
		if !send.IsFinAcknowledged && !bytes.HasSuffix(send.AcknowledgedTail, readUpload(acknowledged-min(acknowledged, frame.Offset(tcp.AcknowledgedTailSize)), acknowledged)) {
			t.Errorf("%+v: the acknowledged tail is %x", c, send.AcknowledgedTail)
		}
	})
}
