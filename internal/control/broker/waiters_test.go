package broker

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// setHeardHosts replaces the hosts that every gateway hears.
func (f *fixture) setHeardHosts(names ...string) {
	f.fleet.mutex.Lock()
	defer f.fleet.mutex.Unlock()
	for _, observed := range f.fleet.incarnations {
		observed.HeardHosts = map[string]bool{}
		for _, name := range names {
			observed.HeardHosts[name] = true
		}
	}
}

func (f *fixture) waitForHost(token string) (isTimedOut bool, err error) {
	ctx, call := connect.NewClientContext(f.t.Context())
	call.RequestHeader().Set("Authorization", "Bearer "+f.secrets[token])
	response, err := ovgatev1connect.NewBrokerServiceClient(f, "http://broker").WaitForHost(ctx, &ovgatev1.WaitForHostRequest{Refused: webRequest})
	return response.GetTimedOut(), err
}

func TestRetryDelayGrowsWithTheHostsSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1000)
		f.setHeardHosts("host-1")
		var delays []uint32
		for _, seconds := range []time.Duration{0, 1, 1, 20, 31} {
			time.Sleep(seconds * time.Second)
			_, failure := f.requestTickets("red", webRequest)
			delays = append(delays, failure.GetRetryAfterMs())
		}
		if expected := []uint32{250, 1000, 2000, 2500, 250}; !slices.Equal(delays, expected) {
			t.Errorf("the delays in ms are %d, expected %d", delays, expected)
		}
	})
}

func TestEndedSilencesAreForgotten(t *testing.T) {
	table, now := &silenceTable{}, time.Now()
	table.recordRefusal(&ovgatev1.StoredVM{Location: &ovgatev1.Location{Host: "host-0"}}, now, false)
	table.recordRefusal(&ovgatev1.StoredVM{Location: &ovgatev1.Location{Host: "host-1"}}, now.Add(time.Minute), false)
	if hosts := slices.Collect(maps.Keys(table.silences)); !slices.Equal(hosts, []string{"/host-1"}) {
		t.Errorf("the table has %q, expected only host-1", hosts)
	}
}

// A refusal with a retry delay keeps a client from asking the other brokers.
func TestRefusalIsFinalOnlyIfNoBrokerHasAGateway(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(hearing *observedGateway)
		isFinal bool
	}{
		"draining":           {func(hearing *observedGateway) { hearing.Report.Draining = true }, true},
		"no report":          {func(hearing *observedGateway) { hearing.Report, hearing.HeardHosts = nil, nil }, false},
		"listener unreached": {func(hearing *observedGateway) { hearing.ReachedAt = time.Time{} }, false},
	} {
		f := newFixture(t, 1000)
		f.setHeardHosts()
		f.addGateway("gateway-1", 2, 1000)
		test.change(f.fleet.incarnations[2])
		if _, failure := f.requestTickets("red", webRequest); (failure.RetryAfterMs > 0) != test.isFinal || failure.AcceptsWait != test.isFinal {
			t.Errorf("%s: the failure is %v, expected a retry delay and a wait: %t", name, failure, test.isFinal)
		}
	}
}

func TestWaitEndsWithAChange(t *testing.T) {
	const changeDelay = 2*time.Second + waiterCheckInterval/2
	moveVM := func(transaction *directory.Transaction) error {
		for vm := range transaction.FindVMs("web") {
			if vm.Tenant == "red" {
				host := model.Host{Name: "host-0", Endpoint: netip.MustParseAddrPort("127.0.0.1:6081")}
				_, err := transaction.ApplyClaim(model.Claim{Sender: "host-0", Location: model.Location{VM: directory.GetVMID(vm.Location), Epoch: 2, State: model.StatePaused, Host: host}})
				return err
			}
		}
		return nil
	}
	for name, test := range map[string]struct {
		token    string
		change   func(*fixture)
		expected time.Duration
	}{
		"host returns":   {"red", func(f *fixture) { f.setHeardHosts("host-0") }, changeDelay + waiterCheckInterval/2},
		"new location":   {"red", func(f *fixture) { f.commit(moveVM) }, changeDelay + waiterCheckInterval/2},
		"other host":     {"red", func(f *fixture) { f.setHeardHosts("host-1") }, maxHostWait},
		"other VM":       {"blue", func(f *fixture) { f.commit(moveVM) }, maxHostWait},
		"no valid token": {"none", func(*fixture) {}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, start := newFixture(t, 1000), time.Now()
				f.setHeardHosts()
				time.AfterFunc(changeDelay, func() { test.change(f) })
				isTimedOut, err := f.waitForHost(test.token)
				if elapsed := time.Since(start); err != nil || elapsed != test.expected || isTimedOut != (elapsed == maxHostWait) {
					t.Errorf("the wait ended after %v with timed_out %t and error %v, expected %v", elapsed, isTimedOut, err, test.expected)
				}
				time.Sleep(maxHostWait)
			})
		})
	}
}

// A wait that the broker holds would show that the VM exists and that its host is unreachable.
func TestWaitForAnotherTenantsVMEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1000)
		f.setHeardHosts()
		request := &ovgatev1.WaitForHostRequest{Refused: &ovgatev1.IssueTicketsRequest{Tenant: "red", Target: "web", Port: 22}}
		for token, expected := range map[string]time.Duration{"red": maxHostWait, "blue": 0} {
			ctx, call := connect.NewClientContext(t.Context())
			call.RequestHeader().Set("Authorization", "Bearer "+f.secrets[token])
			start := time.Now()
			_, err := ovgatev1connect.NewBrokerServiceClient(f, "http://broker").WaitForHost(ctx, request)
			if elapsed := time.Since(start); err != nil || elapsed != expected {
				t.Errorf("the wait of tenant %s ended after %v with error %v, expected %v", token, elapsed, err, expected)
			}
		}
		time.Sleep(maxHostWait)
	})
}

func TestWaitersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1000)
		f.setHeardHosts()
		f.requestTickets("red", webRequest)
		time.Sleep(2 * maxCrowdedDelay)
		for range 2 {
			go func() { _, _ = f.waitForHost("red") }()
		}
		synctest.Wait()
		_, failure := f.requestTickets("red", webRequest)
		if _, err := f.waitForHost("red"); connect.CodeOf(err) != connect.CodeResourceExhausted || failure.AcceptsWait || failure.RetryAfterMs != 10000 {
			t.Errorf("at the limit a wait ends with %v and a request with %v, expected resource_exhausted and only a retry delay of 10 s", err, failure)
		}
		time.Sleep(2 * maxHostWait)
		if _, failure := f.requestTickets("red", webRequest); !failure.AcceptsWait {
			t.Errorf("the failure is %v after the waits have ended, expected accepts_wait", failure)
		}
	})
}

func TestOneTenantsWaitersAndRefusalsDoNotAffectAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1000)
		f.setHeardHosts()
		f.requestTickets("red", webRequest)
		time.Sleep(maxCrowdedDelay)
		results := make(chan error, 2)
		for range cap(results) {
			go func() {
				_, err := f.waitForHost("red")
				results <- err
			}()
		}
		synctest.Wait()
		if _, failure := f.requestTickets("blue", webRequest); !failure.AcceptsWait || failure.RetryAfterMs != 250 {
			t.Errorf("the other tenant's failure is %v, expected accepts_wait and a retry delay of 250 ms", failure)
		}
		if isTimedOut, err := f.waitForHost("blue"); !isTimedOut || err != nil {
			t.Errorf("the other tenant's wait ended with timed_out %t and the error %v, expected a timeout", isTimedOut, err)
		}
		if first, second := <-results, <-results; connect.CodeOf(first) != connect.CodeResourceExhausted || second != nil {
			t.Errorf("the first tenant's waits ended with %v and %v, expected one eviction", first, second)
		}
		time.Sleep(maxHostWait)
	})
}
