package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// maxAbortBackoff separates the attempts to tell an unreachable gateway of an abort.
const maxAbortBackoff = 30 * time.Second

// confirmAbort follows the End frame of an aborted session. Only the gateway's result confirms that frame, since anyone
// can end the connection. A gateway that has missed it would hold the guest's connection until its client timeout.
func (c *connection) confirmAbort(isSent bool) {
	conn := c.session
	delay := silenceThreshold
	if !isSent {
		delay = 0
	}
	time.AfterFunc(delay, func() {
		conn.mutex.Lock()
		isConfirmed := c.hasResult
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
	search := &searcher{monitor: conn.monitor, budget: conn.monitor.getBudget(conn.holder.Load().incarnation), firstSeedCount: seedCount}
	for backoff := time.Second; ctx.Err() == nil; backoff = min(2*backoff, maxAbortBackoff) {
		holder := conn.holder.Load()
		isDelivered, isAbsent := conn.attemptAbort(ctx, holder)
		if isDelivered {
			return
		}
		if conn.holder.Load() != holder {
			backoff /= 2
			continue
		}
		var found atomic.Pointer[ovgatev1.GatewayAddress]
		seeds, _ := conn.listSeeds()
		denied := search.runRound(ctx, frame.SessionQuery{Holder: model.IncarnationID(holder.incarnation)}, seeds, []uint64{conn.id}, func(_ int, gateway *ovgatev1.GatewayAddress) { found.Store(gateway) })
		if gateway := found.Load(); gateway != nil {
			isDelivered, _ = conn.attemptAbort(ctx, newCandidate(gateway))
		}
		if isDelivered || (isAbsent && denied[0]) {
			return
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-ctx.Done():
		}
	}
}

// attemptAbort sends End to gateway. isAbsent reports that its endpoint refuses the connection or denies the session.
// After a Redirect frame, the session has the successor as its holder.
func (conn *Conn) attemptAbort(ctx context.Context, gateway *holder) (isDelivered, isAbsent bool) {
	c, err := conn.connectHolder(ctx, gateway, nil)
	if err != nil {
		return false, isRefused(err)
	}
	defer c.transport.Close()
	if c.sendAttach() != nil {
		return false, false
	}
	c.sendEnd()
	c.setReadDeadline(readClock() + attemptTimeout)
	answer, err := frame.ReadControl(c.tls, frame.TypeAttached, frame.TypeReset, frame.TypeSuspected, frame.TypeRedirect, frame.TypeDenied)
	switch {
	case err != nil:
		return false, false
	case answer.Type == frame.TypeRedirect:
		if successor, err := decodeRedirect(answer.Payload); err == nil && successor.term > conn.holder.Load().term {
			conn.holder.Store(successor)
		}
		return false, true
	}
	return answer.Type != frame.TypeDenied, true
}
