package failures

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	clientTimeout = 5 * time.Second
	// heartbeatInterval is the longest time for which a gateway sends a client nothing.
	heartbeatInterval = 2 * time.Second
	warningLimit      = 15 * time.Second
	// recoveryLimit leaves a busy machine four times the 0.5 s in which a session continues after its network's return.
	recoveryLimit = 2 * time.Second
	// silenceRecoveryLimit adds the longest time in which a client with its own dialer notices a silence.
	silenceRecoveryLimit = 3500*time.Millisecond + recoveryLimit
)

func TestMachineLossInNamespaces(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string][]string{"gateway": {victim}, "control_node_and_gateway": {"control-0", victim}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			dialer := bed.newClient(client.Options{})
			survivors, sessions := bed.guest.OpenEachState(dialer, "gateway-1"), bed.guest.OpenEachState(dialer, victim)
			var start time.Time
			for _, machine := range machines {
				start = time.Now()
				bed.loseMachine(machine)
			}
			sendIfActive(sessions)
			requireGatewayLoss(t, sessions, start)
			for _, session := range sessions {
				if err := session.Client.Err(); !strings.Contains(err.Error(), "declared dead") {
					t.Errorf("%s ended with %v, expected a verdict, since the machine sends nothing", session, err)
				}
			}
			duplex.RequireExchange(t, survivors...)
		})
	}
}

// A client that cannot use UDP asks the brokers over TLS.
func TestMachineLossWithClientUDPBlocked(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	bed.dropPackets("client", "meta l4proto udp")
	sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
	start := time.Now()
	bed.loseMachine(victim)
	requireGatewayLoss(t, sessions, start)
}

func TestClientOutageKeepsSessions(t *testing.T) {
	t.Parallel()
	// It ends shortly after a TCP retransmission at 12.6 s, whose successor would come at 25.4 s.
	const outageDuration = 14 * time.Second
	bed := startTestbed(t)
	sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
	warnings := startIdleConnect(t, bed)
	start := bed.disconnectClient()
	sendIfActive(sessions)
	requireWarning(t, warnings, start)
	time.Sleep(time.Until(start.Add(outageDuration)))
	duplex.RequireOpen(t, sessions...)
	start = bed.reconnectClient()
	duplex.RequireExchange(t, sessions...)
	requireContinuation(t, start, recoveryLimit)
	duplex.RequireClose(t, sessions...)
}

// requireContinuation bounds the time since an outage ended at start.
func requireContinuation(t *testing.T, start time.Time, limit time.Duration) {
	t.Helper()
	delay := time.Since(start).Round(time.Millisecond)
	t.Logf("%s: the sessions continued after %s", t.Name(), delay)
	if delay > limit {
		t.Errorf("the sessions continued after %s, expected at most %s", delay, limit)
	}
}

func requireWarning(t *testing.T, warnings <-chan string, start time.Time) {
	t.Helper()
	select {
	case line := <-warnings:
		if delay := time.Since(start); !strings.Contains(line, "waiting for the network") || delay < 5*time.Second-heartbeatInterval {
			t.Errorf("connect printed %q after %s, expected a warning after 5s of silence", line, delay)
		}
	case <-time.After(7 * time.Second):
		t.Error("connect printed nothing within 7s, expected a warning after 5s of silence")
	}
}

// startIdleConnect runs `ovgate connect`, and returns its first line on stderr.
func startIdleConnect(t *testing.T, bed *testbed) <-chan string {
	command := bed.newOvgateCommand("connect", "web", fmt.Sprint(duplex.Port))
	_, inputErr := command.StdinPipe()
	errorOutput, outputErr := command.StderrPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	bed.guest.AcceptAny()
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(errorOutput).ReadString('\n')
		lines <- line
	}()
	return lines
}

// The guest allows 100 connections, which all belong to clients that vanish.
func TestClientTimeoutResetsBothEnds(t *testing.T) {
	t.Parallel()
	const connectionLimit = 100
	bed := startTestbed(t, "--client-timeout", clientTimeout.String())
	dialer := bed.newClient(client.Options{ClientTimeout: clientTimeout})
	sessions := bed.guest.OpenEachState(dialer, victim)
	for len(sessions) < connectionLimit {
		sessions = append(sessions, bed.guest.Open(dialer))
	}
	countConnections := func() int {
		return strings.Count(bed.requireSuccess(bed.newCommand("web", "ss", "--tcp", "--no-header", "state", "established", "state", "close-wait")), "\n")
	}
	if count := countConnections(); count != connectionLimit {
		t.Fatalf("the guest has %d connections, expected %d", count, connectionLimit)
	}
	start := bed.disconnectClient()
	sendIfActive(sessions)
	if delay := duplex.RequireClientResets(t, sessions, client.CodeClientTimeout, start, clientTimeout+time.Second); delay < clientTimeout-heartbeatInterval-time.Second {
		t.Errorf("first client was reset after %s, expected %s of silence", delay, clientTimeout)
	}
	if delay := duplex.RequireGuestResets(t, sessions, start, clientTimeout+heartbeatInterval+time.Second); delay < clientTimeout {
		t.Errorf("first guest socket was reset after %s, expected at least %s", delay, clientTimeout)
	}
	if count := countConnections(); count != 0 {
		t.Errorf("the guest has %d connections, expected 0", count)
	}
	bed.reconnectClient()
	duplex.RequireClose(t, bed.guest.Open(bed.newClient(client.Options{})))
}

func TestSlowReaderIsNotADeadClient(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--client-timeout", timeout.String(), "--host-timeout", timeout.String())
	session := fleet.Guest.Open(fleet.NewClient(client.Options{ClientTimeout: timeout}))
	// The transfer grows the window beyond the kernel's initial receive buffer.
	for range 256 {
		if err := session.Download(64<<10, duplex.Timeout); err != nil {
			t.Fatal(err)
		}
	}
	if err := session.EnterState(duplex.Blocked); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(2 * timeout); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if err := session.ReadAtClient(1000); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(2 * timeout)
	duplex.RequireOpen(t, session)
	duplex.RequireClose(t, session)
}

func TestChangedClientAddressKeepsSessions(t *testing.T) {
	t.Parallel()
	for name, blocksUDP := range map[string]bool{"udp_allowed": false, "udp_blocked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			if blocksUDP {
				bed.dropPackets("client", "meta l4proto udp")
			}
			sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
			bed.disconnectClient()
			sendIfActive(sessions)
			bed.run("client", "ip address flush dev eth0")
			time.Sleep(3 * time.Second)
			// The link returns first, because the kernel repeats a lost ARP request only after 1 s.
			bed.reconnectClient()
			start := time.Now()
			bed.run("client", "ip address add 192.0.2.101/24 dev eth0")
			duplex.RequireExchange(t, sessions...)
			requireContinuation(t, start, recoveryLimit)
			duplex.RequireClose(t, sessions...)
		})
	}
}

// The change follows the session's last input, so its silence alone would take 2.5 s.
func TestConnectFollowsANewAddressWithoutASilence(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	command := bed.newConnectCommand()
	_, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	defer time.AfterFunc(duplex.Timeout, func() { output.Close() }).Stop()
	guest := bed.guest.AcceptAny()
	relayByte := func() {
		_, writeErr := guest.Write([]byte{1})
		if _, err := io.ReadFull(output, make([]byte, 1)); errors.Join(writeErr, err) != nil {
			t.Fatal(errors.Join(writeErr, err))
		}
	}
	relayByte()
	start := time.Now()
	bed.run("client", "ip address flush dev eth0", "ip address add 192.0.2.101/24 dev eth0")
	relayByte()
	requireContinuation(t, start, recoveryLimit)
}

// A captive portal refuses every connection, as the machine of a killed gateway does.
func TestRefusalsAfterAnOutageEndNoSession(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
	bed.disconnectClient()
	time.Sleep(4 * time.Second)
	bed.applyRules("client", "table ip test { chain output { type filter hook output priority 0; oifname eth0 meta l4proto tcp reject with tcp reset; oifname eth0 reject; }; }")
	time.Sleep(3 * time.Second)
	bed.run("client", "nft delete table ip test")
	bed.reconnectClient()
	duplex.RequireExchange(t, sessions...)
	duplex.RequireClose(t, sessions...)
}

// The kernel of a killed gateway also resets a working connection and refuses the next.
func TestRejectingFirewallEndsNoActiveSession(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		match    string
		duration time.Duration
	}{"every_node": {"oifname eth0", time.Second}, "only_the_gateway": {"ip daddr " + machineAddresses[victim], 6 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			session := bed.guest.OpenThrough(bed.newClient(client.Options{}), victim)
			bed.applyRules("client", "table ip test { chain output { type filter hook output priority 0; "+
				test.match+" meta l4proto tcp reject with tcp reset; "+test.match+" reject; }; }")
			session.State = duplex.Active
			session.SendIfActive()
			time.Sleep(test.duration)
			bed.run("client", "nft delete table ip test")
			duplex.RequireExchange(t, session)
			duplex.RequireClose(t, session)
		})
	}
}

func TestChangedAddressResetsASessionOfTheLastRelease(t *testing.T) {
	t.Parallel()
	// The session's silence, the wait for its recovery, and a slack for the queries.
	const limit = 2500*time.Millisecond + 5*time.Second + 4*time.Second
	for name, change := range map[string]func(*testbed){
		"local": func(bed *testbed) {
			bed.run("client", "ip address flush dev eth0", "ip address add 192.0.2.101/24 dev eth0")
		},
		"nat": func(bed *testbed) {
			bed.run("client", "ip address add 192.0.2.101/24 dev eth0")
			bed.applyRules("client", "add rule ip nat source snat to 192.0.2.101")
			bed.dropPackets(victim, "ip saddr 192.0.2.100")
			bed.dropPackets(victim, "ip daddr 192.0.2.100")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := newTestbed(t)
			bed.gatewayProgram = filepath.Join(harness.BuildRelease(t), "ovgated")
			bed.startNodes(func(string) []string { return nil })
			bed.applyRules("client", "table ip nat { chain source { type nat hook postrouting priority 100; meta mark 1 snat to 192.0.2.101; }; }")
			session := bed.guest.OpenThrough(bed.newClient(client.Options{}), victim)
			change(bed)
			duplex.RequireClientResets(t, []*duplex.Session{session}, client.CodeConnectionReset, time.Now(), limit)
		})
	}
}

func TestGatewayLossDuringClientOutage(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	sessions := bed.guest.OpenEachState(bed.newClient(client.Options{}), victim)
	bed.disconnectClient()
	start := time.Now()
	bed.loseMachine(victim)
	duplex.RequireGuestResets(t, sessions, start, resetLimit)
	time.Sleep(time.Until(start.Add(faultDuration)))
	duplex.RequireClientResets(t, sessions, client.CodeGatewayLost, bed.reconnectClient(), resetLimit)
}
