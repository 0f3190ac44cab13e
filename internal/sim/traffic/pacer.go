package traffic

import (
	"time"

	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

const (
	dialsPerTurn = 8
	turnDelay    = 100 * time.Microsecond
)

// dialPacer starts a worker's dials as fast as its processors can compute them, and no faster.
//
// A worker stands for thousands of machines. If all their handshakes entered its run queue at
// once, each would wait for all others in every round trip, and so would the frames of unrelated
// sessions. An alarm passes through the network poller, which runs when a processor has no work,
// so each turn starts after the previous one's computation. The number of dials that wait for a
// server stays unlimited, and the wait for a turn counts as connection time.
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

// waitForTurn serves its callers in order.
func (pacer *dialPacer) waitForTurn() {
	if isLast := <-pacer.tokens; isLast {
		pacer.alarm.Set(monotime.Now() + int64(turnDelay))
	}
}
