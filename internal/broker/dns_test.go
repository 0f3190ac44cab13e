package broker

import (
	"errors"
	"sync"
	"testing"

	"github.com/miekg/dns"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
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
