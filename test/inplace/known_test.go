package inplace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/internal/net/handover"
	"github.com/ovgate/ovgate/test/harness"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// An abstract socket has no permissions, so a process of any user can do what this one does.
func TestKnownBugOtherProcessTakesTheSocketOfAnUpgrade(t *testing.T) {
	s := startSite(t, 1)
	s.RunSim("node", "kill", gatewayName)
	harness.WaitUntil(t, waitTimeout, func() error {
		listener, err := handover.Listen(fmt.Sprintf("gateway %s at %s", gatewayName, s.GetNodeFlag(gatewayName, "cluster-listen")))
		if err == nil {
			t.Cleanup(func() { listener.Close() })
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					conn.Close()
				}
			}()
		}
		return err
	})
	s.RunSim("node", "start", gatewayName)
	if _, err := harness.Run(s.newGatewayCommand("--background")); err == nil || strings.Contains(err.Error(), "none runs here") {
		t.Fatalf("the upgrade returned %v, expected a failure at the other process's socket; if the bug is fixed, update the known issues", err)
	}
	waitForLog(t, s.node.LogFile, "this process cannot be replaced in place")
}
