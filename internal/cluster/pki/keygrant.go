package pki

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// SignKeyGrant signs grant, which has no To, for whichever host the holder of keySeed names with CompleteGrant.
func (credentials *Credentials) SignKeyGrant(grant model.Grant) (signed *ovgatev1.Signed, keySeed []byte, err error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	signed, err = credentials.SignGrantToKey(grant, publicKey)
	return signed, privateKey.Seed(), err
}

// SignGrantToKey is SignKeyGrant for an existing key.
func (credentials *Credentials) SignGrantToKey(grant model.Grant, key ed25519.PublicKey) (*ovgatev1.Signed, error) {
	document := wire.NewGrantDocument(grant)
	document.Key = key
	return credentials.Sign(document)
}

// GetGrantKey returns the key to which signed grants its VM, or nil.
func GetGrantKey(signed *ovgatev1.Signed) ed25519.PublicKey {
	document := &ovgatev1.Grant{}
	if proto.Unmarshal(signed.GetPayload(), document) != nil {
		return nil
	}
	return document.Key
}

// CompleteGrant turns the results of SignKeyGrant into a grant to the host destination.
func CompleteGrant(signed *ovgatev1.Signed, keySeed []byte, destination string) (*ovgatev1.Signed, error) {
	if len(keySeed) != ed25519.SeedSize {
		return nil, fmt.Errorf("complete grant: the key has %d bytes, expected %d", len(keySeed), ed25519.SeedSize)
	}
	keySignature := ed25519.Sign(ed25519.NewKeyFromSeed(keySeed), slices.Concat(signed.GetPayload(), []byte(destination)))
	suffix, err := proto.Marshal(&ovgatev1.Grant{To: destination, KeySignature: keySignature})
	if err != nil {
		return nil, fmt.Errorf("complete grant: %w", err)
	}
	// The concatenation of two protobuf encodings has the fields of both.
	return &ovgatev1.Signed{Payload: slices.Concat(signed.GetPayload(), suffix), Signature: signed.GetSignature(), Certificate: signed.GetCertificate()}, nil
}

// removeKeySignature verifies and removes what CompleteGrant has appended. It returns any other grant as it is.
func removeKeySignature(signed *ovgatev1.Signed) (*ovgatev1.Signed, error) {
	document := &ovgatev1.Grant{}
	if err := proto.Unmarshal(signed.Payload, document); err != nil || document.Key == nil {
		return signed, err
	}
	suffix, err := proto.Marshal(&ovgatev1.Grant{To: document.To, KeySignature: document.KeySignature})
	if err != nil {
		return nil, err
	}
	// Any other appended field remains in payload, and invalidates the host's signature.
	payload, hasSuffix := bytes.CutSuffix(signed.Payload, suffix)
	if !hasSuffix || len(document.Key) != ed25519.PublicKeySize || !ed25519.Verify(document.Key, slices.Concat(payload, []byte(document.To)), document.KeySignature) {
		return nil, errors.New("the grant's key has not signed the destination")
	}
	return &ovgatev1.Signed{Payload: payload, Signature: signed.Signature, Certificate: signed.Certificate}, nil
}
