package qemu

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	hostagent "github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/harness"
)

// TestBridgedAPIPort uses the neighbor as a guest whose port is on a bridge of libvirt's.
func TestBridgedAPIPort(t *testing.T) {
	t.Parallel()
	s := startCore(t)
	h := s.hosts[0]
	s.startDaemon(t, h.namespace, h.name, append(h.listAgentArguments(), "--libvirt", "--libvirt-socket", h.getPath("-absent"))...)
	s.hosts[1].startAgent(t)
	s.createOverlay(t)
	s.importVM(t, h)
	const mac = "52:54:00:00:00:09"
	s.runScript(t, h.namespace, `ip tuntap add port0 mode tap vnet_hdr; ip link set port0 up master br0`)
	s.runScript(t, s.neighbor, `ip link set eth0 address $1; ip address add $2/24 dev eth0; ip route add $3 dev eth0`, mac, guestAddress, model.DefaultIngressRange)
	id, err := model.ParseVMID(s.vmID)
	requireNoError(t, err)
	port := hostagent.TAPPort{Name: "port0"}
	port.MAC, err = net.ParseMAC(mac)
	requireNoError(t, err)
	_, err = hostagent.NewClient(h.getPath(".sock")).Attach(t.Context(), hostagent.VM{ID: id, VNI: 5001, Address: netip.MustParseAddr(guestAddress)}, 0, port)
	requireNoError(t, err)
	// Only the guest's RST causes this error.
	requireRefusal(t, s.newOvgateCommand("connect", "web-1", "7"), "refused the connection to port 7")
}

// TestAPIRefusesAnUnidentifiableDescriptor runs an agent without CAP_NET_ADMIN, which could not notice a second VM on the device.
func TestAPIRefusesAnUnidentifiableDescriptor(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	h := s.hosts[0]
	killProcess(t, h.agentPID)
	s.startDaemon(t, h.namespace, h.name, append([]string{"setpriv", "--bounding-set=-all"}, h.listAgentArguments()...)...)
	waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand("status") })
	vm := hostagent.VM{ID: model.NewVMID(), VNI: 5001, Address: netip.MustParseAddr(guestAddress)}
	_, err := hostagent.NewClient(h.getPath(".sock")).Attach(t.Context(), vm, 0, hostagent.TAPPort{File: h.openDevice(t, "port0")})
	if !errors.Is(err, hostagent.ErrInvalid) || !strings.Contains(err.Error(), "expected CAP_NET_ADMIN") {
		t.Errorf("the attachment returned %v, expected a refusal that names CAP_NET_ADMIN", err)
	}
}

// countRouterPackets makes the guest's router count the packets for the ingress range.
func (s *site) countRouterPackets(t *testing.T) {
	s.runScript(t, s.neighbor, `nft "table netdev leaks { chain from_guest { type filter hook ingress device eth0 priority 0; ip daddr $1 counter; }; }"`, model.DefaultIngressRange)
}

// requireNoLeak makes the guest send to the ingress range through its default route, and to an unknown MAC address, which a bridge floods.
// The same packets for two addresses outside the range have to reach the router.
func (s *site) requireNoLeak(t *testing.T) {
	t.Helper()
	s.runScript(t, s.neighbor, `nft "table netdev controls { chain from_guest { type filter hook ingress device eth0 priority 0;
		ip daddr 203.0.113.253 counter; ip daddr 203.0.113.254 counter; }; }"`)
	requireSuccess(t, s.newNeighborSSHCommand(`set -e; for network in 198.19.255 203.0.113; do
		ip route add $network.254 dev eth0; arp -s $network.254 02:00:00:00:00:77
		ping -c 1 -W 1 $network.254 & ping -c 1 -W 1 $network.253 & wait; ip route del $network.254; done`))
	if rules := s.runScript(t, s.neighbor, `nft list table netdev leaks`); !strings.Contains(rules, "packets 0 ") {
		t.Errorf("the guest's router has received packets for the ingress range:\n%s", rules)
	}
	if rules := s.runScript(t, s.neighbor, `nft list table netdev controls; nft delete table netdev controls`); strings.Contains(rules, "packets 0 ") {
		t.Errorf("expected the guest's router to receive a packet for each other address:\n%s", rules)
	}
}

// TestDeviceWithoutFiltersLeaksNothing checks promise P2 while no agent can repair the filters.
func TestDeviceWithoutFiltersLeaksNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.countRouterPackets(t)
	removeFilters := func(t *testing.T, m *machine) {
		killProcess(t, m.host.agentPID)
		s.runScript(t, m.host.namespace, `tc qdisc delete dev $1 clsact`, m.tap)
	}
	requireIsolation := func(t *testing.T) {
		s.requireNoLeak(t)
		s.guest.host.startAgent(t)
		s.session.waitForEcho(t, time.Now())
	}
	runSteps(t, []step{
		{"attached", func(t *testing.T) {
			removeFilters(t, s.guest)
			requireIsolation(t)
		}},
		{"reloaded firewall", func(t *testing.T) {
			s.runScript(t, s.guest.host.namespace, `nft flush ruleset`)
			s.guest.host.waitForDropRules(t, model.DefaultIngressRange)
			removeFilters(t, s.guest)
			requireIsolation(t)
		}},
		{"prepared", func(t *testing.T) {
			source, destination := s.guest, s.guest.prepareMigration(t, faultNone)
			removeFilters(t, destination)
			source.startBlackout(t, destination)
			source.switchOver(t, "completed")
			s.guest = destination
			requireIsolation(t)
		}},
	})
}

var dropRulePattern = regexp.MustCompile(`ip daddr (\S+) drop`)

// waitForDropRules waits until the chains of all devices together have exactly the expected rules.
func (h *host) waitForDropRules(t *testing.T, expected ...string) {
	t.Helper()
	harness.WaitUntil(t, waitTimeout, func() error {
		var prefixes []string
		for _, match := range dropRulePattern.FindAllStringSubmatch(h.site.runScript(t, h.namespace, `nft list ruleset netdev`), -1) {
			prefixes = append(prefixes, match[1])
		}
		if !slices.Equal(prefixes, expected) {
			return fmt.Errorf("the chains of %s drop %v, expected %v", h.name, prefixes, expected)
		}
		return nil
	})
}

// TestHookUsesTheAgentsRanges also checks that the chains of deleted devices do not accumulate. It needs no agent and no booted guest.
func TestHookUsesTheAgentsRanges(t *testing.T) {
	t.Parallel()
	v := startHypervisor(t, startCore(t).hosts[0])
	v.waitForLibvirt(t)
	v.defineDomain(t)
	v.writeHookConfig(t, "libvirt: true\ningress-range: [198.18.0.0/24, 198.18.8.0/21]")
	for range 2 {
		v.runVirsh(t, "start", domainName, "--paused")
		v.waitForDropRules(t, "198.18.0.0/24", "198.18.8.0/21")
		v.runVirsh(t, "destroy", domainName)
	}
}

// TestHookUsesTheAgentsRecord starts a domain without an offer while the agent is down. It needs no booted guest.
func TestHookUsesTheAgentsRecord(t *testing.T) {
	t.Parallel()
	const currentRange, defaultDirectory = "198.19.224.0/20", "/var/lib/ovgate/host"
	s := startCore(t)
	v := startHypervisor(t, s.hosts[0])
	v.waitForLibvirt(t)
	v.defineDomain(t)
	// The gateways have addresses of the default range. The directory is private to the hypervisor's mount namespace.
	v.agentFlags = []string{"--ingress-range", currentRange, "--data-dir", defaultDirectory}
	v.startAgent(t)
	record := redirect.NewRangeRecord(fmt.Sprintf("/proc/%d/root%s", v.initPID, defaultDirectory))
	var expected []string
	harness.WaitUntil(t, waitTimeout, func() error {
		prefixes, err := record.ReadPrefixes()
		if expected = strings.Fields(strings.NewReplacer("[", "", "]", "", "/32", "").Replace(fmt.Sprint(prefixes))); len(expected) != 1+len(s.gatewayPIDs) {
			return errors.Join(err, fmt.Errorf("the record has %v, expected the range and each gateway's address", prefixes))
		}
		return nil
	})
	killProcess(t, v.agentPID)
	for name, test := range map[string]struct {
		content  string
		expected []string
	}{
		"former range":    {"libvirt: true\ningress-range: [" + currentRange + "]", expected},
		"missing setting": {"ingress-range: [" + currentRange + "]", expected},
		"invalid range":   {"libvirt: true\ningress-range: [198.19.224.0]", expected},
		"invalid YAML":    {"libvirt: [", append([]string{model.DefaultIngressRange}, expected...)},
	} {
		t.Run(name, func(t *testing.T) {
			v.writeHookConfig(t, test.content)
			v.runVirsh(t, "start", domainName, "--paused")
			defer v.runVirsh(t, "destroy", domainName)
			v.waitForDropRules(t, test.expected...)
			s.runScript(t, v.namespace, `nft flush ruleset netdev`)
		})
	}
	v.startDaemon(t, v.name, append(v.listAgentArguments(), "--tunnel-listen", v.address+":6082")...)
	harness.WaitUntil(t, waitTimeout, func() error {
		if _, err := record.ReadPrefixes(); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("reading the record of an agent without libvirt returned %w, expected no file", err)
		}
		return nil
	})
}

// TestHookDisturbsNoUnrelatedDomain needs no agent and no booted guest.
func TestHookDisturbsNoUnrelatedDomain(t *testing.T) {
	t.Parallel()
	site := startCore(t)
	s := &libvirtScenario{current: startHypervisor(t, site.hosts[0]), other: startHypervisor(t, site.hosts[1])}
	s.current.waitForLibvirt(t)
	s.other.waitForLibvirt(t)
	s.current.defineDomain(t)
	s.current.runVirsh(t, "start", domainName, "--paused")
	// The guest may reach a port of the API through its bridge, or the machine may have no agent at all.
	if rules := site.runScript(t, s.current.namespace, `nft list ruleset netdev`); rules != "" {
		t.Errorf("a host without the setting libvirt has chains:\n%s", rules)
	}
	requireOnlyOfferIsRefused := func(t *testing.T, expectedMessage string) {
		s.migrateDomain(t)
		s.migrateDomain(t)
		s.current.runVirsh(t, "metadata", domainName, "urn:ovgate:offer:1", "--live", "--key", "ovgate", "--set", "<offer>AA==</offer>")
		requireRefusal(t, s.newMigrateCommand(), expectedMessage)
		s.current.runVirsh(t, "destroy", domainName)
		s.current.runVirsh(t, "start", domainName, "--paused")
	}
	runSteps(t, []step{
		{"invalid file", func(t *testing.T) {
			for _, v := range []*hypervisor{s.current, s.other} {
				v.writeHookConfig(t, "libvirt: true\ningress-range: [198.19.240.0]")
			}
			requireOnlyOfferIsRefused(t, "expected an IPv4 prefix")
		}},
		{"missing program", func(t *testing.T) {
			for _, v := range []*hypervisor{s.current, s.other} {
				v.writeHookConfig(t, "libvirt: true")
				requireNoError(t, os.Remove(v.getPath("-libvirt/bin/ovgated")))
			}
			requireOnlyOfferIsRefused(t, "ovgated: not found")
		}},
	})
}

func (v *hypervisor) writeHookConfig(t *testing.T, content string) {
	requireNoError(t, os.WriteFile(v.getPath("-libvirt/host.yaml"), []byte(content), 0o600))
}
