package pki

import (
	"fmt"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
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
	signed, err := removeKeySignature(wire.EncodeGrants(grant)[0])
	if err != nil {
		return fmt.Errorf("verify grant of VM %s to host %q: %w", grant.VM, grant.To, err)
	}
	signer, err := verifier.Verify(signed, &ovgatev1.Grant{}, role)
	if err == nil && !grant.IsPlacement() && signer.Name != grant.From {
		return fmt.Errorf("verify grant of VM %s from host %q: host %q signed it", grant.VM, grant.From, signer.Name)
	}
	return err
}
