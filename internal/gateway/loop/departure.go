package loop

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/gateway/transfer"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// prepareTimeout bounds the wait for the client's Ready frame, from the last progress that prepareWait has seen.
	prepareTimeout = 2 * time.Second
	// unreadyExtension adds to that after an Unready frame. The client gives up its handshake within the sum.
	unreadyExtension = 2 * time.Second
	// prepareRoundTripCount covers the two frames, and the TCP and TLS handshakes with the successor.
	prepareRoundTripCount = 3
	// redirectLinger is the time that a client has to follow a Redirect frame. Like a session's own delay before it detaches
	// a silent client, it ends before a middlebox's late RST could count as the client's death.
	redirectLinger = 3 * time.Second
	// The delay between the attempts for one session doubles, since each costs its client a handshake.
	minRetryDelay = time.Second
	maxRetryDelay = 16 * time.Second
	// A snapshot waits behind all earlier ones, and its session stands still meanwhile. So a loop freezes no
	// further session while maxFrozenSize bytes await an answer, and at most maxFreezeCount in one iteration.
	maxFrozenSize  = 1 << 20
	maxFreezeCount = 64
	// maxForwardedSize covers a full window of the guest's packets.
	maxForwardedSize = 2 * tcp.MaxWindow
)

// ErrClientUnready is the cause of a TransferCanceled.
var ErrClientUnready = errors.New("the client cannot connect to the successor")

type transitPhase uint8

const (
	// phasePreparing waits for the client's connection to the successor, and phaseReady for the freeze. Both still relay.
	phasePreparing transitPhase = iota
	phaseReady
	// phaseFrozen takes no event and has no output, so that the snapshot stays true.
	phaseFrozen
	// phaseLeaving follows the commit. It lasts until that is acknowledged, and the client has left.
	phaseLeaving
	// phaseStored is the successor's.
	phaseStored
)

// transit is the state of a session that is on its way between two gateways.
type transit struct {
	phase transitPhase
	peer  model.IncarnationID
	// description is that of peer at the start, since peer may have a verdict at the commit. It is nil if local is set.
	description *ovgatev1.Redirect
	// local is nil unless the client's socket moves too.
	local LocalSuccessor
	// deadline ends the wait for the client in phasePreparing and phaseLeaving.
	deadline time.Duration
	wait     prepareWait
	// isUnready is set by the client's Unready frame. Only a client that does not answer is moved without Ready.
	isUnready bool
	// client is the session's leg in phaseFrozen, where a closed one takes its place.
	client       clientleg.Leg
	snapshotSize int
	// packets are the guest's since the freeze. The guest would repeat them only after its retransmission timeout.
	packets       [][]byte
	forwardedSize int
	attachCounter uint64
	lateInput     lateInput
	// key and isAcknowledged are for phaseLeaving.
	key            transfer.Key
	isAcknowledged bool
}

// isStopped reports whether the session must take no event.
func (s *relay) isStopped() bool { return s.transit != nil && s.transit.phase >= phaseFrozen }

// isOwned reports whether this gateway decides on the session.
func (s *relay) isOwned() bool { return s.transit == nil || s.transit.phase <= phaseFrozen }

func (s *relay) isLeaving() bool { return s.transit != nil && s.transit.phase == phaseLeaving }

// SelectSuccessor returns the successor for a session whose VM is on the named host, or zero.
// host is empty if the guest's connection has closed. isLast ends the selection.
type SelectSuccessor func(host string) (successor model.IncarnationID, isLast bool)

// StartTransfers offers the sessions that can move now to selectSuccessor, in random order, on the loop's goroutine.
func (loop *Loop) StartTransfers(selectSuccessor SelectSuccessor) {
	loop.runTaskAndWait(func() {
		for s := range loop.sessions {
			if s.transit != nil || !s.request.IsTransferable() || !s.canTransfer() {
				continue
			}
			var host string
			if s.guest != nil {
				host = s.guest.route.location.Host.Name
			}
			successor, isLast := selectSuccessor(host)
			if successor != 0 {
				s.prepareTransfer(successor)
			}
			if isLast {
				return
			}
		}
	})
}

func (s *relay) canTransfer() bool {
	if !s.machine.CanExport() {
		return false
	}
	// An aborted leg stays until the guest has confirmed its reset.
	if h := s.holding; h != nil && (s.loop.now < h.retryAt || h.leg != nil && h.leg.conn == nil) {
		return false
	}
	if s.guest == nil {
		// A session that has failed before it opened has nothing to continue.
		return s.hasOpened()
	}
	_, isFinal := s.guest.conn.GetInitialSequence()
	// A second term without a grant could outrank that of a failover.
	return isFinal && (!s.guest.isProtected || !s.guest.isSuspended)
}

func (s *relay) prepareTransfer(successor model.IncarnationID) {
	redirect := s.loop.transfers.DescribeGateway(successor)
	now := s.loop.now
	s.transit = &transit{peer: successor, description: redirect, deadline: now + prepareTimeout, wait: prepareWait{startedAt: now, deliveredAt: now}}
	if redirect.Gateway == "" {
		s.cancelTransfer() // The successor has ended since its selection.
		return
	}
	if s.holding != nil && s.holding.retryDelay > 0 {
		// The last successor may have lacked the memory. The client's Release frame precedes its Ready frame.
		s.machine.ReturnUnusedWindows(s.loop.now)
	}
	if s.client.Descriptor() < 0 {
		s.OnClientReady(successor)
		return
	}
	redirect.Term = uint32(model.FirstTerm) + s.getTransferCount() + 1
	s.sendRedirect(frame.TypePrepare, redirect)
	s.ScheduleTimer(now + prepareSampleInterval)
}

func (s *relay) getTransferCount() uint32 {
	if s.holding == nil {
		return 0
	}
	return s.holding.transferCount
}

func (s *relay) sendRedirect(frameType frame.Type, redirect *ovgatev1.Redirect) {
	// Without the frame, the client finds the successor by itself.
	if encoded, err := frame.AppendMessage(nil, frameType, redirect); err == nil {
		s.client.SendControl(encoded)
	}
}

// markReady reports false unless the session was preparing a transfer to successor.
func (s *relay) markReady(successor model.IncarnationID) bool {
	t := s.transit
	if t == nil || t.phase != phasePreparing || t.peer != successor {
		return false
	}
	t.phase = phaseReady
	s.loop.transfers.ready = append(s.loop.transfers.ready, s)
	return true
}

func (s *relay) OnClientReady(successor model.IncarnationID) {
	if t := s.transit; s.markReady(successor) {
		// A client that has no connection, or does not acknowledge the frame, says nothing about the load.
		if info, err := unix.GetsockoptTCPInfo(s.client.Descriptor(), unix.SOL_TCP, unix.TCP_INFO); err == nil && info.Retransmits == 0 {
			s.loop.transfers.ReportHandshake(s.loop.now - t.wait.deliveredAt - prepareRoundTripCount*time.Duration(info.Min_rtt)*time.Microsecond)
		}
	}
}

func (s *relay) OnClientUnready() {
	if t := s.transit; t != nil && t.phase == phasePreparing {
		t.isUnready = true
	}
}

// runTransitTimer ends the waits for the client.
func (s *relay) runTransitTimer() {
	switch t := s.transit; {
	case t.phase == phasePreparing:
		s.checkPreparation()
	case t.phase != phaseLeaving:
	case s.loop.now < t.deadline:
		s.ScheduleTimer(t.deadline)
	default:
		s.client.Close()
		s.finishLeaving()
	}
}

// freezeReadySessions reports whether the next iteration can freeze more.
func (all *transfers) freezeReadySessions() (hasMore bool) {
	for count := 0; len(all.ready) > 0 && all.frozenSize < maxFrozenSize; count++ {
		if count == maxFreezeCount {
			return true
		}
		s := all.ready[0]
		all.ready[0], all.ready = nil, all.ready[1:]
		if s.transit != nil && s.transit.phase == phaseReady {
			s.freezeLegs()
		}
	}
	return false
}

func (s *relay) freezeLegs() {
	all, t := s.loop.transfers, s.transit
	if !s.canTransfer() {
		s.cancelTransfer()
		return
	}
	h := all.holdSession(s)
	if s.guest == nil {
		h.releaseLeg() // It is in TIME-WAIT.
	}
	attempt, term, isFrozen := all.table.Freeze(h.key, t.peer)
	if !isFrozen {
		s.cancelTransfer()
		return
	}
	store := &ovgatev1.TransferStore{Attempt: attempt, Term: uint32(term), Session: s.exportSession()}
	t.phase, t.snapshotSize = phaseFrozen, proto.Size(store)
	t.client, s.client = s.client, s.loop.clientGroup.NewClosed(s)
	if s.guest != nil {
		s.guest.suspendOutput()
		s.announceTransfer(false)
	}
	all.frozenSize += t.snapshotSize
	if message := (&ovgatev1.TransferMessage{Key: h.key.Encode(), Body: &ovgatev1.TransferMessage_Store{Store: store}}); t.local == nil {
		all.SendToGateway(t.peer, message)
	} else if t.local.SendStore(message, t.client.Descriptor()) != nil {
		s.cancelTransfer()
	}
}

// hasEndedInFreeze reports whether the session is frozen, and a FIN or a RST waits in a socket that does not move with it.
func (s *relay) hasEndedInFreeze() bool {
	t := s.transit
	if t == nil || t.phase != phaseFrozen || t.local != nil || t.client.Descriptor() < 0 {
		return false
	}
	descriptors := []unix.PollFd{{Fd: int32(t.client.Descriptor()), Events: unix.POLLRDHUP}}
	// Without a timeout, the call fails only for a pending signal when it has no event.
	count, err := unix.Poll(descriptors, 0)
	return err == nil && count > 0
}

// exportIdentity returns the part of a snapshot that a failover ticket has too.
func (s *relay) exportIdentity() *ovgatev1.SessionSnapshot {
	request, target := &s.request, *s.getTarget()
	if leg := s.guest; leg != nil {
		target.Location = leg.route.location
	}
	snapshot := &ovgatev1.SessionSnapshot{
		Tenant: request.Tenant, User: request.User, Service: request.Service, Token: request.Token, AllowsFailover: request.AllowsFailover,
		Principal:      request.Principal,
		MigrationCount: s.migrationCount,
		Target:         &ovgatev1.Target{Name: target.Name, Vni: uint32(target.VNI), Address: target.Address.String(), Location: wire.EncodeLocation(target.Location)},
	}
	if request.AttachKey != nil {
		snapshot.AttachKey = request.AttachKey[:]
	}
	return snapshot
}

func (s *relay) exportSession() *ovgatev1.SessionSnapshot {
	now, snapshot := s.loop.now, s.exportIdentity()
	snapshot.FrozenAtNs, snapshot.StartedAtNs, snapshot.ClientEndpoint, snapshot.Streams = int64(now), int64(s.startedAt), s.request.Client.String(), s.machine.Export(now)
	if s.request.AttachKey == nil {
		snapshot.PlainClient = clientleg.ExportPlain(s.client)
	}
	if leg := s.guest; leg != nil {
		snapshot.Guest, snapshot.HostWaitNs = leg.conn.Export(now), int64(leg.getHostWait())
	}
	return snapshot
}

// getHostWait returns the time for which the leg has waited for its VM's host, on this gateway and on earlier ones.
func (leg *guestLeg) getHostWait() time.Duration {
	loop, r := leg.loop, leg.route
	wait := loop.transfers.GetUnavailableTime(r.location.VM)
	if r.path.IsSilent() {
		wait = max(wait, loop.now-max(r.path.silentSince, r.joinedPathAt))
	}
	if leg.isSuspended {
		wait = max(wait, loop.now-leg.holding.hostWaitStart)
	}
	return wait
}

// cancelTransfer keeps a session here, unless it is committed. It precedes each event that a frozen session cannot postpone.
func (s *relay) cancelTransfer() {
	switch t := s.transit; {
	case t == nil || !s.isOwned():
	case t.phase == phaseFrozen:
		s.loop.transfers.table.Cancel(s.holding.key)
	default:
		s.transit = nil
		var cause error
		if t.isUnready {
			cause = ErrClientUnready
		}
		s.loop.transfers.ReportTransfer(TransferCanceled, t.peer, nil, cause)
	}
}

// endFreeze gives the session its client leg again, whose events may have been dropped.
func (s *relay) endFreeze() {
	t := s.transit
	s.client, t.client = t.client, nil
	s.loop.transfers.frozenSize -= t.snapshotSize
	if descriptor := s.client.Descriptor(); descriptor >= 0 {
		s.loop.acceptClientEvents(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP, true)
		// A plain leg that does not read learns of a RST only from an event.
		s.loop.repeatEvents(descriptor)
	}
	s.deferWork()
}

func (h *holding) delayRetry(now time.Duration) {
	h.retryDelay = min(max(2*h.retryDelay, minRetryDelay), maxRetryDelay)
	h.retryAt = now + h.retryDelay
}

func (s *relay) thawLegs() {
	loop, t, h := s.loop, s.transit, s.holding
	s.endFreeze()
	h.delayRetry(loop.now)
	if s.guest != nil {
		s.announceTransfer(true)
	}
	s.transit = nil
	s.queueBulkWork()
	s.ScheduleTimer(loop.now)
	if leg := s.guest; leg != nil {
		leg.handleGrant()
		// The caller may be about to end the session, and must find it unchanged.
		loop.postTask(func() {
			for _, data := range t.packets {
				leg.acceptPacket(data)
			}
		})
	}
	loop.transfers.ReportTransfer(TransferCanceled, t.peer, nil, nil)
}

// leaveGateway follows the commit.
func (s *relay) leaveGateway() {
	loop, t, h := s.loop, s.transit, s.holding
	s.RecordSummary()
	t.attachCounter, t.lateInput.offset = s.machine.GetAttachCounter(), s.machine.ToGuest.Offset()
	if t.local != nil {
		t.client.Close() // The socket is the successor's.
	}
	s.endFreeze()
	t.phase, t.key, t.deadline = phaseLeaving, h.key, loop.now+redirectLinger
	loop.config.Counts.Unacknowledged.Add(1)
	for _, data := range t.packets {
		s.forwardPacket(data)
	}
	h.session, h.committed, s.holding, s.guest, t.packets = nil, s, nil, nil, nil
	h.releaseLeg()
	s.machine.Vacate()
	s.releaseSubscriber()
	s.sendRedirect(frame.TypeRedirect, loop.transfers.recordSuccessor(h, t.description))
	s.ScheduleTimer(t.deadline)
	loop.transfers.ReportTransfer(TransferCommitted, t.peer, s.summary, nil)
}

// keepPacket takes a guest's TCP packet from the freeze until the commit's acknowledgment. It does not retain data.
func (s *relay) keepPacket(data []byte) {
	t := s.transit
	if t.forwardedSize += len(data); t.forwardedSize > maxForwardedSize {
		return
	}
	if t.phase == phaseFrozen {
		t.packets = append(t.packets, bytes.Clone(data))
	} else {
		s.forwardPacket(bytes.Clone(data))
	}
}

func (s *relay) forwardPacket(data []byte) {
	s.loop.transfers.SendToGateway(s.transit.peer, &ovgatev1.TransferMessage{Key: s.transit.key.Encode(), Body: &ovgatev1.TransferMessage_GuestPacket{GuestPacket: data}})
}

// forwardClientLoss tells the successor of a client that may have ended instead of following the Redirect frame.
func (s *relay) forwardClientLoss(loss session.Loss) {
	t := s.transit
	message := &ovgatev1.TransferClientLoss{AttachCounter: t.attachCounter, Loss: uint32(loss), Offset: uint64(t.lateInput.offset), Data: t.lateInput.data, Fin: t.lateInput.fin}
	s.loop.transfers.SendToGateway(t.peer, &ovgatev1.TransferMessage{Key: t.key.Encode(), Body: &ovgatev1.TransferMessage_ClientLoss{ClientLoss: message}})
	s.client.Close()
	s.finishLeaving()
}

func (s *relay) acknowledgeCommit() {
	s.transit.isAcknowledged = true
	s.loop.config.Counts.Unacknowledged.Add(-1)
	s.finishLeaving()
}

func (s *relay) finishLeaving() {
	if s.transit.isAcknowledged && s.client.Descriptor() < 0 {
		s.transit = nil
		s.Release(ReasonTransferred)
	}
}

// endTransit removes a session that another gateway owns, at the end of the incarnation.
func (s *relay) endTransit() {
	if s.isLeaving() {
		s.client.Close()
		s.Release(ReasonTransferred)
	} else {
		s.discardStoredSession()
	}
}
