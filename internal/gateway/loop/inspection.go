package loop

import (
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/model"
)

// inspectionBatchSize bounds the time for which a listing holds up the loop.
const inspectionBatchSize = 256

// visitSessions calls visit, on the loop's goroutine, for each session that exists throughout the call.
func (loop *Loop) visitSessions(visit func(*relay)) {
	var sessions []*relay
	loop.runTaskAndWait(func() {
		sessions = make([]*relay, 0, len(loop.sessions))
		for s := range loop.sessions {
			sessions = append(sessions, s)
		}
	})
	for len(sessions) > 0 {
		batch := sessions[:min(len(sessions), inspectionBatchSize)]
		sessions = sessions[len(batch):]
		loop.runTaskAndWait(func() {
			for _, s := range batch {
				if !s.isRemoved() || s.isLeaving() {
					visit(s)
				}
			}
		})
	}
}

// ListSessions describes the sessions for whose request, with its current target first, matches returns true.
func (loop *Loop) ListSessions(matches func(*Request) bool) (descriptions []*ovgatev1.Session) {
	loop.visitSessions(func(s *relay) {
		switch {
		case !matches(&s.request):
		case s.isLeaving():
			descriptions = append(descriptions, proto.CloneOf(s.summary))
		default:
			description := s.buildSummary()
			// The kernel retransmits on the client leg. The call fails if that socket has closed.
			if info, err := unix.GetsockoptTCPInfo(s.client.Descriptor(), unix.SOL_TCP, unix.TCP_INFO); err == nil {
				description.ToClient.RetransmissionCount = uint64(info.Total_retrans)
				description.ToClient.PacketCount, description.ToClient.RoundTripUs = uint64(info.Segs_out), uint64(info.Rtt)
			}
			descriptions = append(descriptions, description)
		}
	})
	return descriptions
}

// maxOrdinaryPause exceeds the pause of a live migration.
const maxOrdinaryPause = 10 * time.Second

// CountStalledSessions returns the number of sessions to those of vms that are paused or whose host is silent.
// abnormalCount omits those in an ordinary pause.
func (loop *Loop) CountStalledSessions(vms []model.VMID) (count, abnormalCount int) {
	if len(vms) == 0 {
		return 0, 0
	}
	loop.runTaskAndWait(func() {
		for _, vm := range vms {
			r := loop.routes[vm]
			if r == nil || loop.getRouteStallReason(r) == "" {
				continue
			}
			sessionCount := r.countSessions()
			if count += sessionCount; !r.isPaused() || loop.now-r.pausedAt > maxOrdinaryPause {
				abnormalCount += sessionCount
			}
		}
	})
	return count, abnormalCount
}

// evictionLinger covers the 2.5 s of silence after which a client asks for the cause of a RST, and the
// next retransmission of the Reset frame after a shorter outage.
const evictionLinger = 4 * time.Second

// ResetSessions resets the sessions for whose request matches returns true, and returns their number.
// It skips those that are stored or committed, which another gateway owns.
// If allowsRetry, a session that is still connecting is refused instead, so that its client tries another gateway.
func (loop *Loop) ResetSessions(matches func(*Request) bool, message string, allowsRetry bool) (count int) {
	loop.visitSessions(func(s *relay) {
		if s.isOwned() && matches(&s.request) {
			failure := session.NewReset(message)
			if allowsRetry && s.machine.State() == session.Connecting {
				failure.Code = ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE
			}
			// A client that has vanished must not hold up a drain, even if its session had ended before.
			s.evict(failure, evictionLinger)
			count++
		}
	})
	return count
}

func (loop *Loop) getRouteStallReason(r *route) string {
	switch {
	case r.isPaused():
		return "vm_paused"
	case r.path.IsSilent() || !loop.config.Gateway.IsHostHeard(r.location.Host.Name):
		return "host_silent"
	}
	return ""
}

func (s *relay) getStallReason() string {
	if !s.isOwned() {
		return ""
	}
	if s.guest != nil {
		if reason := s.loop.getRouteStallReason(s.guest.route); reason != "" {
			return reason
		}
		if s.guest.unansweredSince != 0 {
			return "guest_unresponsive"
		}
	}
	if s.machine.IsDetached() {
		return "client_detached"
	}
	isStuck := func(direction *session.Direction) bool {
		return s.machine.State() < session.GuestClosing && direction.Queued() > 0 && s.loop.now-direction.LastProgress > time.Second
	}
	switch {
	case isStuck(&s.machine.ToClient):
		return "client_blocked"
	case isStuck(&s.machine.ToGuest):
		return "guest_blocked"
	}
	return ""
}

func (s *relay) getStateName() string {
	switch toGuest, toClient := s.machine.ToGuest.HasFin(), s.machine.ToClient.HasFin(); {
	case s.isStopped():
		return "transferring"
	case s.machine.State() == session.Connecting:
		return "connecting"
	case s.machine.State() > session.Open || (toGuest && toClient):
		return "closing"
	case toGuest || toClient:
		return "half_closed"
	}
	return "open"
}

func (s *relay) buildSummary() *ovgatev1.Session {
	describeDirection := func(direction *session.Direction) *ovgatev1.SessionLeg {
		return &ovgatev1.SessionLeg{
			ByteCount:   direction.ByteCount,
			IdleMs:      uint64((s.loop.now - max(direction.LastProgress, s.startedAt)).Milliseconds()),
			QueuedBytes: uint64(direction.Queued()),
		}
	}
	description := &ovgatev1.Session{
		Id:             fmt.Sprintf("%016x", s.request.ID),
		Tenant:         s.request.Tenant,
		Vm:             s.getTarget().Name,
		Port:           uint32(s.request.Port),
		MigrationCount: s.migrationCount,
		TransferCount:  s.getTransferCount(),
		User:           s.request.User,
		Token:          s.request.Token,
		Service:        s.request.Service,
		ClientEndpoint: s.request.Client.String(),
		State:          s.getStateName(),
		StallReason:    s.getStallReason(),
		AgeMs:          uint64((s.loop.now - s.startedAt).Milliseconds()),
		ToGuest:        describeDirection(&s.machine.ToGuest),
		ToClient:       describeDirection(&s.machine.ToClient),
	}
	description.ToClient.WindowBytes = uint64(s.machine.ClientCredit())
	if s.ingressPort != 0 {
		description.IngressEndpoint = netip.AddrPortFrom(netip.AddrFrom4(s.ingressAddress), s.ingressPort).String()
	}
	if leg := s.guest; leg != nil && leg.route != nil {
		statistics := leg.conn.GetStatistics()
		description.ToGuest.WindowBytes = uint64(statistics.SendWindow)
		description.ToGuest.RetransmissionCount = statistics.RetransmissionCount
		description.ToGuest.PacketCount, description.ToGuest.RoundTripUs = leg.packetCount, uint64(statistics.RoundTrip.Microseconds())
		description.Epoch, description.Host = uint64(leg.route.location.Epoch), leg.route.location.Host.Name
	}
	return description
}
