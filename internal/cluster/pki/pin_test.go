package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestPinFollowsOnlyRotationsThatControlNodesSigned(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var authorities [3]*Authority
	for index := range authorities {
		var err error
		authorities[index], err = NewAuthority()
		requireSuccess(err)
	}
	signRotation := func(role ovgatev1.Role, issuerIndex, otherIndex int) *ovgatev1.Signed {
		files, err := authorities[issuerIndex].Issue(role, "node")
		requireSuccess(err)
		credentials, err := NewCredentials(files)
		requireSuccess(err)
		signed, err := credentials.Sign(&ovgatev1.Authorities{CaPem: slices.Concat(files.CA, authorities[otherIndex].CertificatePEM())})
		requireSuccess(err)
		return signed
	}
	verifyLast := func(rotations ...*ovgatev1.Signed) error {
		return VerifyAuthorities(authorities[2].CertificatePEM(), authorities[0].Pin(), rotations)
	}
	second := signRotation(ovgatev1.Role_ROLE_CONTROL, 1, 2)
	requireSuccess(verifyLast(second, signRotation(ovgatev1.Role_ROLE_CONTROL, 0, 1)))
	for description, first := range map[string]*ovgatev1.Signed{
		"missing": nil, "signed by a host": signRotation(ovgatev1.Role_ROLE_HOST, 0, 1), "signed by the successor": signRotation(ovgatev1.Role_ROLE_CONTROL, 1, 0),
	} {
		if verifyLast(first, second) == nil {
			t.Errorf("the last CA is accepted although the first rotation is %s", description)
		}
	}
}

func TestPinFollowsManyRotationsWhoseSignersHaveExpired(t *testing.T) {
	first, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	current := first
	var rotations []*ovgatev1.Signed
	for range 100 {
		next, nextErr := NewAuthority()
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "control-0", OrganizationalUnit: []string{"control"}}}
		certificate, key, issueErr := createCertificate(template, -time.Hour, &current.keyPair)
		keyPair, err := tls.X509KeyPair(certificate, key)
		if err = errors.Join(nextErr, issueErr, err); err != nil {
			t.Fatal(err)
		}
		signer := &Credentials{}
		signer.current.Store(&keyMaterial{keyPair: keyPair, key: keyPair.PrivateKey.(ed25519.PrivateKey)})
		signed, err := signer.Sign(&ovgatev1.Authorities{CaPem: slices.Concat(current.CertificatePEM(), next.CertificatePEM())})
		if err != nil {
			t.Fatal(err)
		}
		current, rotations = next, append(rotations, signed)
	}
	if err := VerifyAuthorities(current.CertificatePEM(), first.Pin(), rotations); err != nil {
		t.Fatal(err)
	}
	rotations[50].Signature[0]++
	if VerifyAuthorities(current.CertificatePEM(), first.Pin(), rotations) == nil {
		t.Error("the last CA is accepted although a signature is invalid")
	}
}
