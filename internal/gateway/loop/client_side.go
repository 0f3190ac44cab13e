package loop

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/path"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// clientSide is the part of a Loop that holds the sessions and their client legs.
type clientSide struct {
	// sessions holds the descriptor of each session's latest connection, or -1.
	sessions map[*relay]int32
	// clients is indexed by descriptor.
	clients []*relay
	// socketless holds the sessions of Counts.Socketless.
	socketless map[*relay]struct{}
	// eventQueue holds the sessions whose socket events exceed one iteration's share.
	eventQueue path.TenantQueue[*relay]
	// deferred holds the sessions with work for the end of this iteration or the next one.
	deferred, spareDeferred []*relay
	timers                  *timerwheel.Wheel
	bulk                    bulkScheduler
	clientGroup             *clientleg.Group
	subscribers             subscribers
}

func (loop *Loop) initializeClientSide() {
	loop.sessions = map[*relay]int32{}
	loop.timers = timerwheel.New(timerResolution)
	loop.clientGroup = clientleg.NewGroup(
		func() time.Duration { return loop.now },
		func() bool { return loop.config.Gateway.IsFenced(time.Since(loop.config.StartTime)) },
		func() bool { return loop.config.Gateway.MayBeSuspected() },
	)
	loop.clientGroup.Unwatch = loop.unwatchDescriptor
	loop.socketless, loop.clientGroup.OnClose = map[*relay]struct{}{}, loop.addSocketless
}

// addSocketless follows the close of descriptor, which may belong to no session.
func (loop *Loop) addSocketless(descriptor int) {
	if descriptor < len(loop.clients) && loop.clients[descriptor] != nil {
		loop.socketless[loop.clients[descriptor]], loop.clients[descriptor] = struct{}{}, nil
		loop.config.Counts.Socketless.Add(1)
	}
}

// removeSocketless precedes a session's next socket, and its removal.
func (loop *Loop) removeSocketless(s *relay) {
	if _, isListed := loop.socketless[s]; isListed {
		delete(loop.socketless, s)
		loop.config.Counts.Socketless.Add(-1)
	}
}

// acceptClientEvents handles the events of a client's socket, or queues them if isBacklogged. In the
// kernel's queue, one tenant's thousands of sockets would delay all others.
func (loop *Loop) acceptClientEvents(descriptor int, events uint32, isBacklogged bool) {
	if descriptor >= len(loop.clients) || loop.clients[descriptor] == nil {
		return
	}
	s := loop.clients[descriptor]
	if !isBacklogged {
		s.client.HandleEvents(events)
		return
	}
	if s.queuedEvents == 0 {
		loop.eventQueue.Push(s.tenant, s)
	}
	s.queuedEvents |= events
}

// handleQueuedEvents returns the number of sessions that it has taken from the queue.
func (loop *Loop) handleQueuedEvents() int {
	count := min(loop.eventQueue.Len(), eventBatchSize)
	for range count {
		s := loop.eventQueue.Pop()
		events := s.queuedEvents
		s.queuedEvents = 0
		if s.client.Descriptor() >= 0 {
			s.client.HandleEvents(events)
		}
	}
	return count
}

func (loop *Loop) flushClients() { loop.clientGroup.Flush() }

func (loop *Loop) runDeferredWork() {
	deferred := loop.deferred
	loop.deferred = loop.spareDeferred[:0]
	for _, s := range deferred {
		s.runDeferredWork()
	}
	clear(deferred)
	loop.spareDeferred = deferred
}

func (loop *Loop) endSessions() {
	for s := range loop.sessions {
		if !s.isOwned() {
			s.endTransit()
			continue
		}
		if leg := s.guest; leg != nil && leg.isProtected {
			// The guest gets no RST, so the session can fail over after this incarnation's verdict.
			s.cancelTransfer()
			leg.suspendOutput()
		}
		s.evict(&ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST, Message: "the gateway incarnation has ended"}, 0)
	}
}
