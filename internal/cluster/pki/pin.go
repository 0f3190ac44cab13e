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
	maxRotationCount = 4096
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
	successors := map[string][]*x509.Certificate{}
	for _, signed := range rotations {
		if issuer, endorsed := verifyRotation(signed); issuer != nil {
			successors[computePin(issuer)] = append(successors[computePin(issuer)], endorsed...)
		}
	}
	isAccepted := map[string]bool{pin: true}
	for pending := []string{pin}; len(pending) > 0; pending = pending[1:] {
		for _, authority := range successors[pending[0]] {
			if next := computePin(authority); !isAccepted[next] {
				isAccepted[next], pending = true, append(pending, next)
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
		return slices.ContainsFunc(parseCertificates(caPEM), previous.Equal)
	}) || IsSuccessor(caPEM, previousPEM, rotations)
}

// IsSuccessor reports whether every CA of caPEM follows by rotations from one of previousPEM.
func IsSuccessor(caPEM, previousPEM []byte, rotations []*ovgatev1.Signed) bool {
	return slices.ContainsFunc(parseCertificates(previousPEM), func(previous *x509.Certificate) bool {
		return VerifyAuthorities(caPEM, computePin(previous), rotations) == nil
	})
}

// IsFromReplacedAuthority reports whether one of rotations lists the issuer of certificate before that of the node.
func (credentials *Credentials) IsFromReplacedAuthority(certificate *x509.Certificate, rotations []*ovgatev1.Signed) bool {
	return slices.ContainsFunc(rotations, func(signed *ovgatev1.Signed) bool {
		_, listed := verifyRotation(signed)
		return findIssuer(listed[:max(slices.IndexFunc(listed, credentials.current.Load().issuer.Equal), 0)], certificate) != nil
	})
}

// DescribeRotation returns the pin of the CA that has certified the signer, and the start of the validity of the CA that signed adds.
// Both are zero for an invalid document.
func DescribeRotation(signed *ovgatev1.Signed) (issuerPin string, addedAt time.Time) {
	issuer, endorsed := verifyRotation(signed)
	if issuer == nil {
		return "", time.Time{}
	}
	return computePin(issuer), endorsed[len(endorsed)-1].NotBefore
}

// findIssuer returns nil if none of authorities has signed certificate.
func findIssuer(authorities []*x509.Certificate, certificate *x509.Certificate) *x509.Certificate {
	for _, authority := range authorities {
		if certificate.CheckSignatureFrom(authority) == nil {
			return authority
		}
	}
	return nil
}

var errNoAuthority = errors.New("parse CA: no PEM certificate found")

// verifyRotation returns the CAs that signed lists, and the one of them that has certified its signer as a control node.
// The signer's certificate need not be valid any more, since tokens outlast it.
func verifyRotation(signed *ovgatev1.Signed) (issuer *x509.Certificate, endorsed []*x509.Certificate) {
	document := &ovgatev1.Authorities{}
	certificate, err := x509.ParseCertificate(signed.GetCertificate())
	if err != nil || proto.Unmarshal(signed.GetPayload(), document) != nil || GetIdentity(certificate).Role != ovgatev1.Role_ROLE_CONTROL {
		return nil, nil
	}
	endorsed = parseCertificates(document.CaPem)
	if issuer = findIssuer(endorsed, certificate); issuer == nil || certificate.CheckSignature(x509.PureEd25519, prefixTypeName(document, signed.Payload), signed.Signature) != nil {
		return nil, nil
	}
	return issuer, endorsed
}
