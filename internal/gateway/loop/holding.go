package loop

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
)

// This file connects a loop to its transfer.Table. departure.go has the holder's side of a transfer,
// arrival.go the successor's, claims.go the exchange with the agents, and failover.go what a holder's crash needs.

// Fleet is what a Loop needs for transfers. The methods are called from every loop and must not block.
type Fleet interface {
	FailoverFleet
	// SendToGateway retains message, and delivers it at most once.
	SendToGateway(gateway model.IncarnationID, message *ovgatev1.TransferMessage)
	SendToHost(name string, message *ovgatev1.MeshMessage)
	// LacksFencing reports whether the named host is known to drop claims.
	LacksFencing(name string) bool
	HasVerdict(gateway model.IncarnationID) bool
	// GetUnavailableTime is locator.Table.GetUnavailableTime.
	GetUnavailableTime(vm model.VMID) time.Duration
	// ListAdopters is transfer.Effects.ListAdopters.
	ListAdopters() []model.IncarnationID
	// DescribeGateway returns a Redirect without a term. It has only the incarnation if that is no peer.
	DescribeGateway(gateway model.IncarnationID) *ovgatev1.Redirect
	// AdmitTransfer counts a session from another gateway. After a success, Gateway.EndSession follows.
	AdmitTransfer(request *Request) error
	// ReportTransfer is called once for each result of a SelectSuccessor, and once for each store. summary is nil for a refused store.
	ReportTransfer(result TransferResult, peer model.IncarnationID, summary *ovgatev1.Session, cause error)
	// ReportHandshake takes the time from a Prepare frame to its answer, without the client's round trips.
	ReportHandshake(delay time.Duration)
	// CountAddress adds delta to the number of records that have an ingress address.
	CountAddress(address netip.Addr, delta int)
}

// TransferResult is the end of one gateway's part in a transfer. The values are labels of a metric.
type TransferResult string

// The holder's results, and the successor's.
const (
	TransferCommitted TransferResult = "committed"
	TransferCanceled  TransferResult = "canceled"

	TransferAdopted   TransferResult = "adopted"
	TransferRecovered TransferResult = "recovered"
	TransferRefused   TransferResult = "refused"
	TransferDiscarded TransferResult = "discarded"
)

// The reasons of Gateway.EndSession for a session that continues on another gateway.
const (
	ReasonTransferred = "transferred"
	ReasonDiscarded   = "discarded"
	// ReasonLeftForFailover follows the end of the incarnation.
	ReasonLeftForFailover = "left_for_failover"
)

// holding is the loop's side of a record in its transfer.Table.
type holding struct {
	key transfer.Key
	// session and leg are nil once they have ended or moved on.
	session *relay
	leg     *guestLeg
	// committed is the previous session from a commit until its acknowledgment.
	committed *relay
	// A tombstone needs tenant and target to reset the guest, and attachKey to redirect the client.
	tenant    string
	target    Target
	attachKey *[ed25519.PublicKeySize]byte
	// transferCount is the session's term minus model.FirstTerm.
	transferCount uint32
	// adoptedAt is the time of the last adoption. retryAt is the earliest time of the next attempt to transfer.
	adoptedAt, retryAt, retryDelay time.Duration
	// hostWaitStart is the start of the host timeout while the last adoption awaits its grant.
	hostWaitStart time.Duration
	protection    protection
}

// transfers is the part of a Loop that moves sessions. It implements transfer.Effects.
type transfers struct {
	Fleet
	loop     *Loop
	table    *transfer.Table
	holdings map[transfer.Key]*holding
	// claims holds those of the present iteration.
	claims map[model.VMID][]model.SessionClaim
	// ready holds the sessions that wait for their freeze, and frozenSize is the size of the snapshots that wait for an answer.
	ready      []*relay
	frozenSize int
}

func newTransfers(loop *Loop) *transfers {
	all := &transfers{Fleet: loop.config.Fleet, loop: loop, holdings: map[transfer.Key]*holding{}, claims: map[model.VMID][]model.SessionClaim{}}
	all.table = transfer.NewTable(transfer.Config{
		Effects: all, Address: loop.config.IngressAddress.As4(), Now: func() time.Duration { return loop.now }, ClaimTimeout: loop.config.HostTimeout,
	})
	return all
}

// finishIteration returns the time at which it has more work, or zero.
func (all *transfers) finishIteration() time.Duration {
	all.table.RunTimers()
	hasMore := all.freezeReadySessions()
	all.flushClaims()
	if hasMore {
		return all.loop.now
	}
	return all.table.GetDeadline()
}

// attachHolding makes s the session of the holding for key, which it creates if necessary.
func (all *transfers) attachHolding(key transfer.Key, s *relay) *holding {
	h := all.holdings[key]
	if h == nil {
		h = &holding{key: key}
		all.holdings[key] = h
		all.CountAddress(netip.AddrFrom4(key.Gateway), 1)
	}
	h.session, h.tenant, h.target, h.attachKey = s, s.request.Tenant, *s.getTarget(), s.request.AttachKey
	s.holding = h
	return h
}

// holdSession gives a session that has never moved its record. A guest leg's initial sequence number must be final.
func (all *transfers) holdSession(s *relay) *holding {
	if s.holding != nil {
		return s.holding
	}
	record := transfer.Session{Key: transfer.Key{Connection: s.getConnection(), Session: model.SessionID(s.request.ID)}, Term: model.FirstTerm}
	h := all.attachHolding(record.Key, s)
	if leg := s.guest; leg != nil {
		h.leg, leg.holding, record.HasGuest = leg, h, true
		record.InitialSequence, _ = leg.conn.GetInitialSequence()
	}
	all.table.Hold(record)
	return h
}

// reviewHolding follows the end of the session or the guest leg of h.
func (all *transfers) reviewHolding(h *holding) {
	switch {
	case h.leg != nil:
	case h.session != nil:
		all.table.CloseGuest(h.key)
	default:
		all.table.Release(h.key)
	}
}

// releaseLeg removes the guest leg, if there is one, without a RST.
func (h *holding) releaseLeg() {
	if h.leg != nil {
		h.leg.release()
	}
}

func (all *transfers) Send(peer model.IncarnationID, message transfer.Message) {
	all.SendToGateway(peer, message.Encode())
}

func (all *transfers) HasLeg(connection transfer.Connection) bool {
	return all.loop.legs[connection] != nil
}

func (all *transfers) HandleEvent(key transfer.Key, event transfer.Event) {
	switch h := all.holdings[key]; event {
	case transfer.EventThawed:
		h.session.thawLegs()
	case transfer.EventCommitted:
		h.session.leaveGateway()
	case transfer.EventAcknowledged:
		s := h.committed
		h.committed = nil
		s.acknowledgeCommit()
	case transfer.EventAdopted:
		if leg := h.session.guest; leg != nil {
			h.hostWaitStart = min(h.hostWaitStart, leg.conn.GetPauseTime())
			all.table.ContinueWait(key, all.loop.now-h.hostWaitStart)
		}
		h.session.continueStoredSession()
	case transfer.EventDiscarded:
		h.session.discardStoredSession()
	case transfer.EventGranted:
		h.leg.handleGrant()
	case transfer.EventSuperseded:
		all.abandonConnection(h, session.NewReset("another gateway has taken over the connection to the guest"))
		if s := h.session; s != nil {
			h.session, s.holding = nil, nil
		}
	case transfer.EventConnectionEnded:
		all.abandonConnection(h, session.NewReset("the VM's host has reset the connection to the guest"))
	case transfer.EventClaimTimeout:
		if leg := h.leg; leg.isRelaying() {
			leg.suspendOutput()
			leg.session.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_HOST_TIMEOUT, fmt.Sprintf("the VM's host has not confirmed the session's gateway for %s", all.loop.config.HostTimeout))
		}
		// The aborted leg needs a grant to reset the guest at its return. expireClosedLegs bounds that wait.
		all.table.Reclaim(key)
	case transfer.EventFollowed:
		all.recordSuccessor(h, nil)
	case transfer.EventOrphaned:
		all.resetOrphan(h)
	case transfer.EventResetCanceled:
		h.releaseLeg()
	case transfer.EventRemoved:
		delete(all.holdings, key)
		all.loop.config.Attachments.setMoved(h, nil)
		all.CountAddress(netip.AddrFrom4(key.Gateway), -1)
	}
}

// abandonConnection fails a session whose packets the agent does not pass.
func (all *transfers) abandonConnection(h *holding, failure *ovgatev1.Failure) {
	if leg := h.leg; leg != nil && leg.isRelaying() {
		leg.suspendOutput()
		leg.session.failAttempt(failure)
	}
	h.releaseLeg()
}

// recordSuccessor returns the answer to the client's further Attach frames. redirect is nil, or describes the holder.
func (all *transfers) recordSuccessor(h *holding, redirect *ovgatev1.Redirect) *ovgatev1.Redirect {
	holder, term := all.table.GetHolder(h.key)
	if redirect == nil {
		redirect = all.DescribeGateway(holder)
	}
	redirect.Term = uint32(term)
	all.loop.config.Attachments.setMoved(h, redirect)
	return redirect
}

// resetOrphan creates an aborted guest leg. The guest's answer to its tickle ACK has the number for a RST.
func (all *transfers) resetOrphan(h *holding) {
	loop := all.loop
	leg := &guestLeg{loop: loop, connection: h.key.Connection, guestAddress: h.target.Address.As4(), holding: h, isSuspended: true}
	h.leg = leg
	loop.addLeg(leg, &h.target, h.tenant)
	leg.awaitResetConfirmation()
}

// HandleTransferMessage takes a message of another gateway, whose key has a port of this loop.
func (loop *Loop) HandleTransferMessage(sender model.IncarnationID, key transfer.Key, message *ovgatev1.TransferMessage) {
	loop.postTask(func() {
		switch all := loop.transfers; body := message.Body.(type) {
		case *ovgatev1.TransferMessage_Store:
			all.storeSession(sender, key, body.Store)
		case *ovgatev1.TransferMessage_Step:
			all.handleStep(sender, transfer.DecodeMessage(key, body.Step))
		case *ovgatev1.TransferMessage_GuestPacket:
			all.acceptForwardedPacket(key, body.GuestPacket)
		case *ovgatev1.TransferMessage_ClientLoss:
			all.acceptClientLoss(key, body.ClientLoss)
		}
	})
}

// handleStep commits no session whose client's connection has ended: that client may never resend the bytes that its socket still holds.
func (all *transfers) handleStep(sender model.IncarnationID, message transfer.Message) {
	if h := all.holdings[message.Key]; message.Kind == transfer.KindStored && h != nil && h.session != nil && h.session.hasEndedInFreeze() {
		h.session.cancelTransfer()
	}
	all.table.HandleMessage(sender, message)
}

// NotifyVerdict follows each verdict on another gateway.
func (loop *Loop) NotifyVerdict(gateway model.IncarnationID) {
	loop.postTask(func() { loop.transfers.table.HandleVerdict(gateway) })
}
