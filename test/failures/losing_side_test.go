package failures

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// The other side has a quorum, and the control nodes cannot learn its verdict on gateway-1.
func TestLosingSideAdmitsNoSession(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	session := fleet.Guest.OpenThrough(fleet.Dialer, "gateway-1")
	fleet.RunSim("fault", "partition", "gateway-0,host-1,host-2", "controls,gateway-1,host-0")
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if clientEndAt, _ := session.GetEndTimes(); clientEndAt.IsZero() {
			return fmt.Errorf("%s is open, expected the verdict on its gateway", session)
		}
		return nil
	})
	conn, err := fleet.NewClient(client.Options{ConnectTimeout: 3 * time.Second}).Dial(t.Context(), fleet.Guest.Target())
	if err == nil {
		conn.Abort()
		t.Fatal("a session opened on a gateway that has a verdict, expected a refusal")
	}
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != client.CodeIngressUnavailable || !strings.Contains(err.Error(), "declared dead") {
		t.Fatalf("the dial failed with %v, expected ingress_unavailable for a dead gateway", err)
	}
	fleet.RunSim("fault", "heal")
	fleet.WaitForStates("gateway-1", "ready")
}

// The remaining gateway and the control node observe the same as on a losing side.
func TestGatewayWithoutAQuorumAdmitsSessions(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "2")
	fleet.RunSim("node", "kill", "host-1", "host-2")
	fleet.RunSim("node", "freeze", "gateway-0")
	fleet.WaitForStates("gateway-0", "unavailable")
	duplex.RequireExchange(t, fleet.Guest.Open(fleet.Dialer))
}
