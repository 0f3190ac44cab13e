package qemu

import (
	"net"
	"net/netip"
	"testing"

	hostagent "github.com/ovgate/ovgate/internal/host"
	"github.com/ovgate/ovgate/internal/model"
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
