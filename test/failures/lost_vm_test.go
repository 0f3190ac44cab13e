package failures

import (
	"errors"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// A host has rebooted without its VM, and nobody has reported the loss yet.
func TestUnreportedLostVMIsUnavailable(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	c.RunSim("vm", "create", "lost", "--host", "host-0")
	c.RunSim("node", "kill", "host-0")
	c.RunSim("node", "start", "host-0")
	// This waits until the gateway hears the host again.
	c.RunSim("vm", "create", "other", "--host", "host-0")
	c.OpenEchoSession("other", "")

	_, err := c.NewClient(client.Options{}).DialOnce(t.Context(), client.Target{Name: "lost", Port: harness.EchoPort})
	refusal, _ := errors.AsType[*client.Error](err)
	if client.GetCode(err) != client.CodeIngressUnavailable || refusal.Cause != client.CauseHostUnreachable || !strings.Contains(refusal.Message, "does not have") {
		t.Errorf("the dial ended with %v, expected ingress_unavailable because the host does not have the VM", err)
	}
}
