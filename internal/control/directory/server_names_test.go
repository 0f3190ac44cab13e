package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

var (
	namePolicy  = PublicationPolicy{Zone: "example.com", FirstPort: 100, LastPort: 200, TenantPortLimit: 2}
	terminating = &ovgatev1.Publication{Tls: ovgatev1.TLS_TLS_TERMINATE}
)

func createAndPublish(t *testing.T, transaction *Transaction, name string, request *ovgatev1.Publication, expected connect.Code) *ovgatev1.Publication {
	t.Helper()
	if _, err := transaction.ResolveService("red", name); err != nil {
		_, err = transaction.CreateService("red", &ovgatev1.Service{Name: name, Overlay: "net", Port: 80})
		requireCode(t, "create service "+name, err, success)
	}
	service, err := transaction.PublishService("red", name, request, namePolicy)
	requireCode(t, "publish "+name, err, expected)
	return service.GetPublication()
}

func TestServerNameIsOneLabelOrRefused(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	var lastSequence int64
	// There are more of them than the tenant may have ports.
	for _, name := range []string{"Web", "web-", "web--red", strings.Repeat("a", maxServiceNameLength)} {
		publication := createAndPublish(t, transaction, name, terminating, success)
		label, zone, _ := strings.Cut(publication.DnsName, ".")
		if zone != namePolicy.Zone || len(label) > 63 || !IsServerLabel(label) || publication.PublicPort != 0 || publication.NameSequence <= lastSequence {
			t.Errorf("service %s has publication %v, expected one label, no port and a sequence above %d", name, publication, lastSequence)
		}
		lastSequence = publication.NameSequence
	}
	for _, name := range []string{"a.b", "a_b", "xn--a", "xn-", strings.Repeat("a", maxServiceNameLength+1)} {
		createAndPublish(t, transaction, name, terminating, connect.CodeInvalidArgument)
	}
	createAndPublish(t, transaction, "web", terminating, connect.CodeAlreadyExists)
	createAndPublish(t, transaction, "db", &ovgatev1.Publication{Tls: 3}, connect.CodeInvalidArgument)
	createAndPublish(t, transaction, "db", &ovgatev1.Publication{Tls: terminating.Tls, PublicPort: 100}, connect.CodeInvalidArgument)
}

// The second store stands for one that has lost the tenant, by a deletion or a restore, and has another of that name.
func TestServerNameDoesNotPassToAnotherTenant(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	name := createAndPublish(t, transaction, "web", terminating, success).DnsName
	requireCode(t, "delete service", transaction.DeleteService("red", "web"), success)
	if repeated := createAndPublish(t, transaction, "web", terminating, success).DnsName; repeated != name {
		t.Errorf("the same tenant's service is named %s, expected %s again", repeated, name)
	}
	if createAndPublish(t, newTenantTransaction(t, "10.0.0.0/24"), "web", terminating, success).DnsName == name {
		t.Errorf("another tenant's service is named %s too", name)
	}
}

func TestTenantsOf19bcf43WithOneNameGetDifferentServerNames(t *testing.T) {
	// publishInNewTerm takes nil for a store that no later version has written.
	publishInNewTerm := func(history *ovgatev1.History) (string, *ovgatev1.History) {
		transaction := newTenantTransaction(t, "10.0.0.0/24")
		transaction.setRecord(tenantKey+"red", &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: &ovgatev1.Tenant{Name: "red"}}})
		if history != nil {
			transaction.setRecord(historyKey, &ovgatev1.Record{Body: &ovgatev1.Record_History{History: history}})
		}
		requireCode(t, "restore", transaction.RecordRestore(time.Now()), success)
		_, err := transaction.UpdateTenant(&ovgatev1.UpdateTenantRequest{Name: "red"}) // It stores the ID.
		requireCode(t, "update tenant", err, success)
		return createAndPublish(t, transaction, "web", terminating, success).DnsName, transaction.getHistory()
	}
	name, history := publishInNewTerm(nil)
	if other, _ := publishInNewTerm(nil); other == name {
		t.Errorf("the tenant of a backup of 19bcf43 gets %s too", name)
	}
	if restored, _ := publishInNewTerm(history); restored != name {
		t.Errorf("after the restore of a later backup the name is %s, expected %s", restored, name)
	}
	const releasedName = "web-vsz2latfmrqp.example.com"
	if upgraded, _ := publishInNewTerm(&ovgatev1.History{Terms: []*ovgatev1.Term{{Id: 1}}}); upgraded != releasedName {
		t.Errorf("in a store of version 0.2.0 the name is %s, expected %s", upgraded, releasedName)
	}
}

func TestChangeBetweenAPortAndAServerName(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	requireChange := func(request *ovgatev1.Publication, expected ...string) *ovgatev1.Publication {
		t.Helper()
		start := len(transaction.log)
		publication := createAndPublish(t, transaction, "web", request, success)
		var described []string
		for _, change := range transaction.DescribePublications(transaction.log[start:]) {
			described = append(described, map[bool]string{false: "+", true: "-"}[change.Deleted]+map[bool]string{false: "port", true: "name"}[change.Record.GetNamedPublication() != nil])
		}
		if !slices.Equal(described, expected) {
			t.Errorf("request %v changed %v in the feed, expected %v", request, described, expected)
		}
		return publication
	}
	requireChange(&ovgatev1.Publication{PublicPort: 100}, "+port")
	first := requireChange(terminating, "-port", "+name")
	createAndPublish(t, transaction, "db", &ovgatev1.Publication{PublicPort: 100}, connect.CodeAlreadyExists)
	if second := requireChange(nil, "+name"); second.Tls != first.Tls || second.NameSequence != first.NameSequence {
		t.Errorf("a request without a mode changed %v to %v", first, second)
	}
	requireChange(&ovgatev1.Publication{PublicPort: 101}, "+port", "-name")
}

func TestSharedPortIsNoServicesOwn(t *testing.T) {
	transaction, policy := newTenantTransaction(t, "10.0.0.0/24"), namePolicy
	policy.FirstPort, policy.LastPort = 443, 443
	createAndPublish(t, transaction, "web", terminating, success)
	createAndPublish(t, transaction, "db", nil, success)
	requirePublish := func(description, name string, request *ovgatev1.Publication, policy PublicationPolicy, expected connect.Code) {
		t.Helper()
		_, err := transaction.PublishService("red", name, request, policy)
		requireCode(t, description, err, expected)
	}
	requirePublish("the shared port as an own one", "db", &ovgatev1.Publication{PublicPort: 443}, policy, connect.CodeAlreadyExists)
	requireCode(t, "unpublish", transaction.UnpublishService("red", "web"), success)
	requirePublish("a name while the range has the port", "web", terminating, policy, connect.CodeFailedPrecondition)
	requirePublish("the port without names", "web", nil, policy, success)
	requirePublish("a name while a service has the port", "db", terminating, namePolicy, connect.CodeFailedPrecondition)
}

func TestServerNamesNeedEveryControlNode(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	transaction.Controls["old"] = &ovgatev1.StoredNode{Registration: &ovgatev1.Registration{}}
	createAndPublish(t, transaction, "web", terminating, connect.CodeFailedPrecondition)
	transaction.Controls["old"].Registration.KnowsServerNames = true
	createAndPublish(t, transaction, "web", terminating, success)
}
