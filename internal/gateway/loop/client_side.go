package loop

import (
	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/timerwheel"
)

// clientSide is the part of a Loop that holds the sessions and their client legs.
type clientSide struct {
	sessions map[*relay]struct{}
	// clients is indexed by descriptor.
	clients []*relay
	// deferred holds the sessions with work for the end of this iteration or the next one.
	deferred, spareDeferred []*relay
	timers                  *timerwheel.Wheel
	bulk                    bulkScheduler

	// All client legs share these buffers, so an idle session holds none.
	readBuffer, recordBuffer []byte
	output                   stagedOutput
}

func (loop *Loop) initializeClientSide() {
	loop.sessions = map[*relay]struct{}{}
	loop.timers = timerwheel.New(timerResolution)
	loop.readBuffer = make([]byte, readBufferSize)
	loop.recordBuffer = make([]byte, maxRecordSize)
}

func (loop *Loop) handleClientEvents(descriptor int, events uint32) {
	if descriptor < len(loop.clients) && loop.clients[descriptor] != nil {
		loop.clients[descriptor].handleSocketEvents(events)
	}
}

func (loop *Loop) flushClients() { loop.output.flush() }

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
		s.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_GATEWAY_LOST, "the gateway incarnation has ended")
		s.closeClient()
	}
}
