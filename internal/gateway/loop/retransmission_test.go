package loop

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

func TestRetransmissionBudgetFollowsTimeAndAcks(t *testing.T) {
	var budget retransmissionBudget
	now := time.Hour
	for _, step := range []struct {
		delay              time.Duration
		ackCount, expected int
	}{
		{0, 0, idleCredit}, {creditInterval / 2, 0, 0}, {creditInterval / 2, 0, 1}, {time.Minute, 0, idleCredit}, {0, 1, ackCredit}, {time.Minute, 100, maxCredit},
	} {
		now += step.delay
		for range step.ackCount {
			budget.countAck()
		}
		credit := 0
		for budget.takeCredit(now) {
			credit++
		}
		if credit != step.expected {
			t.Fatalf("the credit after %s and %d ACKs is %d, expected %d", step.delay, step.ackCount, credit, step.expected)
		}
	}
}

// timeoutRecorder is a Gateway that counts the reports of a silent guest.
type timeoutRecorder struct {
	*fuzzPeer
	reportCount int
}

func (recorder *timeoutRecorder) ReportTimeout(model.VMID) { recorder.reportCount++ }

func TestSilentVMIsReportedWhateverItsSessionCount(t *testing.T) {
	for _, sessionCount := range []int{1, 200} {
		loop := newFuzzLoop(t)
		recorder := &timeoutRecorder{fuzzPeer: loop.peer}
		loop.config.Gateway, loop.config.HostTimeout, loop.now = recorder, time.Minute, time.Hour
		var clients []plainClient
		for range sessionCount {
			clients = append(clients, loop.openPlainClient(t))
		}
		for index, client := range clients {
			// With equal timers, the same connection would get every credit.
			loop.now += time.Duration(1+index%7) * 37 * time.Microsecond
			client.session.relayPlainInput([]byte("unanswered"))
			loop.finishIteration(0)
		}
		const limit = 500 * time.Millisecond
		start := loop.now
		for ; recorder.reportCount == 0 && loop.now-start < time.Minute; loop.now += time.Millisecond {
			loop.stack.RunTimers()
			loop.finishIteration(0)
		}
		if elapsed := loop.now - start; elapsed > limit {
			t.Errorf("a silent VM with %d sessions was reported after %s, expected at most %s", sessionCount, elapsed, limit)
		}
	}
}
