package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

const (
	// standbyCount serves consecutive sessions: one takes at least two round trips, and a replacement three.
	standbyCount = 2
	// standbyOpenMargin, plus twice the handshake's duration, limits the wait for the guest on a standby
	// connection, whose gateway or network may have failed since its last heartbeat.
	standbyOpenMargin = time.Second
)

var (
	errNoStandbyTicket = errors.New("the broker or the gateway does not support standby connections")
	errStandbyUnused   = errors.New("no session has used it")
)

// standby is a connection that has completed its TLS handshake, with the ticket that it has not presented.
type standby struct {
	conn        *Conn
	tickets     *ovgatev1.IssueTicketsResponse
	openTimeout time.Duration
}

// standbyPool has one goroutine for each standby connection and its replacements.
type standbyPool struct {
	mutex  sync.Mutex
	groups map[string]*standbyGroup // by ticket key
}

type standbyGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// ready is unbuffered and never closed.
	ready chan *standby
	// memberCount is the number of goroutines. The pool's mutex guards it.
	memberCount int
}

// PrepareSessions connects to gateways in the background, so that the next two calls of Dial for
// target take one round trip each. Dial replaces the connection that it uses. The guest sees nothing
// until then. A connection that has failed or has been unused for 15 minutes is replaced only by
// another call. Close ends them all.
func (client *Client) PrepareSessions(target Target) {
	pool, key := client.standbys, client.computeTicketKey(target)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	group := pool.groups[key]
	if group == nil {
		group = &standbyGroup{ready: make(chan *standby)}
		group.ctx, group.cancel = context.WithCancel(context.Background())
		pool.groups[key] = group
	}
	for ; group.memberCount < standbyCount; group.memberCount++ {
		group.running.Go(func() {
			defer pool.removeMember(key, group)
			var err error
			for err == nil {
				err = client.offerStandby(group.ctx, target, group.ready)
			}
			client.options.Logger.Debug("standby connection ended", "target", target.Name, "reason", err)
		})
	}
}

func (pool *standbyPool) removeMember(key string, group *standbyGroup) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	group.memberCount--
	if group.memberCount == 0 && pool.groups[key] == group {
		group.cancel()
		delete(pool.groups, key)
	}
}

// takeStandby returns nil if no connection is ready.
func (pool *standbyPool) takeStandby(key string) *standby {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if group := pool.groups[key]; group != nil {
		select {
		case ready := <-group.ready:
			return ready
		default:
		}
	}
	return nil
}

func (pool *standbyPool) closeConnections() {
	pool.mutex.Lock()
	groups := pool.groups
	pool.groups = map[string]*standbyGroup{}
	pool.mutex.Unlock()
	for _, group := range groups {
		group.cancel()
		group.running.Wait()
	}
}

// offerStandby establishes one connection, and returns nil once a receiver of ready has taken it.
func (client *Client) offerStandby(ctx context.Context, target Target, ready chan<- *standby) error {
	tickets, _, failure := client.requestTickets(ctx, target, true)
	if failure != nil {
		return failure
	}
	if tickets.Standby == nil {
		return errNoStandbyTicket
	}
	start := readClock()
	conn, err := client.connectGateway(ctx, tickets.Standby, gatewayPlan{target: target, tickets: tickets}, nil)
	if err != nil {
		return err
	}
	offered := &standby{conn: conn, tickets: tickets, openTimeout: standbyOpenMargin + 2*(readClock()-start)}
	for count := 0; err == nil && count < frame.MaxStandbyHeartbeatCount; count++ {
		if err = conn.sendStandbyHeartbeat(ctx, count > 0); err != nil {
			break
		}
		select {
		case ready <- offered:
			return nil
		case <-time.After(frame.StandbyInterval):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	conn.Abort()
	return cmp.Or(err, errStandbyUnused)
}

func (conn *Conn) sendStandbyHeartbeat(ctx context.Context, hasAnswer bool) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, conn.Abort)()
	if _, err := conn.current.tls.Write(frame.AppendHeader(nil, frame.TypeHeartbeat, 0)); err != nil {
		return err
	}
	if !hasAnswer {
		return conn.current.transport.flushWrites()
	}
	_, err := frame.ReadControl(conn.current.tls, frame.TypeHeartbeat)
	return err
}

func (client *Client) openStandby(ctx context.Context, ready *standby, state *dialState) (*Conn, *Error) {
	if err := client.verifier.CheckRevocation(ready.conn.current.tls.ConnectionState().PeerCertificates[0]); err != nil {
		ready.conn.Abort()
		return nil, &Error{Code: CodeIngressUnavailable, Step: StepGateway, Message: err.Error()}
	}
	reserved := max(resultTimeout-ready.openTimeout, 0)
	// Nothing reads an idle connection, so its gateway may have ended. With early data, that failure would be final.
	peek := state.peek
	state.attemptDeadline, state.peek = state.attemptDeadline-reserved, nil
	failure := client.presentTicket(ctx, ready.conn, ready.tickets.Standby.Ticket, ready.tickets.Witnesses, state)
	state.attemptDeadline, state.peek = state.attemptDeadline+reserved, peek
	return ready.conn, failure
}
