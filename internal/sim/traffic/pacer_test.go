package traffic

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/monotime"
)

func TestDialStartsWithoutTurnAfterMaxWait(t *testing.T) {
	// This pacer never starts a turn, like that of a worker without CPU time.
	pacer, started := &dialPacer{}, make(chan struct{})
	go func() {
		pacer.waitForTurn(monotime.Now() - int64(maxTurnWait))
		close(started)
	}()
	select {
	case <-started:
	case <-time.After(30 * time.Second):
		t.Fatalf("a dial that was scheduled %v ago still waits for its turn", maxTurnWait)
	}
}
