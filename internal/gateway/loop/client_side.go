package loop

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/timerwheel"
)

// clientSide is the part of a Loop that holds the sessions and their client legs.
type clientSide struct {
	// sessions holds the descriptor with which each session started.
	sessions map[*relay]int32
	// clients is indexed by descriptor.
	clients []*relay
	// deferred holds the sessions with work for the end of this iteration or the next one.
	deferred, spareDeferred []*relay
	timers                  *timerwheel.Wheel
	bulk                    bulkScheduler
	clientGroup             *clientleg.Group
	overlayCosts            overlayCosts
}

func (loop *Loop) initializeClientSide() {
	loop.sessions = map[*relay]int32{}
	loop.timers = timerwheel.New(timerResolution)
	loop.clientGroup = clientleg.NewGroup(
		func() time.Duration { return loop.now },
		func() bool { return loop.config.Gateway.IsFenced(time.Since(loop.config.StartTime)) },
	)
}

func (loop *Loop) handleClientEvents(descriptor int, events uint32) {
	if descriptor < len(loop.clients) && loop.clients[descriptor] != nil {
		loop.clients[descriptor].client.HandleEvents(events)
	}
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
		s.evict(&ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST, Message: "the gateway incarnation has ended"}, 0)
	}
}
