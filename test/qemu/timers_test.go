package qemu

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	// steppedBlackout leaves BBR a rate of less than a segment per second.
	steppedBlackout = 8 * time.Second
	// outageDuration ends after the guest's retransmission at about 7 s, whose successor comes at 14 s.
	outageDuration = 8 * time.Second
)

// timerSectionHeader is the name, instance and version of the section of a migration stream that has QEMU's clock.
var timerSectionHeader = []byte("\x05timer\x00\x00\x00\x00\x00\x00\x00\x02")

func TestGuestTimers(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	// Unlike the TSC, the HPET follows QEMU's clock.
	s.runInGuest(t, `mkdir /sys; mount -t sysfs sysfs /sys; echo hpet > /sys/devices/system/clocksource/clocksource0/current_clocksource`)
	s.runInGuest(t, `/sbin/ip route replace default via 10.1.0.1 congctl bbr cwnd lock 4; /sbin/ip tcp_metrics flush`)
	// Linux applies that limit to a peer once a connection to it has ended.
	s.runOvgate(t, "gateway", "drain", "gateway-1")
	requireSuccess(t, s.newSSHCommand("true"))
	for _, timestamps := range []string{"1", "0"} {
		s.runInGuest(t, "echo "+timestamps+" > /proc/sys/net/ipv4/tcp_timestamps")
		t.Run("stepped clock with tcp_timestamps="+timestamps, s.testSteppedClock)
	}
	s.runInGuest(t, "echo 1 > /proc/sys/net/ipv4/tcp_timestamps")
	// Unlike BBR, CUBIC sends no lost data without ICMP.
	s.runInGuest(t, `/sbin/ip route replace default via 10.1.0.1 congctl cubic cwnd lock 4`)
	t.Run("cut", s.testMigrationAfterCut)
	t.Run("unplaced guest", s.testUnplacedGuest)
	t.Run("agent outage", s.testMigrationAfterAgentOutage)
}

func (s *scenario) runInGuest(t *testing.T, script string) string {
	t.Helper()
	return requireSuccess(t, s.newNeighborSSHCommand("set -e; "+script))
}

func (s *scenario) getGuestUptime(t *testing.T) time.Duration {
	t.Helper()
	uptime, err := time.ParseDuration(strings.Fields(s.runInGuest(t, "cat /proc/uptime"))[0] + "s")
	requireNoError(t, err)
	return uptime
}

// shellSession is a session to a shell in the guest, without the framing and flow control of SSH.
type shellSession struct {
	input  io.Writer
	output io.Reader
	port   int
}

func (s *scenario) startShellSession(t *testing.T) shellSession {
	s.processCount++
	port := 5000 + s.processCount
	s.runInGuest(t, fmt.Sprintf("nc -l -p %[1]d -e /bin/sh </dev/null >/dev/null 2>&1 & until netstat -ltn | grep -q :%[1]d; do :; done", port))
	command := s.newOvgateCommand("connect", "web-1", fmt.Sprint(port))
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	timeout := time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() })
	t.Cleanup(func() {
		timeout.Reset(0)
		_ = command.Wait()
	})
	session := shellSession{input: input, output: output, port: port}
	session.requestBytes(t, "", 1)
	session.receiveBytes(t, 1)
	return session
}

// requestBytes makes the guest run prefix, and then send size bytes in one write.
func (session shellSession) requestBytes(t *testing.T, prefix string, size int) {
	t.Helper()
	_, err := fmt.Fprintf(session.input, "%s dd if=/dev/zero bs=%d count=1 2>/dev/null\n", prefix, size)
	requireNoError(t, err)
}

func (session shellSession) receiveBytes(t *testing.T, size int) {
	t.Helper()
	_, err := io.ReadFull(session.output, make([]byte, size))
	requireNoError(t, err)
}

// requireReplyAfterResume expects size bytes within maxStall of the guest's resume in destination.
func (s *scenario) requireReplyAfterResume(t *testing.T, destination *machine, session shellSession, size int) {
	t.Helper()
	resumedAt := destination.waitForResume(t)
	session.receiveBytes(t, size)
	stall := time.Since(resumedAt)
	t.Logf("stall %s", stall.Round(time.Millisecond))
	if stall > maxStall {
		t.Errorf("the reply ended %s after the resume, expected at most %s", stall, maxStall)
	}
	killProcess(t, s.guest.pid)
	s.guest = destination
}

// testSteppedClock stops the guest in the second flight of a reply, after more than the 10 round trips
// with small replies that let BBR's bandwidth estimate expire.
func (s *scenario) testSteppedClock(t *testing.T) {
	const startupSize, exchangeCount, replySize = 500_000, 15, 55_000
	const firstFlightSize = 4 * (1500 - tunnel.Overhead - 40)
	session := s.startShellSession(t)
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	uptime := s.getGuestUptime(t)
	session.requestBytes(t, "", startupSize)
	session.receiveBytes(t, startupSize)
	for range exchangeCount {
		session.requestBytes(t, "", 1)
		session.receiveBytes(t, 1)
	}
	time.Sleep(100 * time.Millisecond)

	// The request and one ACK pass.
	const innerPortOffset = 8 + tunnel.HeaderSize + 20 + 2
	s.runScript(t, source.host.namespace, fmt.Sprintf(`nft 'table ip acks { chain input { type filter hook input priority 0;
		udp dport 6081 @th,%d,16 %d limit rate over 1/hour burst 2 packets counter drop; }; }'`, 8*innerPortOffset, session.port))
	session.requestBytes(t, "", replySize)
	session.receiveBytes(t, firstFlightSize+1)
	source.execute(t, "stop", "")
	time.Sleep(steppedBlackout)
	if rules := s.runScript(t, source.host.namespace, `nft list ruleset; nft flush ruleset`); strings.Contains(rules, "counter packets 0 ") {
		t.Errorf("the reply ended without a dropped ACK, expected several flights: %s", rules)
	}

	source.execute(t, "migrate", fmt.Sprintf(`"uri": %q`, startClockStepper(t, destination, steppedBlackout)))
	source.waitForStatus(t, "query-migrate", "pre-switchover")
	source.switchOver(t, "completed")
	destination.execute(t, "cont", "")
	s.requireReplyAfterResume(t, destination, session, replySize-firstFlightSize-1)
	if elapsed := s.getGuestUptime(t) - uptime; elapsed < steppedBlackout {
		t.Errorf("the guest's clock advanced by %s, expected at least %s", elapsed, steppedBlackout)
	}
}

// startClockStepper returns the URI of a proxy for the migration to destination, which advances the
// guest's clock by step, as a hypervisor with kvm-clock does.
func startClockStepper(t *testing.T, destination *machine, step time.Duration) string {
	destinationPath := strings.TrimPrefix(destination.migrationURI, "unix:")
	listener, err := net.Listen("unix", destinationPath+"2")
	requireNoError(t, err)
	output, err := net.Dial("unix", destinationPath)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		defer output.Close()
		input, err := listener.Accept()
		if err != nil {
			return
		}
		defer input.Close()
		go func() { _, _ = io.Copy(input, output) }()
		copyWithClockStep(output, bufio.NewReaderSize(input, 1<<20), step)
	}()
	return "unix:" + listener.Addr().String()
}

func copyWithClockStep(output io.Writer, input *bufio.Reader, step time.Duration) {
	// The section's third 64-bit field is the clock in nanoseconds.
	clockOffset := len(timerSectionHeader) + 16
	for {
		if _, err := input.Peek(clockOffset + 8); err != nil {
			return
		}
		buffered, _ := input.Peek(input.Buffered())
		index := bytes.Index(buffered, timerSectionHeader)
		if index == 0 {
			clock := buffered[clockOffset:]
			binary.BigEndian.PutUint64(clock, binary.BigEndian.Uint64(clock)+uint64(step))
			_, _ = io.Copy(output, input)
			return
		}
		if index < 0 {
			index = len(buffered) - len(timerSectionHeader)
		}
		if _, err := io.CopyN(output, input, int64(index)); err != nil {
			return
		}
	}
}

// migrateAfterOutage makes the guest send into an outage of its host, and then migrates it.
func (s *scenario) migrateAfterOutage(t *testing.T, beginOutage func(destination *machine)) {
	const replySize = 10_000
	session := s.startShellSession(t)
	source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
	session.requestBytes(t, "echo; sleep 0.5;", replySize)
	session.receiveBytes(t, 1)
	beginOutage(destination)
	time.Sleep(outageDuration)
	source.startBlackout(t, destination)
	time.Sleep(tunnel.MaxBufferAge)
	source.switchOver(t, "completed")
	s.requireReplyAfterResume(t, destination, session, replySize)
}

func (s *scenario) testMigrationAfterCut(t *testing.T) {
	h := s.guest.host
	s.migrateAfterOutage(t, func(destination *machine) {
		s.runScript(t, h.namespace, `ip route add blackhole $1`, coreAddress)
		// Without ICMP, only the source's copies can end the guest's backoff.
		s.runScript(t, destination.host.namespace, `ip tuntap add discard mode tap
			tc filter add dev $1 egress priority 1 protocol ip u32 match ip protocol 1 0xff action mirred egress redirect dev discard`, destination.tap)
	})
	s.runScript(t, h.namespace, `ip route delete blackhole $1`, coreAddress)
	s.runOvgate(t, "host", "wait-reboot-safe", h.name, "--timeout", waitTimeout.String())
}

func (s *scenario) testMigrationAfterAgentOutage(t *testing.T) {
	h := s.guest.host
	s.migrateAfterOutage(t, func(*machine) { killProcess(t, h.agentPID) })
}

// testUnplacedGuest makes the guest send while the gateways take it for paused.
func (s *scenario) testUnplacedGuest(t *testing.T) {
	const replySize = 10
	session := s.startShellSession(t)
	source, destination := s.guest, s.getOtherHost(s.guest.host).startMachine(t, true)
	// This session lets the gateway hear the guest until the pause.
	s.startShellSession(t).requestBytes(t, "while echo; do usleep 20000; done;", 1)
	session.requestBytes(t, "echo; until [ -e /is_due ]; do usleep 20000; done;", replySize)
	session.receiveBytes(t, 1)
	source.startBlackout(t, destination)
	source.switchOver(t, "completed")
	destination.waitForResume(t)
	killProcess(t, source.pid)
	s.guest = destination
	h, attach := destination.host, destination.listAttachArguments(s.vmID)
	requireRefusal(t, h.newAgentCommand(attach...), "ovgate vm place")
	s.runInGuest(t, "echo > /is_due")
	time.Sleep(outageDuration)
	s.runOvgate(t, "vm", "place", s.vmID, "--host", h.name)
	waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand(attach...) })
	placedAt := time.Now()
	session.receiveBytes(t, replySize)
	if stall := time.Since(placedAt); stall > maxStall {
		t.Errorf("the reply came %s after the placement, expected at most %s", stall, maxStall)
	}
	s.requireOwner(t, h)
}
