package loop

import (
	"time"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
)

// usageMeter holds what a session has already added to its Account, or what its previous holder has counted.
type usageMeter struct {
	// countedUntil is zero until the session is open at this gateway.
	countedUntil                time.Duration
	bytesToGuest, bytesToClient uint64
}

// startMetering follows the opening or the arrival of a session.
func (s *relay) startMetering(isNew bool) {
	s.meter = usageMeter{s.loop.now, s.machine.ToGuest.ByteCount, s.machine.ToClient.ByteCount}
	if isNew && s.request.Account != nil {
		s.request.Account.CountSession()
	}
}

// meterUsage runs at each visit of the session's timer, and at its end. So the data path counts nothing.
// The session's time ends with its summary, although it may still wait for its client or for its successor.
func (s *relay) meterUsage() {
	meter, toGuest, toClient := &s.meter, s.machine.ToGuest.ByteCount, s.machine.ToClient.ByteCount
	switch {
	case s.request.Account == nil:
	case meter.countedUntil != 0:
		elapsed := (s.loop.now - meter.countedUntil).Truncate(time.Millisecond)
		if s.machine.State() >= session.ClientClosing {
			elapsed = 0
		}
		s.request.Account.AddUsage(uint64(elapsed.Milliseconds()), toGuest-meter.bytesToGuest, toClient-meter.bytesToClient)
		*meter = usageMeter{meter.countedUntil + elapsed, toGuest, toClient}
	case s.isOwned() && s.machine.State() == session.Open:
		s.startMetering(false)
	}
}

// pacing holds back the payload of a session whose tenant has a bandwidth limit. The bytes wait where they
// would for a slow receiver, so flow control stops their sender, and control frames and ACKs still pass.
type pacing struct {
	session          *relay
	upload, download pacedDirection
	// uploadOffset is the wrapped offset up to which the client's stream has been charged.
	uploadOffset uint32
}

// pacedDirection implements timerwheel.Timer.
type pacedDirection struct {
	position tenancy.Position
	hasTimer bool
	resume   func()
}

func (direction *pacedDirection) HandleTimer() {
	direction.hasTimer = false
	direction.resume()
}

// getPacing returns nil unless the session's tenant has a bandwidth limit.
func (s *relay) getPacing() *pacing {
	if s == nil || s.request.Account == nil || !s.request.Account.Upload.IsLimited() {
		return nil
	}
	if s.pacing == nil {
		s.pacing = &pacing{session: s, upload: pacedDirection{resume: s.resumeUpload}, download: pacedDirection{resume: s.resumeDownload}}
		if account := s.request.Account; s.machine.ToGuest.ByteCount+s.machine.ToClient.ByteCount == 0 {
			s.pacing.upload.position, s.pacing.download.position = account.Upload.GetPosition(), account.Download.GetPosition()
		}
	}
	return s.pacing
}

func (s *relay) resumeUpload() {
	if s.guest != nil && s.guest.route != nil && s.guest.conn != nil {
		s.guest.flow.Submit()
	}
}

func (s *relay) resumeDownload() {
	if !s.isRemoved() && !s.isStopped() {
		s.deferWork()
	}
}

func (direction *pacedDirection) awaitTurn(loop *Loop, delay time.Duration) {
	if !direction.hasTimer {
		direction.hasTimer = true
		loop.timers.Schedule(direction, loop.now+delay)
	}
}

// limitOutput is relay.limitOutput within the tenant's rate.
func (p *pacing) limitOutput(size int) int {
	s, pacer := p.session, &p.session.request.Account.Download
	turnSize, delay := pacer.GetTurn(p.download.position, s.loop.now)
	if delay > 0 {
		p.download.awaitTurn(s.loop, delay)
		return 0
	}
	if size = s.limitOutput(min(size, turnSize)); size > 0 {
		p.download.position = pacer.Charge(size, s.loop.now)
	}
	return size
}

// transmit is tcp.Endpoint.Transmit within the tenant's rate. Retransmissions are not charged.
func (p *pacing) transmit(conn *tcp.Endpoint, allowance tcp.Allowance) tcp.Status {
	s, pacer := p.session, &p.session.request.Account.Upload
	// The handshake does not wait for a turn.
	if !s.hasQueuedData() || s.machine.State() == session.Connecting {
		return conn.Transmit(allowance)
	}
	turnSize, delay := pacer.GetTurn(p.upload.position, s.loop.now)
	allowance.DataSize = min(allowance.DataSize, turnSize)
	if tenancy.IsReducedTurn(turnSize) {
		conn.LimitNewData(turnSize)
		defer conn.LimitNewData(0)
	}
	status := conn.Transmit(allowance)
	if status.HasSentNewData {
		offset := uint32(s.machine.ToGuest.ByteCount) + uint32(status.OutstandingSize)
		// The bound applies after a time without a limit, and after a transfer.
		size := min(offset-p.uploadOffset, uint32(max(allowance.DataSize, 2*status.SendSegmentSize)), uint32(status.OutstandingSize))
		p.upload.position, p.uploadOffset = pacer.Charge(int(size), s.loop.now), offset
	}
	// The path must not give further turns to a flow that cannot use them.
	if status.HasBacklog && delay > 0 {
		status.HasBacklog, status.BacklogSize = false, 0
		p.upload.awaitTurn(s.loop, delay)
	}
	return status
}
