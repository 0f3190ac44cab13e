package scenarios

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	// tunnelOverhead is the underlay's MTU minus the size of the largest inner packet.
	tunnelOverhead = 76
	jumboMTU       = 9000
)

func startClusterWithMTU(t *testing.T, mtu int) *harness.Cluster {
	return startCluster(t, fmt.Sprint("--gateway-flag=--mtu=", mtu), fmt.Sprint("--host-flag=--mtu=", mtu))
}

func setJumboMTU(t *testing.T, c *harness.Cluster, g guest) {
	c.RunSim("vm", "exec", g.name, "--", testenv.RequireProgram(t, "ip"), "link", "set", "eth0", "mtu", strconv.Itoa(jumboMTU))
}

// waitUntilGatewayIsQuiet keeps a bare ACK from causing the redirect of a later pause, after which no data would be forwarded.
// If download has ended with a closed window, the gateway repeats its window update twice a second until the guest sends a byte.
func waitUntilGatewayIsQuiet(t *testing.T, host harness.Node, download *transfer) {
	t.Helper()
	const ackDuration, quietDuration = 100 * time.Millisecond, 600 * time.Millisecond
	countPackets := func() float64 { return harness.SumMetric(t, host, "ovgate_host_packets_total", `direction="to_guest"`) }
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		require(t, errors.Join(download.send(1), download.receive(1)))
		time.Sleep(ackDuration)
		count := countPackets()
		time.Sleep(quietDuration)
		if addedCount := countPackets() - count; addedCount > 0 {
			return fmt.Errorf("the guest got %g packets in %v, expected none", addedCount, quietDuration)
		}
		return nil
	})
}

func TestFullSizeSegmentsFitTheUnderlay(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	for _, mtu := range []int{1280, 1500} {
		t.Run(strconv.Itoa(mtu), func(t *testing.T) {
			t.Parallel()
			const size = 8 * mebibyte
			c := startClusterWithMTU(t, mtu)
			g := createGuest(t, c, "box")
			setJumboMTU(t, c, g)
			c.RunSim("fault", "network", "--mtu", strconv.Itoa(mtu))
			user := openWithConnect(t, c, g.name)
			upload, download := newTransfers(user, g.accept(t))
			for _, x := range []*transfer{upload, download} {
				waitForSender := runAsync(func() error { return x.send(size) })
				require(t, errors.Join(x.receive(size), waitForSender()))
			}
			source, destination := c.GetNode("host-0"), c.GetNode("host-1")
			waitUntilGatewayIsQuiet(t, source, download)

			// The gateway learns of the pause only from the redirect, so the old host forwards the next window.
			c.RunSim("fault", "disable-paths", "announcement", "feed")
			c.RunSim("fault", "network", "--mtu", strconv.Itoa(mtu), "--delay", "5ms")
			waitForMigration := runAsync(func() error {
				_, err := c.Migrate(g.name, 3*time.Second, "--to", "host-1")
				return err
			})
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				if harness.SumMetric(t, source, "ovgate_host_running_vms") > 0 {
					return errors.New("the VM has not paused")
				}
				return nil
			})
			require(t, errors.Join(upload.run(size), download.run(size), user.wait(), waitForMigration()))
			byteCount := harness.SumMetric(t, source, "ovgate_host_bytes_total", `direction="forwarded"`)
			packetCount := harness.SumMetric(t, source, "ovgate_host_packets_total", `direction="forwarded"`)
			arrivedCount := harness.SumMetric(t, destination, "ovgate_host_dropped_packets_total", `reason="buffer_stale"`)
			if packetCount == 0 || byteCount/packetCount < float64(mtu-tunnelOverhead)/2 || arrivedCount < packetCount {
				t.Errorf("the old host forwarded %g bytes in %g packets and the new one received %g, expected all to arrive and most to be full-size", byteCount, packetCount, arrivedCount)
			}
		})
	}
}

// forEachDirection runs test in parallel for an upload and a download, each in its own cluster.
func forEachDirection(t *testing.T, test func(t *testing.T, c *harness.Cluster, x *transfer)) {
	for name, isUpload := range map[string]bool{"upload": true, "download": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			g := createGuest(t, c, "box")
			user := openWithConnect(t, c, g.name)
			x, reverse := newTransfers(user, g.accept(t))
			if !isUpload {
				x, reverse = reverse, x
			}
			test(t, c, x)
			require(t, errors.Join(reverse.run(0), user.wait()))
		})
	}
}

func TestSequenceNumbersWrapUnderLossAndReordering(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	forEachDirection(t, func(t *testing.T, c *harness.Cluster, x *transfer) {
		c.RunSim("fault", "network", "--loss", "0.01", "--reorder", "0.01", "--reorder-delay", "1ms")
		start := time.Now()
		require(t, x.run(4*gibibyte+64*mebibyte))
		checkStall(t, x, start)
	})
}

// TestLostWindowUpdate opens a zero window during an outage. The outages are shorter and longer
// than a sender's repeats of the update, and than the silence after which a gateway suspects a host.
func TestLostWindowUpdate(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	for _, outage := range []time.Duration{200 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			forEachDirection(t, func(t *testing.T, c *harness.Cluster, x *transfer) {
				const size = 64 * mebibyte
				waitForSender := runAsync(func() error { return x.sendAndClose(size) })
				x.waitUntilBlocked(t)
				// Linux's window probes follow at about 6.5 s, 13 s and 26 s.
				time.Sleep(13500 * time.Millisecond)
				c.RunSim("fault", "partition", "host-0", "gateways")
				waitForReceiver := runAsync(func() error { return x.receiveRest(size) })
				time.Sleep(outage)
				c.RunSim("fault", "heal")
				start := time.Now()
				require(t, errors.Join(waitForReceiver(), waitForSender()))
				checkStall(t, x, start)
			})
		})
	}
}
