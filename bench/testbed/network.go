package testbed

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"

	"github.com/vishvananda/netns"

	"github.com/ovgate/ovgate/internal/sim/delaylink"
)

// tcpSettings apply to every namespace. Reno is always available, and has no pacing timers.
const tcpSettings = "sysctl -q net.ipv4.tcp_congestion_control=reno net.ipv4.ip_local_port_range='20000 65000'"

// Machine is a network namespace whose processes run on a set of CPUs.
type Machine struct {
	Namespace  string
	Address    netip.Addr
	CPUs       CPUSet
	name       string
	deployment *Deployment
}

// Start runs a program in the machine.
func (m *Machine) Start(label string, arguments ...string) (*Process, error) {
	command := newCommand(pinArguments(m.CPUs, append([]string{"ip", "netns", "exec", m.Namespace}, arguments...))...)
	return m.deployment.startProcess(label, command, (*exec.Cmd).Start)
}

// runScript runs shell commands in the machine. The arguments must not hold a user's text.
func (m *Machine) runScript(script string) error {
	return runCommand(pinArguments(m.deployment.Layout.Hosts, []string{"ip", "netns", "exec", m.Namespace, "sh", "-ec", script})...)
}

func (m *Machine) getEndpoint(port int) string {
	return netip.AddrPortFrom(m.Address, uint16(port)).String()
}

// runInNamespace runs function on a thread in the machine's network namespace.
func runInNamespace[Result any](m *Machine, function func() (Result, error)) (result Result, err error) {
	target, err := netns.GetFromName(m.Namespace)
	if err != nil {
		return result, fmt.Errorf("open namespace %s: %w", m.Namespace, err)
	}
	defer target.Close()
	runtime.LockOSThread()
	original, err := netns.Get()
	if err != nil {
		return result, err
	}
	defer original.Close()
	if err = netns.Set(target); err == nil {
		result, err = function()
	}
	if restoreErr := netns.Set(original); restoreErr != nil {
		// The thread stays locked, so that no other goroutine runs in that namespace.
		return result, errors.Join(err, restoreErr)
	}
	runtime.UnlockOSThread()
	return result, err
}

func (d *Deployment) createNamespace(name string, cpus CPUSet) (*Machine, error) {
	m := &Machine{Namespace: d.namespacePrefix + name, CPUs: cpus, name: name, deployment: d}
	if err := runCommand("ip", "netns", "add", m.Namespace); err != nil {
		return nil, err
	}
	d.addCleanup(func() error { return netns.DeleteNamed(m.Namespace) })
	return m, m.runScript("ip link set lo up; " + tcpSettings)
}

// steerReception returns a command that moves the receive processing of device to cpus.
func steerReception(device string, cpus CPUSet) string {
	return fmt.Sprintf("for queue in /sys/class/net/%s/queues/rx-*; do echo %s > $queue/rps_cpus; done", device, cpus.formatMask())
}

func (d *Deployment) createFabric() (err error) {
	if d.fabric, err = d.createNamespace("fabric", d.Layout.Fabric); err != nil {
		return err
	}
	return d.fabric.runScript("ip link add switch type bridge; ip link set switch up")
}

// createMachine attaches a new namespace to the fabric. It processes what it receives on its own CPUs.
func (d *Deployment) createMachine(name string, address netip.Addr, cpus CPUSet) (*Machine, error) {
	m, err := d.createNamespace(name, cpus)
	if err != nil {
		return nil, err
	}
	m.Address = address
	if err := d.fabric.runScript(fmt.Sprintf("ip link add %[1]s type veth peer name eth0 netns %[2]s; ip link set %[1]s master switch up", name, m.Namespace)); err != nil {
		return nil, err
	}
	return m, m.runScript(fmt.Sprintf("ip address add %s/16 dev eth0; ip link set eth0 up; %s", address, steerReception("eth0", cpus)))
}

// delayClientLink moves the client's machine to a second bridge, which reaches the first after half of ClientRoundTrip.
func (d *Deployment) delayClientLink() error {
	if d.ClientRoundTrip == 0 {
		return nil
	}
	near, nearErr := runInNamespace(d.fabric, func() (*os.File, error) { return delaylink.CreateDevice("wan-near") })
	far, farErr := runInNamespace(d.fabric, func() (*os.File, error) { return delaylink.CreateDevice("wan-far") })
	d.addCleanup(delaylink.Join(near, far, d.ClientRoundTrip))
	return errors.Join(nearErr, farErr, d.fabric.runScript(`ip link add access up type bridge
		ip link set wan-near txqueuelen 20000 master switch up
		ip link set wan-far txqueuelen 20000 master access up
		ip link set `+d.Client.name+` master access`))
}

// moderateGatewayInterrupts makes the gateway's device collect packets for InterruptInterval, like a
// network card. veth uses NAPI, which does that, only for a peer without segmentation offload. That
// includes UDP's, or ovgate's tunnel would receive whole bursts where HAProxy receives single segments.
func (d *Deployment) moderateGatewayInterrupts() error {
	if d.InterruptInterval == 0 {
		return nil
	}
	return errors.Join(
		d.fabric.runScript("ethtool --offload "+d.Gateway.name+" tso off tx-udp-segmentation off"),
		d.Gateway.runScript(fmt.Sprintf(`ethtool --offload eth0 gro on
			echo %d > /sys/class/net/eth0/gro_flush_timeout
			echo 2 > /sys/class/net/eth0/napi_defer_hard_irqs`, d.InterruptInterval.Nanoseconds())),
	)
}

// pollerDestination is routed in a loop inside the poller's namespace.
const pollerDestination = "10.200.1.1"

// offloadGatewayOutput hands the gateway's packets to the fabric's CPUs, and keeps their backlogs
// polled. The gateway then sends no inter-processor interrupt, as with a network card.
func (d *Deployment) offloadGatewayOutput() error {
	if len(d.Layout.Fabric) == 0 {
		return nil
	}
	poller, err := d.createNamespace("poller", nil)
	if err != nil {
		return err
	}
	err = errors.Join(d.fabric.runScript(steerReception(d.Gateway.name, d.Layout.Fabric)), poller.runScript(`
		sysctl -q net.ipv4.ip_forward=1 net.ipv4.ip_default_ttl=255 net.ipv4.conf.all.accept_local=1
		sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
		ip link add output type veth peer name input address 02:00:00:00:00:01
		ip address add 10.200.0.1/16 dev output; ip address add 10.200.0.2/32 dev input
		ip link set output up; ip link set input up
		ip neighbor add `+pollerDestination+` lladdr 02:00:00:00:00:01 dev output`))
	for _, cpu := range d.Layout.Fabric {
		if err == nil {
			poller.CPUs = CPUSet{cpu}
			_, err = poller.Start("poller", d.executable, PollCommand)
		}
	}
	return err
}

// PollBacklog keeps the calling CPU in its receive softirq, with packets that circle until their
// TTL expires. It must run in the namespace that offloadGatewayOutput has prepared.
func PollBacklog() error {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(10, 200, 0, 1)})
	for destination := netip.MustParseAddrPort(pollerDestination + ":9"); err == nil; {
		_, err = socket.WriteToUDPAddrPort(nil, destination)
	}
	return err
}
