package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// maxCachedSigners bounds the cache of verified certificates. A full cache is emptied.
const maxCachedSigners = 16384

// Identity is the subject of a node certificate.
type Identity struct {
	Role ovgatev1.Role
	Name string
}

// GetIdentity returns the subject of a certificate, without verifying it.
func GetIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName}
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		identity.Role = wire.ParseRole(units[0])
	}
	return identity
}

// Verifier checks certificates and signed documents against the trusted authorities.
// It is safe for concurrent use.
type Verifier struct {
	trust atomic.Pointer[trustStore]
	// IsCacheDisabled makes every check verify the certificate's signature. Set it before the first.
	IsCacheDisabled bool

	revocations *revocationList
}

type trustStore struct {
	roots *x509.CertPool

	mutex   sync.RWMutex
	signers map[string]signer // by DER certificate
}

type signer struct {
	Identity
	key       ed25519.PublicKey
	issuedAt  time.Time
	expiresAt time.Time
}

// NewVerifier trusts every certificate in caPEM.
func NewVerifier(caPEM []byte) (*Verifier, error) {
	authorities := parseCertificates(caPEM)
	if len(authorities) == 0 {
		return nil, errNoAuthority
	}
	return newVerifier(authorities), nil
}

func newVerifier(authorities []*x509.Certificate) *Verifier {
	roots := x509.NewCertPool()
	for _, authority := range authorities {
		roots.AddCert(authority)
	}
	verifier := &Verifier{revocations: &revocationList{changed: wait.NewSignal(), issuedBefore: map[string]int64{}}}
	verifier.trust.Store(&trustStore{roots: roots, signers: map[string]signer{}})
	return verifier
}

// WithAuthorities returns a Verifier that trusts the certificates in caPEM, and shares the revocations of this one.
func (verifier *Verifier) WithAuthorities(caPEM []byte) (*Verifier, error) {
	derived, err := NewVerifier(caPEM)
	if err == nil {
		derived.revocations = verifier.revocations
	}
	return derived, err
}

// NewClientTLS returns the configuration for connections to nodes with the given role.
// The caller may prefix ServerName with an admission hint.
func (verifier *Verifier) NewClientTLS(role ovgatev1.Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: GetServerName(role),
		// VerifyConnection replaces the default check, so that it follows a reload of the authorities.
		InsecureSkipVerify: true,
		VerifyConnection:   verifier.newPeerCheck([]ovgatev1.Role{role}),
	}
}

func (verifier *Verifier) newPeerCheck(roles []ovgatev1.Role) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("verify certificate: the peer sent none")
		}
		_, err := verifier.verifyRole(state.PeerCertificates[0].Raw, roles)
		return err
	}
}

func (verifier *Verifier) verifyRole(der []byte, roles []ovgatev1.Role) (signer, error) {
	found, err := verifier.verifyCertificate(der)
	if err == nil && !slices.Contains(roles, found.Role) {
		err = fmt.Errorf("verify certificate of %q: role is %s, expected one of %v", found.Name, found.Role, roles)
	}
	return found, err
}

// CheckCertificate returns the issue time of a DER certificate, or the reason why it is not valid now.
func (verifier *Verifier) CheckCertificate(der []byte) (issuedAt time.Time, err error) {
	found, err := verifier.verifyCertificate(der)
	return found.issuedAt, err
}

func (verifier *Verifier) verifyCertificate(der []byte) (signer, error) {
	found, err := verifier.verifyIssuer(der)
	if err != nil {
		return signer{}, err
	}
	if err := verifier.revocations.checkIssueTime(found.Name, found.issuedAt); err != nil {
		return signer{}, err
	}
	return found, nil
}

func (verifier *Verifier) verifyIssuer(der []byte) (signer, error) {
	trust := verifier.trust.Load()
	trust.mutex.RLock()
	found, ok := trust.signers[string(der)]
	trust.mutex.RUnlock()
	if ok && time.Now().Before(found.expiresAt) {
		return found, nil
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return signer{}, fmt.Errorf("verify certificate: %w", err)
	}
	found = signer{Identity: GetIdentity(certificate), issuedAt: GetIssueTime(certificate), expiresAt: certificate.NotAfter}
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: trust.roots}); err != nil {
		return signer{}, fmt.Errorf("verify certificate of %q: %w", found.Name, err)
	}
	if found.key, ok = certificate.PublicKey.(ed25519.PublicKey); !ok {
		return signer{}, fmt.Errorf("verify certificate of %q: key is %s, expected Ed25519", found.Name, certificate.PublicKeyAlgorithm)
	}
	if verifier.IsCacheDisabled {
		return found, nil
	}
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	if len(trust.signers) >= maxCachedSigners {
		clear(trust.signers)
	}
	trust.signers[string(der)] = found
	return found, nil
}
