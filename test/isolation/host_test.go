package isolation

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/test/harness"
)

// faultyHost replaces the agent of host-1, with its credentials, and sends what no correct agent would.
type faultyHost struct {
	isolationTest
	self        model.Host
	credentials *pki.Credentials
	socket      *tunnel.Socket
	mesh        *mesh.Mesh
	controls    *feed.Client
	gateway     *mesh.Peer
}

// startFaultyHost returns a cluster with the VM "web" on host-0 and the VM "own" on host-1.
func startFaultyHost(t *testing.T) *faultyHost {
	test := startIsolationTest(t, "--gateways=1", "--hosts=3", "--gateway-flag=--loops=1")
	test.RunSim("vm", "create", "web", "--address=10.0.0.5", "--host=host-0")
	test.RunSim("vm", "create", "own", "--host=host-1")
	test.RunSim("node", "kill", "host-1")
	h := &faultyHost{isolationTest: test, credentials: test.loadCredentials("host-1", ovgatev1.Role_ROLE_HOST)}
	h.self = model.Host{Name: "host-1", Endpoint: netip.MustParseAddrPort(test.GetNodeFlag("host-1", "tunnel-listen"))}
	identity, err := mesh.NewIdentity()
	requireSuccess(t, err)
	h.socket, err = tunnel.Listen(h.self.Endpoint, tunnel.SocketOptions{})
	requireSuccess(t, err)
	registration := signDocument(t, h.credentials, identity.NewRegistration(h.credentials.Identity, h.self.Endpoint))
	h.mesh, err = mesh.New(mesh.Config{Identity: identity, Credentials: h.credentials, Registration: registration, Socket: h.socket})
	requireSuccess(t, err)
	h.controls = feed.NewClient(feed.ClientConfig{
		Controls:    []string{test.GetNodeFlag("control-0", "cluster-listen")},
		TLS:         h.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL),
		DialContext: (&net.Dialer{}).DialContext,
	})
	var goroutines sync.WaitGroup
	goroutines.Go(h.mesh.Serve)
	goroutines.Go(func() { h.mesh.Run(t.Context()) })
	t.Cleanup(func() {
		h.controls.Close()
		h.socket.Close()
		goroutines.Wait()
	})
	// The gateway accepts messages once it has confirmed the new incarnation.
	endpoint := netip.MustParseAddrPort(test.GetNodeFlag("gateway-0", "cluster-listen"))
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		h.mesh.SendTo(endpoint, newUpdate(nil))
		if harness.SumMetric(t, test.GetNode("gateway-0"), gatewayDrops, `reason="invalid_location"`) == 0 {
			return errors.New("the gateway has not read a message of host-1")
		}
		return nil
	})
	h.gateway = h.mesh.GetPeerByEndpoint(endpoint)
	return h
}

func newUpdate(location *ovgatev1.Location) *ovgatev1.MeshMessage {
	return &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_LocationUpdate{LocationUpdate: &ovgatev1.LocationUpdate{Location: location}}}
}

func (h *faultyHost) findVMID(name string) model.VMID {
	id, err := model.ParseVMID(harness.DecodeRows[harness.VM](h.t, h.RunOvgate("vm", "list", "--name", name, "--output=json"))[0].ID)
	requireSuccess(h.t, err)
	return id
}

func TestHostStatesOnlyItsOwnLocations(t *testing.T) {
	h := startFaultyHost(t)
	session, expectedVMs := h.OpenEchoSession("web", ""), h.ListVMs()
	web, own := h.findVMID("web"), h.findVMID("own")
	signGrant := func(from string) []model.Grant {
		grant, err := h.credentials.SignGrant(model.Grant{VM: web, Epoch: 2, From: from, To: h.self.Name})
		requireSuccess(t, err)
		return []model.Grant{grant}
	}
	running := model.Location{VM: web, Epoch: 2, State: model.StateRunning, Host: h.self}
	unregistered := listenUDP(t, h.GetNode("host-1").Address+":0").LocalAddr().(*net.UDPAddr).AddrPort()
	for description, claim := range map[string]model.Claim{
		"no grant":                  {Location: running},
		"grant in the owner's name": {Location: running, Grants: signGrant("host-0")},
		"own placement":             {Location: running, Grants: signGrant("")},
		"pause":                     {Location: model.Location{VM: web, Epoch: 2, State: model.StatePaused, Host: h.self}},
		"deletion":                  {Location: model.Location{VM: web, Epoch: 2, State: model.StateDeleted}},
		"own VM at any endpoint":    {Location: model.Location{VM: own, Epoch: 2, State: model.StateRunning, Host: model.Host{Name: h.self.Name, Endpoint: unregistered}}},
		"own VM to any endpoint":    {Location: model.Location{VM: own, Epoch: 2, State: model.StatePaused, Host: model.Host{Name: "host-2", Endpoint: unregistered}}},
	} {
		answers, err := h.controls.ReportLocations(t.Context(), []model.Claim{claim})
		if kept := answers[claim.Location.VM].Location; err != nil || kept.Epoch != 1 {
			t.Fatalf("%s: the directory answered %+v with error %v, expected its location at epoch 1", description, kept, err)
		}
		requireDrops(t, h.GetNode("gateway-0"), "refused_location", 1, func() { h.mesh.Send(h.gateway, newUpdate(wire.EncodeClaim(claim))) })
	}
	if vms := h.ListVMs(); !slices.Equal(vms, expectedVMs) {
		t.Errorf("the directory has %+v, expected %+v", vms, expectedVMs)
	}
	harness.RequireEcho(t, session)
}

func TestHostCreatesNoRecords(t *testing.T) {
	h := startFaultyHost(t)
	var claims []model.Claim
	for range 100 {
		claims = append(claims, model.Claim{Location: model.Location{VM: model.NewVMID(), State: model.StateDeleted}})
	}
	_, err := h.controls.ReportLocations(t.Context(), claims)
	requireSuccess(t, err)
	if count := harness.SumMetric(t, h.GetNode("control-0"), "ovgate_control_records", `kind="tombstone"`); count != 0 {
		t.Errorf("the directory has %g tombstones, expected none", count)
	}
}

func TestHostSendsOnlyItsOwnVMsPackets(t *testing.T) {
	h := startFaultyHost(t)
	session := h.OpenEchoSession("web", "")
	target := decodeTicket(t, h.getOffer("web", "gateway-0")).Targets[0]
	outer := tunnel.Header{VNI: model.VNI(target.Vni), VM: h.findVMID("web"), Epoch: 1, Incarnation: h.gateway.Incarnation}
	reset := encodeReset(netip.MustParseAddrPort("10.0.0.5:7"), netip.MustParseAddrPort(session.Info().IngressEndpoint))
	requireDrops(t, h.GetNode("gateway-0"), "host_not_in_chain", 1, func() { h.socket.Send(h.gateway.DataEndpoints[0], encodeData(outer, reset)) })
	harness.RequireEcho(t, session)
}

func TestOneHostEndsNoGateway(t *testing.T) {
	h := startFaultyHost(t)
	for range 3 {
		h.mesh.Send(h.gateway, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_AddressConflict{AddressConflict: &ovgatev1.AddressConflict{}}})
	}
	// The gateway reads its messages in order.
	requireDrops(t, h.GetNode("gateway-0"), "invalid_location", 1, func() { h.mesh.Send(h.gateway, newUpdate(nil)) })
	if incarnation := model.IncarnationID(h.OpenEchoSession("web", "").Info().Incarnation); incarnation != h.gateway.Incarnation {
		t.Errorf("the gateway runs incarnation %s, expected %s", incarnation, h.gateway.Incarnation)
	}
}
