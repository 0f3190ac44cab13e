package host

import (
	"net/netip"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func TestHandoffOmitsObsoleteGateways(t *testing.T) {
	cluster := newTestCluster(t)
	agent, signer := cluster.startHost("host"), cluster.newCredentials(ovgatev1.Role_ROLE_CONTROL, "control")
	live := cluster.startGateway("live", netip.MustParseAddr("198.19.240.1"))
	live.greet(agent)
	newSilentGateway := func(name, address string) *ovgatev1.Signed {
		identity, err := mesh.NewIdentity()
		requireSuccess(t, err)
		// Any endpoint of the test will do, since nobody keeps this identity.
		registration := identity.NewRegistration(pki.Identity{Role: ovgatev1.Role_ROLE_GATEWAY, Name: name}, agent.Host().Endpoint)
		registration.IngressAddress, registration.DataPorts = address, []uint32{1}
		signed, err := signer.Sign(registration)
		requireSuccess(t, err)
		return signed
	}
	agent.addGateways(&ovgatev1.GatewayDocuments{Registrations: []*ovgatev1.Signed{newSilentGateway("obsolete", "198.19.240.2")}})
	agent.handleFeedRegistration(newSilentGateway("listed", "198.19.240.3"))
	if count := len(agent.encodeGateways().Registrations); count != 3 {
		t.Errorf("without a feed, a handoff has %d registrations, expected 3", count)
	}
	agent.handleSnapshot()
	live.greet(agent)
	if count := len(agent.encodeGateways().Registrations); count != 2 {
		t.Errorf("with a current feed, a handoff has %d registrations, expected the live and the listed gateway", count)
	}
}
