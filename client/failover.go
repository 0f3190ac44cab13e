package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// When its holder is lost, a session with a failover ticket attaches to another gateway, which recovers the session from the VM's agent
// (journal/failover.md). It first tries one of the holder's witnesses, and then those that answer its search. After a final refusal or model.FailoverTimeout, it ends as any other.

// failoverRetryDelay is the least time from a gateway's refusal to the next attempt. It doubles up to maxFailoverRetryDelay.
const (
	failoverRetryDelay    = 100 * time.Millisecond
	maxFailoverRetryDelay = 1600 * time.Millisecond
)

// maxWitnessConnectionCount leaves a failover half of its time for the gateways of a search, if every witness that it tries is silent.
const maxWitnessConnectionCount = 3

// A failover starts at a random time within spreadFactor times the latency or the process's lag beyond maxUnspreadLatency, so within 12 s.
const (
	maxUnspreadLatency = time.Second
	spreadFactor       = 4
	maxSpreadSilence   = 20 * time.Second
)

// failover is guarded by its session's mutex. All times are values of readClock.
type failover struct {
	// ticket is nil until the holder has sent one.
	ticket *ovgatev1.Signed
	// acknowledged is the offset in the last Ack frame. The upload keeps frame.FailoverTailSize bytes before it.
	acknowledged frame.Offset
	// attempt is nil unless the session has lost its holder since it was last attached.
	attempt *failoverAttempt
}

type failoverAttempt struct {
	startedAt, retryDelay time.Duration
	// successorIndex selects the gateway of the next connection. connectionCount is the number of those that have been started.
	successorIndex, connectionCount int
	hasSentAttach                   bool
	// holderDialAt is 0, or the time from which the lost holder's endpoint may be dialed, once.
	holderDialAt    time.Duration
	hasDialedHolder bool
	// lastError is the last gateway's explanation. hasFailed is set once no further connection follows.
	lastError error
	hasFailed bool
}

// mayFailOver requires the mutex.
func (conn *Conn) mayFailOver() bool {
	state := conn.failover
	return state != nil && state.ticket != nil && (state.attempt == nil || !state.attempt.hasFailed)
}

// confirmUpload takes an Ack frame. It requires the mutex.
func (conn *Conn) confirmUpload(offset frame.Offset) error {
	if state := conn.failover; state != nil && offset <= conn.upload.SentOffset() {
		state.acknowledged = max(state.acknowledged, offset)
		offset -= min(offset, frame.FailoverTailSize)
	}
	return conn.upload.Confirm(offset)
}

// handleFailoverTicket requires the mutex.
func (conn *Conn) handleFailoverTicket(payload []byte) error {
	ticket := &ovgatev1.Signed{}
	err := proto.Unmarshal(payload, ticket)
	if err == nil && conn.failover != nil {
		conn.failover.ticket = ticket
	}
	return err
}

// addSuccessor takes a gateway that has answered a search. It requires the monitor's mutex.
func (watch *watch) addSuccessor(gateway *ovgatev1.GatewayAddress) {
	isNew := !slices.ContainsFunc(watch.successors, func(known holder) bool { return known.incarnation == gateway.Incarnation })
	if isNew {
		watch.successors = append(watch.successors, holder{incarnation: gateway.Incarnation, endpoint: gateway.Endpoint, isFailover: true, lostHolder: watch.incarnation})
		watch.evidenceChanges.Notify()
	}
}

// knowsSuccessor reports whether a failover's next connection needs no search. A handshake that fails during
// congestion says nothing about its gateway, and a search would cost more than the next one. It requires the mutex.
func (conn *Conn) knowsSuccessor() bool {
	if !conn.mayFailOver() || len(conn.listWitnessGateways()) == 0 {
		return false
	}
	attempt := conn.failover.attempt
	return attempt == nil || attempt.connectionCount == 0 || !attempt.hasSentAttach && attempt.connectionCount < maxWitnessConnectionCount && conn.monitor.isCongested()
}

// selectSuccessor returns nil if no gateway is known. It requires the mutexes of the monitor and of conn.
func (watch *watch) selectSuccessor(conn *Conn, isDenied bool) *holder {
	index := conn.failover.attempt.successorIndex
	switch {
	case isDenied:
		return &holder{name: watch.name, incarnation: watch.incarnation, endpoint: watch.endpoint, isFailover: true}
	case len(watch.successors) > 0:
		return new(watch.successors[index%len(watch.successors)])
	case conn.knowsSuccessor():
		if endpoints := conn.listWitnessGateways(); len(endpoints) > 0 {
			return &holder{endpoint: endpoints[index%len(endpoints)], isFailover: true, lostHolder: watch.incarnation}
		}
	}
	return nil
}

// selectHolderEndpoint returns the witness that listWitnessGateways omits, or nil. A client behind a proxy that passes only TLS
// cannot search, and a new process may listen there. The search has searchInterval to answer first. It requires the mutex of conn.
func (watch *watch) selectHolderEndpoint(conn *Conn, now time.Duration) *holder {
	attempt, endpoint := conn.failover.attempt, conn.holder.Load().endpoint
	if attempt.hasDialedHolder || conn.monitor.passesDatagrams.Load() || !slices.Contains(conn.listWitnessEndpoints(), endpoint) {
		return nil
	}
	if attempt.holderDialAt = cmp.Or(attempt.holderDialAt, now+searchInterval); now < attempt.holderDialAt {
		return nil
	}
	attempt.hasDialedHolder = true
	return &holder{endpoint: endpoint, isFailover: true, lostHolder: watch.incarnation}
}

// continueFailover reports whether a session whose holder is lost waits for a failover, and starts the connection that is due. It requires the monitor's mutex.
func (watch *watch) continueFailover(c *connection, silence *silence, now time.Duration) (isWaiting bool) {
	conn := c.session
	conn.mutex.Lock()
	// A live holder that denies the session has ended it, unless its predecessor has died during the transfer.
	isDenied := silence.loss == actionResetDenied
	if !conn.mayFailOver() || isDenied && !conn.holder.Load().isUnconfirmed {
		conn.mutex.Unlock()
		silence.defersSearch, silence.isFailingOver = false, false
		return false
	}
	// The attempt would delay the failover until its timeouts. At a retired holder's endpoint, it may reach the successor of a reload.
	if state := &conn.reattachment; watch.hasCrashed && state.cancel != nil && state.targetIncarnation == watch.incarnation {
		state.cancel()
	}
	attempt := conn.failover.attempt
	if attempt == nil {
		attempt = &failoverAttempt{startedAt: now, successorIndex: int(rand.Int32()) / 2}
		conn.failover.attempt, conn.reattachment.retryAt = attempt, now+conn.monitor.getStartDelay(now-silence.heardAt)
		time.AfterFunc(silence.getOutageStart()+warningDelay-now, func() { conn.warnIfFailoverWaits(attempt) })
	}
	if attempt.hasFailed = now-attempt.startedAt >= model.FailoverTimeout; attempt.hasFailed {
		// A gateway may have recovered the session without an answer, so no earlier search counts.
		silence.lostAt = now
	}
	// A gateway that has reported the session needs only a reattachment, which a failover's connections would delay.
	mayConnect := !attempt.hasFailed && !silence.search.isFound
	var successor *holder
	if mayConnect && conn.reattachment.cancel == nil && now >= conn.reattachment.retryAt {
		if successor = watch.selectSuccessor(conn, isDenied); successor == nil {
			successor = watch.selectHolderEndpoint(conn, now)
		}
	}
	if successor != nil {
		attempt.successorIndex, attempt.connectionCount = attempt.successorIndex+1, attempt.connectionCount+1
	}
	silence.isFailingOver = mayConnect && (successor != nil || conn.reattachment.cancel != nil || conn.knowsSuccessor())
	silence.defersSearch = false
	conn.mutex.Unlock()
	if successor != nil {
		c.startReattachment(successor)
	}
	return true
}

// getStartDelay spreads the failovers of clients that share a link or too few CPUs. Otherwise each step of a handshake
// waits behind that of all others, for longer than the gateway does. A client that was stopped looks the same, and may have little
// of model.FailoverTimeout left, so the delay ends within maxSpreadSilence of the session's last input.
func (monitor *monitor) getStartDelay(silenceDuration time.Duration) time.Duration {
	if limit := min(spreadFactor*(monitor.getRetryTimeout()/2-maxUnspreadLatency), maxSpreadSilence-silenceDuration); limit > 0 {
		return monitor.options.getJitter(limit)
	}
	return 0
}

// getOutageStart returns the time at which the connection has ended, or else that of its last input.
func (silence *silence) getOutageStart() time.Duration {
	if silence.cause == causeTimeout {
		return silence.start
	}
	return silence.addedAt
}

func (conn *Conn) warnIfFailoverWaits(attempt *failoverAttempt) {
	conn.mutex.Lock()
	isWaiting, lastError := conn.failover.attempt == attempt && !conn.isEnding && (conn.current.isSilent || !conn.current.isAttached()), attempt.lastError
	conn.mutex.Unlock()
	if !isWaiting || !conn.monitor.takeReattachWarning() {
		return
	}
	attributes := []any{"session", conn.info.SessionID, "gateway", conn.getGatewayName()}
	if lastError != nil {
		attributes = append(attributes, "error", lastError)
	}
	conn.monitor.options.Logger.Warn("the session's gateway is lost; waiting for another one to take over", attributes...)
}

// describeFailover returns the request for an Attach frame to gateway, or nil. It requires the mutex.
func (conn *Conn) describeFailover(gateway *holder) *ovgatev1.FailoverRequest {
	if !gateway.isFailover {
		return nil
	}
	if attempt := conn.failover.attempt; attempt != nil {
		attempt.hasSentAttach = true
	}
	// The successor needs memory for all of the credit, and its Attached frame states a new one.
	upload := &conn.upload
	upload.AddCredit(min(0, upload.UnsentSize()-upload.Credit()))
	return &ovgatev1.FailoverRequest{
		Ticket: conn.failover.ticket, LostHolder: gateway.lostHolder, AcknowledgedOffset: uint64(conn.failover.acknowledged),
		SentOffset: uint64(upload.SentOffset()), CreditLimit: uint64(upload.SentOffset()) + uint64(upload.Credit()), HasSentFin: upload.HasSentFin(),
		IsDiscarding: conn.isCloseDue,
	}
}

// handleResend returns the answer to a Resend frame. It requires the mutex.
func (c *connection) handleResend(payload []byte) (reply []byte, err error) {
	start, end, err := frame.ParseResendRequest(payload)
	if err != nil {
		return nil, err
	}
	if c.attach.GetFailover() == nil {
		return nil, errors.New("it asked for sent bytes outside a failover")
	}
	data, err := c.session.upload.ReadSent(start, end)
	for chunk := range slices.Chunk(data, frame.MaxControlSize) {
		reply = append(frame.AppendHeader(reply, frame.TypeResend, len(chunk)), chunk...)
	}
	return reply, err
}

// recordFailoverRefusal takes any other answer to a failover's Attach frame than Attached. denied may be nil. It requires the mutex.
func (c *connection) recordFailoverRefusal(denied *ovgatev1.Denied) {
	conn := c.session
	if c.attach.GetFailover() == nil || conn.failover.attempt == nil {
		return
	}
	attempt := conn.failover.attempt
	if denied.GetFailoverError() != "" {
		attempt.lastError, attempt.hasFailed = fmt.Errorf("gateway %s: %s", c.peer.name, denied.FailoverError), denied.IsFinal
	}
	attempt.retryDelay = min(max(2*attempt.retryDelay, failoverRetryDelay), maxFailoverRetryDelay)
	conn.reattachment.retryAt = readClock() + attempt.retryDelay/2 + rand.N(attempt.retryDelay/2)
}

// explainFailover returns the end of the message for a lost session, which is empty unless it asked for failover.
func (conn *Conn) explainFailover() string {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	switch state := conn.failover; {
	case state == nil || !conn.isOpened:
		return ""
	case state.ticket == nil:
		return "; it had sent no failover ticket"
	case state.attempt == nil:
		return ""
	case state.attempt.lastError == nil:
		return fmt.Sprintf("; no other gateway took over within %v", model.FailoverTimeout)
	default:
		return fmt.Sprintf("; failover failed: %v", state.attempt.lastError)
	}
}

// leaveLostHolder gives up the connection to a holder that is dead and still reaches the client, if the session can then fail over.
func (conn *Conn) leaveLostHolder(incarnation uint64) (hasLeft bool) {
	conn.mutex.Lock()
	c, mayFailOver := conn.current, conn.mayFailOver()
	isAttached := c.isAttached() && conn.holder.Load().incarnation == incarnation
	if mayFailOver && isAttached {
		c.markLost()
	}
	conn.mutex.Unlock()
	if mayFailOver && isAttached {
		conn.monitor.leaveSubscription(conn)
		c.startWatch(causeReset)
	}
	return mayFailOver
}

// leaveEndingGateway takes a Reset frame with gateway_lost, also as the answer to an Attach frame. An
// incarnation that ends leaves the guest of a session with failover open, so that session continues.
func (c *connection) leaveEndingGateway() (hasLeft bool) {
	conn := c.session
	conn.mutex.Lock()
	mayFailOver := conn.mayFailOver()
	conn.mutex.Unlock()
	if mayFailOver {
		// The receiving goroutine then finds the connection reset.
		c.transport.Close()
	}
	return mayFailOver
}
