package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/enrollment"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
	"github.com/ovgate/ovgate/internal/model"
)

var discardLogger = slog.New(slog.DiscardHandler)

// testCluster runs real control nodes in this process, and stands in for gateways and hosts.
type testCluster struct {
	t             testing.TB
	configs       []Config
	stoppers      []func()
	authority     *pki.Authority
	operatorToken string
	transport     *http.Transport
	// logger is used by the nodes that start afterwards.
	logger *slog.Logger
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t testing.TB, description string, err error, expected connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		t.Errorf("%s: error is %v, expected %s", description, err, expected)
	}
}

func waitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for %s: %v", description, err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func startCluster(t testing.TB, controlCount int, configure func(*Config)) *testCluster {
	initConfig := enrollment.Config{Directory: t.TempDir()}
	var members []string
	for index := range controlCount {
		initConfig.Controls = append(initConfig.Controls, fmt.Sprint("control-", index))
		members = append(members, initConfig.Controls[index]+"="+storetest.ReserveAddress(t))
	}
	cluster := &testCluster{t: t, logger: discardLogger, stoppers: make([]func(), controlCount)}
	var err error
	cluster.operatorToken, err = enrollment.Initialize(initConfig)
	requireSuccess(t, err)
	cluster.authority, err = pki.LoadAuthority(initConfig.Directory)
	requireSuccess(t, err)
	verifier, err := pki.NewVerifier(cluster.authority.CertificatePEM())
	requireSuccess(t, err)
	cluster.transport = &http.Transport{TLSClientConfig: verifier.NewClientTLS(ovgatev1.Role_ROLE_CONTROL), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	t.Cleanup(cluster.transport.CloseIdleConnections)
	for index, name := range initConfig.Controls {
		config := DefaultConfig()
		config.Credentials, config.Members = enrollment.CredentialsDirectory(initConfig.Directory, name), members
		config.DataDirectory = filepath.Join(initConfig.Directory, name)
		config.Listen, config.ClusterListen, config.MetricsListen = storetest.ReserveAddress(t), storetest.ReserveAddress(t), storetest.ReserveAddress(t)
		if configure != nil {
			configure(&config)
		}
		cluster.configs = append(cluster.configs, config)
		cluster.startNode(index)
	}
	t.Cleanup(cluster.stopAll)
	cluster.waitUntilReady()
	return cluster
}

func (cluster *testCluster) startNode(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	config, result := cluster.configs[index], make(chan error, 1)
	go func() { result <- Run(ctx, config, Options{Logger: cluster.logger}) }()
	cluster.stoppers[index] = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			cluster.t.Errorf("control node %d: %v", index, err)
		}
	})
}

func (cluster *testCluster) stopAll() {
	var group sync.WaitGroup
	for _, stop := range cluster.stoppers {
		group.Go(stop)
	}
	group.Wait()
}

func (cluster *testCluster) checkEndpoint(index int, path string) error {
	response, err := (&http.Client{Transport: cluster.transport}).Get("http://" + cluster.configs[index].MetricsListen + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s of control node %d: %s", path, index, response.Status)
	}
	return nil
}

func (cluster *testCluster) waitUntilReady() {
	for index := range cluster.configs {
		waitUntil(cluster.t, "readiness", func() error { return cluster.checkEndpoint(index, "/readyz") })
	}
}

// bearerClient adds a token to each request.
type bearerClient struct {
	transport *http.Transport
	token     string
}

func (client bearerClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+client.token)
	return client.transport.RoundTrip(request)
}

func (cluster *testCluster) newAdmin(index int, token string) ovgatev1connect.AdminServiceClient {
	return ovgatev1connect.NewAdminServiceClient(bearerClient{cluster.transport, token}, "https://"+cluster.configs[index].Listen)
}

func (cluster *testCluster) newOperator(index int) ovgatev1connect.AdminServiceClient {
	return cluster.newAdmin(index, cluster.operatorToken)
}

func (cluster *testCluster) requestTickets(index int, token, target string) (*ovgatev1.IssueTicketsResponse, error) {
	client := ovgatev1connect.NewBrokerServiceClient(bearerClient{cluster.transport, token}, "https://"+cluster.configs[index].Listen)
	return client.IssueTickets(cluster.t.Context(), &ovgatev1.IssueTicketsRequest{Target: target, Port: 22})
}

func (cluster *testCluster) waitForTickets(index int, target string) {
	cluster.t.Helper()
	waitUntil(cluster.t, "a ticket", func() error {
		_, err := cluster.requestTickets(index, cluster.operatorToken, target)
		return err
	})
}

// createTenant creates a tenant with the overlay default and one VM on host-0, and returns a token with role.
func (cluster *testCluster) createTenant(index int, tenant, vmName, role string) (string, *ovgatev1.VM) {
	cluster.t.Helper()
	ctx, operator := cluster.t.Context(), cluster.newOperator(index)
	_, err := operator.CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: tenant})
	requireSuccess(cluster.t, err)
	_, err = operator.CreateOverlay(ctx, &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Name: "default", Tenant: tenant, Cidr: "10.0.0.0/16"}})
	requireSuccess(cluster.t, err)
	created, err := operator.CreateVMs(ctx, &ovgatev1.CreateVMsRequest{Vms: []*ovgatev1.VM{{Name: vmName, Tenant: tenant, Overlay: "default", Host: "host-0"}}})
	requireSuccess(cluster.t, err)
	token, err := operator.CreateToken(ctx, &ovgatev1.CreateTokenRequest{Tenant: tenant, Role: role})
	requireSuccess(cluster.t, err)
	return token.Secret, created.Vms[0]
}

// testNode is the control-plane side of a gateway or host.
type testNode struct {
	*feed.Client
	credentials  *pki.Credentials
	identity     *mesh.Identity
	registration *ovgatev1.Registration
}

func (cluster *testCluster) newNode(role ovgatev1.Role, name, endpoint string) testNode {
	files, err := cluster.authority.Issue(role, name)
	requireSuccess(cluster.t, err)
	credentials, err := pki.NewCredentials(files)
	requireSuccess(cluster.t, err)
	identity, err := mesh.NewIdentity()
	requireSuccess(cluster.t, err)
	config := feed.ClientConfig{TLS: credentials.NewMutualClientTLS(ovgatev1.Role_ROLE_CONTROL), DialContext: (&net.Dialer{}).DialContext, Logger: discardLogger}
	for _, control := range cluster.configs {
		config.Controls = append(config.Controls, control.ClusterListen)
	}
	client := feed.NewClient(config)
	cluster.t.Cleanup(client.Close)
	return testNode{Client: client, credentials: credentials, identity: identity, registration: identity.NewRegistration(credentials.Identity, netip.MustParseAddrPort(endpoint))}
}

func (cluster *testCluster) registerHost(name string) testNode {
	host := cluster.newNode(ovgatev1.Role_ROLE_HOST, name, storetest.ReserveAddress(cluster.t))
	signed, err := host.credentials.Sign(host.registration)
	requireSuccess(cluster.t, err)
	requireSuccess(cluster.t, host.RegisterHost(cluster.t.Context(), signed))
	return host
}

// testGateway follows the feed, reports that it hears host-0, and has one session of tenant red.
type testGateway struct {
	ovgatev1connect.UnimplementedGatewayServiceHandler
	testNode
	signed  *ovgatev1.Signed
	session *ovgatev1.Session
	// ignoresDrain stands in for a gateway whose feed is cut off.
	ignoresDrain atomic.Bool
	drain        atomic.Pointer[ovgatev1.Drain]
	ready        atomic.Bool
	verdictCount atomic.Int64

	mutex     sync.Mutex
	locations map[model.VMID]model.Location
}

func (gateway *testGateway) ListSessions(_ context.Context, request *ovgatev1.ListSessionsRequest) (*ovgatev1.ListSessionsResponse, error) {
	if request.Tenant != "" && request.Tenant != gateway.session.Tenant {
		return &ovgatev1.ListSessionsResponse{}, nil
	}
	return &ovgatev1.ListSessionsResponse{Sessions: []*ovgatev1.Session{gateway.session}}, nil
}

func (gateway *testGateway) DeleteSession(_ context.Context, request *ovgatev1.DeleteSessionRequest) (*ovgatev1.DeleteSessionResponse, error) {
	if request.Id != gateway.session.Id || (request.Tenant != "" && request.Tenant != gateway.session.Tenant) {
		return nil, connect.NewError(connect.CodeNotFound, nil)
	}
	return &ovgatev1.DeleteSessionResponse{}, nil
}

func (gateway *testGateway) CountHostRoutes(context.Context, *ovgatev1.CountHostRoutesRequest) (*ovgatev1.CountHostRoutesResponse, error) {
	return &ovgatev1.CountHostRoutesResponse{}, nil
}

func (gateway *testGateway) getLocation(id model.VMID) model.Location {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	return gateway.locations[id]
}

func (gateway *testGateway) applyLocation(location model.Location) {
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	if location.Supersedes(gateway.locations[location.VM]) {
		gateway.locations[location.VM] = location
	}
}

func (cluster *testCluster) startGateway(name string) *testGateway {
	return cluster.startGatewayWithService(name, nil)
}

// startGatewayWithService starts a gateway that adopts sessions and answers with service, unless that is nil.
func (cluster *testCluster) startGatewayWithService(name string, service ovgatev1connect.GatewayServiceHandler) *testGateway {
	t := cluster.t
	listener, err := net.Listen("tcp", storetest.ReserveAddress(t))
	requireSuccess(t, err)
	gateway := &testGateway{testNode: cluster.newNode(ovgatev1.Role_ROLE_GATEWAY, name, listener.Addr().String()), locations: map[model.VMID]model.Location{}}
	gateway.registration.ClientEndpoint, gateway.registration.DataPorts = listener.Addr().String(), []uint32{1}
	if gateway.registration.AdoptsSessions = service != nil; service == nil {
		service = gateway
	}
	gateway.session = &ovgatev1.Session{Id: model.IncarnationID(gateway.registration.Incarnation).String(), Tenant: "red", Gateway: name}
	gateway.signed, err = gateway.RegisterGateway(t.Context(), gateway.registration)
	requireSuccess(t, err)

	var subscription *feed.Subscription
	startTime := time.Now()
	reporter := feed.NewReporter(gateway.Client, func(uint64) *ovgatev1.ReportGatewayRequest {
		drain := gateway.drain.Load()
		return &ovgatev1.ReportGatewayRequest{
			Incarnation: gateway.registration.Incarnation, UptimeMs: uint64(time.Since(startTime).Milliseconds()), Ready: gateway.ready.Load(),
			Draining: drain.GetDraining(), DrainRevision: drain.GetRevision(), SessionCount: 1, SessionCapacity: 100,
			FeedLagMs: uint64(subscription.Lag().Milliseconds()), OverlayRevision: subscription.OverlayRevision(),
			HeardHostsVersion: 1, HeardHosts: &ovgatev1.HeardHosts{Names: []string{"host-0"}},
		}
	})
	subscription = feed.NewSubscription(gateway.Client, feed.Handler{
		Location: gateway.applyLocation, OverlayRevisionChanged: reporter.Trigger,
		Verdict:         func(*ovgatev1.Signed) { gateway.verdictCount.Add(1) },
		SnapshotApplied: func() { gateway.ready.Store(true); reporter.Trigger() },
		Drain: func(drain *ovgatev1.Drain) {
			if drain.Gateway == name && !gateway.ignoresDrain.Load() {
				gateway.drain.Store(drain)
				reporter.Trigger()
			}
		},
	}, nil)
	_, handler := ovgatev1connect.NewGatewayServiceHandler(service)
	server := &http.Server{Handler: handler, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)}
	var group sync.WaitGroup
	group.Go(func() { reporter.Run(t.Context()) })
	group.Go(func() { subscription.Run(t.Context()) })
	group.Go(func() {
		_ = server.Serve(tls.NewListener(listener, gateway.credentials.NewMutualServerTLS(ovgatev1.Role_ROLE_CONTROL)))
	})
	t.Cleanup(func() {
		server.Close()
		group.Wait()
	})
	return gateway
}
