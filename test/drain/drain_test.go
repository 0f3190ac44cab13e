// Package drain checks P5: a draining gateway gets no new sessions, keeps its open ones, and keeps its address until they close.
package drain

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
)

// gateway is the node that the tests drain.
const gateway = "gateway-0"

func TestDrainKeepsSessionsUntilUndrain(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--gateways", "2")
	sessions := fleet.OpenEachState(gateway)
	fleet.RunOvgate("gateway", "drain", gateway)
	duplex.RequireOtherGateway(t, fleet.Guest, fleet.Dialer, gateway)
	fleet.WaitForStates(gateway, "draining")
	fleet.RunSim("vm", "migrate", "web")
	duplex.RequireExchange(t, sessions...)

	fleet.RunOvgate("gateway", "drain", "gateway-1")
	duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
	fleet.RunOvgate("gateway", "undrain", gateway)
	duplex.RequireOtherGateway(t, fleet.Guest, fleet.Dialer, "gateway-1")
	duplex.RequireClose(t, sessions...)
}

func TestDrainSurvivesRestarts(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--gateways", "2")
	session := fleet.Guest.OpenThrough(fleet.Dialer, gateway)
	fleet.RunOvgate("gateway", "drain", gateway)
	requireStillDrained := func(state string) {
		t.Helper()
		fleet.WaitForStates(gateway, state)
		duplex.RequireOtherGateway(t, fleet.Guest, fleet.Dialer, gateway)
	}
	fleet.RunSim("node", "kill", "controls")
	fleet.RunSim("node", "start", "controls")
	requireStillDrained("draining")
	duplex.RequireExchange(t, session)

	fleet.RunSim("node", "kill", gateway)
	fleet.RunSim("node", "start", gateway)
	requireStillDrained("drained")

	fleet.RunSim("node", "kill", gateway, "controls")
	fleet.RunSim("node", "start", gateway, "controls")
	requireStillDrained("drained")

	fleet.RunOvgate("gateway", "undrain", gateway)
	fleet.WaitForStates(gateway, "ready")
	duplex.RequireClose(t, fleet.Guest.OpenThrough(fleet.Dialer, gateway))
}

// drainWait is a running `gateway drain --wait`.
type drainWait struct {
	t *testing.T
	// progress has the lines of stderr. result follows its close.
	progress chan string
	result   chan error
}

func startDrainWait(t *testing.T, fleet *duplex.Fleet, flags ...string) *drainWait {
	command := fleet.NewOvgateCommand(append([]string{"gateway", "drain", gateway, "--wait"}, flags...)...)
	errorOutput, err := command.StderrPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	wait := &drainWait{t: t, progress: make(chan string, 1000), result: make(chan error, 1)}
	go func() {
		for lines := bufio.NewScanner(errorOutput); lines.Scan(); {
			wait.progress <- lines.Text()
		}
		close(wait.progress)
		wait.result <- command.Wait()
	}()
	return wait
}

func (wait *drainWait) requireProgress(expected string) {
	wait.t.Helper()
	var lines []string
	for timeout := time.After(duplex.Timeout); ; {
		select {
		case line, isRunning := <-wait.progress:
			if lines = append(lines, line); !isRunning {
				wait.t.Fatalf("drain exited after printing %q, expected %q", lines, expected)
			} else if strings.Contains(line, expected) {
				return
			}
		case <-timeout:
			wait.t.Fatalf("drain printed %q, expected %q", lines, expected)
		}
	}
}

func (wait *drainWait) waitForExit() error {
	wait.t.Helper()
	select {
	case err := <-wait.result:
		return err
	case <-time.After(duplex.Timeout):
		wait.t.Fatalf("drain still waits after %s", duplex.Timeout)
		return nil
	}
}

func TestDrainWaitShowsProgress(t *testing.T) {
	t.Parallel()
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--gateway-processes", "2")
	sessions := fleet.OpenEachState(gateway)
	wait := startDrainWait(t, fleet, "--connect-timeout", "1s")
	wait.requireProgress("open sessions: 4")
	duplex.RequireClose(t, sessions[0])
	wait.requireProgress("open sessions: 3")

	// A wait can take hours, so it outlasts an outage of the control plane.
	fleet.RunSim("node", "kill", "controls")
	time.Sleep(3 * time.Second)
	duplex.RequireClose(t, sessions[1])
	fleet.RunSim("node", "start", "controls")
	wait.requireProgress("open sessions: 2")
	duplex.RequireClose(t, sessions[2:]...)
	if err := wait.waitForExit(); err != nil {
		t.Fatal(err)
	}
	fleet.WaitForStates(gateway, "drained", "drained")
}

func TestUndrainEndsWaitAndDeadline(t *testing.T) {
	t.Parallel()
	const deadline = 8 * time.Second
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	session, start := fleet.Guest.Open(fleet.Dialer), time.Now()
	wait := startDrainWait(t, fleet, "--deadline", deadline.String())
	wait.requireProgress("open sessions: 1")
	fleet.RunOvgate("gateway", "undrain", gateway)
	wait.requireProgress("undrained")
	if wait.waitForExit() == nil {
		t.Error("drain exited with status 0, expected a failure")
	}
	time.Sleep(time.Until(start.Add(deadline + time.Second)))
	duplex.RequireClose(t, session)
}

// vanishingConn discards its writes once hasVanished is set. A client's probe would otherwise end its silence at the gateway.
type vanishingConn struct {
	net.Conn
	hasVanished *atomic.Bool
}

func (conn vanishingConn) Write(data []byte) (int, error) {
	if conn.hasVanished.Load() {
		return len(data), nil
	}
	return conn.Conn.Write(data)
}

// newVanishingClient returns a client, and a function after which it neither sends nor receives.
func newVanishingClient(t *testing.T, fleet *duplex.Fleet) (dialer *client.Client, vanish func()) {
	var mutex sync.Mutex
	var sockets []*net.TCPConn
	var hasVanished atomic.Bool
	dialer = fleet.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if hasVanished.Load() {
			return nil, unix.ENETDOWN
		}
		conn, err := (&net.Dialer{}).DialContext(ctx, network, address)
		if socket, ok := conn.(*net.TCPConn); ok {
			sockets = append(sockets, socket)
			conn = vanishingConn{socket, &hasVanished}
		}
		return conn, err
	}})
	return dialer, func() {
		mutex.Lock()
		defer mutex.Unlock()
		hasVanished.Store(true)
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		for _, socket := range sockets {
			if raw, err := socket.SyscallConn(); err == nil {
				// Control fails only for a closed socket, which needs no filter.
				_ = raw.Control(func(descriptor uintptr) {
					if err := unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

func TestDrainDeadlineResetsRemainingSessions(t *testing.T) {
	t.Parallel()
	const (
		deadline     = 8 * time.Second
		sessionCount = 60
		// resetSlack covers the command's start and the gateway's maintenance interval.
		resetSlack = 2 * time.Second
	)
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1")
	sessions := fleet.OpenEachState(gateway)
	for len(sessions) < sessionCount {
		sessions = append(sessions, fleet.Guest.Open(fleet.Dialer))
	}
	vanishingDialer, vanish := newVanishingClient(t, fleet)
	vanished, closing := fleet.Guest.Open(vanishingDialer), fleet.Guest.Open(vanishingDialer)
	if err := closing.EnterState(duplex.HalfClosed); err != nil {
		t.Fatal(err)
	}
	vanish()
	// Both streams of this session end, and the gateway waits for its client to close.
	closing.Guest.Close()

	fleet.RunOvgate("gateway", "drain", gateway)
	duplex.RequireRefusal(t, fleet.Dialer, fleet.Guest.Target())
	remaining := append([]*duplex.Session{vanished}, sessions...)
	requireListed(t, fleet, append([]*duplex.Session{closing}, remaining...))
	duplex.RequireOpen(t, remaining...)

	start := time.Now()
	wait := startDrainWait(t, fleet, "--deadline", deadline.String())
	duplex.RequireGuestResets(t, remaining, start, deadline+resetSlack)
	if delay := duplex.RequireClientResets(t, sessions, client.CodeConnectionReset, start, deadline+resetSlack); delay < deadline/2-time.Second {
		t.Errorf("first reset came after %s, expected none in the first half of %s", delay, deadline)
	}
	requireSpread(t, sessions)
	if err := wait.waitForExit(); err != nil || time.Since(start) > deadline+5*time.Second {
		t.Errorf("drain returned %v after %s, expected success within 5s of the deadline %s", err, time.Since(start), deadline)
	}
}

func requireListed(t *testing.T, fleet *duplex.Fleet, sessions []*duplex.Session) {
	t.Helper()
	var expected []string
	for _, session := range sessions {
		expected = append(expected, session.Client.Info().SessionID)
	}
	slices.Sort(expected)
	harness.WaitUntil(t, duplex.Timeout, func() error {
		var listed []string
		for _, row := range harness.DecodeRows[harness.Session](t, fleet.RunOvgate("session", "list", "--gateway", gateway, "--output", "json")) {
			listed = append(listed, row.ID)
		}
		if slices.Sort(listed); !slices.Equal(listed, expected) {
			return fmt.Errorf("listed sessions are %q, expected %q", listed, expected)
		}
		return nil
	})
}

// requireSpread checks that no period of 400 ms has half of the resets.
func requireSpread(t *testing.T, sessions []*duplex.Session) {
	t.Helper()
	var times []time.Time
	for _, session := range sessions {
		endAt, _ := session.GetEndTimes()
		times = append(times, endAt)
	}
	slices.SortFunc(times, time.Time.Compare)
	for index, last := range times[len(times)/2:] {
		if period := last.Sub(times[index]); period < 400*time.Millisecond {
			t.Fatalf("half of %d resets came within %s, expected them spread over seconds", len(times), period)
		}
	}
}

func TestVanishedClientHoldsDrainUntilClientTimeout(t *testing.T) {
	t.Parallel()
	const clientTimeout = 4 * time.Second
	fleet := duplex.StartFleet(t, "--controls", "1", "--gateways", "1", "--client-timeout", clientTimeout.String())
	dialer, vanish := newVanishingClient(t, fleet)
	session, start := fleet.Guest.Open(dialer), time.Now()
	vanish()
	wait := startDrainWait(t, fleet)
	wait.requireProgress("open sessions: 1")
	duplex.RequireGuestResets(t, []*duplex.Session{session}, start, clientTimeout+3*time.Second)
	if err := wait.waitForExit(); err != nil {
		t.Fatal(err)
	}
}
