package control

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/model"
)

// startDelayedRequests sends the headers of one request for each procedure. The returned function sends
// the bodies, and expects each request to be refused as unauthenticated.
func startDelayedRequests(t *testing.T, client connect.HTTPClient, address string, messages map[string]proto.Message) (requireRefusals func()) {
	var requests sync.WaitGroup
	release := make(chan struct{})
	for procedure, message := range messages {
		body, err := proto.Marshal(message)
		requireSuccess(t, err)
		contentType := "application/proto"
		if procedure == ovgatev1connect.AdminServiceBackupProcedure {
			contentType, body = "application/connect+proto", make([]byte, 5) // The envelope of an empty message.
		}
		reader, writer := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+procedure, reader)
		requireSuccess(t, err)
		request.Header.Set("Content-Type", contentType)
		requests.Go(func() {
			<-release
			_, err := writer.Write(body)
			writer.CloseWithError(err)
		})
		requests.Go(func() {
			response, err := client.Do(request)
			if err != nil {
				t.Errorf("%s: %v", procedure, err)
				return
			}
			defer response.Body.Close()
			if answer, _ := io.ReadAll(response.Body); !strings.Contains(string(answer), `"unauthenticated"`) {
				t.Errorf("%s: the answer is %s, %.60q, expected unauthenticated", procedure, response.Status, answer)
			}
		})
	}
	time.Sleep(500 * time.Millisecond) // The control node checks the headers.
	return func() {
		close(release)
		requests.Wait()
	}
}

func TestTokenDeletionRefusesRequestsInTransit(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	gateway, operator := cluster.startGateway("gateway-0"), cluster.newOperator(0)
	secret, vm := cluster.createTenant(0, "red", "web", "operator")
	identity, err := cluster.newAdmin(0, secret).GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{})
	requireSuccess(t, err)
	requireRefusals := startDelayedRequests(t, bearerClient{cluster.transport, secret}, cluster.configs[0].Listen, map[string]proto.Message{
		ovgatev1connect.AdminServiceCreateTokenProcedure:   &ovgatev1.CreateTokenRequest{Role: "operator"},
		ovgatev1connect.AdminServiceCreateVMsProcedure:     &ovgatev1.CreateVMsRequest{Vms: []*ovgatev1.VM{{Name: "db", Overlay: "default"}}},
		ovgatev1connect.AdminServiceDeleteVMsProcedure:     &ovgatev1.DeleteVMsRequest{Ids: []string{vm.Id}},
		ovgatev1connect.AdminServicePlaceVMProcedure:       &ovgatev1.PlaceVMRequest{Vm: "web", Host: "host-0"},
		ovgatev1connect.AdminServiceRemoveNodeProcedure:    &ovgatev1.RemoveNodeRequest{Name: "host-1", Force: true},
		ovgatev1connect.AdminServiceDeleteSessionProcedure: &ovgatev1.DeleteSessionRequest{Id: gateway.session.Id},
		ovgatev1connect.AdminServiceListTokensProcedure:    &ovgatev1.ListTokensRequest{},
		ovgatev1connect.AdminServiceListHostsProcedure:     &ovgatev1.ListHostsRequest{},
		ovgatev1connect.AdminServiceBackupProcedure:        &ovgatev1.BackupRequest{},
	})
	requireSuccess(t, getError(operator.DeleteToken(t.Context(), &ovgatev1.DeleteTokenRequest{Name: identity.Token.Name})))
	requireRefusals()
}

func TestNodeRemovalRefusesRequestsInTransit(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	host, gateway := cluster.registerHost("host-0"), cluster.newNode(ovgatev1.Role_ROLE_GATEWAY, "gateway-0", "127.0.0.1:1")
	gateway.registration.ClientEndpoint, gateway.registration.DataPorts = "127.0.0.1:1", []uint32{1}
	_, vm := cluster.createTenant(0, "red", "web", "member")
	id, err := model.ParseVMID(vm.Id)
	requireSuccess(t, err)
	verdict, err := gateway.credentials.Sign(&ovgatev1.Verdict{Incarnation: 1})
	requireSuccess(t, err)
	deletion := &ovgatev1.Location{VmId: id[:], Epoch: 2, State: ovgatev1.State_STATE_DELETED, Host: "host-0", Endpoint: host.registration.Endpoint}
	removeDuringRequests := func(node testNode, messages map[string]proto.Message) {
		transport := &http.Transport{TLSClientConfig: node.credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL), ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		client, address := &http.Client{Transport: transport}, cluster.configs[0].ClusterListen
		requireSuccess(t, getError(ovgatev1connect.NewNodeServiceClient(client, "https://"+address).LookupLocations(t.Context(), &ovgatev1.LookupLocationsRequest{})))
		requireRefusals := startDelayedRequests(t, client, address, messages)
		requireSuccess(t, getError(cluster.newOperator(0).RemoveNode(t.Context(), &ovgatev1.RemoveNodeRequest{Name: node.credentials.Name, Force: true})))
		requireRefusals()
	}
	removeDuringRequests(host, map[string]proto.Message{
		ovgatev1connect.NodeServiceReportLocationsProcedure: &ovgatev1.ReportLocationsRequest{Locations: []*ovgatev1.Location{deletion}},
		ovgatev1connect.NodeServiceReportStopProcedure:      &ovgatev1.ReportStopRequest{Deletion: deletion},
		ovgatev1connect.NodeServiceReportDomainProcedure:    &ovgatev1.ReportDomainRequest{ProviderId: "i-1"},
		ovgatev1connect.NodeServiceReportVerdictProcedure:   &ovgatev1.ReportVerdictRequest{Verdict: verdict},
		ovgatev1connect.NodeServiceLookupLocationsProcedure: &ovgatev1.LookupLocationsRequest{VmIds: [][]byte{id[:]}},
	})
	removeDuringRequests(gateway, map[string]proto.Message{
		ovgatev1connect.NodeServiceRegisterGatewayProcedure: &ovgatev1.RegisterGatewayRequest{Registration: gateway.registration},
	})
}

func TestWriteOfADisconnectedClientIsAudited(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "control.log"))
	requireSuccess(t, err)
	defer logFile.Close()
	cluster.stopAll()
	cluster.logger = slog.New(slog.NewTextHandler(logFile, nil))
	cluster.startNode(0)
	cluster.waitUntilReady()
	operator := cluster.newOperator(0)
	// The timeout converges on the duration of a write, so that many requests end during their commit.
	timeout := time.Millisecond
	for index := range 200 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		if _, err := operator.CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: fmt.Sprintf("tenant-%03d", index)}); err == nil {
			timeout -= timeout / 4
		} else {
			timeout += timeout / 8
		}
		cancel()
	}
	listed, err := operator.ListTenants(t.Context(), &ovgatev1.ListTenantsRequest{})
	if err != nil || len(listed.Tenants) == 0 {
		t.Fatalf("the tenants are %v with error %v, expected some", listed, err)
	}
	waitUntil(t, "the audit records", func() error {
		content, err := os.ReadFile(logFile.Name())
		for _, tenant := range listed.Tenants {
			if count := strings.Count(string(content), "name="+tenant.Name); count != 1 {
				return fmt.Errorf("%s has %d audit records, expected 1", tenant.Name, count)
			}
		}
		return err
	})
}

func TestMembersDoNotUseTheAdminsRequestRate(t *testing.T) {
	cluster := startCluster(t, 1, nil)
	cluster.registerHost("host-0")
	memberToken, _ := cluster.createTenant(0, "red", "web", "member")
	adminToken, err := cluster.newOperator(0).CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "red", Role: "admin"})
	requireSuccess(t, err)
	var callers errgroup.Group
	for range 32 {
		callers.Go(func() error {
			for range 1000 {
				if _, err := cluster.newAdmin(0, memberToken).GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{}); connect.CodeOf(err) == connect.CodeResourceExhausted {
					return getError(cluster.newAdmin(0, adminToken.Secret).ListTokens(t.Context(), &ovgatev1.ListTokensRequest{}))
				}
			}
			return fmt.Errorf("1000 requests of a member were served, expected %s", connect.CodeResourceExhausted)
		})
	}
	requireSuccess(t, callers.Wait())
}
