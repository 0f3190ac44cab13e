package directory

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestPublicPortLifecycle(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	for _, name := range []string{"web", "WEB", "db", "a..b"} {
		_, err := transaction.CreateService("red", &ovgatev1.Service{Name: name, Overlay: "net", Port: 80})
		requireCode(t, "create service "+name, err, success)
	}
	policy := PublicationPolicy{FirstPort: 100, LastPort: 100, TenantPortLimit: 2}
	requirePublish := func(description, name string, request *ovgatev1.Publication, expected connect.Code) {
		t.Helper()
		_, err := transaction.PublishService("red", name, request, policy)
		requireCode(t, description, err, expected)
	}
	requirePublish("without a zone", "web", nil, connect.CodeFailedPrecondition)
	policy.Zone = "example.com"
	requirePublish("port outside the range", "web", &ovgatev1.Publication{PublicPort: 22}, connect.CodeInvalidArgument)
	requirePublish("source with host bits", "web", &ovgatev1.Publication{AllowedSources: []string{"10.0.0.1/8"}}, connect.CodeInvalidArgument)
	requirePublish("empty DNS label", "a..b", nil, connect.CodeInvalidArgument)
	requirePublish("first", "web", nil, success)
	requirePublish("repetition", "web", nil, success)
	requirePublish("same DNS name", "WEB", nil, connect.CodeAlreadyExists)
	requirePublish("port in use", "db", &ovgatev1.Publication{PublicPort: 100}, connect.CodeAlreadyExists)

	requireCode(t, "delete service", transaction.DeleteService("red", "web"), success)
	var janitor PortJanitor
	start := time.Now()
	for _, age := range []time.Duration{0, time.Hour - time.Second, time.Hour} {
		requirePublish("port in quarantine", "db", nil, connect.CodeResourceExhausted)
		for _, mutation := range janitor.FindExpired(transaction.State, time.Hour, start.Add(age)) {
			requireCode(t, "end quarantine", transaction.Apply(mutation), success)
		}
	}
	requirePublish("after the quarantine", "db", nil, success)
	policy.LastPort = 200
	requirePublish("another port", "db", &ovgatev1.Publication{PublicPort: 101}, success)
	requirePublish("beyond the tenant's limit", "WEB", nil, connect.CodeResourceExhausted)
}

func TestGatewayThatMissedTheEndOfAQuarantineDoesNotRepeatIt(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	_, err := transaction.CreateService("red", &ovgatev1.Service{Name: "new", Overlay: "net", Port: 80})
	requireCode(t, "create service", err, success)
	now := time.Now()
	use := &ovgatev1.ReleasedPort{Port: 100, Tenant: "red", Service: "old", LastUseUnixMs: now.Add(-time.Minute).UnixMilli()}
	transaction.setReleasedPort(use)
	var janitor PortJanitor
	for _, age := range []time.Duration{time.Minute, 0} {
		for _, mutation := range janitor.FindExpired(transaction.State, time.Minute, now.Add(-age)) {
			requireCode(t, "end quarantine", transaction.Apply(mutation), success)
		}
	}
	if transaction.HasLostPortUse(use) {
		t.Error("the use counts as lost after its quarantine")
	}
	laterUse := &ovgatev1.ReleasedPort{Port: 100, Tenant: "red", Service: "other", LastUseUnixMs: use.LastUseUnixMs + 1}
	if !transaction.HasLostPortUse(laterUse) {
		t.Error("a later use does not count as lost")
	}
	raisedPolicy := PublicationPolicy{Zone: "example.com", FirstPort: 100, LastPort: 100, TenantPortLimit: 2, Quarantine: time.Hour}
	_, err = transaction.PublishService("red", "new", nil, raisedPolicy)
	requireCode(t, "publish", err, success)
	if transaction.HasLostPortUse(use) || !transaction.HasLostPortUse(laterUse) {
		t.Error("beside the new service, expected only the later use to count as lost")
	}
}

func TestExpiredUseUnpublishesNoServiceOfAnOlderVersion(t *testing.T) {
	for age, expectsPublication := range map[time.Duration]bool{time.Minute: false, 2 * time.Hour: true} {
		transaction := newTenantTransaction(t, "10.0.0.0/24")
		_, err := transaction.setPublication(&ovgatev1.Service{Name: "new", Tenant: "red", Overlay: "net"}, &ovgatev1.Publication{PublicPort: 100})
		requireCode(t, "publish", err, success)
		use := &ovgatev1.ReleasedPort{Port: 100, Tenant: "red", Service: "old", LastUseUnixMs: time.Now().Add(-age).UnixMilli()}
		requireCode(t, "report", transaction.Apply(NewPortQuarantine(use, time.Hour)), success)
		if isPublished := transaction.publications.byPort[100] != nil; isPublished != expectsPublication || transaction.HasLostPortUse(use) {
			t.Errorf("after a use of age %v, published is %t and lost is %t, expected %t and false", age, isPublished, transaction.HasLostPortUse(use), expectsPublication)
		}
	}
}

func TestExpiredUsesOfTwoGatewaysUnpublishNoServiceOfAnOlderVersion(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	_, err := transaction.setPublication(&ovgatev1.Service{Name: "new", Tenant: "red", Overlay: "net"}, &ovgatev1.Publication{PublicPort: 100})
	requireCode(t, "publish", err, success)
	for _, age := range []time.Duration{3 * time.Hour, 2 * time.Hour, time.Minute} {
		use := &ovgatev1.ReleasedPort{Port: 100, Tenant: "red", Service: "old", LastUseUnixMs: time.Now().Add(-age).UnixMilli()}
		requireCode(t, "report", transaction.Apply(NewPortQuarantine(use, time.Hour)), success)
		if isPublished, expected := transaction.publications.byPort[100] != nil, age > time.Hour; isPublished != expected {
			t.Errorf("after a use of age %v, published is %t, expected %t", age, isPublished, expected)
		}
	}
}

func TestEphemeralPortsAreAssignedLast(t *testing.T) {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	policy := PublicationPolicy{Zone: "example.com", FirstPort: firstEphemeralPort - 2, LastPort: 65535, TenantPortLimit: 3}
	for index, name := range []string{"first", "second", "third"} {
		_, err := transaction.CreateService("red", &ovgatev1.Service{Name: name, Overlay: "net", Port: 80})
		requireCode(t, "create service", err, success)
		service, err := transaction.PublishService("red", name, nil, policy)
		requireCode(t, "publish", err, success)
		if port := service.Publication.PublicPort; (port >= firstEphemeralPort) != (index == 2) {
			t.Errorf("service %s has port %d, expected only the third to have an ephemeral one", name, port)
		}
	}
}
