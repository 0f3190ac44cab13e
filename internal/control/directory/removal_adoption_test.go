package directory

import (
	"errors"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func TestRevocationEndsAGatewayThatAnEarlierReleaseHasRegistered(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	files, issueErr := authority.Issue(ovgatev1.Role_ROLE_GATEWAY, "gateway-0")
	credentials, err := pki.NewCredentials(files)
	if err = errors.Join(issueErr, err); err != nil {
		t.Fatal(err)
	}
	transaction := NewState().Begin()
	transaction.setGateway(&ovgatev1.StoredGateway{
		Registration: &ovgatev1.Registration{Name: "gateway-0", Incarnation: 1, IngressAddress: "198.19.240.1"}, Generation: 1, Certificate: credentials.GetKeyPair().Leaf.Raw,
	})
	err = NewRemovalAdoption(&ovgatev1.Revocation{Name: "gateway-0", IssuedBeforeUnix: time.Now().Unix() + 1}, credentials.Sign)(transaction)
	if err != nil || transaction.Gateways[1].Verdict == nil {
		t.Errorf("the revocation returned %v and left the verdict %v, expected one", err, transaction.Gateways[1].Verdict)
	}
}

func TestOldDiskDoesNotDrainAGatewayThatWasEnrolledAgain(t *testing.T) {
	const name = "gateway-0"
	removedAt := time.Now().Truncate(time.Second)
	for _, isAdoptedFirst := range []bool{true, false} {
		for offset, expected := range map[time.Duration]bool{-time.Minute: false, time.Minute: true} {
			transaction := NewState().Begin()
			drain := &ovgatev1.Drain{Gateway: name, Draining: true, DecidedUnixUs: removedAt.Add(offset).UnixMicro(), Revision: 1}
			transaction.setRecord(drainKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Drain{Drain: drain}})
			adoptGateway := func() {
				transaction.setGateway(&ovgatev1.StoredGateway{
					Registration: &ovgatev1.Registration{Name: name, Incarnation: 1, IngressAddress: "198.19.240.1", CertificateIssuedUnix: removedAt.Unix() + 1}, Generation: 1,
				})
			}
			if isAdoptedFirst {
				adoptGateway()
			}
			requireCode(t, "adopt the removal", NewRemovalAdoption(&ovgatev1.Revocation{Name: name, IssuedBeforeUnix: removedAt.Unix()}, nil)(transaction), success)
			adoptGateway()
			requireCode(t, "reconcile", transaction.ReconcileDrain(name, &ovgatev1.ReportGatewayRequest{Drain: drain, DrainRevision: 1}), success)
			if stored := transaction.Drains[name]; stored.Draining != expected || feed.IsOlderDrain(stored, drain) {
				t.Errorf("a drain %s after the removal becomes %v if the gateway is adopted first (%t), expected draining: %t", offset, stored, isAdoptedFirst, expected)
			}
		}
	}
}
