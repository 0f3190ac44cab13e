package loop

import (
	"fmt"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/frame"
)

// unlimitedCredit leaves the flow control toward a plain client to its socket.
const unlimitedCredit = 1 << 40

// Plain describes a session whose client leg is plain TCP: FIN is FIN, and a reset is RST.
type Plain struct {
	// Preamble reaches the guest before the client's bytes.
	Preamble []byte
	Observer Observer
}

// Observer follows a plain session. Its methods run on the loop's goroutine and must not block.
type Observer interface {
	// OnOpen names the target that has accepted the connection.
	OnOpen(target *Target)
	// OnEnd is called once, when the client's socket has been closed.
	OnEnd()
}

// plainLeg implements session.Client without frames.
type plainLeg struct{ *clientLeg }

// StartPlain is Start for a non-blocking socket with SO_LINGER 0. request.Plain must be set.
func (loop *Loop) StartPlain(request Request, descriptor int) error {
	s := loop.newPlainSession(request, descriptor)
	loop.sessionCount.Add(1)
	if !loop.postTask(s.start) {
		unix.Close(descriptor)
		return fmt.Errorf("start session %016x: the event loop has stopped", request.ID)
	}
	return nil
}

// CheckHealth connects to the request's target and resets the connection. It is a session without
// a client, so it waits for a paused VM. Only request.Plain.Observer learns of it.
func (loop *Loop) CheckHealth(request Request) {
	s := loop.newPlainSession(request, -1)
	loop.postTask(func() {
		s.startedAt, s.deadline = loop.now, loop.now+backendTimeout
		loop.timers.Schedule(s, loop.now+connectCheckInterval)
		s.connectToTarget()
	})
}

func (loop *Loop) newPlainSession(request Request, descriptor int) *relay {
	s := &relay{loop: loop, request: request}
	s.client = clientLeg{session: s, descriptor: descriptor, isPlain: true}
	return s
}

func (s *relay) openPlain() {
	leg, plain := &s.client, s.request.Plain
	s.stream.Open(plainLeg{leg}, s.guest, s.loop.config.Limits.Budget, s.loop.now)
	s.stream.OnClientCredit(unlimitedCredit, s.loop.now)
	plain.Observer.OnOpen(s.getTarget())
	if leg.descriptor < 0 {
		s.endRelay(reasonClosed)
		return
	}
	plainLeg{leg}.SendCredit(frame.InitialCredit)
	if len(plain.Preamble) > 0 {
		s.relayPlainInput(plain.Preamble)
		plain.Preamble = nil
	}
}

func (s *relay) handlePlainEvents(events uint32) {
	leg := &s.client
	leg.hasHungUp = leg.hasHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	switch {
	case leg.descriptor < 0:
	case events&unix.EPOLLERR != 0:
		// A read would not report the error without credit, or after the client's FIN.
		code, _ := unix.GetsockoptInt(leg.descriptor, unix.SOL_SOCKET, unix.SO_ERROR)
		leg.failWrite(unix.Errno(code))
	case s.state == stateEnded:
		s.closePlainIfDelivered()
	case (events&unix.EPOLLIN != 0 || leg.hasHungUp) && !leg.isReadable:
		s.readClient(maxSmallSize)
	}
}

// limitPlainRead returns the part of buffer that the stream can take. The rest of the input stays
// in the socket, which pushes back on the client.
func (s *relay) limitPlainRead(buffer []byte) []byte {
	s.client.isReadable = false
	if s.state != stateOpen || s.stream.ToGuest.HasEnded {
		return nil
	}
	return buffer[:min(len(buffer), int(s.client.readCredit))]
}

func (s *relay) relayPlainInput(data []byte) {
	s.client.readCredit -= int32(len(data))
	s.countClientData(len(data))
	s.checkPlainResult(s.stream.OnClientData(data))
}

func (s *relay) handlePlainFin() {
	// Once its error has been taken, a socket that was reset reads like one that was closed.
	if s.client.writeErr == nil {
		s.checkPlainResult(s.stream.OnClientFin())
	}
}

func (s *relay) checkPlainResult(err error) {
	if err != nil {
		s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET, "client leg: "+err.Error())
	}
}

// maintainPlain runs on the session's timer.
func (s *relay) maintainPlain() {
	if s.state == stateOpen {
		s.stream.OnClientCredit(unlimitedCredit, s.loop.now)
		s.checkCompletion()
	} else if s.client.descriptor >= 0 {
		s.closePlainIfDelivered()
	}
}

// closePlainIfDelivered closes the socket of an ended session, which is a RST unless both FINs have
// passed. If the guest ended the session, the client first has to acknowledge the guest's bytes.
func (s *relay) closePlainIfDelivered() {
	leg := &s.client
	if s.closeReason == reasonClosed || s.isGuestReset {
		if s.loop.output.leg == leg {
			s.loop.output.flush()
		}
		unacknowledged, err := unix.IoctlGetInt(leg.descriptor, unix.SIOCOUTQ)
		if err == nil && leg.writeErr == nil && unacknowledged+leg.unsent.Len() > 0 {
			return
		}
	}
	s.closeClient()
}

func (leg plainLeg) SendData(data []byte) {
	if output := leg.stageOutput(); output != nil {
		output.appendData(data)
	}
}

func (leg plainLeg) SendFin() { leg.finishOutput() }

func (leg plainLeg) SendCredit(increment int) {
	if leg.readCredit == 0 {
		leg.isReadable = true
		leg.session.deferWork()
	}
	leg.readCredit += int32(increment)
}
