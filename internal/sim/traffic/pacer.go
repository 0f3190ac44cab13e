package traffic

import (
	"math/rand/v2"
	"time"

	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

const (
	dialsPerTurn = 8
	turnDelay    = 100 * time.Microsecond
	// maxTurnWait and the 7 s of an attempt fit in the 10 s that the checker allows for a result.
	maxTurnWait = 2500 * time.Millisecond
)

// dialPacer starts a worker's dials as fast as its processors can compute them, unless they fall behind by maxTurnWait.
//
// A worker stands for thousands of machines. If all their handshakes entered its run queue at
// once, each would wait for all others in every round trip, and so would the frames of unrelated
// sessions. An alarm passes through the network poller, which runs when a processor has no work,
// so each turn starts after the previous one's computation. The number of dials that wait for a
// server stays unlimited, and the wait for a turn counts as connection time. Beyond that wait,
// it is the brokers' admission control that limits the load.
type dialPacer struct {
	// tokens holds the dials that may still start in this turn. The last of a turn is true.
	tokens chan bool
	alarm  *alarm.Alarm
}

func newDialPacer() *dialPacer {
	pacer := &dialPacer{tokens: make(chan bool, dialsPerTurn)}
	pacer.alarm = alarm.New(pacer.startTurn)
	pacer.startTurn()
	return pacer
}

func (pacer *dialPacer) startTurn() {
	for index := range dialsPerTurn {
		pacer.tokens <- index == dialsPerTurn-1
	}
}

// waitForTurn serves its callers in order, but returns within maxTurnWait of scheduledTime. Each
// caller draws its own limit, so that a backlog starts at an even rate instead of all at once.
func (pacer *dialPacer) waitForTurn(scheduledTime int64) {
	limit := time.NewTimer(monotime.Until(scheduledTime) + maxTurnWait/2 + rand.N(maxTurnWait/2))
	defer limit.Stop()
	select {
	case isLast := <-pacer.tokens:
		if isLast {
			pacer.alarm.Set(monotime.Now() + int64(turnDelay))
		}
	case <-limit.C:
	}
}
