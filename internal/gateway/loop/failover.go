package loop

import (
	"crypto/tls"
	"errors"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// maxUnmarkedSize is the number of confirmed bytes that an agent may keep until the connection's next packet.
const maxUnmarkedSize = 16 << 10

// noticeRepeatCount is the number of times that a successor without a guest leg repeats its notice to the running VM's agent.
const noticeRepeatCount = 4

var errStopped = errors.New("the event loop has stopped")

// FailoverFleet is the part of Fleet that only sessions with failover use.
type FailoverFleet interface {
	// GetKeyPair returns the certificate with which SignFailoverTicket would sign now.
	GetKeyPair() *tls.Certificate
	SignFailoverTicket(ticket *ovgatev1.FailoverTicket) (*ovgatev1.Signed, error)
	// RefreshLocation returns the newest location of the VM that was at known.
	RefreshLocation(known model.Location) model.Location
	// AdmitFailover is AdmitTransfer for a session whose holder has died.
	AdmitFailover(request *Request) error
}

// protection is the part of a holding for a session that allows failover.
type protection struct {
	// ticketKeyPair has signed the last ticket on the client's present connection.
	ticketKeyPair *tls.Certificate
	// markedOffset is the session's replay offset in the last packet to the guest.
	markedOffset frame.Offset
	// remainingNoticeCount is the number of further calls of repeatReplayNotice that send one.
	remainingNoticeCount uint8
}

// protectSession makes the VM's agent keep what a successor would need. The leg's initial sequence number must be final.
func (leg *guestLeg) protectSession() {
	all, s := leg.loop.transfers, leg.session
	leg.awaitsProtection, leg.isProtected = false, true
	all.table.Protect(all.holdSession(s).key)
	s.sendFailoverTicket()
}

// checkProtection follows each segment until the session is protected.
func (leg *guestLeg) checkProtection() {
	if !leg.isRelaying() {
		return
	}
	if _, isFinal := leg.conn.GetInitialSequence(); isFinal {
		leg.protectSession()
	}
}

// sendFailoverTicket does nothing if the client has a ticket with the present certificate.
func (s *relay) sendFailoverTicket() {
	leg, all := s.guest, s.loop.transfers
	if leg == nil || !leg.isProtected || s.holding == nil || s.machine.IsDetached() {
		return
	}
	keyPair := all.GetKeyPair()
	if s.holding.protection.ticketKeyPair == keyPair {
		return
	}
	ticket := &ovgatev1.FailoverTicket{Key: s.holding.key.Encode(), Session: s.exportIdentity(), StartedUnixMs: time.Now().Add(s.startedAt - s.loop.now).UnixMilli()}
	ticket.Session.Guest = leg.conn.ExportHandshake()
	// Without a ticket, the session ends with its holder. The next heartbeat tries again.
	if signed, err := all.SignFailoverTicket(ticket); err == nil {
		if encoded, err := frame.AppendMessage(nil, frame.TypeFailoverTicket, signed); err == nil {
			s.holding.protection.ticketKeyPair = keyPair
			s.client.SendControl(encoded)
		}
	}
}

// markPacket tells the agent which of the guest's bytes the client has.
func (leg *guestLeg) markPacket(datagram []byte) {
	// A lineage probe's numbers may be far from the stream's. With a mark, the agent would replace its record for them.
	if leg.isRelaying() && leg.holding != nil && !leg.conn.IsCheckingLineage() {
		offset := leg.session.machine.GetReplayOffset()
		leg.holding.protection.markedOffset = offset
		tunnel.NewReplayMark(leg.conn.GetFirstGuestSequence() + uint32(offset)).Encode(datagram)
	}
}

// releaseReplayBytes follows the client's Ack. At the end of a download, no other packet would carry the mark.
func (s *relay) releaseReplayBytes() {
	if leg := s.guest; leg != nil && leg.isProtected && leg.holding != nil {
		if offset := s.machine.GetReplayOffset(); offset == s.machine.ToClient.Offset() && offset-leg.holding.protection.markedOffset > maxUnmarkedSize {
			leg.conn.RepeatAck()
		}
	}
}

// mayFailOver reports whether an agent may have a replay record of the session.
func (s *relay) mayFailOver() bool { return s.request.AllowsFailover && s.holding != nil }

// getEndReason replaces the reason of a session that another gateway may recover.
func (s *relay) getEndReason(reason string) string {
	if s.mayFailOver() && s.loop.isStopping && reason == wire.FormatErrorCode(ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST) {
		return ReasonLeftForFailover
	}
	return reason
}

// sendReplayNotice keeps the agent's record current after the guest's connection has closed, when no packet or claim follows.
func (s *relay) sendReplayNotice(hasEnded bool) {
	// The end of the incarnation does not end the session.
	if !s.mayFailOver() || s.loop.isStopping {
		return
	}
	all, key := s.loop.transfers, s.holding.key
	_, term := all.table.GetHolder(key)
	notice := &ovgatev1.ReplayNotice{Connection: wire.EncodeConnectionKey(key.ConnectionKey), SessionId: uint64(key.Session), Term: uint32(term), HasEnded: hasEnded}
	message := &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_SessionClaims{SessionClaims: &ovgatev1.SessionClaims{VmId: key.VM[:], ReplayNotice: notice}}}
	location := all.RefreshLocation(s.holding.target.Location)
	all.SendToHost(location.Host.Name, message)
	if owner := location.GetOwner(); owner != "" && owner != location.Host.Name {
		all.SendToHost(owner, message) // The migration may be aborted.
	}
}

// announceAdoption follows the adoption of a session without a guest leg.
func (s *relay) announceAdoption() {
	s.holding.protection.remainingNoticeCount = noticeRepeatCount
	s.sendReplayNotice(false)
}

// repeatReplayNotice follows each heartbeat. A notice has no acknowledgment, and an agent holds one only for a minute of a pause.
func (s *relay) repeatReplayNotice() {
	if !s.mayFailOver() || s.holding.protection.remainingNoticeCount == 0 {
		return
	}
	if s.loop.transfers.RefreshLocation(s.holding.target.Location).State == model.StateRunning {
		s.holding.protection.remainingNoticeCount--
	}
	s.sendReplayNotice(false)
}

// addProgress completes the claims of the protected legs, and reports whether there are any.
func (all *transfers) addProgress(vm model.VMID, claims []model.SessionClaim) (hasProgress bool) {
	for index, claim := range claims {
		h := all.holdings[transfer.Key{Connection: transfer.Connection{VM: vm, ConnectionKey: claim.Connection}, Session: claim.Session}]
		if h != nil && h.leg != nil && h.leg.isProtected && h.leg.conn != nil {
			claims[index].Progress, hasProgress = new(h.leg.conn.GetProgress(all.loop.now)), true
		}
	}
	return hasProgress
}

// StoreRecovered keeps a session whose term in the agent's record is previousTerm, and returns the term to commit.
// After a success, the caller must call DecideRecovered.
func (loop *Loop) StoreRecovered(key transfer.Key, previousTerm model.Term, snapshot *ovgatev1.SessionSnapshot) (term model.Term, err error) {
	err = errStopped
	loop.runTaskAndWait(func() {
		if !loop.isStopping {
			term, err = loop.transfers.storeRecovered(key, previousTerm, snapshot)
		}
	})
	return term, err
}

func (all *transfers) storeRecovered(key transfer.Key, previousTerm model.Term, snapshot *ovgatev1.SessionSnapshot) (model.Term, error) {
	s, err := all.importSession(0, key, &ovgatev1.TransferStore{Term: uint32(previousTerm) + 1, Session: snapshot}, nil)
	if err != nil {
		return 0, err
	}
	record := transfer.Session{Key: key, Term: previousTerm, HasGuest: true}
	record.InitialSequence, _ = s.guest.conn.GetInitialSequence()
	err = errOwnership
	all.table.StoreRecovered(record, func(term model.Term) bool {
		if err = all.AdmitFailover(&s.request); err == nil {
			record.Term = term
			all.addStoredSession(s, 0, record)
		}
		return err == nil
	})
	if err != nil {
		s.releaseImport()
	}
	return record.Term, err
}

// DecideRecovered is transfer.Table.DecideRecovered. It returns once Attachments.Find shows the result.
func (loop *Loop) DecideRecovered(key transfer.Key, outcome model.FailoverOutcome) {
	loop.runTaskAndWait(func() { loop.transfers.table.DecideRecovered(key, outcome) })
}

// GetGuestWindow returns the size of a new session's window for its guest.
func (loop *Loop) GetGuestWindow() int { return loop.config.Limits.GetGuestWindow() }
