package qemu

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	hostagent "github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/test/harness"
)

// TestBridgedAPIPort uses the neighbor as a guest whose port is on a bridge that the agent protects for libvirt.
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

// TestNewBridgeFloodsNoSessionFrame uses the neighbor as a guest without filters, on a bridge that no agent has seen.
func TestNewBridgeFloodsNoSessionFrame(t *testing.T) {
	t.Parallel()
	s := startCore(t)
	h := s.hosts[0]
	h.startAndKillLibvirtAgent(t)
	s.runScript(t, h.namespace, `ip link add br1 up type bridge
		for port in neighbor vxlan0; do ip link set $port master br1; done
		nft "table netdev flood { chain to_peer { type filter hook egress device vxlan0 priority 0;
			ether daddr 02:6f:76:67:01:01 counter; ether daddr 02:6f:76:67:00:02 counter; }; }"`)
	var rules string
	harness.WaitUntil(t, waitTimeout, func() error {
		s.runScript(t, s.neighbor, `for suffix in 01:01 00:02; do
			ip neighbor replace 10.1.0.77 lladdr 02:6f:76:67:$suffix dev eth0; bash -c 'echo payload >/dev/udp/10.1.0.77/9'; done`)
		if rules = s.runScript(t, h.namespace, `nft list table netdev flood`); strings.Contains(rules, "00:02 counter packets 0 ") {
			return fmt.Errorf("expected the bridge to flood a frame for another address:\n%s", rules)
		}
		return nil
	})
	if !strings.Contains(rules, "01:01 counter packets 0 ") {
		t.Errorf("the bridge has flooded a frame for the agent:\n%s", rules)
	}
}

func TestRestartRestoresTheBridgeRule(t *testing.T) {
	t.Parallel()
	s := startCore(t)
	h := s.hosts[0]
	for _, script := range []string{"nft flush ruleset", "true", "nft flush table bridge ovgate", "nft 'flush table bridge ovgate; delete chain bridge ovgate forward'"} {
		s.runScript(t, h.namespace, script)
		h.startAndKillLibvirtAgent(t)
		if rules := s.runScript(t, h.namespace, `nft list table bridge ovgate`); strings.Count(rules, "ether daddr 02:6f:76:67:01:01 drop") != 1 {
			t.Errorf("expected one rule after %q and a restart:\n%s", script, rules)
		}
	}
}

func (h *host) startAndKillLibvirtAgent(t *testing.T) {
	pid := h.site.startDaemon(t, h.namespace, h.name, append(append(listRestrictionArguments(t), h.listAgentArguments()...), "--libvirt", "--libvirt-socket", h.getPath("-absent"))...)
	waitForSuccess(t, func() *exec.Cmd { return h.newAgentCommand("status") })
	killProcess(t, pid)
}
