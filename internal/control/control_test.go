package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

func getError[Response any](_ Response, err error) error { return err }

func TestWritesAreVisibleAtEveryControlNodeAtOnce(t *testing.T) {
	cluster := startCluster(t, 3, nil)
	cluster.registerHost("host-0")
	gateway := cluster.startGateway("gateway-0")
	cluster.createTenant(0, "first", "first", "member")
	for index := range 3 {
		cluster.waitForTickets(index, "first")
	}
	for round := range 12 {
		tenant, reader := fmt.Sprint("tenant-", round), (round+1)%3
		token, vm := cluster.createTenant(round%3, tenant, "web", "member")
		response, err := cluster.requestTickets(reader, token, "web")
		// A gateway that is slow to report the new overlay is the only acceptable cause of a retry.
		for err != nil && strings.Contains(err.Error(), "no gateway covers") {
			response, err = cluster.requestTickets(reader, token, "web")
		}
		requireSuccess(t, err)
		ticket := &ovgatev1.Ticket{}
		requireSuccess(t, getError(gateway.credentials.Verify(response.Offers[0].Ticket, ticket, ovgatev1.Role_ROLE_CONTROL)))
		if ticket.Tenant != tenant || model.VMID(ticket.Targets[0].Location.VmId).String() != vm.Id || len(response.Witnesses) != 3 {
			t.Fatalf("ticket is %v with witnesses %v, expected VM %v", ticket, response.Witnesses, vm)
		}
		requireSuccess(t, getError(cluster.newOperator(round%3).DeleteVMs(t.Context(), &ovgatev1.DeleteVMsRequest{Ids: []string{vm.Id}})))
		if listed, err := cluster.newAdmin(reader, token).ListVMs(t.Context(), &ovgatev1.ListVMsRequest{}); err != nil || len(listed.Vms) != 0 {
			t.Fatalf("listing after the deletion is %v, %v, expected no VM", listed, err)
		}
	}
	requireSuccess(t, cluster.checkEndpoint(0, "/metrics"))
}

func TestConcurrentWritesAtAllControlNodesAreSerializable(t *testing.T) {
	cluster := startCluster(t, 3, nil)
	cluster.registerHost("host-0")
	cluster.createTenant(0, "red", "web", "member")
	const nameCount = 100
	var group errgroup.Group
	var createdCount atomic.Int64
	for index := range 3 * nameCount {
		group.Go(func() error {
			request := &ovgatev1.CreateVMsRequest{Vms: []*ovgatev1.VM{{Name: fmt.Sprint("vm-", index/3), Overlay: "default"}}}
			_, err := cluster.newOperator(index%3).CreateVMs(t.Context(), request)
			if err == nil {
				createdCount.Add(1)
			} else if connect.CodeOf(err) == connect.CodeAlreadyExists {
				return nil
			}
			return err
		})
	}
	requireSuccess(t, group.Wait())
	listed, err := cluster.newOperator(1).ListVMs(t.Context(), &ovgatev1.ListVMsRequest{})
	requireSuccess(t, err)
	addresses := map[string]bool{}
	for _, vm := range listed.Vms {
		addresses[vm.Address] = true
	}
	if createdCount.Load() != nameCount || len(listed.Vms) != nameCount+1 || len(addresses) != nameCount+1 {
		t.Fatalf("%d creations gave %d VMs with %d addresses, expected one for each name", createdCount.Load(), len(listed.Vms)-1, len(addresses)-1)
	}
}

func TestLargeImportIsValidatedAsAWholeAndIdempotent(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	cluster.createTenant(0, "red", "web", "member")
	const vmCount = 2500
	request := &ovgatev1.CreateVMsRequest{}
	for index := range vmCount {
		request.Vms = append(request.Vms, &ovgatev1.VM{Name: fmt.Sprint("vm-", index), ProviderId: fmt.Sprint("i-", index), Overlay: "default"})
	}
	last := request.Vms[vmCount-1]
	last.Address, last.Name = "10.0.0.3", "vm-0" // The address is the first that an allocation would take.
	requireCode(t, "duplicate name", getError(cluster.newOperator(0).CreateVMs(t.Context(), request)), connect.CodeAlreadyExists)
	last.Name = "last"
	for _, test := range []struct {
		dryRun        bool
		expectedCount uint32
	}{{true, vmCount}, {false, vmCount}, {false, 0}} {
		request.DryRun = test.dryRun
		response, err := cluster.newOperator(0).CreateVMs(t.Context(), request)
		requireSuccess(t, err)
		if response.CreatedCount != test.expectedCount || response.Vms[vmCount-1].Address != last.Address || response.Vms[7].Name != "vm-7" {
			t.Fatalf("%+v: created %d VMs, the last as %v", test, response.CreatedCount, response.Vms[vmCount-1])
		}
	}
}

func TestNodeOlderThanTheLastReleaseIsRefused(t *testing.T) {
	gateway := startCluster(t, 1, nil).newNode(ovgatev1.Role_ROLE_GATEWAY, "gateway-0", "127.0.0.1:1")
	gateway.registration.SupportsFallbackGrants = false
	requireCode(t, "registration", getError(gateway.RegisterGateway(t.Context(), gateway.registration)), connect.CodeFailedPrecondition)
}

func TestRolesAndTenantIsolation(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	host := cluster.registerHost("host-0")
	gateway := cluster.startGateway("gateway-0")
	cluster.startGateway("gateway-1")
	memberToken, redVM := cluster.createTenant(0, "red", "db", "member")
	adminToken, _ := cluster.createTenant(0, "blue", "web", "admin")
	ctx, member, admin, operator := t.Context(), cluster.newAdmin(0, memberToken), cluster.newAdmin(0, adminToken), cluster.newOperator(0)
	identity, err := member.GetIdentity(ctx, &ovgatev1.GetIdentityRequest{})
	requireSuccess(t, err)

	for description, err := range map[string]error{
		"member creates a token":     getError(member.CreateToken(ctx, &ovgatev1.CreateTokenRequest{})),
		"member lists another user":  getError(member.ListSessions(ctx, &ovgatev1.ListSessionsRequest{User: "another"})),
		"member deletes a session":   getError(member.DeleteSession(ctx, &ovgatev1.DeleteSessionRequest{})),
		"admin creates an operator":  getError(admin.CreateToken(ctx, &ovgatev1.CreateTokenRequest{Role: "operator"})),
		"admin creates a tenant":     getError(admin.CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: "blue"})),
		"admin registers a VM":       getError(admin.CreateVMs(ctx, &ovgatev1.CreateVMsRequest{})),
		"admin selects a VNI":        getError(admin.CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Vni: 9}})),
		"admin drains":               getError(admin.DrainGateway(ctx, &ovgatev1.DrainGatewayRequest{Name: "gateway-0"})),
		"host leases an address":     getError(host.RegisterGateway(ctx, gateway.registration)),
		"gateway takes another name": getError(cluster.newNode(ovgatev1.Role_ROLE_GATEWAY, "other", "127.0.0.1:1").RegisterGateway(ctx, gateway.registration)),
	} {
		requireCode(t, description, err, connect.CodePermissionDenied)
	}
	for description, err := range map[string]error{
		"list VMs":       getError(admin.ListVMs(ctx, &ovgatev1.ListVMsRequest{Tenant: "red"})),
		"list sessions":  getError(admin.ListSessions(ctx, &ovgatev1.ListSessionsRequest{Tenant: "red"})),
		"create token":   getError(admin.CreateToken(ctx, &ovgatev1.CreateTokenRequest{Tenant: "red"})),
		"delete token":   getError(admin.DeleteToken(ctx, &ovgatev1.DeleteTokenRequest{Name: identity.Token.Name})),
		"delete session": getError(admin.DeleteSession(ctx, &ovgatev1.DeleteSessionRequest{Id: gateway.session.Id})),
		"use a backend":  getError(admin.CreateService(ctx, &ovgatev1.CreateServiceRequest{Service: &ovgatev1.Service{Name: "s", Overlay: "default", Port: 1, Backends: []string{"db"}}})),
	} {
		requireCode(t, "another tenant: "+description, err, connect.CodeNotFound)
	}
	requireCode(t, "empty overlay", getError(admin.CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{})), connect.CodeInvalidArgument)
	requireCode(t, "empty service", getError(admin.CreateService(ctx, &ovgatev1.CreateServiceRequest{})), connect.CodeInvalidArgument)
	requireCode(t, "tenant with an overlay", getError(operator.DeleteTenant(ctx, &ovgatev1.DeleteTenantRequest{Name: "red"})), connect.CodeFailedPrecondition)
	requireCode(t, "host with a VM", getError(operator.RemoveNode(ctx, &ovgatev1.RemoveNodeRequest{Name: "host-0"})), connect.CodeFailedPrecondition)
	if deleted, err := admin.DeleteVMs(ctx, &ovgatev1.DeleteVMsRequest{Ids: []string{redVM.Id}}); err != nil || deleted.DeletedCount != 0 {
		t.Errorf("deletion of another tenant's VM returned %v, %v", deleted, err)
	}
	if listed, err := admin.ListVMs(ctx, &ovgatev1.ListVMsRequest{}); err != nil || len(listed.Vms) != 1 || listed.Vms[0].Name != "web" {
		t.Errorf("the admin's VMs are %v, %v, expected only web", listed, err)
	}
	for client, expectedCount := range map[ovgatev1connect.AdminServiceClient]int{admin: 0, operator: 2} {
		if listed, err := client.ListSessions(ctx, &ovgatev1.ListSessionsRequest{}); err != nil || len(listed.Sessions) != expectedCount {
			t.Errorf("sessions are %v, %v, expected %d", listed, err, expectedCount)
		}
	}
	requireSuccess(t, getError(operator.DeleteSession(ctx, &ovgatev1.DeleteSessionRequest{Id: gateway.session.Id})))

	temporary, err := admin.CreateToken(ctx, &ovgatev1.CreateTokenRequest{Role: "admin", Ttl: durationpb.New(time.Hour)})
	requireSuccess(t, err)
	derived, err := cluster.newAdmin(0, temporary.Secret).CreateToken(ctx, &ovgatev1.CreateTokenRequest{})
	if err != nil || !derived.Token.ExpiresAt.AsTime().Equal(temporary.Token.ExpiresAt.AsTime()) {
		t.Errorf("a temporary admin created %v, %v, expected its own expiry", derived, err)
	}
	requireSuccess(t, getError(operator.DeleteToken(ctx, &ovgatev1.DeleteTokenRequest{Name: identity.Token.Name})))
	requireCode(t, "revoked token", getError(member.ListVMs(ctx, &ovgatev1.ListVMsRequest{})), connect.CodeUnauthenticated)
	requireCode(t, "revoked token at the broker", getError(cluster.requestTickets(0, memberToken, "db")), connect.CodeUnauthenticated)
}

func TestLocationReportsReachTheFeed(t *testing.T) {
	cluster := startCluster(t, 3, nil)
	host, gateway := cluster.registerHost("host-0"), cluster.startGateway("gateway-0")
	_, vm := cluster.createTenant(0, "red", "web", "member")
	id, err := model.ParseVMID(vm.Id)
	requireSuccess(t, err)
	self := model.Host{Name: "host-0", Endpoint: netip.MustParseAddrPort(host.registration.Endpoint)}
	newClaim := func(id model.VMID, epoch model.Epoch) model.Claim {
		return model.Claim{Location: model.Location{VM: id, Epoch: epoch, State: model.StateRunning, Host: self}}
	}
	waitForLocation := func(isExpected func(model.Location) bool) {
		waitUntil(t, "the location", func() error {
			if location := gateway.getLocation(id); !isExpected(location) {
				return fmt.Errorf("the gateway has %v", location)
			}
			return nil
		})
	}
	var group errgroup.Group
	for epoch := range model.Epoch(30) {
		reporter := cluster.newNode(ovgatev1.Role_ROLE_HOST, "host-0", "127.0.0.1:6081") // Each selects a random control node.
		group.Go(func() error {
			_, err := reporter.ReportLocations(t.Context(), []model.Claim{newClaim(id, 30-epoch)})
			return err
		})
	}
	requireSuccess(t, group.Wait())
	waitForLocation(func(location model.Location) bool { return location.Epoch == 30 })
	unregistered := model.NewVMID()
	if found, err := gateway.LookupLocations(t.Context(), []model.VMID{id, unregistered}); err != nil || len(found) != 1 || found[0].Epoch != 30 {
		t.Fatalf("lookup returned %v, %v, expected epoch 30 and nothing for the unregistered VM", found, err)
	}

	requireSuccess(t, getError(cluster.newOperator(2).DeleteVMs(t.Context(), &ovgatev1.DeleteVMsRequest{Ids: []string{vm.Id}})))
	answers, err := host.ReportLocations(t.Context(), []model.Claim{newClaim(id, 99), newClaim(unregistered, 1)})
	if err != nil || answers[id].Location.State != model.StateDeleted || answers[id].NeedsRepeat || answers[unregistered].Location.State != 0 || !answers[unregistered].NeedsRepeat {
		t.Fatalf("report returned %v, %v, expected the deletion and the unregistered VM", answers, err)
	}
	waitForLocation(func(location model.Location) bool { return location.State == model.StateDeleted })
}

func TestVerdictStartsTheQuarantine(t *testing.T) {
	cluster := startCluster(t, 1, func(config *Config) {
		config.IngressRanges, config.IngressQuarantine = []string{"198.19.240.0/30"}, 2*time.Second
	})
	dead, survivor := cluster.startGateway("gateway-0"), cluster.startGateway("gateway-1")
	successor := cluster.newNode(ovgatev1.Role_ROLE_GATEWAY, "gateway-0", dead.registration.Endpoint)
	successor.registration.ClientEndpoint, successor.registration.DataPorts = dead.registration.ClientEndpoint, []uint32{1}
	register := func() error { return getError(successor.RegisterGateway(t.Context(), successor.registration)) }
	requireCode(t, "registration without a free address", register(), connect.CodeResourceExhausted)

	verdict, err := dead.credentials.Sign(&ovgatev1.Verdict{Incarnation: dead.registration.Incarnation, Retired: true})
	requireSuccess(t, err)
	verdictTime := time.Now()
	requireSuccess(t, dead.ReportVerdict(t.Context(), verdict))
	requireCode(t, "registration of the dead incarnation", getError(dead.RegisterGateway(t.Context(), dead.registration)), connect.CodeFailedPrecondition)
	if listed, err := cluster.newOperator(0).ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{}); err != nil || listed.Gateways[0].State != "dead" {
		t.Fatalf("gateways are %v, %v, expected gateway-0 to be dead", listed, err)
	}
	waitUntil(t, "the release", register)
	if elapsed := time.Since(verdictTime); elapsed < 2*time.Second || survivor.verdictCount.Load() == 0 {
		t.Fatalf("the address was leased again after %s, and the feed carried %d verdicts", elapsed, survivor.verdictCount.Load())
	}
	if listed, err := cluster.newOperator(0).ListLeases(t.Context(), &ovgatev1.ListLeasesRequest{}); err != nil || len(listed.Leases) != 2 {
		t.Fatalf("leases are %v, %v, expected two", listed, err)
	}
}

func TestDrainIsAcknowledgedByTheGatewayAndSurvivesARestart(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	gateway := cluster.startGateway("gateway-0")
	token, _ := cluster.createTenant(0, "red", "web", "member")
	cluster.waitForTickets(0, "web")
	operator, request := cluster.newOperator(0), &ovgatev1.DrainGatewayRequest{Name: "gateway-0"}
	requireCode(t, "unknown gateway", getError(operator.DrainGateway(t.Context(), &ovgatev1.DrainGatewayRequest{Name: "absent"})), connect.CodeNotFound)

	gateway.ignoresDrain.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	requireCode(t, "unconfirmed drain", getError(operator.DrainGateway(ctx, request)), connect.CodeDeadlineExceeded)
	gateway.ignoresDrain.Store(false)
	requireSuccess(t, getError(operator.DrainGateway(t.Context(), request)))
	if !gateway.drain.Load().GetDraining() {
		t.Fatal("the drain was acknowledged before the gateway applied it")
	}

	cluster.stopAll()
	cluster.startNode(0)
	cluster.waitUntilReady()
	cluster.startGateway("gateway-0")
	waitUntil(t, "the refusal for both incarnations", func() error {
		_, err := cluster.requestTickets(0, token, "web")
		if err == nil {
			t.Fatal("a drained gateway got a ticket")
		} else if strings.Contains(err.Error(), "draining: 2") {
			return nil
		}
		return err
	})
	requireSuccess(t, getError(operator.UndrainGateway(t.Context(), &ovgatev1.UndrainGatewayRequest{Name: "gateway-0"})))
	cluster.waitForTickets(0, "web")
}

func TestBrokerWithoutQuorumRefusesAndRecovers(t *testing.T) {
	cluster := startCluster(t, 3, nil)
	cluster.registerHost("host-0")
	cluster.startGateway("gateway-0")
	token, _ := cluster.createTenant(0, "red", "web", "member")
	cluster.waitForTickets(0, "web")
	cluster.stoppers[1]()
	cluster.stoppers[2]()
	time.Sleep(5 * time.Second)
	requireCode(t, "ticket without quorum", getError(cluster.requestTickets(0, token, "web")), connect.CodeUnavailable)
	requireCode(t, "listing without quorum", getError(cluster.newOperator(0).ListVMs(t.Context(), &ovgatev1.ListVMsRequest{})), connect.CodeUnavailable)
	if cluster.checkEndpoint(0, "/readyz") == nil {
		t.Error("a control node without quorum is ready")
	}

	// Alone, a restarted node waits for the store. It still serves verdicts.
	cluster.stoppers[0]()
	cluster.startNode(0)
	brokerClient := ovgatev1connect.NewBrokerServiceClient(bearerClient{transport: cluster.transport}, "https://"+cluster.configs[0].Listen)
	waitUntil(t, "an answer to a verdict query", func() error { return getError(brokerClient.GetVerdict(t.Context(), &ovgatev1.GetVerdictRequest{})) })
	requireCode(t, "ticket before the store is open", getError(cluster.requestTickets(0, token, "web")), connect.CodeUnavailable)
	cluster.startNode(1)
	cluster.startNode(2)
	for index := range 3 {
		cluster.waitForTickets(index, "web")
	}
}

func TestBackupAndRestore(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	token, vm := cluster.createTenant(0, "red", "web", "member")
	stream, err := cluster.newOperator(0).Backup(t.Context(), &ovgatev1.BackupRequest{})
	requireSuccess(t, err)
	var backup bytes.Buffer
	for stream.Receive() {
		backup.Write(stream.Msg().Data)
	}
	requireSuccess(t, errors.Join(stream.Err(), stream.Close()))

	// This gateway's lease is not in the backup. Its mesh tells the restored node about it.
	gateway := cluster.startGateway("gateway-0")
	socket, err := tunnel.Listen(netip.MustParseAddrPort(gateway.registration.Endpoint), tunnel.SocketOptions{})
	requireSuccess(t, err)
	defer socket.Close()
	gatewayMesh, err := mesh.New(mesh.Config{Identity: gateway.identity, Credentials: gateway.credentials, Registration: gateway.signed, Socket: socket})
	requireSuccess(t, err)
	go gatewayMesh.Serve()

	cluster.stopAll()
	requireSuccess(t, os.RemoveAll(cluster.configs[0].DataDirectory))
	requireSuccess(t, Restore(cluster.configs[0], &backup))
	cluster.startNode(0)
	cluster.waitUntilReady()
	requireSuccess(t, getError(cluster.newOperator(0).ConfirmRestore(t.Context(), &ovgatev1.ConfirmRestoreRequest{Force: true})))
	if listed, err := cluster.newAdmin(0, token).ListVMs(t.Context(), &ovgatev1.ListVMsRequest{}); err != nil || len(listed.Vms) != 1 || listed.Vms[0].Id != vm.Id {
		t.Fatalf("restored VMs are %v, %v, expected %v", listed, err, vm)
	}
	waitUntil(t, "a ticket for the adopted gateway", func() error {
		gatewayMesh.Introduce(netip.MustParseAddrPort(cluster.configs[0].ClusterListen))
		return getError(cluster.requestTickets(0, token, "web"))
	})
	cluster.startGateway("gateway-1")
	if listed, err := cluster.newOperator(0).ListLeases(t.Context(), &ovgatev1.ListLeasesRequest{}); err != nil || len(listed.Leases) != 2 || listed.Leases[0].Address == listed.Leases[1].Address {
		t.Fatalf("leases are %v, %v, expected two distinct addresses", listed, err)
	}
}

func TestInitializeRefusesBadNamesAndAnExistingCluster(t *testing.T) {
	directory := t.TempDir()
	for _, config := range []enrollment.Config{{Hosts: []string{"../outside"}}, {Controls: []string{"same"}, Hosts: []string{"same"}}} {
		config.Directory = directory
		if _, err := enrollment.Initialize(config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
	requireSuccess(t, getError(enrollment.Initialize(enrollment.Config{Directory: directory})))
	if _, err := enrollment.Initialize(enrollment.Config{Directory: directory}); err == nil {
		t.Error("an existing CA was overwritten")
	}
}
