package simulator

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// silenceTime is how long a test waits for an echo that must not arrive.
const silenceTime = time.Second

func startEchoSession(t *testing.T, flags ...string) (*harness.Cluster, *client.Conn) {
	c := harness.Start(t, flags...)
	c.RunSim("vm", "create", "web", "--host", "host-0")
	connection, err := c.NewClient(client.Options{}).Dial(t.Context(), client.Target{Name: "web", Port: 7})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Abort)
	harness.RequireEcho(t, connection)
	return c, connection
}

// requireHeldEcho checks that the echo of one byte arrives only after release.
func requireHeldEcho(t *testing.T, connection *client.Conn, release func()) {
	t.Helper()
	_ = connection.SetDeadline(time.Now().Add(silenceTime))
	buffer := []byte{1}
	if _, err := connection.Write(buffer); err != nil {
		t.Fatal(err)
	}
	if _, err := connection.Read(buffer); !os.IsTimeout(err) {
		t.Fatalf("read during the fault returned %v, expected a timeout", err)
	}
	release()
	_ = connection.SetDeadline(time.Now().Add(harness.IOTimeout))
	if _, err := connection.Read(buffer); err != nil {
		t.Fatalf("read after the fault: %v", err)
	}
}

func TestNetworkDelayAppliesInBothDirections(t *testing.T) {
	c, connection := startEchoSession(t, smallFleet...)
	c.RunSim("fault", "network", "--delay", "60ms")
	start := time.Now()
	harness.RequireEcho(t, connection)
	if elapsed := time.Since(start); elapsed < 120*time.Millisecond {
		t.Errorf("round trip is %s, expected at least 120ms", elapsed)
	}
}

func TestDisabledPathsHideAMigration(t *testing.T) {
	c, connection := startEchoSession(t, smallFleet...)
	c.RunSim("fault", "disable-paths", "announcement", "forwarding", "feed")
	c.RunSim("vm", "migrate", "web")
	requireHeldEcho(t, connection, func() { c.RunSim("fault", "disable-paths") })
}

func TestPartitions(t *testing.T) {
	testenv.RequireRoot(t)
	c, connection := startEchoSession(t)
	id := strings.TrimSpace(c.RunSim("fault", "partition", "host-0", "gateways"))
	requireHeldEcho(t, connection, func() { c.RunSim("fault", "heal", id) })

	for _, partitions := range [][][]string{
		{{"controls", "gateways,hosts,clients"}},
		{{"control-0", "controls"}, {"control-1", "controls"}},
	} {
		for _, sides := range partitions {
			c.RunSim("fault", "partition", sides[0], sides[1])
		}
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			_, err := harness.Run(c.NewOvgateCommand("connect", "--connect-timeout", "1s", "web", "7"))
			if err == nil || !strings.Contains(err.Error(), "ingress_unavailable") {
				return fmt.Errorf("connect during partitions %v returned %s, expected ingress_unavailable", partitions, fmt.Sprint(err))
			}
			return nil
		})
		c.RunSim("vm", "migrate", "web")
		harness.RequireEcho(t, connection)
		c.RunSim("fault", "heal")
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			_, err := c.Connect("web", 7, "")
			return err
		})
	}
}

func TestMachineLossIsSilentUntilTheVerdict(t *testing.T) {
	testenv.RequireRoot(t)
	c, connection := startEchoSession(t)
	gateway, start := connection.Info().Gateway, time.Now()
	c.RunSim("fault", "machine-loss", gateway)
	err := harness.CheckEcho(connection, harness.IOTimeout)
	if elapsed := time.Since(start); client.GetCode(err) != client.CodeGatewayLost || elapsed < 2*time.Second {
		t.Fatalf("session ended with %v after %s, expected gateway_lost after the silence that a verdict needs", err, elapsed)
	}
	if _, err := net.DialTimeout("tcp", connection.Info().GatewayEndpoint, silenceTime); !os.IsTimeout(err) {
		t.Fatalf("a dial to the lost gateway's listener returned %v, expected a timeout", err)
	}
	c.RunSim("node", "start", gateway)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		gateways := c.ListGateways()
		for _, row := range gateways {
			if row.Name == gateway && row.State == "ready" {
				return nil
			}
		}
		return fmt.Errorf("gateways are %+v, expected %s to be ready", gateways, gateway)
	})
}
