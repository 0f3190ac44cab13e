package pki

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

func TestKeyHolderChoosesOnlyTheDestination(t *testing.T) {
	host, _, gateway := newGrantSigners(t)
	signed, keySeed, err := host.SignKeyGrant(model.Grant{VM: model.NewVMID(), Epoch: 1001, From: "a"})
	if err != nil {
		t.Fatal(err)
	}
	destination := strings.Repeat("b", 63)
	completePayload := func(payload, keySeed []byte) []byte {
		completed, err := CompleteGrant(&ovgatev1.Signed{Payload: payload}, keySeed, destination)
		if err != nil {
			t.Fatal(err)
		}
		return completed.Payload
	}
	appendFields := func(payload []byte, fields *ovgatev1.Grant) []byte {
		suffix, err := proto.Marshal(fields)
		if err != nil {
			t.Fatal(err)
		}
		return slices.Concat(payload, suffix)
	}
	valid := completePayload(signed.Payload, keySeed)
	for name, payload := range map[string][]byte{
		"valid":                valid,
		"incomplete":           signed.Payload,
		"no key signature":     appendFields(signed.Payload, &ovgatev1.Grant{To: destination}),
		"another key":          completePayload(signed.Payload, make([]byte, len(keySeed))),
		"another destination":  bytes.Replace(valid, []byte(destination), bytes.Repeat([]byte("c"), 63), 1),
		"appended epoch":       appendFields(valid, &ovgatev1.Grant{Epoch: 5000}),
		"epoch signed by key":  completePayload(appendFields(signed.Payload, &ovgatev1.Grant{Epoch: 5000}), keySeed),
		"appended destination": appendFields(valid, &ovgatev1.Grant{To: "c"}),
	} {
		grant, err := wire.DecodeGrant(&ovgatev1.Signed{Payload: payload, Signature: signed.Signature, Certificate: signed.Certificate})
		if err != nil {
			t.Fatal(err)
		}
		err = gateway.VerifyGrant(grant)
		if isAccepted := err == nil; isAccepted != (name == "valid") {
			t.Errorf("%s: verification returned %v", name, err)
		}
		if err == nil && (grant.To != destination || grant.Epoch != 1001) {
			t.Errorf("%s: the grant is to %q at epoch %d, expected %q and 1001", name, grant.To, grant.Epoch, destination)
		}
	}
}
