package failures

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const udpHeaderSize = 8

var packetCountPattern = regexp.MustCompile(`packets (\d+)`)

func (bed *testbed) applyRules(machine, rules string) {
	bed.t.Helper()
	command := bed.newCommand(machine, "nft", "--file", "-")
	command.Stdin = strings.NewReader(rules + "\n")
	bed.requireSuccess(command)
}

// startCounters counts the client's packets that have passed its other rules.
func (bed *testbed) startCounters() {
	bed.applyRules("client", fmt.Sprintf(`table ip counts {
		counter heartbeats {}
		counter segments {}
		counter queries {}
		counter connections {}
		chain input { type filter hook input priority 10; udp length %d counter name heartbeats; ip saddr %s meta l4proto tcp counter name segments; }
		chain output { type filter hook output priority 10; udp length %d counter name queries; oifname eth0 tcp flags == syn counter name connections; }
	}`, udpHeaderSize+frame.HeartbeatDatagramSize, machineAddresses[victim], udpHeaderSize+frame.QuerySize))
}

func (bed *testbed) readCounter(name string) int {
	output := bed.requireSuccess(bed.newCommand("client", "nft", "list", "counter", "ip", "counts", name))
	count, err := strconv.Atoi(packetCountPattern.FindStringSubmatch(output)[1])
	if err != nil {
		bed.t.Fatal(err)
	}
	return count
}

// waitForHeartbeats returns just after the next datagramCount heartbeats, when a failure takes longest to notice.
func (bed *testbed) waitForHeartbeats(datagramCount int) {
	bed.t.Helper()
	expected := bed.readCounter("heartbeats") + datagramCount
	harness.WaitUntil(bed.t, duplex.Timeout, func() error {
		if count := bed.readCounter("heartbeats"); count < expected {
			return fmt.Errorf("the client has received %d heartbeat datagrams, expected %d", count, expected)
		}
		return nil
	})
}

// startUDPFilter admits only the datagrams for which the client's machine has a mapping, as a NAT does.
func (bed *testbed) startUDPFilter() {
	bed.applyRules("client", `table ip mappings {
		chain input { type filter hook input priority 0; meta l4proto udp ct state != established drop; }
	}`)
}

// shortenUDPMappings makes a mapping expire between two heartbeats. The settings belong to the namespace.
func (bed *testbed) shortenUDPMappings() {
	bed.run("client", "sysctl -q net.netfilter.nf_conntrack_udp_timeout=1 net.netfilter.nf_conntrack_udp_timeout_stream=1")
}

// startProxy runs an HTTP proxy on the client's machine, and returns its URL.
func (bed *testbed) startProxy() string {
	var listener net.Listener
	if err := duplex.RunInNamespace(bed.prefix+"client", func() (err error) {
		listener, err = net.Listen("tcp4", "127.0.0.1:0")
		return err
	}); err != nil {
		bed.t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(bed.serveTunnel), ReadHeaderTimeout: duplex.Timeout}
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	bed.t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

func (bed *testbed) serveTunnel(writer http.ResponseWriter, request *http.Request) {
	harness.ServeTunnel(writer, func() (net.Conn, error) { return bed.dialFromClient(request.Context(), "tcp", request.Host) })
}

// idleProcess is `ovgate connect` with one idle session through the victim.
type idleProcess struct {
	command *exec.Cmd
	guest   *net.TCPConn
	// errorOutput may be read once exitTimes has delivered its only value.
	errorOutput bytes.Buffer
	exitTimes   chan time.Time
}

func (bed *testbed) startIdleProcess(command *exec.Cmd) *idleProcess {
	bed.requireSuccess(bed.newOvgateCommand("gateway", "drain", "gateway-1"))
	process := &idleProcess{command: command, exitTimes: make(chan time.Time, 1)}
	command.Stderr = &process.errorOutput
	_, inputErr := command.StdinPipe()
	if err := errors.Join(inputErr, command.Start()); err != nil {
		bed.t.Fatal(err)
	}
	go func() {
		_ = command.Wait() // The end of the test kills it.
		process.exitTimes <- time.Now()
	}()
	process.guest = bed.guest.AcceptAny()
	return process
}

func (bed *testbed) newConnectCommand() *exec.Cmd {
	return bed.newOvgateCommand("connect", "web", strconv.Itoa(duplex.Port))
}

// requireVerdictAfterFreeze stops the victim, whose kernel then still acknowledges every segment.
func (bed *testbed) requireVerdictAfterFreeze(process *idleProcess, lostMachine string) {
	t := bed.t
	t.Helper()
	queryCount, connectionCount := bed.readCounter("queries"), bed.readCounter("connections")
	start := time.Now()
	sendSignal(t, bed.daemons[victim].Process.Pid, syscall.SIGSTOP)
	if lostMachine != "" {
		bed.loseMachine(lostMachine)
	}
	if err := process.guest.SetReadDeadline(start.Add(resetLimit)); err != nil {
		t.Fatal(err)
	}
	if _, err := process.guest.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the guest's read returned %v, expected a reset within %s", err, resetLimit)
	}
	select {
	case exitTime := <-process.exitTimes:
		delay := exitTime.Sub(start).Round(time.Millisecond)
		if output := process.errorOutput.String(); delay > resetLimit || !strings.Contains(output, "declared dead") || process.command.ProcessState.Success() {
			t.Fatalf("connect ended after %s with %v and %q, expected a verdict within %s", delay, process.command.ProcessState, output, resetLimit)
		}
		t.Logf("%s: reset after %s, %d datagrams and %d connections", t.Name(), delay, bed.readCounter("queries")-queryCount, bed.readCounter("connections")-connectionCount)
	case <-time.After(time.Until(start.Add(2 * resetLimit))):
		t.Fatalf("connect still runs after %s, expected a verdict within %s", 2*resetLimit, resetLimit)
	}
}
