// Package recovery builds the snapshot of a session whose holder has died, without I/O or a clock (journal/failover.md).
//
//	Source                What it has
//	the failover ticket   the session's identity, and the results of the guest's handshake
//	the VM's agent        the connection's numbers, and the guest's bytes that the client lacks
//	the client            its offsets, and its own bytes that the guest lacks
package recovery

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	// frozenAt is the present on the snapshot's clock.
	frozenAt = 20 * 365 * 24 * time.Hour
	// minOutage is the least time from a crash to its verdict.
	minOutage = 3 * time.Second
	// keepaliveDelay is the shortest that a connection uses.
	keepaliveDelay = 20 * time.Second
	maxOffset      = 1 << 62
	// maxDownloadSize is the client's largest credit, and the gateway's largest window beyond it.
	maxDownloadSize = frame.MaxWindow + session.MaxSteppedWindow
)

var _ [frame.FailoverTailSize - tcp.AcknowledgedTailSize]struct{}

// Plan is one attempt to recover a session. Its methods are called in their order here.
type Plan struct {
	Key     transfer.Key
	ticket  *ovgatev1.FailoverTicket
	attach  *ovgatev1.Attach
	request *ovgatev1.FailoverRequest

	// Record is the agent's last answer.
	Record model.FailoverResult
	// download holds the guest's bytes from the client's offset on. hasGuestFin is set if the FIN follows them.
	download    []byte
	hasGuestFin bool
	// discardedSize is the wrapped number of the guest's bytes after the client's offset that a closed session skips.
	discardedSize uint32
	// The guest has acknowledged the client's stream up to acknowledged, and may have it up to sent. The FIN counts as a byte.
	acknowledged, sent uint64
}

// NewPlan takes a verified ticket, and the Attach frame that has carried it.
func NewPlan(ticket *ovgatev1.FailoverTicket, attach *ovgatev1.Attach) (*Plan, error) {
	key, err := transfer.DecodeKey(ticket.GetKey())
	request, download, guest := attach.GetFailover(), attach.GetDownload(), ticket.GetSession().GetGuest()
	switch {
	case err != nil:
		return nil, err
	case uint64(key.Session) != attach.GetSessionId() || attach.GetCounter() == 0:
		return nil, fmt.Errorf("the frame has session %016x and counter %d, expected the ticket's session and a positive counter", attach.GetSessionId(), attach.GetCounter())
	case guest.GetSend() == nil || guest.Receive == nil || guest.Write == nil:
		return nil, errors.New("the ticket does not describe the guest's connection")
	case request.GetAcknowledgedOffset() > request.GetSentOffset() || request.GetSentOffset() > request.GetCreditLimit() || request.GetCreditLimit() > maxOffset:
		return nil, fmt.Errorf("the client has sent %d bytes, expected %d to %d", request.GetSentOffset(), request.GetAcknowledgedOffset(), min(request.GetCreditLimit(), maxOffset))
	case request == nil || download == nil || download.CreditLimit > maxOffset || download.Offset > download.CreditLimit || download.CreditLimit-download.Offset > frame.MaxWindow:
		return nil, fmt.Errorf("the client's credit limit is %d at offset %d, expected at most %d more", download.GetCreditLimit(), download.GetOffset(), frame.MaxWindow)
	}
	return &Plan{Key: key, ticket: ticket, attach: attach, request: request, hasGuestFin: download.HasFin}, nil
}

// getGuestSequence returns RCV.NXT after the bytes that the Plan has.
func (plan *Plan) getGuestSequence() uint32 {
	sequence := plan.ticket.Session.Guest.Receive.First + uint32(plan.attach.Download.Offset) + plan.discardedSize + uint32(len(plan.download))
	if plan.hasGuestFin {
		sequence++
	}
	return sequence
}

func (plan *Plan) getClientSequence(offset uint64) uint32 {
	guest := plan.ticket.Session.Guest
	return guest.Receive.First - guest.CookieDistance + uint32(offset)
}

// GetQuery returns the query for what the Plan lacks.
func (plan *Plan) GetQuery() model.FailoverQuery {
	return model.FailoverQuery{
		Connection: plan.Key.ConnectionKey, Session: plan.Key.Session, LostHolder: model.IncarnationID(plan.request.LostHolder),
		Position: plan.getGuestSequence(), SkipsBytes: plan.request.IsDiscarding,
	}
}

// AddAnswer takes an answer with model.FailoverAvailable to query, whose data begins offset bytes after the query's
// position. It ignores one out of order, and reports whether the Plan has all that the agent has.
func (plan *Plan) AddAnswer(query model.FailoverQuery, record model.FailoverResult, offset uint32, data []byte) (isComplete bool) {
	if query.Position+offset != plan.getGuestSequence() {
		return false
	}
	plan.Record = record
	if plan.hasGuestFin {
		return true
	}
	if plan.request.IsDiscarding {
		plan.skipAcknowledgedBytes()
		return true
	}
	// A guest may send beyond its window. No gateway has acknowledged those bytes.
	download := plan.attach.Download
	freeSize := int(download.CreditLimit-download.Offset) + session.MaxSteppedWindow - len(plan.download)
	plan.download = append(plan.download, data[:min(len(data), freeSize)]...)
	if len(data) > freeSize {
		return true
	}
	isComplete = int(offset)+len(data) >= record.Size
	plan.hasGuestFin = isComplete && record.HasFin
	return isComplete
}

// skipAcknowledgedBytes continues at the last ACK that the guest has, unless the client has bytes beyond that. The guest repeats the rest.
func (plan *Plan) skipAcknowledgedBytes() {
	record, position := plan.Record, plan.getGuestSequence()
	if position-record.Progress.Received <= tcp.MaxWindow {
		return
	}
	plan.discardedSize = record.Progress.Received - position
	if plan.hasGuestFin = record.HasFin && record.Size == 0; plan.hasGuestFin {
		plan.discardedSize--
	}
}

// PlanResend returns the part of the client's stream that BuildSnapshot needs. It fails if the client's offsets contradict the agent's record.
func (plan *Plan) PlanResend() (start, end frame.Offset, err error) {
	request, progress := plan.request, plan.Record.Progress
	getOffset := func(sequence uint32) int64 {
		return int64(request.SentOffset) + int64(int32(sequence-plan.getClientSequence(request.SentOffset)))
	}
	plan.acknowledged = uint64(max(getOffset(progress.Unacknowledged), int64(request.AcknowledgedOffset)))
	plan.sent = uint64(max(getOffset(progress.Sent), int64(plan.acknowledged)))
	limit := request.SentOffset
	if request.HasSentFin {
		limit++
	}
	switch {
	case plan.sent > limit || request.CreditLimit-min(plan.acknowledged, request.SentOffset) > frame.MaxWindow:
		return 0, 0, fmt.Errorf("the guest has %d to %d bytes, but the client has sent %d with a credit limit of %d", plan.acknowledged, plan.sent, request.SentOffset, request.CreditLimit)
	case getOffset(progress.Sent) < int64(request.AcknowledgedOffset):
		return 0, 0, fmt.Errorf("the guest has acknowledged %d bytes, but the record of its host ends at %d", request.AcknowledgedOffset, getOffset(progress.Sent))
	case int32(progress.Received-plan.getGuestSequence()) > 0:
		return 0, 0, errors.New("the client's credit does not cover the bytes that its gateway has acknowledged")
	}
	if plan.hasGuestFin {
		// A connection with two acknowledged FINs has no snapshot. The guest answers a repeated one, or resets it, and either completes the session.
		plan.acknowledged = min(plan.acknowledged, request.SentOffset)
	}
	acknowledged := min(plan.acknowledged, request.SentOffset)
	return frame.Offset(acknowledged - min(acknowledged, uint64(tcp.AcknowledgedTailSize))), frame.Offset(min(plan.sent, request.SentOffset)), nil
}

// BuildSnapshot takes the bytes that PlanResend has named. guestWindow is the size of a new session's window for its guest.
func (plan *Plan) BuildSnapshot(upload []byte, guestWindow int, now time.Time) *ovgatev1.SessionSnapshot {
	snapshot, request, download := proto.CloneOf(plan.ticket.Session), plan.request, plan.attach.Download
	age := min(max(now.Sub(time.UnixMilli(plan.ticket.StartedUnixMs)), 0), frozenAt/2)
	snapshot.FrozenAtNs, snapshot.StartedAtNs = int64(frozenAt), int64(frozenAt-age)

	acknowledged, sent := min(plan.acknowledged, request.SentOffset), min(plan.sent, request.SentOffset)
	tailSize := len(upload) - int(sent-acknowledged)
	// The client takes the bytes within its credit as those of a lost connection.
	sentSize := min(len(plan.download), int(download.CreditLimit-download.Offset))
	unsentSize := len(plan.download) - sentSize
	guestWindow = max(guestWindow, unsentSize)
	describeDirection := func(byteCount uint64, bufferedSize, windowSize int, hasFin bool) *ovgatev1.DirectionSnapshot {
		return &ovgatev1.DirectionSnapshot{
			Receiver:  &ovgatev1.ReceiverSnapshot{Offset: byteCount + uint64(bufferedSize), HasFin: hasFin, WindowSize: uint32(windowSize), BufferedSize: uint32(bufferedSize)},
			ByteCount: byteCount, LastProgressAtNs: int64(frozenAt),
		}
	}
	snapshot.Streams = &ovgatev1.StreamsSnapshot{
		State: uint32(session.Open), DeadlineAtNs: int64(frozenAt), IsDelivered: plan.acknowledged > acknowledged,
		ToGuest:  describeDirection(acknowledged, int(sent-acknowledged), max(frame.InitialCredit, int(request.CreditLimit-acknowledged)), plan.sent > sent),
		ToClient: describeDirection(download.Offset+uint64(sentSize), unsentSize, guestWindow, plan.hasGuestFin),
		Output: &ovgatev1.SenderSnapshot{
			ConfirmedOffset: download.Offset, Data: plan.download, SentSize: uint32(sentSize), CreditLimit: download.CreditLimit, HasSentFin: download.HasFin, IsRetaining: true,
		},
		OutputReservation: uint32(sentSize),
		Attachment:        &ovgatev1.AttachmentSnapshot{Counter: plan.attach.Counter - 1, SilentSinceAtNs: int64(frozenAt)},
	}
	snapshot.Streams.IsDiscarding, snapshot.Streams.HasDiscardedData = request.IsDiscarding, plan.discardedSize > 0
	snapshot.Streams.ToClient.Receiver.Offset += uint64(plan.discardedSize)
	plan.completeSender(snapshot.Guest.Send, upload[:tailSize], upload[tailSize:])
	plan.completeConnection(snapshot.Guest, guestWindow-unsentSize)
	return snapshot
}

func (plan *Plan) completeSender(send *ovgatev1.SendSnapshot, tail, outstanding []byte) {
	sentOffset := plan.request.SentOffset
	send.Unacknowledged, send.OutstandingSize, send.Data = plan.getClientSequence(plan.acknowledged), uint32(plan.sent-plan.acknowledged), outstanding
	send.HasSentFin, send.IsFinQueued, send.IsFinAcknowledged = plan.sent > sentOffset, plan.sent > sentOffset, plan.acknowledged > sentOffset
	// The SYN, the FIN and earlier numbers are zero.
	padded := append(make([]byte, tcp.AcknowledgedTailSize), tail...)
	if send.IsFinAcknowledged {
		padded = append(padded, 0)
	}
	send.AcknowledgedTail = padded[len(padded)-tcp.AcknowledgedTailSize:]
	send.Window, send.WindowSequence = uint32(plan.Record.Progress.GuestWindow)<<send.WindowScale, plan.Record.Progress.Received-1
	send.MaxWindow = max(send.MaxWindow, send.Window)
}

// completeConnection describes the crash as a pause, after which the connection repairs its guest's timers.
func (plan *Plan) completeConnection(guest *ovgatev1.ConnectionSnapshot, window int) {
	progress, next, receive, write := plan.Record.Progress, plan.getGuestSequence(), guest.Receive, guest.Write
	if hasMoved := plan.acknowledged > 0 || next != receive.First; hasMoved {
		guest.IsGuestEstablished, guest.Send.IsUnconfirmed = true, false
	}
	guest.PausedAtNs, guest.KeepaliveAtNs = int64(frozenAt-minOutage), int64(frozenAt+keepaliveDelay)
	guest.Timestamp, guest.RecentTimestamp = progress.Timestamp+uint32(minOutage.Milliseconds()), progress.GuestTimestamp
	receive.Next, receive.Window, receive.HasFin = next, uint32(window), plan.hasGuestFin
	receive.Acknowledged, receive.AdvertisedEdge = progress.Received, next+uint32(window)
	receive.LastDataAtNs, receive.MeanSegmentSize = guest.PausedAtNs, write.Mss
	write.Start, write.RunStart, write.Acknowledgment = next, next, guest.Send.Unacknowledged
	write.Timestamp = progress.GuestTimestamp - uint32(minOutage.Milliseconds())
	if next-progress.Received > write.Mss {
		// Several unacknowledged segments may be the middle of a write.
		write.Start, write.HasPartialAck, write.IsLastRunLong, write.HasSentBulk = progress.Received-1, true, true, true
	}
}

// GetTenant returns the tenant that the ticket names.
func (plan *Plan) GetTenant() string { return plan.ticket.Session.Tenant }
