package hypervisor

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/test/testenv"
)

// PrepareDevice waits while any network device of the machine is deleted.
func TestDeviceIsPreparedBeforeThePause(t *testing.T) {
	testenv.RequireRoot(t)
	source, destination, request := startHosts(t, KindLinux)
	var callTimes [2]atomic.Int64
	for index, agent := range []*recordingAgent{source.agent, destination.agent} {
		agent.setHook("prepare device", func(context.Context) error {
			callTimes[index].Store(monotime.Now())
			return nil
		})
	}
	result := source.migrate(request, OutcomeCompleted)
	for index, name := range []string{"source", "destination"} {
		if callTime := callTimes[index].Load(); callTime == 0 || callTime > result.PauseTime {
			t.Errorf("the %s's PrepareDevice was called at %d ns, expected a call before the pause at %d ns", name, callTime, result.PauseTime)
		}
	}
}
