package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/net/admission"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	// preparationLifetime ends before the successor's timeout for a connection without a session.
	preparationLifetime = 4 * time.Second
	// unreadyDelay lets an Unready frame arrive before the holder takes the client for offline, and moves the session.
	unreadyDelay = 500 * time.Millisecond
)

// holder is a gateway that has a session, or may have it. It is immutable.
type holder struct {
	// name is that of the certificate. It is empty for a gateway that only a search has named.
	name        string
	incarnation uint64
	endpoint    string
	// term is 0, or the highest that a Redirect frame has stated.
	term uint32
	// isUnconfirmed is set for a successor that has not attached the session.
	isUnconfirmed bool
	// isFailover is set for a gateway that is asked to recover the session. lostHolder is 0, or the incarnation whose verdict it awaits.
	isFailover bool
	lostHolder uint64
}

func decodeRedirect(payload []byte) (*holder, error) {
	var redirect ovgatev1.Redirect
	if err := proto.Unmarshal(payload, &redirect); err != nil {
		return nil, err
	}
	if _, _, err := net.SplitHostPort(redirect.Endpoint); err != nil || redirect.Gateway == "" || redirect.Incarnation == 0 {
		return nil, fmt.Errorf("it names the successor %q with incarnation %d at %q, expected a name, an incarnation and HOST:PORT", redirect.Gateway, redirect.Incarnation, redirect.Endpoint)
	}
	return &holder{name: redirect.Gateway, incarnation: redirect.Incarnation, endpoint: redirect.Endpoint, term: redirect.Term, isUnconfirmed: true}, nil
}

// preparation is a connection to a session's successor that is opened while the holder still relays.
type preparation struct {
	incarnation uint64
	cancel      context.CancelFunc
	// expiry calls cancel, unless the session waits for the result by then.
	expiry *time.Timer
	// isTaken is closed when the session waits for result, which receives one value. That is nil after a failure.
	isTaken chan struct{}
	result  chan *connection
}

// handlePrepare starts to connect to the successor, and answers Ready once that has succeeded. Until then, Unready keeps the session where it is.
func (c *connection) handlePrepare(payload []byte) error {
	conn := c.session
	sendUnready := func() { c.queueFrames(frame.AppendHeader(nil, frame.TypeUnready, 0)) }
	successor, err := decodeRedirect(payload)
	if err != nil {
		conn.monitor.options.Logger.Debug("cannot use the gateway's Prepare frame", "session", conn.info.SessionID, "error", err)
		sendUnready()
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	prepared := &preparation{
		incarnation: successor.incarnation, cancel: cancel, expiry: time.AfterFunc(preparationLifetime, cancel),
		isTaken: make(chan struct{}), result: make(chan *connection),
	}
	conn.mutex.Lock()
	previous := conn.reattachment.preparation
	conn.reattachment.preparation = prepared
	conn.mutex.Unlock()
	previous.discard()
	go func() {
		defer close(prepared.result)
		defer cancel()
		unready := time.AfterFunc(unreadyDelay, sendUnready)
		next := prepared.connectSuccessor(ctx, conn, successor)
		if next == nil {
			return
		}
		unready.Stop()
		conn.queueControl(frame.AppendReady(nil, model.IncarnationID(successor.incarnation)))
		select {
		case prepared.result <- next:
		case <-ctx.Done():
			next.transport.Close()
		}
	}()
	return nil
}

// connectSuccessor repeats the handshakes that an overloaded successor refuses, until the session waits for the result.
func (prepared *preparation) connectSuccessor(ctx context.Context, conn *Conn, successor *holder) *connection {
	for {
		next, err := conn.connectHolder(ctx, successor, nil)
		retryAfter, isOverloaded := admission.ParseRefusal(err)
		if err != nil {
			conn.monitor.options.Logger.Debug("cannot connect to the gateway's successor", "session", conn.info.SessionID, "successor", successor.name, "error", err)
		}
		if !isOverloaded {
			return next
		}
		select {
		case <-time.After(retryAfter + rand.N(minBackoff)):
		case <-prepared.isTaken:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// discard does nothing for nil.
func (prepared *preparation) discard() {
	if prepared != nil {
		prepared.cancel()
	}
}

func (conn *Conn) takePreparation() *preparation {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	prepared := conn.reattachment.preparation
	conn.reattachment.preparation = nil
	return prepared
}

// takeConnection is connectHolder, but prefers a prepared connection.
func (conn *Conn) takeConnection(ctx context.Context, gateway *holder, waitForHandshakeTurn turnFunction) (*connection, error) {
	prepared := conn.takePreparation()
	defer prepared.discard()
	if prepared != nil && prepared.incarnation == gateway.incarnation {
		prepared.expiry.Stop()
		close(prepared.isTaken)
		select {
		case next := <-prepared.result:
			if next != nil {
				return next, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return conn.connectHolder(ctx, gateway, waitForHandshakeTurn)
}

// handleRedirect makes the successor the session's holder. From then on, only its verdict concerns the session.
func (c *connection) handleRedirect(payload []byte) error {
	successor, err := decodeRedirect(payload)
	conn := c.session
	conn.mutex.Lock()
	if !conn.canReattach {
		conn.mutex.Unlock()
		return errors.New("it redirected a session that cannot reattach")
	}
	if c.state == stateLost {
		conn.mutex.Unlock()
		return nil // The answer to the next Attach frame is more recent.
	}
	if err != nil && c.state != stateAttaching {
		conn.mutex.Unlock()
		// The receiving goroutine then finds the connection reset, and the session asks again.
		c.transport.Close()
		return nil
	}
	if err != nil || successor.term <= conn.holder.Load().term || c.mayBeRemoved && c.state == stateAttaching {
		// The gateway cannot name the holder, or is not trusted to. Or the transfer to it was abandoned, and its tombstone is from an earlier one.
		c.recordFailoverRefusal(nil)
		conn.mutex.Unlock()
		return c.abandonAttach(c.getPeerIncarnation())
	}
	conn.removals.addKeyHolder(conn.getGatewayName())
	conn.holder.Store(successor)
	c.markLost()
	conn.mutex.Unlock()
	conn.monitor.leaveSubscription(conn)
	c.startWatch(causeRedirect)
	c.startReattachment(successor)
	return nil
}

func (c *connection) getPeerIncarnation() uint64 {
	if c.peer == nil {
		return 0
	}
	return c.peer.incarnation
}

func (c *connection) handleDenied(payload []byte) error {
	var denied ovgatev1.Denied
	if err := proto.Unmarshal(payload, &denied); err != nil {
		return err
	}
	c.session.mutex.Lock()
	c.recordFailoverRefusal(&denied)
	c.session.mutex.Unlock()
	return c.abandonAttach(denied.Incarnation)
}

// abandonAttach closes a connection to an incarnation that does not have the session. Unless that is the
// holder, this says nothing about the session.
func (c *connection) abandonAttach(incarnation uint64) error {
	conn := c.session
	conn.mutex.Lock()
	isAttaching := c.state == stateAttaching
	if isAttaching {
		c.markLost()
	}
	conn.mutex.Unlock()
	if !isAttaching {
		return errors.New("it disowned an attached session")
	}
	if incarnation == conn.holder.Load().incarnation {
		c.startWatch(causeDenial)
	}
	c.transport.Close()
	return nil
}
