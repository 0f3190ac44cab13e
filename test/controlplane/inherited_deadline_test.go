package controlplane

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

// The second drain is stored before the gateway can report the undrain that the old disk lacks.
func TestDrainRevivesNoCanceledDeadline(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("gateway", "drain", "gateway-0", "--deadline=0s", "--transfer=false")
	rollBack := test.copyDisk()
	test.RunOvgate("gateway", "undrain", "gateway-0")
	session := test.OpenEchoSession("web", "gateway-0")
	test.RunSim("fault", "partition", "gateway-0", "controls")
	rollBack()
	drain := test.NewOvgateCommand("gateway", "drain", "gateway-0")
	requireSuccess(t, drain.Start())
	time.Sleep(time.Second)
	test.RunSim("fault", "heal")
	requireSuccess(t, drain.Wait())
	// A gateway checks its deadline twice a second.
	time.Sleep(1500 * time.Millisecond)
	harness.RequireEcho(t, session)
}

func TestUndrainNeedsConfirmationOnlyAfterADeadline(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("gateway", "drain", "gateway-0")
	test.RunOvgate("gateway", "drain", "gateway-1", "--deadline=1h", "--transfer=false")
	test.RunSim("fault", "partition", "gateways", "controls")
	// Each second undrain follows one that its gateway has not confirmed.
	for range 2 {
		test.RunOvgate("gateway", "undrain", "gateway-0")
		test.requireRefusal("has not confirmed", "gateway", "undrain", "gateway-1")
	}
}
