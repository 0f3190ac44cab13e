package pki

import (
	"crypto/ed25519"
	"fmt"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// Sign returns document with the node's signature and certificate.
func (credentials *Credentials) Sign(document proto.Message) (*ovgatev1.Signed, error) {
	payload, err := proto.Marshal(document)
	if err != nil {
		return nil, fmt.Errorf("sign %s: %w", proto.MessageName(document), err)
	}
	material := credentials.current.Load()
	return &ovgatev1.Signed{
		Payload:     payload,
		Signature:   ed25519.Sign(material.key, prefixTypeName(document, payload)),
		Certificate: material.keyPair.Certificate[0],
	}, nil
}

// SignAgain returns the content of signed with the node's current signature, and decodes it into
// document. The caller must have verified signed earlier.
func (credentials *Credentials) SignAgain(signed *ovgatev1.Signed, document proto.Message) (*ovgatev1.Signed, error) {
	if err := proto.Unmarshal(signed.Payload, document); err != nil {
		return nil, fmt.Errorf("sign %s again: %w", proto.MessageName(document), err)
	}
	return credentials.Sign(document)
}

// Verify checks that a trusted node with one of the given roles signed a document of the same
// type as document, and decodes it into document.
func (verifier *Verifier) Verify(signed *ovgatev1.Signed, document proto.Message, roles ...ovgatev1.Role) (Identity, error) {
	name := proto.MessageName(document)
	found, err := verifier.verifyRole(signed.GetCertificate(), roles)
	if err != nil {
		return Identity{}, fmt.Errorf("verify %s: %w", name, err)
	}
	if !ed25519.Verify(found.key, prefixTypeName(document, signed.Payload), signed.Signature) {
		return Identity{}, fmt.Errorf("verify %s: invalid signature of %q", name, found.Name)
	}
	if err := proto.Unmarshal(signed.Payload, document); err != nil {
		return Identity{}, fmt.Errorf("verify %s: %w", name, err)
	}
	return found.Identity, nil
}

// VerifyVerdict returns the verdict in signed, if a gateway or control node issued it.
func (verifier *Verifier) VerifyVerdict(signed *ovgatev1.Signed) (*ovgatev1.Verdict, error) {
	verdict := &ovgatev1.Verdict{}
	_, err := verifier.Verify(signed, verdict, ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_CONTROL)
	return verdict, err
}

// VerifyRegistration returns the registration in signed, if its issuer may make it: a control
// node for a gateway, and the node itself otherwise.
func (verifier *Verifier) VerifyRegistration(signed *ovgatev1.Signed) (*ovgatev1.Registration, error) {
	registration := &ovgatev1.Registration{}
	issuer, err := verifier.Verify(signed, registration, ovgatev1.Role_ROLE_CONTROL, ovgatev1.Role_ROLE_HOST)
	if err != nil {
		return nil, err
	}
	grantsGateway := registration.Role == ovgatev1.Role_ROLE_GATEWAY && issuer.Role == ovgatev1.Role_ROLE_CONTROL
	if !grantsGateway && issuer != (Identity{Role: registration.Role, Name: registration.Name}) {
		return nil, fmt.Errorf("verify registration of %s %q: issued by %s %q", registration.Role, registration.Name, issuer.Role, issuer.Name)
	}
	return registration, nil
}

// prefixTypeName keeps a signature from being valid for a document of another type.
func prefixTypeName(document proto.Message, payload []byte) []byte {
	return append([]byte(proto.MessageName(document)+"\x00"), payload...)
}
