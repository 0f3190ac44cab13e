package directory

import (
	"errors"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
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
