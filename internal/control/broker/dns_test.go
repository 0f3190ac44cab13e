package broker

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

const testZone = "example.com"

func (f *fixture) publishService(name string) {
	f.commit(func(transaction *directory.Transaction) error {
		_, createErr := transaction.CreateService("red", &ovgatev1.Service{Name: name, Overlay: "default", Port: 80})
		_, err := transaction.PublishService("red", name, nil, directory.PublicationPolicy{Zone: testZone, FirstPort: 100, LastPort: 200, TenantPortLimit: 10})
		return errors.Join(createErr, err)
	})
}

func (f *fixture) newNameServer() *NameServer {
	return &NameServer{Zone: testZone, Directory: f, Fleet: f.fleet}
}

// expectResponse sends an SRV query for label in testZone.
func expectResponse(t *testing.T, server *NameServer, label string, expectedCode, expectedAnswerCount int) {
	t.Helper()
	response := new(dns.Msg)
	code := server.answerQuestion(dns.Question{Name: label + "." + testZone + ".", Qtype: dns.TypeSRV, Qclass: dns.ClassINET}, response)
	if code != expectedCode || len(response.Answer) != expectedAnswerCount {
		t.Errorf("response for %s is %s with %d answers, expected %s with %d",
			label, dns.RcodeToString[code], len(response.Answer), dns.RcodeToString[expectedCode], expectedAnswerCount)
	}
}

func TestUnknownDNSNameIsCheckedWithTheQuorum(t *testing.T) {
	f := newFixture(t, 1000)
	server := f.newNameServer()
	expectResponse(t, server, "new.red", dns.RcodeNameError, 0)
	f.synchronize = func() { f.publishService("new") }
	expectResponse(t, server, "new.red", dns.RcodeSuccess, 1)

	// The quorum is lost, but its last confirmation is still recent.
	f.synchronize = func() { f.quorumErr = errors.New("no quorum") }
	expectResponse(t, server, "new.red", dns.RcodeSuccess, 1)
	expectResponse(t, server, "red", dns.RcodeSuccess, 0)
	expectResponse(t, server, "newer.red", dns.RcodeServerFailure, 0)
}

func TestDomainAbovePublishedNameExists(t *testing.T) {
	f := newFixture(t, 1000)
	server := f.newNameServer()
	for _, name := range []string{"web.eu", "db.eu"} {
		f.publishService(name)
	}
	for _, name := range []string{"web.eu", "db.eu"} {
		expectResponse(t, server, "eu.red", dns.RcodeSuccess, 0)
		f.commit(func(transaction *directory.Transaction) error { return transaction.UnpublishService("red", name) })
	}
	expectResponse(t, server, "eu.red", dns.RcodeNameError, 0)
}

func TestQueriesThatWaitForTheQuorumAreBounded(t *testing.T) {
	f := newFixture(t, 1000)
	f.publishService("known")
	server, roundFinished := f.newNameServer(), make(chan struct{})
	var waiting, queries sync.WaitGroup
	waiting.Add(maxWaitingQueryCount)
	f.synchronize = func() {
		waiting.Done()
		<-roundFinished
	}
	for range maxWaitingQueryCount {
		queries.Go(func() { expectResponse(t, server, "absent.red", dns.RcodeNameError, 0) })
	}
	waiting.Wait()
	f.synchronize = nil
	expectResponse(t, server, "absent.red", dns.RcodeServerFailure, 0)
	expectResponse(t, server, "known.red", dns.RcodeSuccess, 1)
	close(roundFinished)
	queries.Wait()
	expectResponse(t, server, "absent.red", dns.RcodeNameError, 0)
}

func TestDNSWaitsForHalfOfTheGatewaysAfterAnOutage(t *testing.T) {
	f := newFixture(t, 1000)
	f.commit(func(transaction *directory.Transaction) error {
		_, err := transaction.PublishService("red", "pool", nil, directory.PublicationPolicy{Zone: testZone, FirstPort: 1, LastPort: 1, TenantPortLimit: 1})
		return err
	})
	for incarnation := range model.IncarnationID(3) {
		f.addGateway("other", 2+incarnation, 1000)
	}
	// Reports from the future do not age, and neither does the return period that they start.
	future := time.Now().Add(2 * time.Hour)
	recordReport := func(incarnation model.IncarnationID, now time.Time) {
		observed := f.fleet.incarnations[incarnation]
		observed.Report.PublicPorts = []byte{1 << 1}
		f.fleet.RecordReport(observed.name, observed.Report, now)
	}
	expectAnswers := func(description string, expectedCount int) {
		t.Helper()
		response := new(dns.Msg)
		f.newNameServer().answerQuestion(dns.Question{Name: "pool.red." + testZone + ".", Qtype: dns.TypeA, Qclass: dns.ClassINET}, response)
		if len(response.Answer) != expectedCount {
			t.Errorf("%s, the answer has %d addresses, expected %d", description, len(response.Answer), expectedCount)
		}
	}
	for _, observed := range f.fleet.incarnations {
		observed.ReportedAt = time.Time{}
	}
	recordReport(1, future)
	expectAnswers("with one of four reports", 0)
	f.fleet.firstReportAt = time.Now().Add(-returnPeriod)
	recordReport(1, future.Add(time.Second))
	expectAnswers("with one of four reports after the return period", 1)
	recordReport(2, future.Add(time.Minute))
	expectAnswers("with two of four reports", 2)
}
