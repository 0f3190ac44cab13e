package failures

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const hostMetricsEndpoint = "127.0.0.1:7440"

var fastPathSamplePattern = regexp.MustCompile(`(?m)^ovgate_host_fast_path_packets_total.*$`)

func startFastPathTestbed(t *testing.T) *testbed {
	testenv.RequireTCX(t)
	testenv.RequireProgram(t, "curl")
	bed := newTestbed(t)
	bed.hostFlags = []string{"--fast-path-device", "eth0", "--metrics-listen", hostMetricsEndpoint}
	bed.startNodes(func(string) []string { return nil })
	return bed
}

// waitForFastPath uses session until the kernel of machine has carried packets in both directions.
func (bed *testbed) waitForFastPath(machine string, session *duplex.Session) {
	bed.t.Helper()
	readSamples := func() []string {
		return fastPathSamplePattern.FindAllString(bed.requireSuccess(bed.newCommand(machine, "curl", "--silent", "--noproxy", "*", "http://"+hostMetricsEndpoint+"/metrics")), -1)
	}
	var first []string
	// A loss keeps the packets with the agent for 10 s.
	harness.WaitUntil(bed.t, 4*duplex.Timeout, func() error {
		// The sizes cover one segment, several in one frame, and a frame that only the agent takes.
		for _, size := range []int{1, 100, 3000, 100, 30000, 100} {
			if err := errors.Join(session.Upload(size, duplex.Timeout), session.Download(size, duplex.Timeout)); err != nil {
				bed.t.Fatal(err)
			}
		}
		samples := readSamples()
		if len(first) < 2 {
			first = samples
		}
		if len(samples) < 2 || samples[0] == first[0] || samples[1] == first[1] {
			return fmt.Errorf("the samples are %q, expected growth in both directions from %q", samples, first)
		}
		return nil
	})
}

func (bed *testbed) waitForFastPathDevices(expectedCount int) {
	bed.t.Helper()
	harness.WaitUntil(bed.t, duplex.Timeout, func() error {
		if listing := bed.requireSuccess(bed.newCommand("web", "ip", "-oneline", "link", "show", "type", "veth")); strings.Count(listing, ": ovg") != expectedCount {
			return fmt.Errorf("the guest's namespace has %q, expected %d devices of agents", listing, expectedCount)
		}
		return nil
	})
}

func TestFastPathThroughMigrationAndGatewayLoss(t *testing.T) {
	t.Parallel()
	bed := startFastPathTestbed(t)
	bed.connectMachine("host-1", "192.0.2.21")
	bed.startHost("host-1", "192.0.2.21")
	bed.waitForHosts(2)
	dialer := bed.newClient(client.Options{})
	survivor, session := bed.guest.OpenThrough(dialer, "gateway-1"), bed.guest.OpenThrough(dialer, victim)
	bed.waitForFastPath("host-0", session)

	ctx, source, destination := t.Context(), host.NewClient(bed.getPath("host-0.sock")), host.NewClient(bed.getPath("host-1.sock"))
	offer, offerErr := source.Offer(ctx, bed.vm.ID)
	next, prepareErr := destination.Prepare(ctx, offer)
	handoff, epoch, pauseErr := source.Pause(ctx, bed.vm.ID, next)
	_, resumeErr := destination.Resume(ctx, handoff, bed.port)
	if err := errors.Join(offerErr, prepareErr, pauseErr, resumeErr, source.Detach(ctx, bed.vm.ID, epoch)); err != nil {
		t.Fatal(err)
	}
	duplex.RequireExchange(t, survivor)
	bed.waitForFastPath("host-1", session)
	bed.waitForFastPathDevices(1)

	start := time.Now()
	bed.loseMachine(victim)
	requireGatewayLoss(t, []*duplex.Session{session}, start)
	bed.waitForFastPath("host-1", survivor)
	duplex.RequireClose(t, survivor)
}

func TestFastPathThroughAgentCrash(t *testing.T) {
	t.Parallel()
	bed := startFastPathTestbed(t)
	session := bed.guest.Open(bed.newClient(client.Options{}))
	bed.waitForFastPath("host-0", session)

	bed.killAgent()
	bed.startHost("host-0", machineAddresses["host-0"])
	bed.waitForFastPathDevices(0)
	harness.WaitUntil(t, duplex.Timeout, func() error {
		_, err := host.NewClient(bed.getPath("host-0.sock")).Attach(t.Context(), bed.vm, model.Epoch(1), bed.port)
		return err
	})
	bed.waitForFastPath("host-0", session)
	duplex.RequireClose(t, session)

	sendSignal(t, bed.daemons["host-0"].Process.Pid, syscall.SIGTERM)
	bed.waitForFastPathDevices(0)
}

func (bed *testbed) killAgent() {
	sendSignal(bed.t, bed.daemons["host-0"].Process.Pid, syscall.SIGKILL)
	harness.WaitUntil(bed.t, duplex.Timeout, func() error {
		if listing := bed.requireSuccess(bed.newCommand("host-0", "ss", "--no-header", "--udp", "--all")); listing != "" {
			return fmt.Errorf("the agent still has the sockets %q", listing)
		}
		return nil
	})
	bed.waitForFastPathDevices(1)
}

func TestAgentWithoutFastPathDeletesTheDevicesOfACrash(t *testing.T) {
	t.Parallel()
	bed := startFastPathTestbed(t)
	bed.waitForFastPath("host-0", bed.guest.Open(bed.newClient(client.Options{})))
	bed.killAgent()
	bed.hostFlags = nil
	bed.startHost("host-0", machineAddresses["host-0"])
	bed.waitForFastPathDevices(0)
}
