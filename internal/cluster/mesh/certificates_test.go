package mesh

import (
	"errors"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestRevocationRemovesPeerOfARetiredAuthority(t *testing.T) {
	_, gateway, _ := startPair(t)
	directory := t.TempDir()
	files, err := newTestNetwork(t).authority.Issue(ovgatev1.Role_ROLE_GATEWAY, "g")
	if err := errors.Join(err, files.Save(directory), gateway.credentials.Reload(directory)); err != nil {
		t.Fatal(err)
	}
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		gateway.Revoke(&ovgatev1.Revocation{Name: "h", IssuedBeforeUnix: time.Now().Add(offset).Unix()})
		if isRemoved := gateway.GetHost("h") == nil; isRemoved != (offset > 0) {
			t.Errorf("a revocation %s after the certificate's issue removed the host: %t", offset, isRemoved)
		}
	}
}
