package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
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
const (
	// maxReattachBackoff limits the handshakes with a gateway that answers queries, but fails or refuses them.
	maxReattachBackoff = 4 * time.Second
	// maxAbortBackoff separates the attempts to tell an unreachable gateway of an abort.
	maxAbortBackoff = 30 * time.Second
)

var errRecovered = errors.New("the previous connection has recovered")

// reattachment is guarded by the session's mutex.
type reattachment struct {
	// previous is nil, or the last attached connection while a later one attaches. Its RST would start the gateway's short timeout.
	previous *connection
	// cancel is nil unless an attempt runs.
	cancel           context.CancelFunc
	counter          uint64
	retryAt, backoff time.Duration
}

// needsReplacement requires the mutex.
func (c *connection) needsReplacement() bool {
	return c.isSilent && c.session.current == c && !c.session.isEnding
}

// startReattachment starts an attempt to replace c, unless one runs or is not due.
func (c *connection) startReattachment() {
	conn := c.session
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	state := &conn.reattachment
	if !c.needsReplacement() || state.cancel != nil || readClock() < state.retryAt {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	state.cancel = cancel
	go func() {
		defer cancel()
		conn.finishAttempt(c.replaceConnection(ctx))
	}()
}

func (conn *Conn) finishAttempt(err error) {
	conn.mutex.Lock()
	state, now := &conn.reattachment, readClock()
	state.cancel = nil
	if err == nil || errors.Is(err, errRecovered) || errors.Is(err, context.Canceled) {
		conn.mutex.Unlock()
		return
	}
	retryAfter, _ := admission.ParseRefusal(err)
	state.backoff = min(max(2*state.backoff, minBackoff), maxReattachBackoff)
	state.retryAt = now + max(retryAfter, rand.N(state.backoff))
	isOverdue := now-conn.heardAt >= warningDelay
	conn.mutex.Unlock()
	log := conn.monitor.options.Logger.Debug
	if isOverdue && conn.monitor.takeReattachWarning(conn.info.Incarnation) {
		log = conn.monitor.options.Logger.Warn
	}
	log("cannot reconnect to the gateway; retrying", "session", conn.info.SessionID, "gateway", conn.info.Gateway, "error", err)
}

// replaceConnection runs steps 2 and 3.
func (c *connection) replaceConnection(ctx context.Context) error {
	conn := c.session
	next, err := conn.connectHolder(ctx, func(context.Context) error {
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
	c.markLost()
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

// connectHolder returns a connection to the session's gateway that has completed its TLS handshake.
func (conn *Conn) connectHolder(ctx context.Context, waitForHandshakeTurn turnFunction) (*connection, error) {
	client := conn.client
	client.dials.attemptCount.Add(1)
	defer client.dials.attemptCount.Add(-1)
	client.dials.waitForTurn(ctx, &dialState{})
	socket, err := client.options.dialServer(ctx, conn.info.GatewayEndpoint, waitForHandshakeTurn)
	if err != nil {
		return nil, err
	}
	config := client.newGatewayTLS(gatewayPlan{}, conn.info.Incarnation, nil)
	config.ServerName = admission.FormatServerName(conn.admissionHint, frame.FormatAttachName(config.ServerName))
	config.VerifyConnection = func(state tls.ConnectionState) error { return conn.verifyHolder(ctx, state) }
	c := newConnection(conn, socket, config, stateAttaching)
	return c, c.runHandshake(ctx)
}

// verifyHolder accepts only the session's gateway. Its certificate may be from a CA that is newer than the session.
func (conn *Conn) verifyHolder(ctx context.Context, state tls.ConnectionState) error {
	verify := func(verifier *pki.Verifier) error {
		return verifier.NewClientTLS(ovgatev1.Role_ROLE_GATEWAY).VerifyConnection(state)
	}
	err := verify(conn.client.verifier)
	if rotation := conn.monitor.getRotationAuthorities(); err != nil && rotation != nil {
		err = verify(rotation.verifier)
	}
	if err != nil {
		if successor := conn.client.fetchSuccessor(ctx); successor != nil {
			err = verify(successor)
		}
	}
	if err != nil {
		return err
	}
	if name := pki.GetIdentity(state.PeerCertificates[0]).Name; name != conn.holderName {
		return fmt.Errorf("the certificate names gateway %q, expected %q", name, conn.holderName)
	}
	return nil
}

// sendAttach requires that the session takes no frame from any earlier connection.
func (c *connection) sendAttach() error {
	conn := c.session
	conn.mutex.Lock()
	conn.reattachment.counter++
	attach := &ovgatev1.Attach{SessionId: conn.id, Counter: conn.reattachment.counter, Download: conn.download.State()}
	c.statedLimit = conn.download.CreditLimit()
	conn.mutex.Unlock()
	if err := frame.SignAttach(attach, c.tls.ConnectionState(), conn.client.getAttachKey()); err != nil {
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
	if err := conn.upload.Rewind(attached.Upload); err != nil {
		return nil, err
	}
	if credit, size := conn.upload.Credit(), conn.upload.UnsentSize(); credit < size {
		return nil, fmt.Errorf("it states a credit of %d bytes, expected at least %d", credit, size)
	}
	state := &conn.reattachment
	go c.replayStream(state.previous)
	c.state = stateReplaying
	state.previous, state.backoff = nil, 0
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
	conn.monitor.options.Logger.Debug("session reattached", "session", conn.info.SessionID, "gateway", conn.info.Gateway)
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

// confirmAbort follows the End frame of an aborted session. A gateway that has not closed the connection after
// silenceThreshold has probably missed that frame, and would hold the guest's connection until its client timeout.
func (c *connection) confirmAbort(isSent bool) {
	conn := c.session
	delay := silenceThreshold
	if !isSent {
		delay = 0
	}
	time.AfterFunc(delay, func() {
		conn.mutex.Lock()
		isConfirmed := isSent && c.hasReceiverEnded
		conn.mutex.Unlock()
		if c.transport.Close(); !isConfirmed {
			conn.deliverAbort()
		}
	})
}

// deliverAbort attaches a connection only to send End. It gives up at the client timeout, or when the Client is closed.
func (conn *Conn) deliverAbort() {
	ctx, cancel := context.WithTimeout(conn.client.lifetime, conn.monitor.options.ClientTimeout)
	defer cancel()
	for backoff := time.Second; ctx.Err() == nil; backoff = min(2*backoff, maxAbortBackoff) {
		c, err := conn.connectHolder(ctx, nil)
		if err == nil {
			err = c.exchangeAbort()
		}
		if err == nil || isRefused(err) {
			return
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
		}
	}
}

func (c *connection) exchangeAbort() error {
	defer c.transport.Close()
	if err := c.sendAttach(); err != nil {
		return err
	}
	c.sendEnd()
	c.setReadDeadline(readClock() + attemptTimeout)
	_, err := frame.ReadControl(c.tls, frame.TypeAttached, frame.TypeReset, frame.TypeSuspected)
	return err
}
