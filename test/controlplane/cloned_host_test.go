package controlplane

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

// A machine from a cloned image runs briefly with the credentials of a host that is in service.
func TestHostRegistersAgainAfterItsClone(t *testing.T) {
	test := startWebTest(t)
	directory, address := t.TempDir(), test.GetNode("host-1").Address
	endpoint := address + ":6082"
	clone := test.NewCommand(harness.GetBinary(t, "ovgated"), "host", "--credentials", test.GetNodeFlag("host-1", "credentials"), "--controls", test.GetNodeFlag("host-1", "controls"),
		"--tunnel-listen", endpoint, "--data-dir", directory, "--api-socket", filepath.Join(directory, "s"))
	requireSuccess(t, clone.Start())
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if hosts := test.RunOvgate("host", "list"); !strings.Contains(hosts, endpoint) {
			return fmt.Errorf("the hosts are %q, expected one at %s", hosts, endpoint)
		}
		return nil
	})
	requireSuccess(t, clone.Process.Kill())
	_ = clone.Wait() // It reports the signal.

	test.RequireMigration("web", 0, "--to", "host-1")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if host := test.ListVMs()[0].Host; host != "host-1" {
			return fmt.Errorf("the directory has the VM on %s, expected host-1", host)
		}
		return nil
	})
	harness.RequireEcho(t, test.OpenEchoSession("web", ""))
}
