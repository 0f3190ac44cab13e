package controlplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/testenv"
	"github.com/ovgate/ovgate/test/harness"
)

func TestCutOffGatewayPostponesItsDeadline(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	const deadline = 12 * time.Second
	for _, isCanceled := range []bool{true, false} {
		t.Run(fmt.Sprint("canceled=", isCanceled), func(t *testing.T) {
			test := startWebTest(t)
			session := test.OpenEchoSession("web", "gateway-0")
			test.RunOvgate("gateway", "drain", "gateway-0", "--deadline", deadline.String())
			test.RunSim("fault", "partition", "gateway-0", "controls")
			if isCanceled {
				test.RunOvgate("gateway", "undrain", "gateway-0")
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
