package loop

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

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
			// With equal timers, the same connection would send every probe.
			loop.now += time.Duration(1+index%7) * 37 * time.Microsecond
			client.session.OnClientData([]byte("unanswered"))
			loop.finishIteration(0)
		}
		const limit = 500 * time.Millisecond
		start := loop.now
		for ; recorder.reportCount == 0 && loop.now-start < time.Minute; loop.now += time.Millisecond {
			loop.stack.RunTimers()
			loop.scheduler.RunTimers()
			loop.finishIteration(0)
		}
		if elapsed := loop.now - start; elapsed > limit {
			t.Errorf("a silent VM with %d sessions was reported after %s, expected at most %s", sessionCount, elapsed, limit)
		}
	}
}

func TestHostTimeoutOmitsTheSilenceBeforeAVMArrives(t *testing.T) {
	loop := newFuzzLoop(t)
	loop.config.Gateway, loop.config.HostTimeout, loop.now = &timeoutRecorder{fuzzPeer: loop.peer}, time.Minute, time.Hour
	s := loop.openPlainClient(t).session
	s.OnClientData([]byte("unanswered"))
	loop.finishIteration(0)
	silentPath := s.guest.route.path
	for _, elapsed := range []time.Duration{time.Minute - time.Second, time.Minute} {
		loop.now = time.Hour + elapsed
		silentPath.OnSilence(10*time.Minute + elapsed)
		if hasEnded, expected := s.guest == nil, elapsed == time.Minute; hasEnded != expected {
			t.Fatalf("%s after the VM's arrival, hasEnded is %t, expected %t", elapsed, hasEnded, expected)
		}
	}
}
