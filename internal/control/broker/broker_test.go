package broker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

const overlayRevision = 7

// fixture is a broker on an in-memory directory. Tenants red and blue each have a VM named web.
// Red also has db on another host, and the service pool with both.
type fixture struct {
	t           *testing.T
	stateMutex  sync.RWMutex
	state       *directory.State
	fleet       *Fleet
	secrets     map[string]string
	quorumErr   error
	synchronize func()
	audit       bytes.Buffer
	handler     http.Handler
}

func (f *fixture) Read(read func(*directory.State)) {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	read(f.state)
}

func (f *fixture) CheckQuorum() (time.Duration, error) { return 0, f.quorumErr }
func (f *fixture) SynchronizePaced(context.Context) error {
	if f.synchronize != nil {
		f.synchronize()
	}
	return f.quorumErr
}

// Do implements connect.HTTPClient without a socket.
func (f *fixture) Do(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	f.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func encodeUnsigned(document proto.Message) (*ovgatev1.Signed, error) {
	payload, err := proto.Marshal(document)
	return &ovgatev1.Signed{Payload: payload}, err
}

func (f *fixture) commit(mutation directory.Mutation) {
	f.t.Helper()
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	transaction := f.state.Begin()
	if err := mutation(transaction); err != nil {
		f.t.Fatal(err)
	}
	for _, change := range transaction.Rollback() {
		f.state.SetEntry(change.Key, directory.Entry{Record: change.Current.Record, Revision: overlayRevision})
	}
}

func (f *fixture) createToken(name string, template *ovgatev1.Token) {
	secret, stored := directory.NewToken(template, "PIN")
	f.secrets[name] = secret
	f.commit(func(transaction *directory.Transaction) error { return transaction.CreateToken(stored) })
}

func (f *fixture) createVM(tenant, name, host string) {
	f.commit(func(transaction *directory.Transaction) error {
		_, _, err := transaction.CreateVM(&ovgatev1.VM{Name: name, Tenant: tenant, Overlay: "default", Host: host})
		return err
	})
}

func newFixture(t *testing.T, tenantTicketRate int) *fixture {
	f := &fixture{t: t, state: directory.NewState(), secrets: map[string]string{}}
	f.fleet = NewFleet(func(model.IncarnationID) bool { return false })
	for _, name := range []string{"host-0", "host-1"} {
		f.commit(func(transaction *directory.Transaction) error {
			transaction.RegisterNode(&ovgatev1.StoredNode{Registration: &ovgatev1.Registration{Role: ovgatev1.Role_ROLE_HOST, Name: name, Endpoint: "127.0.0.1:6081"}})
			return nil
		})
	}
	for _, tenant := range []string{"red", "blue"} {
		f.commit(func(transaction *directory.Transaction) error {
			tenantErr := transaction.CreateTenant(tenant)
			_, err := transaction.CreateOverlay(tenant, &ovgatev1.Overlay{Name: "default", Cidr: "10.0.0.0/24"}, nil)
			return errors.Join(tenantErr, err)
		})
		f.createVM(tenant, "web", "host-0")
		f.createToken(tenant, &ovgatev1.Token{Tenant: tenant, User: "user of " + tenant, Role: directory.RoleMember})
	}
	f.createVM("red", "db", "host-1")
	f.commit(func(transaction *directory.Transaction) error {
		_, err := transaction.CreateService("red", &ovgatev1.Service{Name: "pool", Overlay: "default", Port: 80, Backends: []string{"web", "db"}})
		return err
	})
	f.addGateway("gateway-0", 1, 1000)
	_, f.handler = ovgatev1connect.NewBrokerServiceHandler(New(Config{
		Directory: f, Fleet: f.fleet, IssueTicket: func(ticket *ovgatev1.Ticket, _ []uint64) (*ovgatev1.Signed, error) { return encodeUnsigned(ticket) }, TenantTicketRate: tenantTicketRate,
		MaxWaiterCount: 2, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.NewTextHandler(&f.audit, nil)),
	}))
	return f
}

// addGateway adds a covering gateway, whose observations do not age during a test.
func (f *fixture) addGateway(name string, incarnation model.IncarnationID, capacity uint32) {
	f.commit(func(transaction *directory.Transaction) error {
		registration := &ovgatev1.Registration{Role: ovgatev1.Role_ROLE_GATEWAY, Name: name, Incarnation: uint64(incarnation)}
		_, err := transaction.RegisterGateway(registration, []netip.Prefix{netip.MustParsePrefix("198.19.240.0/20")}, encodeUnsigned)
		return err
	})
	future := time.Now().Add(time.Hour)
	f.fleet.RecordReport(name, &ovgatev1.ReportGatewayRequest{
		Incarnation: uint64(incarnation), UptimeMs: 1 << 30, Ready: true, SessionCapacity: capacity, OverlayRevision: overlayRevision,
		HeardHostsVersion: 1, HeardHosts: &ovgatev1.HeardHosts{Names: []string{"host-0", "host-1"}},
	}, future)
	f.fleet.incarnations[incarnation].ReachedAt = future
}

func (f *fixture) requestTickets(token string, request *ovgatev1.IssueTicketsRequest) (tickets []*ovgatev1.Ticket, failure *ovgatev1.Failure) {
	f.t.Helper()
	ctx, call := connect.NewClientContext(f.t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+f.secrets[token])
	response, err := ovgatev1connect.NewBrokerServiceClient(f, "http://broker").IssueTickets(ctx, request)
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		if len(connectErr.Details()) != 1 {
			f.t.Fatalf("refusal %v has no Failure", err)
		}
		detail, _ := connectErr.Details()[0].Value()
		return nil, detail.(*ovgatev1.Failure)
	}
	for _, offer := range response.Offers {
		ticket := &ovgatev1.Ticket{}
		if err := proto.Unmarshal(offer.Ticket.Payload, ticket); err != nil || ticket.Incarnation != offer.Incarnation {
			f.t.Fatalf("ticket %v does not match offer %v: %v", ticket, offer, err)
		}
		tickets = append(tickets, ticket)
	}
	return tickets, nil
}

var webRequest = &ovgatev1.IssueTicketsRequest{Target: "web", Port: 22}

func TestAdmissionHintDoesNotFollowFromNames(t *testing.T) {
	getHint := func() string {
		f := newFixture(t, 100)
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Authorization", "Bearer "+f.secrets["red"])
		response, err := ovgatev1connect.NewBrokerServiceClient(f, "http://broker").IssueTickets(ctx, webRequest)
		if err != nil {
			t.Fatal(err)
		}
		return response.AdmissionHint
	}
	if first, second := getHint(), getHint(); first == second {
		t.Errorf("two clusters with the same names gave the hint %q, expected different ones", first)
	}
}

func TestEachCoverageConditionRefusesAndRecovers(t *testing.T) {
	past := time.Now().Add(-3100 * time.Millisecond)
	setDrain := func(f *fixture, draining bool) {
		f.commit(func(transaction *directory.Transaction) error {
			return transaction.SetDrain(&ovgatev1.Drain{Gateway: "gateway-0", Draining: draining})
		})
	}
	for name, test := range map[string]struct {
		expected string
		violate  func(*fixture, *observedGateway)
	}{
		"not ready":        {"not_ready", func(_ *fixture, gateway *observedGateway) { gateway.Report.Ready = false }},
		"SIGTERM drain":    {"draining", func(_ *fixture, gateway *observedGateway) { gateway.Report.Draining = true }},
		"stored drain":     {"draining", func(f *fixture, _ *observedGateway) { setDrain(f, true) }},
		"full":             {"no_session_capacity", func(_ *fixture, gateway *observedGateway) { gateway.Report.SessionCount = 1000 }},
		"overloaded":       {"overloaded", func(_ *fixture, gateway *observedGateway) { gateway.Report.Overloaded = true }},
		"tenant share":     {"tenant_share_used", func(_ *fixture, gateway *observedGateway) { gateway.Report.FullTenants = []string{"red"} }},
		"overlay":          {"overlay_not_applied", func(_ *fixture, gateway *observedGateway) { gateway.Report.OverlayRevision-- }},
		"feed lag":         {"feed_lag", func(_ *fixture, gateway *observedGateway) { gateway.Report.FeedLagMs = 20001 }},
		"host unheard":     {"host_not_heard", func(_ *fixture, gateway *observedGateway) { delete(gateway.HeardHosts, "host-0") }},
		"listener":         {"listener_unreached", func(_ *fixture, gateway *observedGateway) { gateway.ReachedAt = past }},
		"old report":       {"no_recent_report", func(_ *fixture, gateway *observedGateway) { gateway.ReportedAt = past }},
		"foreign reporter": {"no_recent_report", func(_ *fixture, gateway *observedGateway) { gateway.name = "gateway-9" }},
		"unstored verdict": {"no_recent_report", func(f *fixture, _ *observedGateway) { f.fleet.RemoveGateway(1) }},
		"no quorum":        {"no quorum", func(f *fixture, _ *observedGateway) { f.quorumErr = errors.New("no quorum") }},
		"no lease": {"no gateway is running", func(f *fixture, _ *observedGateway) {
			f.commit(func(transaction *directory.Transaction) error {
				transaction.RecordVerdict(1, &ovgatev1.Signed{})
				return nil
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1000)
			test.violate(f, f.fleet.incarnations[1])
			_, failure := f.requestTickets("red", webRequest)
			if failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE || !strings.Contains(failure.Message, test.expected) {
				t.Fatalf("failure is %v, expected ingress_unavailable with %q", failure, test.expected)
			}
			f.quorumErr = nil
			setDrain(f, false)
			incarnation := model.IncarnationID(1)
			if f.state.Gateways[1].Verdict != nil {
				incarnation = 2
			}
			f.addGateway("gateway-0", incarnation, 1000)
			if tickets, failure := f.requestTickets("red", webRequest); len(tickets) != 1 {
				t.Fatalf("after recovery the result is %v, %v, expected one ticket", tickets, failure)
			}
		})
	}
}

func TestAuthorization(t *testing.T) {
	f := newFixture(t, 1000)
	f.createToken("operator", &ovgatev1.Token{Role: directory.RoleOperator})
	f.createToken("limited", &ovgatev1.Token{Tenant: "red", Role: directory.RoleMember, Vms: []string{"db"}})
	f.createToken("pool", &ovgatev1.Token{Tenant: "red", Role: directory.RoleMember, Allow: []string{"service/pool:80"}})
	f.createToken("expired", &ovgatev1.Token{Tenant: "red", Role: directory.RoleMember, ExpiresAt: timestamppb.New(time.Unix(1, 0))})
	f.secrets["altered"] = f.secrets["red"] + "A"
	tests := []struct{ token, target, tenant, expected string }{
		{"red", "web", "", "red [web]"},
		{"blue", "web", "", "blue [web]"},
		{"blue", "db", "", `NOT_FOUND VM "db" does not exist`},
		{"blue", "absent", "", `NOT_FOUND VM "absent" does not exist`},
		{"blue", "db", "red", `NOT_FOUND tenant "red" does not exist`},
		{"blue", "service/pool", "", `NOT_FOUND service "pool" does not exist`},
		{"limited", "web", "", `NOT_FOUND VM "web" does not exist`},
		{"limited", "service/pool", "", "red [db]"},
		{"red", "service/pool/web", "", "red [web]"},
		{"pool", "service/pool/db", "", "red [db]"},
		{"pool", "db", "", `NOT_FOUND VM "db" does not exist`},
		{"red", "service/pool/absent", "", `CONNECTION_REFUSED service "pool" has no backend that this token may reach`},
		{"limited", "service/pool/web", "", `CONNECTION_REFUSED service "pool" has no backend that this token may reach`},
		{"operator", "db", "", "red [db]"},
		{"operator", "web", "blue", "blue [web]"},
		{"operator", "web", "", `NOT_FOUND VM "web" exists in 2 tenants: select one with --tenant`},
		{"expired", "web", "", "UNAUTHENTICATED the token expired at 1970-01-01T00:00:01Z"},
		{"altered", "web", "", "UNAUTHENTICATED the token is unknown or revoked"},
		{"none", "web", "", "UNAUTHENTICATED the request has no bearer token"},
	}
	for _, test := range tests {
		tickets, failure := f.requestTickets(test.token, &ovgatev1.IssueTicketsRequest{Target: test.target, Tenant: test.tenant, Port: 80})
		actual := strings.TrimPrefix(failure.GetCode().String(), "ERROR_CODE_") + " " + failure.GetMessage()
		if failure == nil {
			actual = fmt.Sprint(tickets[0].Tenant, " ", listTargetNames(tickets[0]))
		}
		if actual != test.expected {
			t.Errorf("%+v: result is %q", test, actual)
		}
	}
	audit := f.audit.String()
	if count := strings.Count(audit, "\n"); count != len(tests) || !strings.Contains(audit, `user="user of red"`) || strings.Contains(audit, f.secrets["red"]) {
		t.Errorf("audit log has %d records, expected %d with the user and without a secret:\n%s", count, len(tests), audit)
	}
}

func listTargetNames(ticket *ovgatev1.Ticket) (names []string) {
	for _, target := range ticket.Targets {
		names = append(names, target.Name)
	}
	return names
}

func TestNameWithoutItsCaseSelectsNoneOfTwoSpellings(t *testing.T) {
	f := newFixture(t, 1000)
	f.createVM("red", "Mail", "host-0")
	f.createVM("blue", "mail", "host-0")
	// Release fc94469 accepted DB beside db.
	f.createVM("red", "renamed", "host-0")
	for key, entry := range f.state.CloneEntries() {
		if entry.Record.GetVm().GetName() == "renamed" {
			entry.Record = proto.CloneOf(entry.Record)
			entry.Record.GetVm().Name = "DB"
			f.state.SetEntry(key, entry)
		}
	}
	for _, test := range []struct {
		target      string
		ignoresCase bool
		expected    []string
	}{{"mail", true, []string{"Mail"}}, {"db", false, []string{"db"}}, {"DB", false, []string{"DB"}}, {"db", true, nil}} {
		tickets, failure := f.requestTickets("red", &ovgatev1.IssueTicketsRequest{Target: test.target, Port: 22, IgnoresCase: test.ignoresCase})
		var names []string
		if len(tickets) > 0 {
			names = listTargetNames(tickets[0])
		}
		if !slices.Equal(names, test.expected) || strings.Contains(failure.GetMessage(), "differ only in case") != (test.expected == nil) {
			t.Errorf("%+v selected %q with failure %v", test, names, failure)
		}
	}
}

func TestUnknownNameIsCheckedWithTheQuorum(t *testing.T) {
	f := newFixture(t, 1000)
	f.synchronize = func() { f.createVM("red", "new", "host-0") }
	if _, failure := f.requestTickets("red", &ovgatev1.IssueTicketsRequest{Target: "new", Port: 22}); failure != nil {
		t.Fatalf("a VM created at another control node is refused: %v", failure)
	}
	f.synchronize = func() { f.quorumErr = errors.New("no quorum") }
	if _, failure := f.requestTickets("red", &ovgatev1.IssueTicketsRequest{Target: "absent", Port: 22}); failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE {
		t.Fatalf("failure is %v, expected ingress_unavailable", failure)
	}
}

func TestServiceBackends(t *testing.T) {
	f := newFixture(t, 1000)
	f.commit(func(transaction *directory.Transaction) error {
		for vm := range transaction.FindVMs("db") {
			paused := model.Location{VM: directory.GetVMID(vm.Location), Epoch: 2, State: model.StatePaused, Host: model.Host{Name: "host-1", Endpoint: netip.MustParseAddrPort("127.0.0.1:6081")}}
			_, err := transaction.ApplyClaim(model.Claim{Sender: vm.Location.Host, Location: paused})
			return err
		}
		return nil
	})
	request, orders := &ovgatev1.IssueTicketsRequest{Target: "service/pool"}, map[string]int{}
	for range 64 {
		tickets, _ := f.requestTickets("red", request)
		orders[fmt.Sprint(tickets[0].Port, listTargetNames(tickets[0]))]++
	}
	if len(orders) != 2 || orders["80 [web db]"] == 0 || orders["80 [db web]"] == 0 {
		t.Errorf("orders are %v, expected both, each with the paused backend", orders)
	}
	delete(f.fleet.incarnations[1].HeardHosts, "host-0")
	if tickets, _ := f.requestTickets("red", request); !slices.Equal(listTargetNames(tickets[0]), []string{"db"}) {
		t.Errorf("ticket is %v, expected only the backend whose host is heard", tickets[0])
	}
	request.Port = 81
	if _, failure := f.requestTickets("red", request); failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_REFUSED {
		t.Errorf("failure for another port is %v, expected connection_refused", failure)
	}
}

func TestSelectionFollowsFreeCapacityAndPrefersDistinctNodes(t *testing.T) {
	f := newFixture(t, 1000)
	f.addGateway("gateway-0", 2, 2000)
	f.addGateway("gateway-1", 3, 3000)
	f.addGateway("gateway-2", 4, 9000)
	f.fleet.incarnations[4].Report.SessionCount = 5000
	var candidates []*Gateway
	for _, gateway := range f.fleet.ListGateways(f.state) {
		candidates = append(candidates, &gateway)
	}
	slices.SortFunc(candidates, func(a, b *Gateway) int { return int(a.Report.Incarnation) - int(b.Report.Incarnation) })
	const drawCount = 20000
	random, firstCounts := rand.New(rand.NewPCG(1, 2)), map[uint64]float64{}
	for range drawCount {
		selected := selectGateways(candidates, "", random)
		if len(selected) != 3 || selected[0].hasSameNode(selected[1]) || selected[0].hasSameNode(selected[2]) || selected[1].hasSameNode(selected[2]) {
			t.Fatalf("selected %v, expected three distinct nodes", selected)
		}
		firstCounts[selected[0].Report.Incarnation]++
	}
	for incarnation := uint64(1); incarnation <= 4; incarnation++ {
		if share, expected := firstCounts[incarnation]/drawCount, float64(incarnation)/10; math.Abs(share-expected) > 0.015 {
			t.Errorf("incarnation %d is first in %.3f of the draws, expected %.1f", incarnation, share, expected)
		}
	}
}

func TestCongestionLowersAGatewaysWeightWithinABound(t *testing.T) {
	getWeight := func(rate uint32) uint64 {
		gateway := Gateway{Observation: Observation{Report: &ovgatev1.ReportGatewayRequest{SessionCapacity: 1, CongestionRate: rate}}}
		return gateway.getWeight()
	}
	for rate, divisor := range map[uint32]uint64{9: 1, 30: 4, math.MaxUint32: 16} {
		if weight := getWeight(rate); weight == 0 || weight*divisor != getWeight(0) {
			t.Errorf("the weight is %d at the congestion rate %d, expected %d divided by %d", weight, rate, getWeight(0), divisor)
		}
	}
}

func TestTicketExpiresOnTheGatewaysClock(t *testing.T) {
	now := time.Now()
	gateway := Gateway{Observation: Observation{Report: &ovgatev1.ReportGatewayRequest{UptimeMs: 5000}, ReportedAt: now.Add(-time.Second)}}
	if expiry, expected := gateway.computeTicketExpiry(now), uint64(6000+TicketLifetime.Milliseconds()); expiry != expected {
		t.Fatalf("expiry is %d, expected %d", expiry, expected)
	}
}

func TestOverloadIsRefusedPerTenant(t *testing.T) {
	f := newFixture(t, 1)
	var failure *ovgatev1.Failure
	for count := 0; failure == nil && count < 1000; count++ {
		_, failure = f.requestTickets("red", webRequest)
	}
	if failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED || failure.RetryAfterMs == 0 {
		t.Fatalf("failure is %v, expected resource_exhausted with a retry delay", failure)
	}
	if _, failure := f.requestTickets("blue", webRequest); failure != nil {
		t.Fatalf("another tenant is refused: %v", failure)
	}
}

func TestRetriesAreSpacedAtThePermittedRate(t *testing.T) {
	limiter, now := NewTenantLimiter(2), time.Now()
	var delays []time.Duration
	for range 10 {
		delays = append(delays, limiter.AdmitRequest("red", now)/time.Millisecond)
	}
	if expected := []time.Duration{0, 0, 0, 0, 100, 600, 1100, 1600, 2000, 2000}; !slices.Equal(delays, expected) {
		t.Fatalf("delays in ms are %d, expected %d", delays, expected)
	}
	if limiter.AdmitRequest("blue", now.Add(time.Hour)); len(limiter.tenants) != 1 {
		t.Fatalf("the limiter holds %d tenants, expected only the active one", len(limiter.tenants))
	}
}

func TestIncompleteAndReorderedReportsAreIgnored(t *testing.T) {
	f := newFixture(t, 1000)
	observed := f.fleet.incarnations[1]
	original := observed.Report
	for _, report := range []*ovgatev1.ReportGatewayRequest{
		{Incarnation: 1, UptimeMs: original.UptimeMs + 1, HeardHostsVersion: 2},
		{Incarnation: 1, UptimeMs: original.UptimeMs - 1, HeardHostsVersion: 2, HeardHosts: &ovgatev1.HeardHosts{}},
	} {
		if version := f.fleet.RecordReport("gateway-0", report, time.Now()); version != 1 || observed.Report != original {
			t.Errorf("report %v was accepted with version %d", report, version)
		}
	}
}

func TestProbeTimeoutKeepsAndRefusalEndsReachability(t *testing.T) {
	f := newFixture(t, 1000)
	observed := f.fleet.incarnations[1]
	for _, test := range []struct {
		err      error
		expected bool
	}{{context.DeadlineExceeded, true}, {syscall.ECONNREFUSED, false}} {
		f.fleet.probeListener(t.Context(), func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: test.err}
		}, observed, "")
		if reached := !observed.ReachedAt.IsZero(); reached != test.expected {
			t.Errorf("after %v, reached is %t, expected %t", test.err, reached, test.expected)
		}
	}
}
