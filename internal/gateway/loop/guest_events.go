package loop

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func (s *relay) handleGuestConnected() { s.openStream() }

func (s *relay) handleGuestData(data []byte) {
	if err := s.stream.OnGuestData(data, s.loop.now); err != nil {
		s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET, "guest leg: "+err.Error())
	}
	s.checkCompletion()
}

func (s *relay) handleGuestFin() { s.stream.OnGuestFin(s.loop.now) }

func (s *relay) handleGuestAcknowledged(count int) {
	s.stream.OnGuestAcknowledged(count, s.loop.now)
	s.checkCompletion()
}

func (s *relay) handleGuestClosed(err error) {
	s.guest = nil
	if s.state == stateConnecting {
		s.handleGuestUnreachable()
		return
	}
	s.isGuestReset = err != nil
	s.checkCompletion()
}

// handleGuestUnreachable handles an ICMP error, which matters only as the answer to a SYN.
func (s *relay) handleGuestUnreachable() {
	if s.state == stateConnecting {
		s.failAttempt(&ovgatev1.Failure{
			Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED, Message: fmt.Sprintf("VM %s refused the connection to port %d", s.getTarget().Name, s.request.Port),
		})
	}
}

// hasQueuedData reports whether the guest has yet to acknowledge some of the client's bytes.
func (s *relay) hasQueuedData() bool { return s.stream.ToGuest.Queued() > 0 }
