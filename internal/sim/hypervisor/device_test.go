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
	var callTime atomic.Int64
	destination.agent.setHook("prepare device", func(context.Context) error {
		callTime.Store(monotime.Now())
		return nil
	})
	if result := source.migrate(request, OutcomeCompleted); callTime.Load() == 0 || callTime.Load() > result.PauseTime {
		t.Errorf("PrepareDevice was called at %d ns, expected a call before the pause at %d ns", callTime.Load(), result.PauseTime)
	}
}
