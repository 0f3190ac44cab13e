package published

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// The other gateway would count a registered one as its backup, and close its ports for the lack of an answer.
func TestGatewayWithoutCapabilitiesDoesNotRegister(t *testing.T) {
	testenv.RequireProgram(t, "setpriv")
	if !runInNamespace(t) {
		return
	}
	createBridge(t)
	c := harness.Start(t, "--publish", "--controls", "1", "--gateways", "2")
	pid := c.GetNode("gateway-1").PID
	c.RunSim("node", "stop", "gateway-1")
	harness.WaitUntil(t, waitTimeout, func() error {
		if syscall.Kill(pid, 0) == nil {
			return errors.New("gateway-1 has not exited")
		}
		return nil
	})
	addresses := map[string]bool{}
	for _, gateway := range c.ListGateways() {
		addresses[gateway.IngressAddress] = true
	}
	for _, capability := range []string{"net_raw", "net_admin"} {
		arguments := append([]string{"--bounding-set=-" + capability, harness.GetBinary(t, "ovgated"), "gateway"}, c.ListNodeFlags("gateway-1")...)
		_, err := harness.Run(c.NewCommand("setpriv", append(arguments, "--public-address=10.88.0.101", "--public-interface=bridge0")...))
		if name := "CAP_" + strings.ToUpper(capability); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("the start returned %v, expected an error that names %s", err, name)
		}
	}
	for _, gateway := range c.ListGateways() {
		if !addresses[gateway.IngressAddress] {
			t.Errorf("%s has leased %s", gateway.Name, gateway.IngressAddress)
		}
	}
}
