package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	pinSize = 16
	// maxRotationCount bounds the work that an unauthenticated server can cause.
	maxRotationCount = 64
)

// computePin returns the short digest by which a token names a CA.
func computePin(authority *x509.Certificate) string {
	digest := sha256.Sum256(authority.Raw)
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(digest[:pinSize])
}

// parseCertificates skips every PEM block that is not a certificate.
func parseCertificates(caPEM []byte) (certificates []*x509.Certificate) {
	for block, rest := pem.Decode(caPEM); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// Pin returns the digest of the authority's certificate.
func (authority *Authority) Pin() string { return computePin(authority.keyPair.Leaf) }

// GetIssuerPin returns the digest of the CA that issued the node's certificate.
func (credentials *Credentials) GetIssuerPin() string {
	return computePin(credentials.current.Load().issuer)
}

// GetAuthorityAge returns a lower bound on the age of the CA that issued the node's certificate.
func (credentials *Credentials) GetAuthorityAge() time.Duration {
	return time.Since(GetIssueTime(credentials.current.Load().issuer)) - time.Second
}

// VerifyAuthorities checks that every CA in caPEM is the one with pin or follows from it. Each of
// rotations is a signed Authorities, and adds its CAs if a control node of an accepted CA signed it.
func VerifyAuthorities(caPEM []byte, pin string, rotations []*ovgatev1.Signed) error {
	if len(rotations) > maxRotationCount {
		return fmt.Errorf("the answer has %d replacements of the CA, expected at most %d", len(rotations), maxRotationCount)
	}
	isAccepted := map[string]bool{pin: true}
	for previousCount := 0; previousCount != len(isAccepted); {
		previousCount = len(isAccepted)
		for _, signed := range rotations {
			for _, authority := range listEndorsedAuthorities(signed, isAccepted) {
				isAccepted[computePin(authority)] = true
			}
		}
	}
	authorities := parseCertificates(caPEM)
	if len(authorities) == 0 {
		return errNoAuthority
	}
	for _, authority := range authorities {
		if !isAccepted[computePin(authority)] {
			return fmt.Errorf("CA %.80q is neither the one that the token names nor a successor of it", authority.Subject.CommonName)
		}
	}
	return nil
}

// IsSameCluster reports whether caPEM has a CA of previousPEM, or follows from one by rotations.
func IsSameCluster(caPEM, previousPEM []byte, rotations []*ovgatev1.Signed) bool {
	return slices.ContainsFunc(parseCertificates(previousPEM), func(previous *x509.Certificate) bool {
		return slices.ContainsFunc(parseCertificates(caPEM), previous.Equal) || VerifyAuthorities(caPEM, computePin(previous), rotations) == nil
	})
}

var errNoAuthority = errors.New("parse CA: no PEM certificate found")

func listEndorsedAuthorities(signed *ovgatev1.Signed, isAccepted map[string]bool) []*x509.Certificate {
	document := &ovgatev1.Authorities{}
	if proto.Unmarshal(signed.GetPayload(), document) != nil {
		return nil
	}
	listed := parseCertificates(document.CaPem)
	var accepted []*x509.Certificate
	for _, authority := range listed {
		if isAccepted[computePin(authority)] {
			accepted = append(accepted, authority)
		}
	}
	if _, err := newVerifier(accepted).Verify(signed, document, ovgatev1.Role_ROLE_CONTROL); err != nil {
		return nil
	}
	return listed
}
