package inplace

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

func TestUpgradesKeepEverySession(t *testing.T) {
	for _, gatewayCount := range []int{1, 3} {
		t.Run(fmt.Sprint(gatewayCount, " gateways"), func(t *testing.T) {
			s := startSite(t, gatewayCount)
			endpoint := s.publishPort("server", harness.EchoPort)
			idle := append(s.openEchoClients(endpoint, 200), s.OpenEchoSession("server", gatewayName))
			for range 10 {
				idle = append(idle, s.dialEndpoint(endpoint)) // These have sent no byte.
			}
			all, operator := newTraffic(t), s.NewClient(client.Options{})
			all.addStream("fast published reader", s.dialEndpoint(endpoint), 0)
			all.addStream("slow published reader", s.dialEndpoint(endpoint), 100*time.Millisecond)
			all.addStream("fast reader over TLS", s.OpenEchoSession("server", gatewayName), 0)
			all.addStream("slow reader over TLS", s.OpenEchoSession("server", gatewayName), 100*time.Millisecond)
			all.addDialers(endpoint, 4)
			all.repeat("new session over TLS", 20*time.Millisecond, func() error {
				ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
				defer cancel()
				conn, err := operator.Dial(ctx, client.Target{Name: "server", Port: harness.EchoPort})
				if err != nil {
					return err
				}
				defer conn.Abort()
				return harness.CheckEcho(conn, waitTimeout)
			})
			all.repeat("migration", 100*time.Millisecond, func() error {
				_, err := s.Migrate("server", 50*time.Millisecond)
				return err
			})
			// The second successor gets the first process's cluster ports.
			pid := s.node.PID
			for _, loopCount := range []string{"3", "1"} {
				next := s.replaceGateway("--loops", loopCount)
				waitForLog(t, next.logPath, fmt.Sprintf("of the previous process\" pid=%d\n", pid))
				waitForExit(t, pid)
				pid = next.Pid
			}
			all.stop()
			requireEchoes(t, idle)
			if count := harness.SumMetric(t, s.node, "ovgate_gateway_transfers_total", `result="adopted"`); count < float64(len(idle)) {
				t.Errorf("the metrics port shows %v adopted sessions, expected at least %d", count, len(idle))
			}
		})
	}
}

func TestUpgradeDuringAPause(t *testing.T) {
	s := startSite(t, 1)
	echoEndpoint, hashEndpoint := s.publishPort("server", harness.EchoPort), s.publishPort("server", hashPort)
	idle := append(s.openEchoClients(echoEndpoint, 20), s.OpenEchoSession("server", ""))
	uploads := map[int]*net.TCPConn{10: s.dialEndpoint(hashEndpoint), 4 << 20: s.dialEndpoint(hashEndpoint)}
	harness.RequireEcho(t, s.dialEndpoint(echoEndpoint))
	waitForResume := s.pauseVM("server", 6*time.Second)
	var clients sync.WaitGroup
	for size, conn := range uploads {
		clients.Go(func() {
			data := makeBytes(size)
			_ = conn.SetDeadline(time.Now().Add(waitTimeout))
			_, err := conn.Write(data)
			err = errors.Join(err, conn.CloseWrite())
			if answer, readErr := io.ReadAll(conn); err != nil || readErr != nil || string(answer) != fmt.Sprintf("%x\n", sha256.Sum256(data)) {
				t.Errorf("the upload of %d bytes has the answer %q and the errors %v and %v, expected its hash", size, answer, err, readErr)
			}
		})
	}
	// This session is still connecting, and moves after the resume.
	idle = append(idle, s.dialEndpoint(echoEndpoint))
	s.replaceGateway()
	if err := waitForResume(); err != nil {
		t.Fatal(err)
	}
	waitForExit(t, s.node.PID)
	clients.Wait()
	requireEchoes(t, idle)
}

// severedConn shows its client a RST that the gateway does not get, as after a NAT has lost its mapping.
type severedConn struct {
	net.Conn
	isSevered atomic.Bool
}

func (conn *severedConn) sever() {
	conn.isSevered.Store(true)
	_ = conn.SetReadDeadline(time.Now())
}

func (conn *severedConn) Read(buffer []byte) (count int, err error) {
	if !conn.isSevered.Load() {
		count, err = conn.Conn.Read(buffer)
	}
	if conn.isSevered.Load() {
		return 0, syscall.ECONNRESET
	}
	return count, err
}

func (conn *severedConn) Write(data []byte) (int, error) {
	if conn.isSevered.Load() {
		return 0, syscall.ECONNRESET
	}
	return conn.Conn.Write(data)
}

func (conn *severedConn) Close() error {
	if conn.isSevered.Load() {
		return nil
	}
	return conn.Conn.Close()
}

func TestClientReattachesAtTheSharedPortBeforeItsSessionHasMoved(t *testing.T) {
	s := startSite(t, 1)
	var first atomic.Pointer[severedConn]
	gatewayEndpoint := s.GetNodeFlag(gatewayName, "listen")
	operator := s.NewClient(client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		// Both processes read the UDP port, so a query there may find the session.
		if strings.HasPrefix(network, "udp") {
			return nil, syscall.EPERM
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if wrapped := (&severedConn{Conn: conn}); err == nil && address == gatewayEndpoint && first.CompareAndSwap(nil, wrapped) {
			t.Cleanup(func() { conn.Close() })
			return wrapped, nil
		}
		return conn, err
	}})
	session, err := operator.Dial(t.Context(), client.Target{Name: "server", Port: harness.EchoPort})
	if err != nil {
		t.Fatal(err)
	}
	defer session.Abort()
	harness.RequireEcho(t, session)
	// The predecessor waits 2 s for the answer to its Prepare frame.
	waitForLog(t, s.startSuccessor().logPath, "accepting in the place of the previous process")
	time.Sleep(50 * time.Millisecond) // By then it has usually stopped accepting. Otherwise the test shows less.
	severedAt := time.Now()
	first.Load().sever()
	harness.RequireEcho(t, session)
	if stall := time.Since(severedAt); stall > 1500*time.Millisecond {
		t.Errorf("the session has stalled for %v, expected no wait for the timeout of its Prepare frame", stall)
	}
	waitForExit(t, s.node.PID)
	harness.RequireEcho(t, session)
}

func makeBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestUpgradeWithoutTheControlPlane(t *testing.T) {
	s := startSite(t, 2)
	idle := append(s.openEchoClients(s.publishPort("server", harness.EchoPort), 200), s.OpenEchoSession("server", gatewayName))
	// Only the new process's registration needs the control plane.
	next := s.startSuccessor()
	waitForLog(t, next.logPath, "accepting in the place of the previous process")
	s.RunSim("node", "kill", "controls")
	waitForExit(t, s.node.PID)
	requireEchoes(t, idle)
}

func TestBackgroundUpgradeTellsSystemdAndAStopWaitsForThePredecessor(t *testing.T) {
	s := startSite(t, 1)
	s.RunSim("vm", "create", "paused")
	endpoint, pausedEndpoint := s.publishPort("server", harness.EchoPort), s.publishPort("paused", harness.EchoPort)
	idle := s.openEchoClients(endpoint, 5)
	s.pauseVM("paused", time.Hour)
	connecting := s.dialEndpoint(pausedEndpoint)
	notifications, err := net.ListenPacket("unixgram", fmt.Sprint("@notify-", rand.Uint64()))
	if err != nil {
		t.Fatal(err)
	}
	defer notifications.Close()
	log, err := os.Create(s.Directory + "/logs/background.log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	command := s.newGatewayCommand("--background")
	command.Env, command.Stderr = append(command.Env, "NOTIFY_SOCKET="+notifications.LocalAddr().String()), log
	var output strings.Builder
	command.Stdout = &output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	// The command is still there at the notification, as it is for systemd.
	waitForLog(t, log.Name(), "gateway starting")
	signalProcess(t, command.Process.Pid, syscall.SIGSTOP)
	message, pid := make([]byte, 64), 0
	_ = notifications.SetDeadline(time.Now().Add(waitTimeout))
	size, _, err := notifications.ReadFrom(message)
	if _, scanErr := fmt.Sscanf(string(message[:size]), "MAINPID=%d\nREADY=1", &pid); err != nil || scanErr != nil {
		t.Fatalf("the first notification is %q with the error %v, expected a main process", message[:size], err)
	}
	process, _ := os.FindProcess(pid)
	t.Cleanup(func() { _ = process.Kill(); waitForExit(t, pid) })
	if status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); strings.Contains(string(status), fmt.Sprintf("PPid:\t%d\n", command.Process.Pid)) {
		t.Error("the main process is the command's child, so systemd would stop it with SIGKILL")
	}
	signalProcess(t, command.Process.Pid, syscall.SIGCONT)
	if err := command.Wait(); err != nil || !strings.HasPrefix(output.String(), fmt.Sprintf("process %d has replaced", pid)) {
		t.Fatalf("the command printed %q with the error %v, expected the ID %d", output.String(), err, pid)
	}
	requireEchoes(t, idle)

	for _, conn := range idle {
		conn.Close()
	}
	signalProcess(t, pid, syscall.SIGTERM)
	waitForLog(t, log.Name(), "waiting for the exit of earlier processes")
	_ = connecting.SetLinger(0)
	connecting.Close()
	waitForExit(t, pid)
	waitForExit(t, s.node.PID)
}

// TestGap measures the longest time for which each of OVGATE_TEST_SESSION_COUNT published sessions waits for an echo.
func TestGap(t *testing.T) {
	var sessionCount int
	if _, err := fmt.Sscan(os.Getenv("OVGATE_TEST_SESSION_COUNT"), &sessionCount); err != nil {
		sessionCount = 100
	}
	const interval, busyInterval = 2 * time.Second, 10 * time.Millisecond
	s := startSite(t, 2)
	clients := s.openEchoClients(s.publishPort("server", harness.EchoPort), sessionCount)
	measure := func(name string, action func()) {
		all, longest := newTraffic(t), make([]time.Duration, sessionCount)
		for index, conn := range clients {
			// A hundredth of the sessions are busy, so their longest wait is within busyInterval of their gap.
			delay, next := rand.N(interval), interval
			if index%100 == 0 {
				delay, next = 0, busyInterval
			}
			all.repeat("echo", 0, func() error {
				time.Sleep(delay)
				start := time.Now()
				err := harness.CheckEcho(conn, waitTimeout)
				longest[index], delay = max(longest[index], time.Since(start)), next
				return err
			})
		}
		start := time.Now()
		action()
		elapsed := time.Since(start)
		all.stop()
		var busy []time.Duration
		for index := 0; index < sessionCount; index += 100 {
			busy = append(busy, longest[index])
		}
		slices.Sort(longest)
		slices.Sort(busy)
		t.Logf("%s, %s: longest wait of all sessions p99 %s, max %s; of the busy ones p50 %s, max %s",
			name, elapsed.Round(time.Millisecond), longest[sessionCount*99/100], longest[sessionCount-1], busy[len(busy)/2], busy[len(busy)-1])
	}
	measure("no upgrade", func() { time.Sleep(time.Duration(sessionCount) * 400 * time.Microsecond) })
	measure("upgrade", func() { s.replaceGateway() })
	waitForExit(t, s.node.PID)
	requireEchoes(t, clients)
}
