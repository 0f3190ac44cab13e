package loop

import (
	"crypto/tls"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/frame"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/tcp"
	"github.com/ovgate/ovgate/internal/wire"
)

const (
	// connectTimeout bounds all attempts of a session to connect. A pause restarts it.
	connectTimeout = 5 * time.Second
	// backendTimeout bounds one attempt while a service has further backends.
	backendTimeout = 2 * time.Second
	// connectCheckInterval is the period of a connecting session's timer.
	connectCheckInterval = 250 * time.Millisecond
	// resetLinger is the time that a client has to read a Reset frame.
	resetLinger = 30 * time.Second
	// finTimeout is the time that a guest has to end its stream after the client has closed.
	finTimeout = time.Minute
)

// Close reasons, besides the error codes of Reset frames.
const (
	reasonClosed        = "closed"
	reasonClientReset   = "client_reset"
	reasonClientTimeout = "client_timeout"
)

// Target is a VM to which a session may connect.
type Target struct {
	Name     string
	VNI      model.VNI
	Address  netip.Addr
	Location model.Location
}

// Request describes an admitted session.
type Request struct {
	ID                    uint64
	Tenant, User, Service string
	Port                  uint16
	Client                netip.AddrPort
	// Targets is not empty. The session tries them in order.
	Targets []Target
	// Plain is set unless the client leg is TLS.
	Plain *Plain
}

type sessionState uint8

const (
	stateConnecting sessionState = iota
	stateOpen
	// stateEnded lasts until the client's socket is closed.
	stateEnded
)

// relay joins a client leg and a guest leg. It belongs to its loop's goroutine.
type relay struct {
	loop   *Loop
	guest  *guestLeg // nil after the guest's connection has closed
	stream session.Stream
	client clientLeg
	state  sessionState
	// isAbandoned is set when the client has ended its stream and reads no more.
	isAbandoned, hasDiscardedData bool
	isGuestReset                  bool
	isDeferred, isBulkQueued      bool
	// ingressPort is the source port of the latest guest connection. The audit record needs it after that has closed.
	ingressPort uint16

	request        Request
	witnessVersion uint32
	migrationCount uint32
	// previousByteCount is the wrapped total of both directions before the client's previous data.
	previousByteCount uint32
	startedAt         time.Duration
	// deadline ends the present state, or is zero. attemptDeadline ends the attempt on one backend.
	deadline, attemptDeadline time.Duration
	summary                   *ovgatev1.Session
	closeReason               string
}

// SessionCount returns the number of sessions that were given to Start and have not ended.
func (loop *Loop) SessionCount() int { return int(loop.sessionCount.Load()) }

// Start takes over a connection whose Open frame has been read. If it succeeds,
// Gateway.EndSession follows. Otherwise the connection is closed.
func (loop *Loop) Start(request Request, conn *tls.Conn, transport *Transport) error {
	descriptor, err := transport.detachDescriptor()
	if err != nil {
		return err
	}
	s := &relay{loop: loop, request: request}
	s.client = clientLeg{session: s, descriptor: descriptor, tls: conn, transport: transport}
	loop.sessionCount.Add(1)
	if !loop.postTask(s.start) {
		unix.Close(descriptor)
		return fmt.Errorf("start session %016x: the event loop has stopped", request.ID)
	}
	return nil
}

func (s *relay) start() {
	loop, leg := s.loop, &s.client
	s.startedAt, s.deadline, leg.lastSend = loop.now, loop.now+connectTimeout, loop.now
	if !leg.isPlain {
		leg.transport.output = &loop.output.ciphertext
	}
	if missing := leg.descriptor + 1 - len(loop.clients); missing > 0 {
		loop.clients = append(loop.clients, make([]*relay, missing)...)
	}
	loop.clients[leg.descriptor] = s
	loop.sessions[s] = struct{}{}
	loop.timers.Schedule(s, loop.now+connectCheckInterval)
	if err := loop.watchDescriptor(leg.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET); err != nil {
		s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE, "watch the client's socket: "+err.Error())
		s.closeClient()
		return
	}
	s.connectToTarget()
	if !leg.isPlain {
		s.decryptInput(nil)
	}
}

func (s *relay) getTarget() *Target { return &s.request.Targets[0] }

func (s *relay) connectToTarget() {
	s.attemptDeadline = s.loop.now + backendTimeout
	var failure *ovgatev1.Failure
	if s.guest, failure = s.loop.connectGuest(s); failure != nil {
		s.failAttempt(failure)
		return
	}
	s.ingressPort = s.guest.port
}

// failAttempt resets the session, unless it is connecting and has another backend to try.
func (s *relay) failAttempt(failure *ovgatev1.Failure) {
	if s.state != stateConnecting || len(s.request.Targets) == 1 || s.loop.now >= s.deadline {
		s.sendFailure(failure)
		return
	}
	s.abortGuest()
	s.request.Targets = s.request.Targets[1:]
	s.connectToTarget()
}

func (s *relay) openStream() {
	target := *s.getTarget()
	s.request.Targets = []Target{target}
	s.state, s.deadline = stateOpen, 0
	if s.client.isPlain {
		s.openPlain()
		return
	}
	s.stream.Open(&s.client, s.guest, s.loop.config.Limits.Budget, s.loop.now)
	s.sendWitnesses()
	s.client.sendMessage(frame.TypeOpened, &ovgatev1.Opened{
		SessionId:       s.request.ID,
		Vm:              target.Name,
		VmId:            target.Location.VM[:],
		IngressEndpoint: s.guest.getIngressEndpoint().String(),
		ClientAddress:   s.request.Client.Addr().String(),
	})
}

func (s *relay) sendWitnesses() {
	if encoded, version := s.loop.config.Gateway.GetWitnesses(); version != s.witnessVersion {
		s.witnessVersion = version
		s.client.sendEncoded(encoded)
	}
}

// discardGuestStream delivers the rest of the client's stream and discards the guest's.
func (s *relay) discardGuestStream() {
	if s.state == stateOpen && !s.isAbandoned {
		s.isAbandoned, s.deadline = true, s.loop.now+s.loop.config.Limits.ClientTimeout
		s.stream.OnClientCredit(1<<40, s.loop.now)
	}
	s.checkCompletion()
}

// checkCompletion ends an open session that has nothing left to relay.
func (s *relay) checkCompletion() {
	if s.state != stateOpen || s.guest != nil && !s.isAbandoned || !s.stream.IsFlushed() {
		return
	}
	isDelivered := s.stream.ToGuest.Queued() == 0
	switch {
	case s.isGuestReset && (!s.isAbandoned || !isDelivered):
		// The bytes that preceded the guest's RST have been relayed.
		s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET, "the guest reset the connection")
	case s.guest == nil || isDelivered && s.hasDiscardedData && !s.stream.ToClient.HasEnded:
		s.endRelay(reasonClosed)
	case isDelivered:
		s.client.finishOutput()
		s.deadline = min(s.deadline, s.loop.now+finTimeout)
	}
}

// resetLegs ends the session with a Reset frame for the client and a RST for the guest.
func (s *relay) resetLegs(code ovgatev1.ErrorCode, message string) {
	s.sendFailure(&ovgatev1.Failure{Code: code, Message: message})
}

func (s *relay) sendFailure(failure *ovgatev1.Failure) {
	if s.state != stateEnded {
		// The bytes that only wait for a turn precede the failure.
		s.flushBacklog(tcp.MaxWindow)
		s.client.sendMessage(frame.TypeReset, failure)
		s.endRelay(wire.FormatErrorCode(failure.Code))
		s.deadline = s.loop.now + resetLinger
	}
}

// endRelay stops the relay, and resets the guest's connection unless that has closed.
func (s *relay) endRelay(reason string) {
	if s.state == stateEnded {
		return
	}
	s.summary, s.closeReason = s.buildSummary(), reason
	if s.state == stateOpen {
		s.stream.Close()
	}
	s.state, s.deadline = stateEnded, s.loop.now+s.loop.config.Limits.ClientTimeout
	s.abortGuest()
	if !s.client.isPlain {
		s.client.finishOutput()
	} else if s.client.descriptor >= 0 {
		s.closePlainIfDelivered()
		return
	}
	s.removeIfClosed()
}

func (s *relay) abortGuest() {
	if s.guest != nil {
		s.guest.abort()
		s.guest = nil
	}
}

func (s *relay) closeClient() {
	if s.client.descriptor >= 0 {
		s.client.closeSocket()
		s.removeIfClosed()
	}
}

func (s *relay) isRemoved() bool { return s.state == stateEnded && s.client.descriptor < 0 }

func (s *relay) removeIfClosed() {
	if s.isRemoved() && s.client.isPlain {
		s.request.Plain.Observer.OnEnd()
	}
	if _, isListed := s.loop.sessions[s]; isListed && s.isRemoved() {
		delete(s.loop.sessions, s)
		s.loop.sessionCount.Add(-1)
		s.loop.config.Gateway.EndSession(s.summary, s.closeReason)
	}
}

func (s *relay) deferWork() {
	if !s.isDeferred {
		s.isDeferred = true
		s.loop.deferred = append(s.loop.deferred, s)
	}
}

func (s *relay) runDeferredWork() {
	s.isDeferred = false
	if s.state == stateOpen && s.stream.ToClient.Queued() > maxSmallSize {
		s.queueBulkWork()
	}
	if !s.isBulkQueued {
		s.relayPending(maxSmallSize, maxSmallSize)
	}
}

// relayPending reads up to readSize bytes from the client, and sends it up to writeSize bytes of the backlog.
func (s *relay) relayPending(readSize, writeSize int) {
	if s.client.isReadable || s.client.writeErr != nil {
		// Input that preceded a failure still counts: it may end with the client's FIN.
		s.readClient(readSize)
	}
	s.flushBacklog(writeSize)
	s.checkCompletion()
	if s.client.writeErr != nil && s.client.descriptor >= 0 && !s.client.isReadable {
		s.handleClientLoss(s.client.writeErr)
	}
}

// HandleTimer checks the deadlines, sends a heartbeat if one is due and schedules the next visit.
func (s *relay) HandleTimer() {
	now := s.loop.now
	switch {
	case s.state == stateConnecting:
		s.checkConnectDeadlines()
	case s.deadline != 0 && now >= s.deadline:
		s.endRelay(reasonClosed)
		s.closeClient()
	case s.client.isPlain:
		s.maintainPlain()
	}
	if s.isRemoved() {
		return
	}
	next := now + frame.HeartbeatInterval - timerResolution
	if leg := &s.client; leg.unsent.Len() == 0 && !leg.isFinishing && leg.descriptor >= 0 {
		if due := leg.lastSend + frame.HeartbeatInterval - timerResolution; now < due {
			next = due
		} else {
			leg.sendEmptyFrame(frame.TypeHeartbeat)
		}
		s.sendWitnesses()
	}
	if s.state == stateConnecting {
		next = now + connectCheckInterval
	}
	s.loop.timers.Schedule(s, next)
}

func (s *relay) checkConnectDeadlines() {
	now, route := s.loop.now, s.guest.route
	switch {
	case route.isPaused():
		s.deadline, s.attemptDeadline = now+connectTimeout, now+backendTimeout
		if s.client.unsent.Len() == 0 {
			s.client.sendEmptyFrame(frame.TypePaused)
		}
	case now < s.deadline && (now < s.attemptDeadline || len(s.request.Targets) == 1):
	case !s.loop.config.Gateway.IsHostHeard(route.location.Host.Name):
		s.failAttempt(newHostFailure(fmt.Sprintf("host %s does not answer", route.location.Host.Name)))
	case s.loop.config.Gateway.IsUnknownToHost(route.location.VM):
		s.failAttempt(newHostFailure(fmt.Sprintf("host %s does not have VM %s", route.location.Host.Name, s.getTarget().Name)))
	default:
		s.failAttempt(&ovgatev1.Failure{
			Code: ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED, Cause: ovgatev1.FailureCause_FAILURE_CAUSE_SYN_UNANSWERED,
			Message: fmt.Sprintf("the guest did not answer the SYN from %s to port %d", s.loop.config.IngressAddress, s.request.Port),
		})
	}
}

func newHostFailure(message string) *ovgatev1.Failure {
	return &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE, Cause: ovgatev1.FailureCause_FAILURE_CAUSE_HOST_UNREACHABLE, Message: message}
}
