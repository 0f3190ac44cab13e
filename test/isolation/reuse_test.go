package isolation

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/cluster"
	"github.com/ovgate/ovgate/test/harness"
)

// countMisdeliveredBytes asks the guests of a host for the payload that belonged to none of their connections.
func (test isolationTest) countMisdeliveredBytes(host string) (count uint64) {
	handle, err := cluster.Open(test.Directory)
	requireSuccess(test.t, err)
	statuses, err := handle.Hypervisor(host).List(test.t.Context())
	requireSuccess(test.t, err)
	for _, status := range statuses {
		count += status.Statistics.MisdeliveredBytes
	}
	return count
}

// keepSending writes to session until it ends, and delivers the error that its reader gets.
func keepSending(session *client.Conn) <-chan error {
	_ = session.SetDeadline(time.Now().Add(2 * harness.IOTimeout))
	go func() {
		for block := make([]byte, 4096); ; time.Sleep(10 * time.Millisecond) {
			if _, err := session.Write(block); err != nil {
				return
			}
		}
	}()
	ended := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, session)
		ended <- err
	}()
	return ended
}

// VM "old" is deleted with data in flight through gateway-0, and a successor takes its address on
// the same host. Gateway-1 and gateway-2 get no update: one has an idle session, the other a ticket.
func TestAddressReuse(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ target, successor, overlay string }{
		"same tenant":  {"old", "new", "default"},
		"other tenant": {"old", "new", "foreign"},
		// The pool names its backends, so the successor joins it under the same name.
		"service pool": {"service/pool", "old", "default"},
	} {
		t.Run(name, func(t *testing.T) {
			test := startIsolationTest(t, "--gateways=3")
			placement := []string{"--address=10.0.0.5", "--host=host-0"}
			test.RunSim(append([]string{"vm", "create", "old"}, placement...)...)
			test.RunOvgate("service", "create", "pool", "--overlay=default", "--port=7", "--backend=old")
			busy, idle := test.OpenEchoSession(scenario.target, "gateway-0"), test.OpenEchoSession(scenario.target, "gateway-1")
			host := test.GetNode("host-0")
			countDrops := func() float64 {
				return harness.SumMetric(t, host, "ovgate_host_dropped_packets_total", `"deleted_vm"`)
			}

			const replayDelay = 4 * time.Second
			test.RunSim("fault", "disable-paths", "announcement", "forwarding", "feed")
			test.RunSim("fault", "network", "--duplicate=0.3", "--reorder=0.2", "--reorder-delay=50ms", "--replay-after="+replayDelay.String())
			busyEnded := keepSending(busy)
			time.Sleep(replayDelay / 2)
			staleOffer := test.getOffer(scenario.target, "gateway-2")
			test.RunSim("vm", "delete", "old")
			test.RunSim(append([]string{"vm", "create", scenario.successor, "--overlay", scenario.overlay}, placement...)...)
			creationTime, initialDropCount := time.Now(), countDrops()
			deliveredCount := harness.SumMetric(t, host, "ovgate_host_packets_total", `"to_guest"`)

			if err := idle.Err(); err != nil {
				t.Fatalf("the idle session ended with %v, expected its gateway to have no update", err)
			}
			test.requireResult("a ticket for the deleted VM", staleOffer.Endpoint, staleOffer.Ticket, "vm_gone")
			for name, err := range map[string]error{"idle": harness.CheckEcho(idle, harness.IOTimeout), "busy": <-busyEnded} {
				if client.GetCode(err) != client.CodeVMGone {
					t.Errorf("the %s session ended with %v, expected vm_gone", name, err)
				}
			}
			time.Sleep(time.Until(creationTime.Add(replayDelay)))
			if countDrops() == initialDropCount {
				t.Error("no packet for the deleted VM arrived while its successor ran")
			}
			if count := harness.SumMetric(t, host, "ovgate_host_packets_total", `"to_guest"`) - deliveredCount; count != 0 {
				t.Errorf("the successor received %g packets before its first session, expected 0", count)
			}

			// The replays of the deleted VM's packets continue while the successor has sessions.
			successorTarget := scenario.successor
			if strings.HasPrefix(scenario.target, "service/") {
				successorTarget = scenario.target
			}
			for index := range 3 {
				if info := test.OpenEchoSession(successorTarget, fmt.Sprint("gateway-", index)).Info(); info.VMID == busy.Info().VMID {
					t.Errorf("the session reached VM ID %s, which was deleted", info.VMID)
				}
			}
			if count := test.countMisdeliveredBytes("host-0"); count != 0 {
				t.Errorf("the successor received %d bytes of another VM's connections", count)
			}
		})
	}
}
