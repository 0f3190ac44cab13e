package feed

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/model"
)

// fakeControl serves a Hub, and records coverage reports.
type fakeControl struct {
	ovgatev1connect.UnimplementedNodeServiceHandler
	hub         *Hub
	role        ovgatev1.Role
	server      *httptest.Server
	lacksQuorum atomic.Bool
	streamCount atomic.Int64
	reports     chan *ovgatev1.ReportGatewayRequest
	heldVersion atomic.Uint64
}

func (control *fakeControl) Synchronize(context.Context) error {
	_, err := control.CheckQuorum()
	return err
}

func (control *fakeControl) CheckQuorum() (time.Duration, error) {
	if control.lacksQuorum.Load() {
		return 0, connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))
	}
	return 0, nil
}

func (control *fakeControl) Subscribe(ctx context.Context, stream *connect.BidiStream[ovgatev1.FeedRequest, ovgatev1.FeedResponse]) error {
	control.streamCount.Add(1)
	return control.hub.Serve(ctx, control.role, control, stream)
}

func (control *fakeControl) RegisterHost(ctx context.Context, _ *ovgatev1.RegisterHostRequest) (*ovgatev1.RegisterHostResponse, error) {
	return &ovgatev1.RegisterHostResponse{}, control.Synchronize(ctx)
}

func (control *fakeControl) ReportGateway(ctx context.Context, report *ovgatev1.ReportGatewayRequest) (*ovgatev1.ReportGatewayResponse, error) {
	if report.HeardHosts != nil {
		control.heldVersion.Store(report.HeardHostsVersion)
	}
	response := &ovgatev1.ReportGatewayResponse{HeardHostsVersion: control.heldVersion.Load()}
	select {
	case control.reports <- report:
	case <-ctx.Done():
	}
	return response, nil
}

func startControl(t *testing.T, role ovgatev1.Role) *fakeControl {
	control := &fakeControl{hub: NewHub(), role: role, reports: make(chan *ovgatev1.ReportGatewayRequest)}
	mux := http.NewServeMux()
	mux.Handle(ovgatev1connect.NewFeedServiceHandler(control))
	mux.Handle(ovgatev1connect.NewNodeServiceHandler(control))
	control.server = httptest.NewUnstartedServer(mux)
	control.server.EnableHTTP2 = true
	control.server.StartTLS()
	t.Cleanup(control.server.Close)
	return control
}

func newTestClient(t *testing.T, controls ...*fakeControl) *Client {
	config := ClientConfig{DialContext: (&net.Dialer{}).DialContext, Logger: slog.New(slog.DiscardHandler)}
	for _, control := range controls {
		config.Controls = append(config.Controls, control.server.Listener.Addr().String())
		config.TLS = &tls.Config{RootCAs: control.server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	}
	client := NewClient(config)
	t.Cleanup(client.Close)
	return client
}

func runUntilCleanup(t *testing.T, run func(context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { run(t.Context()) })
	t.Cleanup(group.Wait)
}

// replica is what a subscriber has learned.
type replica struct {
	*Subscription
	mutex  sync.Mutex
	epochs map[model.VMID]model.Epoch
	events []string
}

func startReplica(t *testing.T, client *Client, interceptor Interceptor) *replica {
	learned := &replica{epochs: map[model.VMID]model.Epoch{}}
	addEvent := func(event string) {
		learned.mutex.Lock()
		defer learned.mutex.Unlock()
		learned.events = append(learned.events, event)
	}
	learned.Subscription = NewSubscription(client, Handler{
		Registration: func(signed *ovgatev1.Signed) { addEvent("registration " + string(signed.Payload)) },
		Verdict:      func(signed *ovgatev1.Signed) { addEvent("verdict " + string(signed.Payload)) },
		HostRemoval:  func(name string) { addEvent("removal " + name) },
		Overlay: func(record *ovgatev1.OverlayRecord) {
			addEvent(fmt.Sprint("overlay ", record.Vni, " deleted=", record.Deleted))
		},
		SnapshotApplied: func() { addEvent("snapshot") },
		Location: func(location model.Location) {
			learned.mutex.Lock()
			defer learned.mutex.Unlock()
			learned.epochs[location.VM] = max(learned.epochs[location.VM], location.Epoch)
		},
	}, interceptor)
	runUntilCleanup(t, learned.Run)
	return learned
}

func (learned *replica) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		learned.mutex.Lock()
		holds, events := condition(), slices.Clone(learned.events)
		learned.mutex.Unlock()
		if holds {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting for %s; events: %q", description, events)
		}
	}
}

func (learned *replica) waitForEvent(t *testing.T, event string) {
	t.Helper()
	learned.waitUntil(t, event, func() bool { return slices.Contains(learned.events, event) })
}

func newLocationChange(index int, epoch uint64) Change {
	id := model.VMID{byte(index), byte(index >> 8)}
	location := &ovgatev1.Location{VmId: id[:], Epoch: epoch, State: ovgatev1.State_STATE_RUNNING, Endpoint: "127.0.0.1:6081"}
	return Change{Key: id.String(), Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Location{Location: location}}}
}

func newNodeChange(role ovgatev1.Role, name string) Change {
	node := &ovgatev1.NodeRecord{Role: role, Name: name, Registration: &ovgatev1.Signed{Payload: []byte(name)}}
	return Change{Key: name, Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Node{Node: node}}}
}

func newOverlayChange(vni uint32, revision int64) Change {
	overlay := &ovgatev1.OverlayRecord{Vni: vni, Revision: revision}
	return Change{Key: fmt.Sprint("overlay", vni), Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Overlay{Overlay: overlay}}}
}

func TestDroppedRecordsAreRequestedAgainOnTheSameStream(t *testing.T) {
	t.Parallel()
	const vmCount = 3000
	control, random := startControl(t, ovgatev1.Role_ROLE_GATEWAY), rand.New(rand.NewPCG(1, 1))
	for index := range vmCount {
		control.hub.Publish(newLocationChange(index, 1))
	}
	seen := map[model.Location]bool{}
	learned := startReplica(t, newTestClient(t, control), func(record model.Location, deliver func()) {
		if isFirst := !seen[record]; isFirst && random.IntN(10) == 0 {
			seen[record] = true
			return
		}
		for range 1 + random.IntN(2) {
			time.AfterFunc(time.Duration(random.IntN(50))*time.Millisecond, deliver)
		}
	})
	learned.waitForEvent(t, "snapshot")
	for index := range vmCount / 2 {
		control.hub.Publish(newLocationChange(index, 2))
	}
	learned.waitUntil(t, "every location", func() bool {
		var sum model.Epoch
		for _, epoch := range learned.epochs {
			sum += epoch
		}
		return sum == vmCount+vmCount/2
	})
	learned.waitUntil(t, "the release of the retransmission buffer", func() bool {
		control.hub.mutex.Lock()
		defer control.hub.mutex.Unlock()
		for member := range control.hub.gateways.subscribers {
			return len(member.records) == 0
		}
		return false
	})
	if count := control.streamCount.Load(); count != 1 {
		t.Fatalf("the subscriber opened %d streams, expected 1", count)
	}
}

func TestLagReportsAGapWhileHeartbeatsContinue(t *testing.T) {
	t.Parallel()
	control := startControl(t, ovgatev1.Role_ROLE_GATEWAY)
	control.hub.Publish(newLocationChange(0, 1))
	var delivers atomic.Bool
	learned := startReplica(t, newTestClient(t, control), func(_ model.Location, deliver func()) {
		if delivers.Load() {
			deliver()
		}
	})
	learned.waitForEvent(t, "snapshot")
	learned.waitUntil(t, "an old gap", func() bool { return learned.gapAge.Load() > int64(3*time.Second) && learned.Lag() > 3*time.Second })
	delivers.Store(true)
	learned.waitUntil(t, "the repair", func() bool { return len(learned.epochs) == 1 && learned.Lag() < 2*time.Second })
}

func TestFailoverRemovesWhatTheNewSnapshotLacks(t *testing.T) {
	t.Parallel()
	first, second := startControl(t, ovgatev1.Role_ROLE_GATEWAY), startControl(t, ovgatev1.Role_ROLE_GATEWAY)
	second.lacksQuorum.Store(true)
	first.hub.Publish(newNodeChange(ovgatev1.Role_ROLE_HOST, "kept"), newNodeChange(ovgatev1.Role_ROLE_HOST, "removed"), newOverlayChange(1, 10))
	second.hub.Publish(newNodeChange(ovgatev1.Role_ROLE_HOST, "kept"), newOverlayChange(2, 5)) // The store has rolled back.
	client := newTestClient(t, first, second)
	learned := startReplica(t, client, nil)
	learned.waitUntil(t, "the first snapshot", func() bool { return learned.OverlayRevision() == 10 })
	if err := client.RegisterHost(t.Context(), &ovgatev1.Signed{}); err != nil {
		t.Fatal(err)
	}

	first.lacksQuorum.Store(true)
	if err := client.RegisterHost(t.Context(), &ovgatev1.Signed{}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("error without any quorum is %v, expected unavailable", err)
	}
	second.lacksQuorum.Store(false)
	if err := client.RegisterHost(t.Context(), &ovgatev1.Signed{}); err != nil {
		t.Fatal(err)
	}
	learned.waitForEvent(t, "removal removed")
	learned.waitForEvent(t, "overlay 1 deleted=true")
	learned.waitUntil(t, "the second snapshot alone", func() bool {
		return learned.OverlayRevision() == 5 && !slices.Contains(learned.events, "removal kept") && !slices.Contains(learned.events, "overlay 2 deleted=true")
	})
}

func TestHostsReceiveOnlyGatewaysControlNodesAndVerdicts(t *testing.T) {
	t.Parallel()
	control := startControl(t, ovgatev1.Role_ROLE_HOST)
	others := []Change{newNodeChange(ovgatev1.Role_ROLE_HOST, "host"), newOverlayChange(1, 1), newLocationChange(0, 1)}
	control.hub.Publish(append(others, newNodeChange(ovgatev1.Role_ROLE_GATEWAY, "gateway"),
		newNodeChange(ovgatev1.Role_ROLE_GATEWAY, "forgotten"), Change{Key: "forgotten", Deleted: true})...)
	learned := startReplica(t, newTestClient(t, control), nil)
	learned.waitForEvent(t, "snapshot")
	verdict := &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Verdict{Verdict: &ovgatev1.Signed{Payload: []byte("gateway")}}}
	control.hub.Publish(append(others, Change{Key: "gateway", Record: verdict})...)
	learned.waitUntil(t, "exactly three events", func() bool {
		return slices.Equal(learned.events, []string{"registration gateway", "snapshot", "verdict gateway"}) && len(learned.epochs) == 0
	})
}

func TestHubBoundsTheBacklogAndValidatesRequests(t *testing.T) {
	hub := NewHub()
	member, _ := hub.addSubscriber(&hub.gateways, 0, false)
	if _, err := hub.takeRecords(&hub.gateways, member, &ovgatev1.FeedRequest{AppliedSequence: 5, MissingSequences: []uint64{1}}, &ovgatev1.FeedResponse{}); err == nil {
		t.Fatal("a request for an unsent record was accepted")
	}
	hub.Publish(slices.Repeat([]Change{newLocationChange(0, 1)}, maxBacklogCount+1)...)
	if _, err := hub.takeRecords(&hub.gateways, member, nil, &ovgatev1.FeedResponse{}); !errors.Is(err, errBacklog) || hub.CountSubscribers() != 0 {
		t.Fatalf("error is %v with %d subscribers, expected the stream's end", err, hub.CountSubscribers())
	}
}

func TestGapTracker(t *testing.T) {
	tracker := newGapTracker()
	for sequence := uint64(1); sequence <= 4; sequence++ {
		tracker.expectRecord(sequence, time.Duration(sequence)*time.Second)
	}
	tracker.markApplied(1)
	tracker.markApplied(3)
	tracker.expectRecord(3, 4*time.Second) // A retransmission reopens no gap.
	for _, test := range []struct {
		now      time.Duration
		expected string
	}{{4 * time.Second, "1 [2] 2s"}, {5 * time.Second, "1 [] 2s"}, {6 * time.Second, "1 [2 4] 2s"}} {
		status := tracker.collectGaps(test.now)
		slices.Sort(status.missing)
		if actual := fmt.Sprint(status.appliedSequence, status.missing, status.oldestGapAt); actual != test.expected {
			t.Errorf("status at %s is %q, expected %q", test.now, actual, test.expected)
		}
	}
}

func TestReporterSendsHeardHostsOnlyWhenTheControlNodeLacksThem(t *testing.T) {
	t.Parallel()
	control := startControl(t, ovgatev1.Role_ROLE_GATEWAY)
	reporter := NewReporter(newTestClient(t, control), func(heldVersion uint64) *ovgatev1.ReportGatewayRequest {
		if heldVersion != 0 {
			return &ovgatev1.ReportGatewayRequest{HeardHostsVersion: 3}
		}
		return &ovgatev1.ReportGatewayRequest{HeardHostsVersion: 3, HeardHosts: &ovgatev1.HeardHosts{Names: []string{"host"}}}
	})
	runUntilCleanup(t, reporter.Run)
	requireReport := func(expectedHosts bool) {
		t.Helper()
		for range 10 {
			if report := <-control.reports; (report.HeardHosts != nil) == expectedHosts {
				return
			}
			reporter.Trigger()
		}
		t.Fatalf("no report in 10 has heard hosts = %t", expectedHosts)
	}
	requireReport(true)
	requireReport(false)
	control.heldVersion.Store(0) // The control node restarts.
	requireReport(true)
	requireReport(false)
	control.heldVersion.Store(2) // It has ignored changes.
	requireReport(true)
}
