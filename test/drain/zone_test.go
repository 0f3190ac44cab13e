package drain

import (
	"fmt"
	"maps"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func TestRebalancingTakesSessionsOutOfTheirZoneLast(t *testing.T) {
	t.Parallel()
	// gateway-0 has all sessions, and shares its zone with the VM "near".
	for name, test := range map[string]struct{ opened, expectedMoved map[string]int }{
		"without need": {map[string]int{"near": 20, "far": 20}, map[string]int{"far": 19}},
		"with need":    {map[string]int{"near": 18, "far": 2}, map[string]int{"near": 8, "far": 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--controls", "1", "--gateways", "2", "--hosts", "2", "--zones", "2", "--gateway-cores", "2")
			c.RunOvgate("gateway", "drain", otherGateway)
			for index, vm := range []string{"near", "far"} {
				c.RunSim("vm", "create", vm, "--host", fmt.Sprint("host-", index))
				for range test.opened[vm] {
					c.OpenEchoSession(vm, gateway)
				}
			}
			c.RunOvgate("gateway", "undrain", otherGateway)
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if gateways := c.ListGateways(); gateways[1].State != "ready" {
					return fmt.Errorf("the gateways are %+v, expected %s to be ready", gateways, otherGateway)
				}
				return nil
			})
			c.RunOvgate("gateway", "rebalance", "--wait")
			moved := map[string]int{}
			for _, row := range c.ListSessions() {
				if row.Gateway == otherGateway {
					moved[row.VM]++
				}
			}
			if !maps.Equal(moved, test.expectedMoved) {
				t.Errorf("the moved sessions are %v by VM, expected %v", moved, test.expectedMoved)
			}
		})
	}
}
