package failures

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/duplex"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	guestAddress = "10.0.0.2"
	guestVNI     = 5001
)

// machineAddresses exist only inside the testbed's namespaces.
var machineAddresses = map[string]string{
	"control-0": "192.0.2.1", "gateway-0": "192.0.2.10", "gateway-1": "192.0.2.11", "host-0": "192.0.2.20", "client": "192.0.2.100",
}

// spareHosts have credentials, and start only if a test needs them.
var spareHosts = []string{"host-1", "host-2", "host-3", "host-4"}

// testbed runs `ovgated` daemons, each in its own network namespace, joined by a bridge in the
// namespace "switch". The VM "web" is one more namespace, behind a TAP device.
type testbed struct {
	t                 *testing.T
	directory, prefix string
	daemons           map[string]*exec.Cmd
	config            client.Config
	guest             *duplex.Guest
	// resolverFile, if set, replaces /etc/resolv.conf for later commands.
	resolverFile string
	// gatewayProgram, if set, replaces ovgated for the gateways.
	gatewayProgram string
	// hostFlags are further flags of the agents. vm and port are those of the guest.
	hostFlags []string
	vm        host.VM
	port      host.TAPPort
}

func startTestbed(t *testing.T, gatewayFlags ...string) *testbed {
	bed := newTestbed(t)
	bed.startNodes(func(string) []string { return gatewayFlags })
	return bed
}

// newTestbed creates the machines' namespaces.
func newTestbed(t *testing.T) *testbed {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ip")
	testenv.RequireProgram(t, "nft")
	bed := &testbed{t: t, directory: t.TempDir(), prefix: "ovgate-test-" + strings.ToLower(rand.Text()[:8]) + "-", daemons: map[string]*exec.Cmd{}}
	bed.createNamespace("switch")
	bed.run("switch", "ip link add bridge0 up type bridge")
	for machine, address := range machineAddresses {
		bed.connectMachine(machine, address)
	}
	return bed
}

func (bed *testbed) startNodes(getGatewayFlags func(name string) []string) {
	t := bed.t
	bed.requireSuccess(bed.newCommand("control-0", harness.GetBinary(t, "ovgated"), "init", "--dir", bed.getPath("cluster"), "--gateways", "gateway-0,gateway-1", "--hosts", "host-0,"+strings.Join(spareHosts, ",")))
	controls := machineAddresses["control-0"] + ":7444"
	bed.startDaemon("control-0", "control", "--data-dir", bed.getPath("control"), "--cluster-listen", controls)
	bed.startHost("host-0", machineAddresses["host-0"])
	for _, name := range []string{"gateway-0", "gateway-1"} {
		bed.startGateway(name, getGatewayFlags(name)...)
	}
	bed.config = client.Config{Brokers: []string{machineAddresses["control-0"] + ":7443"}, CA: bed.readFile("cluster/ca.pem"), Token: strings.TrimSpace(bed.readFile("cluster/operator-token"))}
	if err := bed.config.Save(bed.getPath("admin.yaml")); err != nil {
		t.Fatal(err)
	}
	bed.waitForHosts(1)
	bed.createGuest()
}

func (bed *testbed) connectMachine(machine, address string) {
	bed.createNamespace(machine)
	bed.run("switch", "ip link add "+machine+" up master bridge0 type veth peer name eth0 netns "+bed.prefix+machine)
	bed.run(machine, "ip address add "+address+"/24 dev eth0", "ip link set eth0 up")
}

func (bed *testbed) startGateway(name string, flags ...string) {
	common := []string{"--controls", machineAddresses["control-0"] + ":7444", "--loops", "2", "--cluster-listen", machineAddresses[name] + ":7500"}
	bed.startDaemon(name, "gateway", append(common, flags...)...)
}

func (bed *testbed) startHost(name, address string) {
	flags := []string{"--controls", machineAddresses["control-0"] + ":7444", "--data-dir", bed.getPath(name), "--api-socket", bed.getPath(name + ".sock"), "--tunnel-listen", address}
	bed.startDaemon(name, "host", append(flags, bed.hostFlags...)...)
}

func (bed *testbed) waitForHosts(expectedCount int) {
	harness.WaitUntil(bed.t, 2*duplex.Timeout, func() error {
		output, err := harness.Run(bed.newOvgateCommand("host", "list", "--output", "json"))
		if err == nil && strings.Count(strings.ReplaceAll(output, " ", ""), `"gateway_count":2`) != expectedCount {
			err = fmt.Errorf("hosts are %s, expected %d that 2 gateways hear", output, expectedCount)
		}
		return err
	})
}

func (bed *testbed) getPath(name string) string { return filepath.Join(bed.directory, name) }

func (bed *testbed) readFile(name string) string {
	content, err := os.ReadFile(bed.getPath(name))
	if err != nil {
		bed.t.Fatal(err)
	}
	return string(content)
}

func (bed *testbed) requireSuccess(command *exec.Cmd) string {
	bed.t.Helper()
	output, err := harness.Run(command)
	if err != nil {
		bed.t.Fatal(err)
	}
	return output
}

func (bed *testbed) createNamespace(machine string) {
	bed.requireSuccess(exec.Command("ip", "netns", "add", bed.prefix+machine))
	bed.t.Cleanup(func() { bed.requireSuccess(exec.Command("ip", "netns", "delete", bed.prefix+machine)) })
	bed.run(machine, "ip link set lo up")
}

// newCommand returns a command in the machine's namespace, which is killed when the test ends.
func (bed *testbed) newCommand(machine string, arguments ...string) *exec.Cmd {
	if bed.resolverFile != "" {
		// ip netns exec gives each command a mount namespace of its own.
		arguments = append([]string{"sh", "-c", `mount --bind "$0" /etc/resolv.conf && exec "$@"`, bed.resolverFile}, arguments...)
	}
	return exec.CommandContext(bed.t.Context(), "ip", append([]string{"netns", "exec", bed.prefix + machine}, arguments...)...)
}

func (bed *testbed) newOvgateCommand(arguments ...string) *exec.Cmd {
	command := bed.newCommand("client", append([]string{harness.GetBinary(bed.t, "ovgate"), "--config", bed.getPath("admin.yaml")}, arguments...)...)
	command.Env = []string{}
	return command
}

// run splits each command line at its spaces.
func (bed *testbed) run(machine string, commandLines ...string) {
	bed.t.Helper()
	for _, line := range commandLines {
		bed.requireSuccess(bed.newCommand(machine, strings.Fields(line)...))
	}
}

func (bed *testbed) startDaemon(name, role string, flags ...string) {
	program := harness.GetBinary(bed.t, "ovgated")
	if role == "gateway" && bed.gatewayProgram != "" {
		program = bed.gatewayProgram
	}
	command := bed.newCommand(name, append([]string{program, role, "--credentials", bed.getPath("cluster/nodes/" + name)}, flags...)...)
	var log bytes.Buffer
	command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// The parent-death signal is tied to the thread that starts the process.
		runtime.LockOSThread()
		defer close(exited)
		started <- command.Start()
		_ = command.Wait() // Every daemon ends by SIGKILL.
	}()
	bed.t.Cleanup(func() {
		if <-exited; bed.t.Failed() {
			bed.t.Logf("log of %s:\n%s", name, &log)
		}
	})
	if err := <-started; err != nil {
		bed.t.Fatal(err)
	}
	bed.daemons[name] = command
}

// createGuest does the hypervisor's part.
func (bed *testbed) createGuest() {
	bed.createNamespace("web")
	device := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "eth0"}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR, Queues: 1}
	if err := duplex.RunInNamespace(bed.prefix+"web", func() error { return netlink.LinkAdd(device) }); err != nil {
		bed.t.Fatal(err)
	}
	bed.t.Cleanup(func() { device.Fds[0].Close() })
	bed.run("web", "ip address add "+guestAddress+"/24 dev eth0", "ip link set eth0 up", "ip route add default dev eth0")

	vm := host.VM{ID: model.NewVMID(), VNI: guestVNI, Address: netip.MustParseAddr(guestAddress)}
	bed.requireSuccess(bed.newOvgateCommand("tenant", "create", "demo"))
	bed.requireSuccess(bed.newOvgateCommand("overlay", "create", "default", "--tenant", "demo", "--cidr", "10.0.0.0/24", "--vni", fmt.Sprint(guestVNI)))
	register := bed.newOvgateCommand("vm", "import", "-")
	register.Stdin = strings.NewReader(fmt.Sprintf("provider_id,name,overlay,address,host,id\nweb,web,default,%s,host-0,%s\n", guestAddress, vm.ID))
	bed.requireSuccess(register)
	bed.vm, bed.port = vm, host.TAPPort{File: device.Fds[0]}
	if _, err := host.NewClient(bed.getPath("host-0.sock")).Attach(bed.t.Context(), vm, 0, bed.port); err != nil {
		bed.t.Fatal(err)
	}
	bed.guest = duplex.ListenInNamespace(bed.t, "web", bed.prefix+"web")
}

func (bed *testbed) dialFromClient(ctx context.Context, network, address string) (net.Conn, error) {
	return bed.newDialFunc("client")(ctx, network, address)
}

func (bed *testbed) newDialFunc(machine string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = duplex.RunInNamespace(bed.prefix+machine, func() (err error) {
			conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
}

// newClient returns a client whose sockets are in the namespace "client".
func (bed *testbed) newClient(options client.Options) *client.Client {
	options.Proxy = func(*http.Request) (*url.URL, error) { return nil, nil }
	options.DialContext = bed.dialFromClient
	dialer, err := client.New(bed.config, options)
	if err != nil {
		bed.t.Fatal(err)
	}
	bed.t.Cleanup(func() { dialer.Close() })
	return dialer
}

// dropPackets makes nftables drop the machine's incoming and outgoing packets that satisfy match, or all.
func (bed *testbed) dropPackets(machine, match string) {
	bed.applyRules(machine, fmt.Sprintf(`table ip test {
		chain input { type filter hook input priority 0; %[1]s drop; }
		chain output { type filter hook output priority 0; %[1]s drop; }
	}`, match))
}

// loseMachine kills the machine's daemon, and drops the FIN and RST packets that its kernel then sends.
func (bed *testbed) loseMachine(machine string) {
	bed.dropPackets(machine, "")
	sendSignal(bed.t, bed.daemons[machine].Process.Pid, syscall.SIGKILL)
}

// disconnectClient cuts the link at the switch, so that the client's kernel sees no change.
func (bed *testbed) disconnectClient() time.Time {
	start := time.Now()
	bed.run("switch", "ip link set client nomaster")
	return start
}

func (bed *testbed) reconnectClient() time.Time {
	start := time.Now()
	bed.run("switch", "ip link set client master bridge0")
	return start
}
