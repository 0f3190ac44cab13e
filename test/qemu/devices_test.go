package qemu

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
	"github.com/ovgate/ovgate/test/harness"
)

const virtioHeaderSize = 10

// TestReusedDevice checks promise P2 for a TAP device that passes from the guest to another holder, against the statement of the agent's flag.
func TestReusedDevice(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	h := s.guest.host
	h.restartAgent(t, "--accept-persistent-taps")
	s.configureRepluggedInterfaces(t)
	testRestart := func(t *testing.T) {
		killProcess(t, h.agentPID)
		successor := s.guest.takeDevice(t)
		h.startAgent(t)
		s.requireNoAgentFrame(t, successor)
		s.requireRepluggedInterface(t)
	}
	runSteps(t, []step{
		{"reused name and agent restart", testRestart},
		{"persistent device and agent restart", testRestart},
		{"running agent", func(t *testing.T) {
			s.requireNoAgentFrame(t, s.guest.takeDevice(t))
			requireRefusal(t, h.newAgentCommand(s.guest.listAttachArguments(s.vmID)...), "does not have TAP device")
			s.requireRepluggedInterface(t)
		}},
		{"deleted qdisc of the agent's device", func(t *testing.T) {
			s.runScript(t, h.namespace, `tc qdisc delete dev ovgate0 clsact`)
			s.session.waitForEcho(t, time.Now())
		}},
		{"exit while the agent is frozen", func(t *testing.T) {
			requireNoError(t, syscall.Kill(h.agentPID, syscall.SIGSTOP))
			killProcess(t, s.guest.pid)
			successor := h.openDevice(t, s.guest.tap)
			time.Sleep(time.Second) // The gateway's retransmissions queue in the agent's socket.
			requireNoError(t, syscall.Kill(h.agentPID, syscall.SIGCONT))
			s.requireNoAgentFrame(t, successor)
		}},
	})
}

// takeDevice unplugs the guest's interface, and opens a device of the same name, as the next VM would.
func (m *machine) takeDevice(t *testing.T) *os.File {
	delete(m.eventTimes, "DEVICE_DELETED")
	m.execute(t, "device_del", `"id": "nic0"`)
	harness.WaitUntil(t, waitTimeout, func() error {
		if m.execute(t, "query-status", ""); m.eventTimes["DEVICE_DELETED"].IsZero() {
			return errors.New("the guest has not released its interface")
		}
		return nil
	})
	m.execute(t, "netdev_del", `"id": "net0"`)
	return m.host.openDevice(t, m.tap)
}

// openDevice waits until the named TAP device is free, and creates it if it is missing.
func (h *host) openDevice(t *testing.T, name string) (device *os.File) {
	namespaceFile, err := os.Open("/proc/" + string(h.namespace) + "/ns/net")
	requireNoError(t, err)
	defer namespaceFile.Close()
	request, err := unix.NewIfreq(name)
	requireNoError(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	descriptor, result := 0, make(chan error)
	go func() {
		// The thread ends with the goroutine, because it stays locked.
		runtime.LockOSThread()
		err := unix.Setns(int(namespaceFile.Fd()), unix.CLONE_NEWNET)
		if err == nil {
			descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		}
		result <- err
	}()
	requireNoError(t, <-result)
	harness.WaitUntil(t, waitTimeout, func() error { return unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request) })
	device = os.NewFile(uintptr(descriptor), name)
	t.Cleanup(func() { device.Close() })
	h.site.runScript(t, h.namespace, `ip link set $1 up nomaster`, name)
	return device
}

// requireNoAgentFrame dials the VM, checks that device gets nothing from the agent, and closes it.
func (s *site) requireNoAgentFrame(t *testing.T, device *os.File) {
	t.Helper()
	defer device.Close()
	dial := s.newOvgateCommand("connect", "web-1", "22")
	requireNoError(t, dial.Start())
	defer func() { _, _ = dial.Process.Kill(), dial.Wait() }()
	requireNoError(t, device.SetReadDeadline(time.Now().Add(2*time.Second)))
	for frame := make([]byte, 1<<16); ; {
		size, err := device.Read(frame)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		requireNoError(t, err)
		if source := [6]byte(frame[virtioHeaderSize:][6:12]); source == tap.RedirectMAC || source == tap.RouterMAC {
			t.Fatalf("the next holder of the device got the agent's frame %x", frame[:size])
		}
	}
}

// requireRepluggedInterface gives the guest a persistent device with the attached name, and checks that the session continues.
func (s *scenario) requireRepluggedInterface(t *testing.T) {
	s.waitForFreeDevice(t)
	s.runScript(t, s.guest.host.namespace, `ip link show $1 || ip tuntap add $1 mode tap`, s.guest.tap)
	s.replugInterface(t)
	s.session.waitForEcho(t, time.Now())
}

// waitForFreeDevice waits until the guest's TAP device is missing or has no holder. A process that a
// parallel test is starting keeps a copy of each closed descriptor until its exec.
func (s *scenario) waitForFreeDevice(t *testing.T) {
	waitForSuccess(t, func() *exec.Cmd {
		return s.newCommand(s.guest.host.namespace, "sh", "-c", `! ip link show "$1" | grep LOWER_UP`, "sh", s.guest.tap)
	})
}

func (s *scenario) replugInterface(t *testing.T) {
	s.waitForFreeDevice(t)
	s.guest.execute(t, "netdev_add", `"type": "tap", "id": "net0", "script": "no", "downscript": "no", "ifname": "`+s.guest.tap+`"`)
	s.runScript(t, s.guest.host.namespace, `ip link set $1 up master br0`, s.guest.tap)
	s.guest.execute(t, "device_add", `"driver": "virtio-net-pci", "id": "nic0", "netdev": "net0", "romfile": "", "mac": "`+guestMAC+`"`)
}

// TestReusedDeviceWithOnlyNetworkCapabilities runs an agent that may not read QEMU's descriptors.
func TestReusedDeviceWithOnlyNetworkCapabilities(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	h := s.guest.host
	s.configureRepluggedInterfaces(t)
	startAgent := func() {
		h.agentPID = s.startDaemon(t, h.namespace, h.name, append([]string{"setpriv", "--bounding-set=-all,+net_admin,+net_raw"}, h.listAgentArguments()...)...)
		waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand("status") })
	}
	killProcess(t, h.agentPID)
	startAgent()
	s.session.waitForEcho(t, time.Now())
	for _, restartsAgent := range []bool{true, false} {
		if restartsAgent {
			killProcess(t, h.agentPID)
		}
		successor := s.guest.takeDevice(t)
		if restartsAgent {
			startAgent()
		}
		s.requireNoAgentFrame(t, successor)
		s.replugInterface(t)
		requireSuccess(t, h.newAgentCommand(s.guest.listAttachArguments(s.vmID)...))
		s.session.waitForEcho(t, time.Now())
	}
}

func (s *scenario) configureRepluggedInterfaces(t *testing.T) {
	requireSuccess(t, s.newSSHCommand(`(while sleep 0.5; do
		ip link set eth0 up && ip address add 10.1.0.5/24 dev eth0 && ip route add default via 10.1.0.1
		done) </dev/null >/dev/null 2>&1 &`))
}
