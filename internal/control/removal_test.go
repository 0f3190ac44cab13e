package control

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestHostsOfAMigrationAreNotRemoved(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	source, destination := cluster.registerHost("host-0"), cluster.registerHost("host-1")
	_, vm := cluster.createTenant(0, "red", "web", "member")
	id, err := model.ParseVMID(vm.Id)
	requireSuccess(t, err)
	grant, err := source.credentials.SignGrant(model.Grant{VM: id, Epoch: 2, From: "host-0", To: "host-1"})
	requireSuccess(t, err)
	reportLocation := func(sender testNode, epoch model.Epoch, state model.State, host testNode) {
		location := model.Location{VM: id, Epoch: epoch, State: state, Host: model.Host{Name: host.registration.Name, Endpoint: netip.MustParseAddrPort(host.registration.Endpoint)}}
		requireSuccess(t, getError(sender.ReportLocations(t.Context(), []model.Claim{{Location: location, Grants: []model.Grant{grant}}})))
	}
	removeHost := func(name string) error {
		return getError(cluster.newOperator(0).RemoveNode(t.Context(), &ovgatev1.RemoveNodeRequest{Name: name}))
	}
	reportLocation(source, 1, model.StateRunning, source)
	requireCode(t, "destination of an offer", removeHost("host-1"), connect.CodeFailedPrecondition)
	reportLocation(source, 2, model.StatePaused, destination)
	requireCode(t, "source in a blackout", removeHost("host-0"), connect.CodeFailedPrecondition)
	reportLocation(destination, 2, model.StateRunning, destination)
	requireSuccess(t, removeHost("host-0"))
}

func TestGatewayWithManyIncarnationsIsRemoved(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	gateway, operator := cluster.startGateway("gateway-0"), cluster.newOperator(0)
	var registrations errgroup.Group
	registrations.SetLimit(4)
	for index := range uint64(embeddedOperationLimit) {
		registration := proto.CloneOf(gateway.registration)
		registration.Incarnation = index + 1
		registrations.Go(func() error { return getError(gateway.RegisterGateway(t.Context(), registration)) })
	}
	requireSuccess(t, registrations.Wait())
	requireSuccess(t, getError(operator.RemoveNode(t.Context(), &ovgatev1.RemoveNodeRequest{Name: "gateway-0", Force: true})))
	if listed, err := operator.ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{}); err != nil || len(listed.Gateways) != 0 {
		t.Errorf("%d incarnations are listed with error %v, expected none", len(listed.GetGateways()), err)
	}
}

func removeMember(cluster *testCluster, name string) error {
	return getError(cluster.newOperator(0).RemoveNode(cluster.t.Context(), &ovgatev1.RemoveNodeRequest{Name: name, Force: true}))
}

func TestConcurrentRemovalsLeaveAMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, nil)
	results := make(chan error)
	for _, name := range []string{"control-1", "control-2"} {
		go func() { results <- removeMember(cluster, name) }()
	}
	if first, second := <-results, <-results; first == nil && second == nil {
		t.Fatal("both removals succeeded")
	}
	waitUntil(t, "a write", func() error {
		return getError(cluster.newOperator(0).CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Role: "operator"}))
	})
}

func TestMemberThatWaitsForItsStartCountsInNoMajority(t *testing.T) {
	t.Parallel()
	cluster, other := startCluster(t, 3, nil), startCluster(t, 3, nil)
	other.stopAll()
	cluster.stoppers[1]()
	cluster.configs[1].DataDirectory = other.configs[1].DataDirectory
	cluster.startNode(1)
	defer cluster.stoppers[1]()
	waitUntil(t, "the member's listener", func() error {
		_, address, _ := strings.Cut(cluster.configs[1].Members[1], "=")
		socket, err := net.Dial("tcp", address)
		if err == nil {
			socket.Close()
		}
		return err
	})
	waitUntil(t, "a quorum", func() error {
		return getError(cluster.newOperator(0).ListTenants(t.Context(), &ovgatev1.ListTenantsRequest{}))
	})
	requireCode(t, "removal", removeMember(cluster, "control-2"), connect.CodeFailedPrecondition)
}
