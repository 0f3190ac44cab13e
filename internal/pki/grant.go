package pki

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/wire"
)

// SignGrant returns grant with the node's proof.
func (credentials *Credentials) SignGrant(grant model.Grant) (model.Grant, error) {
	signed, err := credentials.Sign(wire.NewGrantDocument(grant))
	if err != nil {
		return model.Grant{}, err
	}
	return wire.DecodeGrant(signed)
}

// VerifyGrant checks that a decoded grant has the signature of its From, or of a control node if it is a placement.
func (verifier *Verifier) VerifyGrant(grant model.Grant) error {
	role := ovgatev1.Role_ROLE_HOST
	if grant.IsPlacement() {
		role = ovgatev1.Role_ROLE_CONTROL
	}
	signer, err := verifier.Verify(wire.EncodeGrants(grant)[0], &ovgatev1.Grant{}, role)
	if err == nil && !grant.IsPlacement() && signer.Name != grant.From {
		return fmt.Errorf("verify grant of VM %s from host %q: host %q signed it", grant.VM, grant.From, signer.Name)
	}
	return err
}
