package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/frame"
)

// A gateway that has missed a session's End frame would keep the session until its client timeout. So the
// client repeats that frame on new connections until a gateway confirms it (journal/end-confirmation.md).
const (
	// maxAbortBackoff separates the attempts to deliver End to an unreachable gateway.
	maxAbortBackoff = 30 * time.Second
	// maxEndAttemptCount limits the concurrent attempts for one endpoint, whose handshakes compete with those of open sessions.
	maxEndAttemptCount = 8
	// resultConfirmationTimeout limits the wait of Client.Close. It covers the wait on the session's connection, and one attempt.
	resultConfirmationTimeout = 2 * silenceThreshold
)

// endConfirmation holds the gateway's answers to End on one connection. The session's mutex guards it.
type endConfirmation struct {
	hasResult, hasRequest, hasAck bool
	// changed is nil until the session ends. It gets a value at the confirmation, and when the connection ends.
	changed chan struct{}
}

func (confirmation *endConfirmation) recordFrame(frameType frame.Type) {
	switch frameType {
	case frame.TypeReset, frame.TypeEnd:
		confirmation.hasResult = true
	case frame.TypeEndRequest:
		confirmation.hasRequest = true
	case frame.TypeEndAck:
		confirmation.hasAck = true
	}
	if confirmation.isComplete() {
		confirmation.notifyWaiter()
	}
}

// isComplete takes no end of the connection for a confirmation, since any middlebox can cause that.
func (confirmation *endConfirmation) isComplete() bool {
	return confirmation.hasAck || confirmation.hasResult && !confirmation.hasRequest
}

func (confirmation *endConfirmation) notifyWaiter() {
	select {
	case confirmation.changed <- struct{}{}:
	default:
	}
}

// endDeliveries is shared by the sessions of a Client. Its zero value is ready for use.
type endDeliveries struct {
	mutex sync.Mutex
	// semaphores has one element for each running attempt, by the endpoint of the session's holder.
	semaphores map[string]chan struct{}
	// results has a channel for each result whose End frame is unconfirmed. That is closed when the delivery ends.
	results map[chan struct{}]bool
}

func (all *endDeliveries) getSemaphore(endpoint string) chan struct{} {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.semaphores == nil {
		all.semaphores = map[string]chan struct{}{}
	}
	if all.semaphores[endpoint] == nil {
		all.semaphores[endpoint] = make(chan struct{}, maxEndAttemptCount)
	}
	return all.semaphores[endpoint]
}

// addResult makes waitForResults wait for the call of remove.
func (all *endDeliveries) addResult() (remove func()) {
	done := make(chan struct{})
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.results == nil {
		all.results = map[chan struct{}]bool{}
	}
	all.results[done] = true
	return func() {
		all.mutex.Lock()
		defer all.mutex.Unlock()
		delete(all.results, done)
		close(done)
	}
}

func (all *endDeliveries) waitForResults() {
	all.mutex.Lock()
	pending := slices.Collect(maps.Keys(all.results))
	all.mutex.Unlock()
	timeout := time.After(resultConfirmationTimeout)
	for _, done := range pending {
		select {
		case <-done:
		case <-timeout:
			return
		}
	}
}

// confirmEnd follows the session's End frame, and closes c. It does not block.
func (c *connection) confirmEnd(isSent bool, mode endMode) {
	conn, removeResult := c.session, func() {}
	switch mode {
	case endByResult:
		removeResult = conn.client.ends.addResult()
	case endByDialTimeout:
		// The gateway may be lost, and the dial may succeed elsewhere. A later Close must not wait then.
		removeResult = sync.OnceFunc(conn.client.ends.addResult())
		time.AfterFunc(resultConfirmationTimeout, removeResult)
	case endByFailure, endByAbort:
	}
	go func() {
		defer removeResult()
		defer c.transport.Close()
		if isSent {
			select {
			case <-c.end.changed:
			case <-time.After(max(silenceThreshold, 2*conn.monitor.getTimeout())):
			}
		}
		if !c.isEndConfirmed() {
			c.deliverEnd()
		}
	}()
}

func (c *connection) isEndConfirmed() bool {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	return c.end.isComplete()
}

// deliverEnd attaches connections only to send End. A late confirmation on c counts until the first attempt starts. It gives up
// when the Client is closed, when a gateway's default timeout has passed, or when only the holder has been unreachable for ClientTimeout.
func (c *connection) deliverEnd() {
	conn, options := c.session, &c.session.monitor.options
	ctx, cancel := context.WithTimeout(conn.client.lifetime, max(options.idleClientTimeout, model.IdleClientTimeout))
	defer cancel()
	search := &searcher{monitor: conn.monitor, budget: conn.monitor.getBudget(conn.holder.Load().incarnation), firstSeedCount: seedCount, getTimeout: conn.monitor.getLastTimeout}
	var firstDenialAt time.Duration
	for backoff := time.Second; ctx.Err() == nil; backoff = min(2*backoff, maxAbortBackoff) {
		holder := conn.holder.Load()
		semaphore := conn.client.ends.getSemaphore(holder.endpoint)
		select {
		case semaphore <- struct{}{}:
		case <-ctx.Done():
			return
		}
		c.transport.Close()
		isFinished, isDenied := c.isEndConfirmed(), false
		if !isFinished {
			isFinished, isDenied = conn.runEndRound(ctx, holder, search)
		}
		<-semaphore
		if isDenied {
			firstDenialAt = cmp.Or(firstDenialAt, readClock())
		}
		if isFinished || isDenied && readClock()-firstDenialAt >= options.ClientTimeout {
			return
		}
		if conn.holder.Load() != holder {
			backoff, firstDenialAt = backoff/2, 0
			continue
		}
		select {
		case <-time.After(backoff/2 + options.getJitter(backoff/2)):
		case <-ctx.Done():
		}
	}
}

// runEndRound tries holder, and then any gateway that a search finds. isDenied reports that all other gateways deny the session.
func (conn *Conn) runEndRound(ctx context.Context, holder *holder, search *searcher) (isFinished, isDenied bool) {
	isDelivered, isAbsent := conn.attemptEnd(ctx, holder)
	if isDelivered || conn.holder.Load() != holder {
		return isDelivered, false
	}
	var found atomic.Pointer[ovgatev1.GatewayAddress]
	seeds, _ := conn.listSeeds()
	denied := search.runRound(ctx, frame.SessionQuery{Holder: model.IncarnationID(holder.incarnation)}, seeds, []uint64{conn.id}, func(_ int, gateway *ovgatev1.GatewayAddress) { found.Store(gateway) })
	if gateway := found.Load(); gateway != nil {
		isDelivered, _ = conn.attemptEnd(ctx, newCandidate(gateway))
	}
	return isDelivered || isAbsent && denied[0], denied[0]
}

// attemptEnd sends End to gateway. isAbsent reports that its endpoint refuses the connection or denies the session.
// After a Redirect frame, the session has the successor as its holder.
func (conn *Conn) attemptEnd(ctx context.Context, gateway *holder) (isDelivered, isAbsent bool) {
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
	buffer := getChunk()
	defer buffer.release()
	// Attached does not confirm End, which has a packet of its own.
	for input := []byte(nil); !c.end.isComplete(); {
		if len(input) == 0 {
			count, _ := c.tls.Read(buffer.data[:]) // The next read repeats an error that follows data.
			if input = buffer.data[:count]; count == 0 {
				return false, false
			}
		}
		var answer frame.Frame
		if answer, input, err = c.decoder.Next(input); err != nil {
			return false, false
		}
		switch c.end.recordFrame(answer.Type); answer.Type {
		case frame.TypeRedirect:
			if successor, err := decodeRedirect(answer.Payload); err == nil && successor.term > conn.holder.Load().term {
				conn.holder.Store(successor)
			}
			return false, true
		case frame.TypeDenied:
			return false, true
		}
	}
	return true, false
}
