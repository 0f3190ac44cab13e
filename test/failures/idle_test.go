package failures

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func blockClientUDP(bed *testbed) { bed.dropPackets("client", "meta l4proto udp") }

func TestIdleProcessLearnsTheVerdict(t *testing.T) {
	t.Parallel()
	loseControlPlane := func(bed *testbed) { bed.loseMachine("control-0") }
	for name, test := range map[string]struct {
		// prepare precedes the session, and prevents a lasting subscription. disturb precedes the gateway's failure.
		prepare, disturb func(*testbed)
		usesProxy        bool
		lostMachine      string
	}{
		"direct":                         {},
		"control_plane_down":             {disturb: loseControlPlane},
		"proxy":                          {prepare: blockClientUDP, usesProxy: true},
		"proxy_and_control_plane_down":   {prepare: blockClientUDP, usesProxy: true, disturb: loseControlPlane},
		"no_udp":                         {prepare: blockClientUDP},
		"no_udp_and_control_plane_down":  {prepare: blockClientUDP, disturb: loseControlPlane},
		"no_udp_later":                   {disturb: blockClientUDP},
		"short_mappings":                 {prepare: (*testbed).shortenUDPMappings},
		"short_mappings_later":           {disturb: expireUDPMapping},
		"witness_restarts":               {disturb: restartWitness, lostMachine: "control-0"},
		"other_gateway_dies_at_the_time": {lostMachine: "gateway-1"},
		"control_node_dies_at_the_time":  {lostMachine: "control-0"},
		"first_verdicts_lost":            {disturb: dropFirstVerdicts},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := startTestbed(t)
			bed.startCounters()
			bed.startUDPFilter()
			command := bed.newConnectCommand()
			if test.usesProxy {
				command.Env = []string{"HTTPS_PROXY=" + bed.startProxy()}
			}
			if test.prepare != nil {
				test.prepare(bed)
			}
			process := bed.startIdleProcess(command)
			if test.prepare != nil {
				time.Sleep(2*heartbeatInterval + 100*time.Millisecond)
			} else {
				bed.waitForHeartbeats(2)
			}
			if test.disturb != nil {
				test.disturb(bed)
			}
			bed.requireVerdictAfterFreeze(process, test.lostMachine)
		})
	}
}

func expireUDPMapping(bed *testbed) {
	bed.shortenUDPMappings()
	bed.waitForHeartbeats(1) // It gives the mapping the new timeout.
}

func restartWitness(bed *testbed) {
	if err := bed.daemons["gateway-1"].Process.Kill(); err != nil {
		bed.t.Fatal(err)
	}
	time.Sleep(faultDuration) // The verdict on the old incarnation.
	bed.startGateway("gateway-1")
	bed.waitForHosts(1)
	bed.waitForHeartbeats(2)
}

// dropFirstVerdicts drops as many as one round of queries returns. Only an answer with a verdict is that long.
func dropFirstVerdicts(bed *testbed) {
	bed.dropPackets("client", "iifname eth0 udp length > 300 numgen inc mod 1000 < 2")
}

func TestReleasedClientGetsHeartbeatDatagramsAndTheVerdict(t *testing.T) {
	t.Parallel()
	release := harness.BuildRelease(t)
	bed := startTestbed(t)
	bed.startCounters()
	command := bed.newConnectCommand()
	command.Args[slices.Index(command.Args, harness.GetBinary(t, "ovgate"))] = filepath.Join(release, "ovgate")
	process := bed.startIdleProcess(command)
	time.Sleep(heartbeatInterval)
	bed.waitForHeartbeats(3)
	bed.requireVerdictAfterFreeze(process, "")
}

// openSubscribedSessions returns sessions in each state that get their heartbeats as datagrams.
func (bed *testbed) openSubscribedSessions(options client.Options) []*duplex.Session {
	bed.startCounters()
	sessions := bed.guest.OpenEachState(bed.newClient(options), victim)
	time.Sleep(heartbeatInterval)
	bed.waitForHeartbeats(3)
	return sessions
}

func TestHeartbeatsMoveToDatagramsAndBack(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	sessions := bed.openSubscribedSessions(client.Options{})
	countSegments := func() int {
		previous := bed.readCounter("segments")
		time.Sleep(2 * heartbeatInterval)
		return bed.readCounter("segments") - previous
	}
	if count := countSegments(); count != 0 {
		t.Errorf("subscribed sessions received %d segments, expected none", count)
	}
	blockClientUDP(bed)
	time.Sleep(resetLimit)
	if count := countSegments(); count < len(sessions) {
		t.Errorf("%d sessions without UDP received %d segments, expected their heartbeats", len(sessions), count)
	}
	bed.run("client", "nft delete table ip test")
	bed.waitForHeartbeats(3)
	duplex.RequireExchange(t, sessions...)
	duplex.RequireClose(t, sessions...)
	time.Sleep(time.Second)
	previous := bed.readCounter("heartbeats")
	time.Sleep(frame.DatagramInterval + time.Second)
	sockets := bed.requireSuccess(bed.newCommand("client", "ss", "--udp", "--all", "--no-header"))
	if count := bed.readCounter("heartbeats") - previous; count != 0 || sockets != "" {
		t.Errorf("after its last session the client has %d heartbeats and the sockets %q, expected none", count, sockets)
	}
}

func TestOutageKeepsSubscribedSessions(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	warnings := startIdleConnect(t, bed)
	sessions := bed.openSubscribedSessions(client.Options{})
	start := bed.disconnectClient()
	requireWarning(t, warnings, start)
	// A session must outlast the kernel's own limit on its connection.
	bed.run("client", "ss --kill dst "+machineAddresses[victim])
	bed.reconnectClient()
	duplex.RequireExchange(t, sessions...)
	duplex.RequireClose(t, sessions...)
}

// The heartbeats still arrive.
func TestSubscribedSessionWarnsIfItsBytesAreDropped(t *testing.T) {
	t.Parallel()
	bed, warnings := startTestbed(t), make(lineWriter, 1)
	sessions := bed.openSubscribedSessions(client.Options{Logger: slog.New(slog.NewTextHandler(warnings, nil))})
	bed.applyRules("client", "table ip test { chain output { type filter hook output priority 0; drop; }; }")
	sendIfActive(sessions)
	select {
	case line := <-warnings:
		if !strings.Contains(line, "waiting for the network") {
			t.Errorf("the client logged %q, expected the warning", line)
		}
	case <-time.After(warningLimit):
		t.Errorf("the client logged nothing within %s, expected the warning", warningLimit)
	}
	bed.run("client", "nft delete table ip test")
	duplex.RequireExchange(t, sessions...)
}

// A firewall that has lost one connection's state resets only the end that sends next. The datagrams
// for the client's other sessions continue, and the next Heartbeat frame is due after --reattach-timeout.
func TestSubscribedSessionOutlastsAResetOfOnlyTheGatewaysSocket(t *testing.T) {
	t.Parallel()
	const reattachTimeout = 10 * time.Second
	bed := startTestbed(t)
	sessions := bed.openSubscribedSessions(client.Options{})
	port := strconv.Itoa(sessions[0].Client.LocalAddr().(*net.TCPAddr).Port)
	bed.dropPackets("client", "tcp dport "+port)
	bed.run(victim, "ss --kill dport = "+port)
	if err := sessions[0].Download(1, reattachTimeout); err != nil {
		t.Fatal(err)
	}
	duplex.RequireExchange(t, sessions...)
	duplex.RequireClose(t, sessions...)
}

// lineWriter drops the lines for which it has no room.
type lineWriter chan string

func (writer lineWriter) Write(line []byte) (int, error) {
	select {
	case writer <- string(line):
	default:
	}
	return len(line), nil
}

func TestReleasedFleetDeliversTheVerdict(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := harness.StartWithSimulator(t, filepath.Join(harness.BuildRelease(t), "ovgate-sim"), "--controls", "1", "--gateways", "1", "--gateway-cores", "2")
	guest := duplex.CreateGuest(t, c, "web", "host-0")
	withoutUDP := client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "udp" {
			return nil, syscall.EPERM
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	sessions := []*duplex.Session{guest.Open(c.NewClient(client.Options{})), guest.Open(c.NewClient(withoutUDP))}
	time.Sleep(2 * heartbeatInterval)
	start := time.Now()
	c.RunSim(gatewayFaults["frozen"]...)
	requireGatewayLoss(t, sessions, start)
}

func TestChangedAddressKeepsSubscribedSessions(t *testing.T) {
	t.Parallel()
	bed := startTestbed(t)
	sessions := bed.openSubscribedSessions(client.Options{})
	start := time.Now()
	bed.run("client", "ip address flush dev eth0", "ip address add 192.0.2.101/24 dev eth0")
	duplex.RequireExchange(t, sessions...)
	requireContinuation(t, start, silenceRecoveryLimit)
	// The sessions subscribe again, at the new address.
	bed.waitForHeartbeats(2)
	duplex.RequireClose(t, sessions...)
}

func TestClientTimeoutResetsSubscribedSessions(t *testing.T) {
	t.Parallel()
	// No shorter timeout allows a subscription.
	const timeout = time.Minute
	bed := startTestbed(t, "--client-timeout", timeout.String())
	sessions := bed.openSubscribedSessions(client.Options{ClientTimeout: timeout})
	time.Sleep(2 * frame.GetSubscribedInterval(timeout))
	if count := bed.readCounter("queries"); count != 1 {
		t.Fatalf("the client has sent %d queries, expected only the one for its cookie", count)
	}
	start := bed.disconnectClient()
	if delay := duplex.RequireClientResets(t, sessions, client.CodeClientTimeout, start, timeout+frame.DatagramInterval-heartbeatInterval+time.Second); delay < timeout-heartbeatInterval-time.Second {
		t.Errorf("first client was reset after %s, expected %s of silence", delay, timeout)
	}
	if delay := duplex.RequireGuestResets(t, sessions, start, timeout+frame.GetSubscribedInterval(timeout)+time.Second); delay < timeout {
		t.Errorf("first guest socket was reset after %s, expected at least %s", delay, timeout)
	}
}

// observedSocket reports its first heartbeat datagram.
type observedSocket struct {
	net.Conn
	onHeartbeat func()
}

func (socket observedSocket) Read(buffer []byte) (int, error) {
	count, err := socket.Conn.Read(buffer)
	if count == frame.HeartbeatDatagramSize {
		socket.onHeartbeat()
	}
	return count, err
}

// The clients' heartbeats have different phases, and most of their witnesses cannot learn the verdict.
func TestLosingSideResetsSubscribedSessions(t *testing.T) {
	t.Parallel()
	const clientCount = 24
	fleet := duplex.StartFleet(t, "--gateways", "4")
	var sessions []*duplex.Session
	subscribed := make(chan struct{}, clientCount)
	for range clientCount {
		onHeartbeat := sync.OnceFunc(func() { subscribed <- struct{}{} })
		sessions = append(sessions, fleet.Guest.OpenThrough(fleet.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil && network == "udp" {
				return observedSocket{socket, onHeartbeat}, nil
			}
			return socket, err
		}}), victim))
		time.Sleep(frame.DatagramInterval / clientCount)
	}
	for count := range clientCount {
		select {
		case <-subscribed:
		case <-time.After(duplex.Timeout):
			t.Fatalf("%d clients have subscribed, expected %d", count, clientCount)
		}
	}
	side := "gateways,control-0"
	requireGatewayLoss(t, sessions, injectFault(fleet, sessions, "fault", "partition", side, "controls,hosts"))
}
