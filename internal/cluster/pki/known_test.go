package pki

import (
	"errors"
	"testing"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// A domain's XML has both results of SignKeyGrant.
func TestKnownBugAnyReaderOfAnOfferGetsAValidGrant(t *testing.T) {
	host, _, gateway := newGrantSigners(t)
	offer, keySeed, err := host.SignKeyGrant(model.Grant{VM: model.NewVMID(), Epoch: 1001, From: "a"})
	if err != nil {
		t.Fatal(err)
	}
	for _, reader := range []string{"destination", "unrelated-host"} {
		signed, completionErr := CompleteGrant(offer, keySeed, reader)
		grant, decodingErr := wire.DecodeGrant(signed)
		if err := errors.Join(completionErr, decodingErr, gateway.VerifyGrant(grant)); err != nil || grant.To != reader {
			t.Errorf("the grant of %s is to %q with error %v, expected a valid one; if the bug is fixed, update the known issues", reader, grant.To, err)
		}
	}
}
