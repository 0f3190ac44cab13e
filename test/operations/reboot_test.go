package operations

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func TestPatchWave(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "2", "--hosts", "2")
	waitUntilSafe := func(host string) {
		t.Helper()
		requireText(t, cluster.RunOvgate("host", "wait-reboot-safe", host, "--timeout", waitTimeout.String()), "is safe to reboot")
	}
	requireFailure(t, cluster.NewOvgateCommand("host", "wait-reboot-safe", "host-9"), "not_found")
	cluster.RunSim("vm", "create", "web", "--host", "host-0")
	waitUntilSafe("host-1")
	waitUntilBlocked := func(host, expected string) {
		t.Helper()
		harness.WaitUntil(t, waitTimeout, func() error {
			_, err := harness.Run(cluster.NewOvgateCommand("host", "wait-reboot-safe", host, "--timeout", "0s"))
			if err == nil {
				t.Fatalf("host %s is safe to reboot, expected it to wait for %s", host, expected)
			}
			if strings.Contains(err.Error(), "is waiting for "+expected+"; do not reboot") {
				return nil
			}
			return err
		})
	}
	waitUntilBlocked("host-0", "VMs to leave: 1; gateways: gateway-0, gateway-1")

	// Neither gateway hears the announcement, and only gateway-0 gets the directory's record.
	cluster.RunSim("fault", "disable-paths", "announcement")
	cluster.RunSim("fault", "location-updates", "--slow-gateway", "gateway-1=1h")
	cluster.RunSim("vm", "migrate", "web", "--to", "host-1")
	waitUntilBlocked("host-0", "gateways: gateway-0, gateway-1")

	// The new agent has no forwarding entry, and so awaits no gateway itself.
	cluster.RunSim("node", "kill", "host-0")
	waitUntilBlocked("host-0", "an answer from its agent; gateways: gateway-1")
	cluster.RunSim("node", "start", "host-0")
	waitUntilBlocked("host-0", "gateways: gateway-1")

	wait := cluster.NewOvgateCommand("host", "wait-reboot-safe", "host-0")
	progress, err := wait.StderrPipe()
	if err == nil {
		err = wait.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(progress).ReadString('\n')
	requireText(t, line, "gateways: gateway-1")
	cluster.RunSim("fault", "location-updates")
	cluster.RunSim("fault", "disable-paths")
	_, _ = io.Copy(io.Discard, progress)
	if err := wait.Wait(); err != nil {
		t.Fatal(err)
	}

	// The wave continues with the other host, and a dead gateway does not hold it up.
	cluster.RunSim("node", "kill", "gateway-1")
	cluster.RunSim("vm", "migrate", "web", "--to", "host-0")
	waitUntilSafe("host-1")
	cluster.RunSim("node", "kill", "host-1")
	if output, err := cluster.Connect("web", 7, "echo"); err != nil || output != "echo" {
		t.Fatalf("a session after the wave returned %q and error %v", output, err)
	}
}
