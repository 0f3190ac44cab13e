package failures

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

var usesFullOutage = flag.Bool("full-outage", false, "run TestOutageOutlastsWindowProbes for 9 minutes with the default tcp_retries2")

func TestOutageOutlastsWindowProbes(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ machine, start, end string }{
		"link_down":   {"client", "ip link set eth0 down", "ip link set eth0 up"},
		"packet_loss": {"switch", "ip link set client nomaster", "ip link set client master bridge0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			// 7 probes last 13 s if they are at most 2 s apart, and 51 s with their backoff.
			outageDuration, probeCount := 18*time.Second, 7
			if *usesFullOutage {
				outageDuration, probeCount = 9*time.Minute, 15
			}
			for _, machine := range []string{"client", "gateway-0", "gateway-1"} {
				bed.run(machine, fmt.Sprint("sysctl -w net.ipv4.tcp_retries2=", probeCount))
			}
			sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
			continueDownload, finishDownload := startStoppedDownload(t, bed)
			bulk := bed.guest.Open(bed.newClient(client.Options{}))
			bed.run(fault.machine, fault.start)
			sendIfActive(sessions)
			// Both directions get a whole window of unacknowledged bytes.
			if err := bulk.EnterState(duplex.Blocked); err != nil {
				t.Fatal(err)
			}
			sessions = append(sessions, bulk)
			time.Sleep(outageDuration)
			duplex.RequireOpen(t, sessions...)
			continueDownload() // Its window update is lost.
			bed.run(fault.machine, fault.end)
			start := time.Now()
			finishDownload()
			t.Logf("the stopped download continued after %s", time.Since(start))
			duplex.RequireExchange(t, sessions...)
			requireContinuation(t, start, 5*time.Second)
			duplex.RequireClose(t, sessions...)
		})
	}
}

func TestSessionOutlastsTheKernelsRetryLimit(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	// Without a route, the kernel ends the connection after this many probes.
	bed.run("client", "sysctl -w net.ipv4.tcp_retries2=2")
	session := bed.guest.OpenThrough(bed.newClient(client.Options{}), victim)
	bed.run("client", "ip link set eth0 down")
	_, writeErr := session.Client.Write([]byte("last bytes"))
	if err := errors.Join(writeErr, session.Client.CloseWrite()); err != nil {
		t.Fatal(err)
	}
	harness.WaitUntil(t, duplex.Timeout, func() error {
		if sockets := bed.requireSuccess(bed.newCommand("client", "ss", "-Htn", "state", "established", "dst", machineAddresses[victim])); sockets != "" {
			return fmt.Errorf("the client's sockets are %s, expected none", sockets)
		}
		return nil
	})
	bed.run("client", "ip link set eth0 up")
	_ = session.Guest.SetReadDeadline(time.Now().Add(duplex.Timeout))
	if received, err := io.ReadAll(session.Guest); err != nil || string(received) != "last bytes" {
		t.Errorf("the guest read %q and error %v, expected the last bytes and EOF", received, err)
	}
}

// startStoppedDownload stops `ovgate connect` and fills its TCP window. finishDownload verifies the bytes.
func startStoppedDownload(t *testing.T, bed *testbed) (continueDownload, finishDownload func()) {
	bed.requireSuccess(bed.newCommand("client", "sysctl", "-w", "net.ipv4.tcp_rmem=4096 16384 16384"))
	command := bed.newOvgateCommand("connect", "web", fmt.Sprint(duplex.Port))
	command.Stderr = t.Output()
	_, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	guest := bed.guest.AcceptAny()
	// The guest accepts before Dial returns, and the time of a stopped process counts toward Dial's timeout.
	requireOutput := func(expected []byte) {
		defer time.AfterFunc(duplex.Timeout, func() { output.Close() }).Stop()
		actual := make([]byte, len(expected))
		if count, err := io.ReadFull(output, actual); !bytes.Equal(actual, expected) {
			t.Fatalf("connect printed %d bytes with error %v, expected the guest's %d", count, err, len(expected))
		}
	}
	if _, err := guest.Write([]byte("!")); err != nil {
		t.Fatal(err)
	}
	requireOutput([]byte("!"))
	sendSignal(t, command.Process.Pid, syscall.SIGSTOP)
	expected := bytes.Repeat([]byte("download"), 7000)
	if _, err := guest.Write(expected); err != nil {
		t.Fatal(err)
	}
	harness.WaitUntil(t, duplex.Timeout, func() error {
		sockets := bed.requireSuccess(bed.newCommand("gateway-0", "ss", "-tno")) + bed.requireSuccess(bed.newCommand("gateway-1", "ss", "-tno"))
		if !strings.Contains(sockets, "persist") {
			return fmt.Errorf("the gateways' sockets are %s, expected one with a persist timer", sockets)
		}
		return nil
	})
	return func() {
		sendSignal(t, command.Process.Pid, syscall.SIGCONT)
		requireOutput(expected[:1])
	}, func() { requireOutput(expected[1:]) }
}

func TestChangedAddressKeepsClosingSession(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	session := bed.guest.Open(bed.newClient(client.Options{}))
	// Close waits for the guest's acknowledgment, while the gateway has acknowledged every segment.
	bed.dropPackets("web", "meta l4proto tcp")
	result := make(chan error, 1)
	go func() {
		_, writeErr := session.Client.Write([]byte("last bytes"))
		result <- errors.Join(writeErr, session.Client.Close())
	}()
	time.Sleep(time.Second)
	bed.run("client", "ip address flush dev eth0", "ip address add 192.0.2.101/24 dev eth0")
	bed.run("web", "nft delete table ip test")
	select {
	case err := <-result:
		if received, readErr := io.ReadAll(session.Guest); errors.Join(err, readErr) != nil || string(received) != "last bytes" {
			t.Errorf("Close returned %v, and the guest read %q and error %v, expected the last bytes and EOF", err, received, readErr)
		}
	case <-time.After(warningLimit):
		t.Errorf("Close did not return within %s", warningLimit)
	}
}
