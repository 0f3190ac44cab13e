// Package simulator checks the commands of ovgate-sim, and the first sessions through a whole cluster.
package simulator

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/ovgate/ovgate/test/harness"
)

func dial(t *testing.T, address string) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

func requireOutput(t *testing.T, c *harness.Cluster, target string, port int, input, expectedPrefix string) {
	t.Helper()
	if output, err := c.Connect(target, port, input); err != nil || !strings.HasPrefix(output, expectedPrefix) {
		t.Fatalf("connect %s %d returned %q and %v, expected %q", target, port, output, err, expectedPrefix)
	}
}

func TestSessionsSurviveMigrations(t *testing.T) {
	c := harness.Start(t)
	c.RunSim("vm", "create", "web", "--host", "host-0")
	requireOutput(t, c, "web", 7, "hello\n", "hello\n")
	upload := strings.Repeat(rand.Text(), 200_000)
	requireOutput(t, c, "web", 9, upload, fmt.Sprintf("%x\n", sha256.Sum256([]byte(upload))))
	c.RunOvgate("service", "create", "front", "--overlay", "default", "--port", "79", "--backend", "web")
	requireOutput(t, c, "service/front", 79, "", "web demo 198.19.24")

	connection := dial(t, c.StartForward("web", 7))
	harness.RequireEcho(t, connection)
	for _, flags := range [][]string{{"--to", "host-1"}, {"--abort"}, {"--to", "host-0", "--blackout", "0s"}, {"--to", "host-2"}} {
		c.RunSim(append([]string{"vm", "migrate", "web"}, flags...)...)
		harness.RequireEcho(t, connection)
	}
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if vms := c.ListVMs(); len(vms) != 1 || vms[0].Host != "host-2" {
			return fmt.Errorf("VMs are %+v, expected one on host-2", vms)
		}
		return nil
	})

	c.RunSim("node", "kill", "controls")
	c.RunSim("vm", "migrate", "web")
	harness.RequireEcho(t, connection)
	c.RunSim("node", "start", "controls")
	requireOutput(t, c, "web", 7, "again\n", "again\n")

	c.RunSim("vm", "delete", "web")
	if _, err := c.Connect("web", 7, ""); err == nil || !strings.Contains(err.Error(), "not_found") {
		t.Errorf("connect to a deleted VM returned %v, expected not_found", err)
	}
}

func TestDemo(t *testing.T) {
	arguments := []string{"demo", "--dir", t.TempDir()}
	output, err := harness.Run(exec.CommandContext(t.Context(), harness.GetBinary(t, "ovgate-sim"), arguments...))
	if err != nil || !strings.Contains(output, "Worst stall") || !strings.Contains(output, "--failover continued") {
		t.Fatalf("demo returned %v with output:\n%s", err, output)
	}
}
