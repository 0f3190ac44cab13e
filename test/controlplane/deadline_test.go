package controlplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func TestCutOffGatewayPostponesItsDeadline(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const deadline = 12 * time.Second
	for _, isCanceled := range []bool{true, false} {
		t.Run(fmt.Sprint("canceled=", isCanceled), func(t *testing.T) {
			test := startWebTest(t)
			session := test.OpenEchoSession("web", "gateway-0")
			test.RunOvgate("gateway", "drain", "gateway-0", "--deadline", deadline.String(), "--transfer=false")
			test.RunSim("fault", "partition", "gateway-0", "controls")
			if isCanceled {
				test.requireRefusal("is stored, but the gateway has not confirmed it", "gateway", "undrain", "gateway-0")
			}
			time.Sleep(deadline + time.Second)
			harness.RequireEcho(t, session)
			test.RunSim("fault", "heal")
			if isCanceled {
				test.waitForState("gateway-0", "ready")
				harness.RequireEcho(t, session)
			} else {
				test.waitForState("gateway-0", "drained")
			}
		})
	}
}

func TestRestoreEnforcesNoDeadlineThatItUndoes(t *testing.T) {
	test := startWebTest(t)
	session, rollBack := test.OpenEchoSession("web", "gateway-0"), test.takeBackup()
	test.RunOvgate("gateway", "drain", "gateway-0", "--deadline=14s", "--transfer=false")
	test.RunSim("node", "kill", "controls")
	time.Sleep(14 * time.Second)
	// A store without the drain is in contact with the gateway for up to 1 s before it cancels the drain.
	rollBack()
	test.waitForState("gateway-0", "ready")
	harness.RequireEcho(t, session)
}

func TestRepeatedDrainKeepsItsDeadline(t *testing.T) {
	test := startWebTest(t)
	test.OpenEchoSession("web", "gateway-0")
	test.RunOvgate("gateway", "drain", "gateway-0", "--deadline=5s", "--transfer=false")
	test.RunOvgate("gateway", "drain", "gateway-0")
	test.waitForState("gateway-0", "drained")
}
