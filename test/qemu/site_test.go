package qemu

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

const (
	coreAddress  = "192.0.2.1"
	controls     = coreAddress + ":7444"
	guestAddress = "10.1.0.5"
	guestMAC     = "52:54:00:12:34:56"
	guestVNI     = "5001"
	// waitTimeout bounds every wait for a state, on a loaded machine.
	waitTimeout = 90 * time.Second
)

// crashPattern matches the Go runtime's reports, and the exit of a hypervisor's daemon by SIGILL, SIGTRAP, SIGABRT, SIGBUS or SIGSEGV.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|exit status 13[23459]$)`)

// site is a provider's network, in namespaces:
//
//	core: control node, two gateways, the developer ── underlay ── host-0, host-1
//	each host: an agent, and the bridge br0 with QEMU's TAP devices and a VXLAN to the other host
//	neighbor: the overlay's router and another tenant machine, on br0 of host-0
//
// Its processes end with owner. Methods take the test or subtest that they fail.
type site struct {
	owner          *testing.T
	directory      string
	image          guestImage
	core, neighbor namespace
	hosts          [2]*host
	controlPID     int
	gatewayPIDs    [2]int
	vmID           string
	processCount   int
}

// namespace is the PID of the process that keeps a network namespace.
type namespace string

type host struct {
	namespace
	site          *site
	name, address string
	agentPID      int
	// agentFlags are additional flags of the next agent.
	agentFlags []string
}

func (s *site) createNamespace() namespace {
	holder := exec.CommandContext(s.owner.Context(), "unshare", "--net", "sh", "-c", "ip link set lo up && echo $$ && exec sleep infinity")
	return namespace(harness.StartProcess(s.owner, holder))
}

func (s *site) newCommand(inside namespace, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(s.owner.Context(), "nsenter", append([]string{"--target", string(inside), "--net"}, arguments...)...)
	command.Env = append(os.Environ(), "OVGATE_CONFIG="+filepath.Join(s.directory, "operator.yaml"), "OVGATE_TOKEN=")
	command.Dir, command.WaitDelay = s.directory, 5*time.Second
	return command
}

func (s *site) runScript(t *testing.T, inside namespace, script string, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, s.newCommand(inside, append([]string{"sh", "-ec", script, "sh"}, arguments...)...))
}

func (s *site) newOvgateCommand(arguments ...string) *exec.Cmd {
	return s.newCommand(s.core, append([]string{harness.GetBinary(s.owner, "ovgate")}, arguments...)...)
}

func (s *site) runOvgate(t *testing.T, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, s.newOvgateCommand(arguments...))
}

// startDaemon appends the process's output to NAME.log, and returns its PID.
func (s *site) startDaemon(t *testing.T, inside namespace, name string, arguments ...string) int {
	wrapper := []string{"sh", "-c", `echo $$ && exec "$@" >>"$0.log" 2>&1`, name}
	pid, err := strconv.Atoi(harness.StartProcess(s.owner, s.newCommand(inside, append(wrapper, arguments...)...)))
	requireNoError(t, err)
	return pid
}

func killProcess(t *testing.T, pid int) {
	t.Helper()
	endProcess(t, pid, syscall.SIGKILL)
}

func endProcess(t *testing.T, pid int, signal syscall.Signal) {
	t.Helper()
	requireNoError(t, syscall.Kill(pid, signal))
	harness.WaitUntil(t, waitTimeout, func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("process %d still exists", pid)
		}
		return nil
	})
}

func (s *site) checkLogs() {
	paths, _ := filepath.Glob(filepath.Join(s.directory, "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if location := crashPattern.FindIndex(content); location != nil {
			report := content[max(location[0]-1000, 0):min(location[1]+3000, len(content))]
			s.owner.Errorf("%s reports a crash:\n%s", filepath.Base(path), report)
		}
	}
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if s.owner.Failed() && len(content) > 0 {
			s.owner.Logf("end of %s:\n%s", filepath.Base(path), content[max(len(content)-3000, 0):])
		}
	}
}

func startSite(t *testing.T) *site {
	s := startCore(t)
	for _, h := range s.hosts {
		h.startAgent(t)
	}
	s.createOverlay(t)
	return s
}

// startCore creates the network, and starts the control node and the gateways.
func startCore(t *testing.T) *site {
	testenv.RequireRoot(t)
	for _, program := range []string{"qemu-system-x86_64", "ip", "tc", "nft", "nsenter", "ssh"} {
		testenv.RequireProgram(t, program)
	}
	s := &site{owner: t, directory: t.TempDir(), image: buildGuestImage(t)}
	t.Cleanup(s.checkLogs)
	s.createNetwork(t)
	ovgated := harness.GetBinary(t, "ovgated")
	requireSuccess(t, s.newCommand(s.core, ovgated, "init", "--dir", "cluster", "--gateways", "gateway-0,gateway-1", "--hosts", "host-0,host-1,host-2,host-3"))
	s.startControl(t)
	s.startGateways(t)
	return s
}

func (s *site) startControl(t *testing.T) {
	s.controlPID = s.startDaemon(t, s.core, "control-0", harness.GetBinary(t, "ovgated"), "control", "--credentials", "cluster/nodes/control-0", "--data-dir", "control-0", "--cluster-listen", controls)
}

// createOverlay first logs in as the operator, and waits for both agents.
func (s *site) createOverlay(t *testing.T) {
	harness.WaitUntil(t, waitTimeout, func() error {
		login := s.newOvgateCommand("login", "--broker", coreAddress+":7443", "--token-stdin")
		login.Stdin = strings.NewReader(string(readFile(t, filepath.Join(s.directory, "cluster", "operator-token"))))
		_, err := harness.Run(login)
		return err
	})
	harness.WaitUntil(t, waitTimeout, func() error {
		if listing := s.runOvgate(t, "host", "list", "--output", "json"); strings.Count(listing, `"gateway_count": 2`) != len(s.hosts) {
			return fmt.Errorf("expected two hosts that both gateways hear, found %s", listing)
		}
		return nil
	})
	s.runOvgate(t, "tenant", "create", "acme")
	s.runOvgate(t, "overlay", "create", "legacy", "--tenant", "acme", "--cidr", "10.1.0.0/24", "--vni", guestVNI)
}

func (s *site) startGateways(t *testing.T) {
	for index := range s.gatewayPIDs {
		s.startGateway(t, index)
	}
}

func (s *site) startGateway(t *testing.T, index int) {
	name := fmt.Sprint("gateway-", index)
	s.gatewayPIDs[index] = s.startDaemon(t, s.core, name, harness.GetBinary(t, "ovgated"), "gateway", "--credentials", "cluster/nodes/"+name, "--controls", controls,
		"--listen", fmt.Sprintf("%s:%d", coreAddress, 7600+index), "--cluster-listen", fmt.Sprintf("%s:%d", coreAddress, 7500+10*index), "--loops", "1", "--metrics-listen", "127.0.0.1:0")
}

func (s *site) createNetwork(t *testing.T) {
	s.core, s.neighbor = s.createNamespace(), s.createNamespace()
	s.runScript(t, s.core, `ip link add underlay up type bridge; ip address add $1/24 dev underlay`, coreAddress)
	for index := range s.hosts {
		h := &host{namespace: s.createNamespace(), site: s, name: fmt.Sprint("host-", index), address: fmt.Sprint("192.0.2.", 10+index)}
		s.hosts[index] = h
		s.runScript(t, s.core, `ip link add $1 up master underlay mtu 1600 type veth peer name eth0 mtu 1600 netns $2`, h.name, string(h.namespace))
		s.runScript(t, h.namespace, `
			ip address add $1/24 dev eth0
			ip link set eth0 up
			ip link add br0 up type bridge
			ip link add vxlan0 up master br0 mtu 1500 type vxlan id $3 local $1 remote $2 dstport 4789`, h.address, fmt.Sprint("192.0.2.", 11-index), guestVNI)
	}
	s.runScript(t, s.hosts[0].namespace, `ip link add neighbor up master br0 type veth peer name eth0 netns $1`, string(s.neighbor))
	s.runScript(t, s.neighbor, `ip address add 10.1.0.9/24 dev eth0; ip address add 10.1.0.1/24 dev eth0; ip link set eth0 up`)
}

// importVM registers the guest as web-1 on h.
func (s *site) importVM(t *testing.T, h *host) {
	command := s.newOvgateCommand("vm", "import", "-", "--tenant", "acme")
	command.Stdin = strings.NewReader(fmt.Sprintf("provider_id,name,overlay,address,host\n%s,web-1,legacy,%s,%s\n", domainUUID, guestAddress, h.name))
	requireSuccess(t, command)
	s.vmID = s.getVM(t).ID
}

func (s *site) getVM(t *testing.T) harness.VM {
	t.Helper()
	return harness.DecodeRows[harness.VM](t, s.runOvgate(t, "vm", "list", "--output", "json"))[0]
}

func (h *host) waitForListing(t *testing.T, expectedState string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		listing, err := harness.Run(h.site.newOvgateCommand("vm", "list"))
		expected := strings.Join([]string{"web-1 acme legacy", guestAddress, h.name, expectedState}, " ")
		if err == nil && !strings.Contains(strings.Join(strings.Fields(listing), " "), expected) {
			return fmt.Errorf("expected %q in the listing:\n%s", expected, listing)
		}
		return err
	})
}

func (h *host) getPath(suffix string) string { return filepath.Join(h.site.directory, h.name+suffix) }

func (h *host) listAgentArguments() []string {
	return append([]string{harness.GetBinary(h.site.owner, "ovgated"), "host", "--credentials", "cluster/nodes/" + h.name,
		"--controls", controls, "--tunnel-listen", h.address, "--data-dir", h.getPath(""), "--api-socket", h.getPath(".sock")}, h.agentFlags...)
}

// listRestrictionArguments returns a command prefix that leaves only the capabilities of the agent's packaged unit.
func listRestrictionArguments(t *testing.T) []string {
	_, rest, _ := strings.Cut(string(readFile(t, "../../deploy/systemd/ovgate-host.service")), "\nCapabilityBoundingSet=")
	capabilities, _, _ := strings.Cut(rest, "\n")
	return []string{"setpriv", "--bounding-set=-all" + strings.ToLower(strings.NewReplacer("CAP_", ",+", " ", "").Replace(capabilities))}
}

func (h *host) startAgent(t *testing.T) {
	h.agentPID = h.site.startDaemon(t, h.namespace, h.name, slices.Concat(listRestrictionArguments(t), h.listAgentArguments())...)
	waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand("status") })
}

func (h *host) restartAgent(t *testing.T, flags ...string) {
	killProcess(t, h.agentPID)
	h.agentFlags = flags
	h.startAgent(t)
}

// startCommand returns a channel that receives the result of command.
func startCommand(command *exec.Cmd) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := harness.Run(command)
		result <- err
	}()
	return result
}

func waitForSuccess(t *testing.T, newCommand func() *exec.Cmd) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		_, err := harness.Run(newCommand())
		return err
	})
}

func (h *host) newAgentCommand(arguments ...string) *exec.Cmd {
	program := []string{harness.GetBinary(h.site.owner, "ovgated"), "host"}
	return h.site.newCommand(h.namespace, append(append(program, arguments...), "--api-socket", h.getPath(".sock"))...)
}

// vmStatus is an element of vms in `ovgated host status`.
type vmStatus struct {
	Role  string `json:"role"`
	Epoch uint64 `json:"epoch,string"`
}

// getVMStatus returns the zero value if the agent does not list the guest.
func (h *host) getVMStatus(t *testing.T) vmStatus {
	t.Helper()
	var status struct {
		VMs []vmStatus `json:"vms"`
	}
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, h.newAgentCommand("status", "--output", "json"))), &status))
	// The agent also lists the IDs of a domain's earlier runs.
	index := slices.IndexFunc(status.VMs, func(vm vmStatus) bool { return vm.Role != "deleted" && vm.Role != "forwarding" })
	return append(status.VMs, vmStatus{})[max(index, 0)]
}

func (h *host) waitForRole(t *testing.T, expected string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		if role := h.getVMStatus(t).Role; role != expected {
			return fmt.Errorf("the VM's role on %s is %q, expected %q", h.name, role, expected)
		}
		return nil
	})
}

// requireOwner waits until h runs the VM, the other host does not, and the directory has h's epoch.
func (s *site) requireOwner(t *testing.T, h *host) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() (err error) {
		own, other, listed := h.getVMStatus(t), s.getOtherHost(h).getVMStatus(t), s.getVM(t)
		if own.Role != "running" || other.Role == "running" || listed.Host != h.name || listed.Epoch != own.Epoch {
			err = fmt.Errorf("%s has %+v, the other host %+v, and the directory %+v", h.name, own, other, listed)
		}
		return err
	})
}

func (s *site) getOtherHost(h *host) *host {
	if h == s.hosts[0] {
		return s.hosts[1]
	}
	return s.hosts[0]
}

// requireRefusal runs command, which must fail with expected in its message.
func requireRefusal(t *testing.T, command *exec.Cmd, expected string) {
	t.Helper()
	_, err := harness.Run(command)
	if _, isExit := errors.AsType[*exec.ExitError](err); !isExit || !strings.Contains(strings.TrimPrefix(err.Error(), command.String()), expected) {
		t.Errorf("result is %v, expected a failure with %q", err, expected)
	}
}
