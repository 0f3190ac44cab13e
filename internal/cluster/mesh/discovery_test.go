package mesh

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestExpiredVerdictIsNotRecentAtARestartedNode(t *testing.T) {
	for _, test := range []struct {
		verdictAge, quarantine time.Duration
		expectedCount          int
	}{{0, time.Minute, 1}, {time.Hour, time.Minute, 1}, {VerdictRetention, time.Minute, 0}, {VerdictRetention, 2 * VerdictRetention, 1}} {
		_, gateway, host := startPair(t)
		if err := gateway.IssueVerdict(gateway.registration, true); err != nil {
			t.Fatal(err)
		}
		verdict, err := host.credentials.VerifyVerdict(gateway.GetVerdict(gateway.identity.Incarnation))
		if err != nil {
			t.Fatal(err)
		}
		verdict.IssuedUnix -= int64(test.verdictAge.Seconds())
		signed, _ := gateway.credentials.Sign(verdict)
		if err := host.AddVerdict(signed); err != nil {
			t.Fatal(err)
		}
		if count := len(host.ListRecentVerdicts(test.quarantine)); count != test.expectedCount {
			t.Errorf("a verdict of age %v with a quarantine of %v: %d are recent, expected %d", test.verdictAge, test.quarantine, count, test.expectedCount)
		}
	}
}

func TestVerdictAgeUsesTheIssuersClockOnlyBeforeTheStart(t *testing.T) {
	for _, test := range []struct{ issuerAge, uptime, expected time.Duration }{{0, 0, 0}, {time.Hour, 0, time.Hour}, {time.Hour, 2 * time.Hour, 0}} {
		mesh := &Mesh{startTime: time.Now().Add(-test.uptime)}
		mesh.verdicts = map[model.IncarnationID]*storedVerdict{1: {issuedUnix: time.Now().Add(-test.issuerAge).Unix(), learnedAt: mesh.getTime()}}
		if age := mesh.GetVerdictAge(1); age.Truncate(time.Minute) != test.expected {
			t.Errorf("%+v: the age is %s", test, age)
		}
	}
}

func TestVerdictAgeIgnoresTheIssuersClockForAGatewayThatWasHeard(t *testing.T) {
	network, gateway, host := startPair(t)
	gateway.sendProbe(host)
	network.deliverAll()
	verdict := &ovgatev1.Verdict{Incarnation: gateway.registration.Incarnation, Gateway: gateway.registration.Name, IssuedUnix: time.Now().Add(-time.Hour).Unix()}
	host.applyVerdict(verdict, &ovgatev1.Signed{}, 0)
	if age := host.GetVerdictAge(gateway.identity.Incarnation); age >= time.Hour {
		t.Errorf("the age is %s, expected the time since the verdict's arrival", age)
	}
}
