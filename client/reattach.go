package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A session replaces its connection in these steps (journal/reattachment.md):
//
//  1. The connection ends, stays silent, or the machine's route changes. The monitor then polls the gateway.
//  2. The gateway answers. The session opens a new connection, and drops it if the previous one recovers meanwhile.
//  3. It takes no further frame from the previous connection, and states its offsets in an Attach frame.
//  4. The gateway answers with its own. The session closes the previous connection, and sends what the gateway lacks.
//
// A new connection that ends or stays silent returns to step 1, so no step has a retry limit.
// A Redirect frame (redirect.go) or the result of a search (search.go) starts at step 2, with another gateway.
const (
	// maxReattachBackoff limits the handshakes with a gateway that answers queries, but fails or refuses them.
	maxReattachBackoff = 4 * time.Second
)

var (
	errRecovered = errors.New("the previous connection has recovered")
	errUnproven  = errors.New("the gateway did not prove that it holds the session")
	errDeferred  = errors.New("the gateway waits for the end of the session's transfer")
)

// reattachment is guarded by the session's mutex.
type reattachment struct {
	// previous is nil, or the last attached connection while a later one attaches. Its RST would start the gateway's short timeout.
	previous *connection
	// unanswered stay open for as long as previous.
	unanswered unansweredConnections
	// cancel is nil unless an attempt runs. targetIncarnation is that of its gateway, or 0 if that is unknown.
	cancel            context.CancelFunc
	targetIncarnation uint64
	counter           uint64
	retryAt, backoff  time.Duration
	// startedAt is 0, or the time of the last input before the session gave up its last attached connection.
	startedAt time.Duration
	// preparation may be nil.
	preparation *preparation
}

// deferReplacement gives a silent connection the time to deliver a late answer. An unanswered Attach frame counts as a failed attempt.
// It requires the mutex.
func (conn *Conn) deferReplacement(now, timeout time.Duration, isAttaching bool) {
	if isAttaching {
		timeout += conn.increaseBackoff()
	}
	conn.reattachment.retryAt = max(conn.reattachment.retryAt, now+timeout)
}

// increaseBackoff returns the next delay. It requires the mutex.
func (conn *Conn) increaseBackoff() time.Duration {
	state := &conn.reattachment
	state.backoff = min(max(2*state.backoff, minBackoff), maxReattachBackoff)
	return conn.monitor.options.getJitter(state.backoff)
}

// needsReplacement requires the mutex.
func (c *connection) needsReplacement() bool {
	return c.isSilent && c.session.current == c && !c.session.isEnding
}

// mayStartAttempt reports whether no attempt runs, and the backoff of the last one has ended by deadline.
func (conn *Conn) mayStartAttempt(deadline time.Duration) bool {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return conn.reattachment.cancel == nil && conn.reattachment.retryAt <= deadline
}

// startReattachment starts an attempt to replace c with a connection to gateway, unless one runs or is not due.
func (c *connection) startReattachment(gateway *holder) {
	conn := c.session
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	state := &conn.reattachment
	if !c.needsReplacement() || state.cancel != nil || readClock() < state.retryAt {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	state.cancel, state.targetIncarnation = cancel, gateway.incarnation
	origin := conn.holder.Load()
	go func() {
		defer cancel()
		if delay, isOverloaded := conn.finishAttempt(c.replaceConnection(ctx, gateway)); isOverloaded && !gateway.isFailover {
			// The gateway spaces its delays by the time of a handshake. A wait for the next poll would gather the retries again.
			time.AfterFunc(delay, func() {
				if conn.holder.Load() == origin {
					c.startReattachment(gateway)
				}
			})
		}
		// A Redirect frame cannot start an attempt while this one runs.
		if successor := conn.holder.Load(); successor != origin && successor.isUnconfirmed {
			conn.getConnection().startReattachment(successor)
		}
	}()
}

// finishAttempt returns the time until the next attempt, and whether the gateway has refused this one with a retry delay.
func (conn *Conn) finishAttempt(err error) (delay time.Duration, isOverloaded bool) {
	conn.mutex.Lock()
	state, now := &conn.reattachment, readClock()
	state.cancel = nil
	if err == nil || errors.Is(err, errRecovered) || errors.Is(err, context.Canceled) {
		conn.mutex.Unlock()
		return 0, false
	}
	retryAfter, isOverloaded := admission.ParseRefusal(err)
	delay = max(retryAfter, conn.increaseBackoff())
	state.retryAt = now + delay
	conn.mutex.Unlock()
	conn.warnIfOverdue(err)
	return delay, isOverloaded
}

// warnIfOverdue logs why the session has no connection, as a warning after warningDelay.
func (conn *Conn) warnIfOverdue(err error) {
	conn.mutex.Lock()
	isOverdue := readClock()-cmp.Or(conn.reattachment.startedAt, conn.heardAt) >= warningDelay
	conn.mutex.Unlock()
	log := conn.monitor.options.Logger.Debug
	if isOverdue && conn.monitor.takeReattachWarning() {
		log = conn.monitor.options.Logger.Warn
	}
	log("cannot reconnect to the gateway; retrying", "session", conn.info.SessionID, "gateway", conn.getGatewayName(), "error", err)
}

// replaceConnection runs steps 2 and 3.
func (c *connection) replaceConnection(ctx context.Context, gateway *holder) error {
	conn := c.session
	next, err := conn.takeConnection(ctx, gateway, func(context.Context) error {
		conn.mutex.Lock()
		defer conn.mutex.Unlock()
		if !c.needsReplacement() {
			return errRecovered
		}
		return nil
	})
	if err != nil {
		return err
	}
	conn.mutex.Lock()
	if !c.needsReplacement() {
		conn.mutex.Unlock()
		next.transport.Close()
		return errRecovered
	}
	conn.reattachment.unanswered.addIfUnanswered(c)
	c.markLost()
	conn.reattachment.startedAt = cmp.Or(conn.reattachment.startedAt, conn.heardAt)
	conn.mutex.Unlock()
	conn.monitor.leaveSubscription(conn)
	if err = next.sendAttach(); err != nil {
		next.transport.Close()
		return err
	}

	conn.mutex.Lock()
	obsolete := c
	switch state := &conn.reattachment; {
	case conn.isEnding:
		obsolete = next
	case state.previous == nil:
		state.previous, obsolete = c, nil
	case slices.Contains(state.unanswered, c):
		obsolete = nil
	}
	if obsolete != next {
		conn.current, conn.heartbeatSource = next, heartbeatsInFrames
		go next.receiveFrames()
	}
	conn.mutex.Unlock()
	if obsolete != nil {
		obsolete.transport.Close()
	}
	return nil
}

// connectHolder returns a connection to gateway that has completed its TLS handshake.
func (conn *Conn) connectHolder(ctx context.Context, gateway *holder, waitForHandshakeTurn turnFunction) (*connection, error) {
	client := conn.client
	client.dials.attemptCount.Add(1)
	defer client.dials.attemptCount.Add(-1)
	client.dials.waitForTurn(ctx, &dialState{})
	// Late answers extend the attempt, since the next one would be as slow.
	extension, dialedAt := min(conn.monitor.getEndpointTimeout(gateway.endpoint), 2*maxLatency), readClock()
	socket, gateway, err := conn.dialHolder(ctx, gateway, extension, waitForHandshakeTurn)
	if err != nil {
		return nil, err
	}
	config := client.newGatewayTLS(gatewayPlan{}, gateway.incarnation, nil)
	if gateway.incarnation != 0 { // Otherwise it may be the fallback ticket's own gateway.
		conn.fallback.renewSession(config, gateway.incarnation)
	}
	config.ServerName = admission.FormatServerName(conn.admissionHint, frame.FormatAttachName(config.ServerName))
	var c *connection
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if err = conn.verifyHolder(ctx, gateway, state); err == nil && gateway.name == "" {
			c.mayBeRemoved, err = conn.verifyNotRemoved(ctx, state, gateway.isFailover)
		}
		return err
	}
	c = newConnection(conn, socket, config, stateAttaching)
	// The attempts of many clients lengthen a queue while they run. A dial beyond its timeout is that of a stopped process.
	extension = max(extension, 2*min(readClock()-dialedAt, attemptTimeout+extension))
	if err = c.runHandshake(ctx, extension); err != nil {
		return nil, err
	}
	c.peer = &holder{name: c.getPeerName(), incarnation: gateway.incarnation, endpoint: gateway.endpoint, term: gateway.term, isFailover: gateway.isFailover, lostHolder: gateway.lostHolder}
	return c, nil
}

// verifyHolder accepts only a gateway with the expected name, if that is known. Its certificate may be from a CA that is newer than the session.
func (conn *Conn) verifyHolder(ctx context.Context, expected *holder, state tls.ConnectionState) error {
	verify := func(verifier *pki.Verifier) error {
		return verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY).VerifyConnection(state)
	}
	err := verify(conn.client.verifier)
	if rotation := conn.monitor.getRotationAuthorities(); err != nil && rotation != nil {
		err = verify(rotation.verifier)
	}
	if err != nil {
		if successor := conn.client.decodeStapledSuccessor(state); successor != nil {
			err = verify(successor)
		}
	}
	if err != nil {
		if successor := conn.client.fetchSuccessor(ctx); successor != nil {
			err = verify(successor)
		}
	}
	if err != nil {
		return err
	}
	if name := pki.GetIdentity(state.PeerCertificates[0]).Name; expected.name != "" && name != expected.name {
		return fmt.Errorf("the certificate names gateway %q, expected %q", name, expected.name)
	}
	return nil
}

// sendAttach requires that the session takes no frame from any earlier connection.
func (c *connection) sendAttach() error {
	conn := c.session
	conn.mutex.Lock()
	conn.reattachment.counter++
	attach := &ovgatev1.Attach{SessionId: conn.id, Counter: conn.reattachment.counter, Download: conn.download.State(), Failover: conn.describeFailover(c.peer)}
	if attach.Failover != nil {
		conn.removals.addKeyHolder(c.peer.name) // The ticket has the key.
	}
	attach.KeepsConnection = conn.reattachment.unanswered.hasCapacity()
	c.attach, c.statedLimit = attach, conn.download.CreditLimit()
	conn.mutex.Unlock()
	if err := frame.SignAttach(attach, c.tls.ConnectionState(), conn.attachKey); err != nil {
		return err
	}
	encoded, err := frame.AppendMessage(nil, frame.TypeAttach, attach)
	if err != nil {
		return err
	}
	return c.sendFirstFrame(encoded)
}

// handleAttached runs step 4, and returns its first frames. It requires the mutex.
func (c *connection) handleAttached(payload []byte) ([]byte, error) {
	conn := c.session
	var attached ovgatev1.Attached
	if err := proto.Unmarshal(payload, &attached); err != nil {
		return nil, err
	}
	publicKey := (*[ed25519.PublicKeySize]byte)(conn.attachKey.Public().(ed25519.PublicKey))
	if !hmac.Equal(attached.Proof, frame.ComputeAttachedProof(c.attach, publicKey)) {
		return nil, errUnproven
	}
	if err := conn.upload.Rewind(attached.Upload); err != nil {
		return nil, err
	}
	if credit, size := conn.upload.Credit(), conn.upload.UnsentSize(); credit < size {
		return nil, fmt.Errorf("it states a credit of %d bytes, expected at least %d", credit, size)
	}
	state := &conn.reattachment
	go c.replayStream(state.previous)
	state.unanswered.closeConnections()
	c.state, c.attach, conn.gatewayTimeoutMillis = stateReplaying, nil, attached.ClientTimeoutMs
	state.previous, state.backoff, state.retryAt, state.startedAt = nil, 0, 0, 0
	conn.monitor.clearBrokerBackoff() // The network has returned.
	if conn.failover != nil {
		conn.failover.attempt = nil
	}
	conn.removals.addKeyHolder(conn.getGatewayName())
	conn.holder.Store(&holder{name: c.peer.name, incarnation: attached.Incarnation, endpoint: c.peer.endpoint, term: max(c.peer.term, conn.holder.Load().term)})
	if onReattach := conn.monitor.options.OnReattach; onReattach != nil {
		go onReattach(conn)
	}
	// This Ack also tells the gateway that the client has adopted the connection.
	c.ackedOffset = conn.download.Offset()
	reply := frame.AppendOffset(nil, frame.TypeAck, c.ackedOffset)
	if increment := conn.download.CreditLimit() - c.statedLimit; increment > 0 {
		reply = frame.AppendCredit(reply, int(increment))
	}
	return reply, nil
}

// replayStream sends the bytes and the end of the stream that the gateway lacks, and then leaves the connection to Write.
func (c *connection) replayStream(previous *connection) {
	conn := c.session
	previous.transport.Close()
	conn.monitor.options.Logger.Debug("session reattached", "session", conn.info.SessionID, "gateway", conn.getGatewayName())
	buffer := copyPool.Get().(*[2 * maxBatchSize]byte)
	defer copyPool.Put(buffer)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	for hasSentClose := false; c.state == stateReplaying && !conn.isEnding; {
		if c.flusher != flusherNone {
			conn.writable.Wait()
			continue
		}
		var frames []byte
		data := buffer[:copy(buffer[:maxBatchSize], conn.upload.PeekNext())]
		switch {
		case len(data) > 0:
			conn.upload.MarkSent(len(data))
		case conn.isWriteClosed && conn.upload.TakeFin():
			frames = frame.AppendOffset(nil, frame.TypeFin, conn.upload.SentOffset())
		case conn.isCloseDue && !hasSentClose:
			frames, hasSentClose = frame.AppendHeader(nil, frame.TypeClose, 0), true
		default:
			c.state = stateReady
			conn.writable.Broadcast()
			return
		}
		c.setFlusher(flusherBackground)
		conn.mutex.Unlock()
		c.queueData(nil, data)
		c.queueFrames(frames)
		c.flushRecords()
		conn.mutex.Lock()
	}
}
