// Package pki holds the cluster's certificate authority, the node credentials and signed documents.
//
// All keys are Ed25519. A certificate names a role and a node, never an address, so nodes can move.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// File names inside an authority's or a node's credentials directory.
const (
	CAFile          = "ca.pem"
	CAKeyFile       = "ca-key.pem"
	CertificateFile = "node.pem"
	KeyFile         = "node-key.pem"
)

const (
	authorityLifetime   = 20 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour
	// backdating lets a peer whose clock is behind accept a new certificate.
	backdating = 48 * time.Hour
)

// GetServerName returns the TLS server name of every node with the given role. Certificates
// also cover one label below it, which carries the admission hint.
func GetServerName(role ovgatev1.Role) string { return wire.FormatRole(role) + ".ovgate" }

// GetMutualServerName returns the TLS server name with which one node connects to another. Its
// hint is the client's role, so that the server can order its handshakes.
func GetMutualServerName(clientRole, serverRole ovgatev1.Role) string {
	return wire.FormatRole(clientRole) + "." + GetServerName(serverRole)
}

// Authority is the cluster's certificate authority.
type Authority struct {
	keyPair tls.Certificate
	files   Files
}

// Files is the PEM content of a credentials directory.
type Files struct {
	CA, Certificate, Key []byte
}

// NewAuthority creates a certificate authority with a new key.
func NewAuthority() (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "ovgate cluster CA " + rand.Text()[:8]},
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	certificate, key, err := createCertificate(template, authorityLifetime, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(certificate, key)
}

// LoadAuthority reads the files that Authority.Save wrote. During a rotation, CAFile holds further
// trusted certificates.
func LoadAuthority(directory string) (*Authority, error) {
	certificates, err := sizelimit.ReadFile(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	key, err := sizelimit.ReadFile(filepath.Join(directory, CAKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	return parseAuthority(certificates, key)
}

// parseAuthority selects the one of certificates that belongs to key.
func parseAuthority(certificates, key []byte) (*Authority, error) {
	err := errors.New("no PEM certificate found")
	for block, rest := pem.Decode(certificates); block != nil; block, rest = pem.Decode(rest) {
		var keyPair tls.Certificate
		if keyPair, err = tls.X509KeyPair(pem.EncodeToMemory(block), key); err == nil {
			return &Authority{keyPair: keyPair, files: Files{CA: certificates, Key: key}}, nil
		}
	}
	return nil, fmt.Errorf("parse certificate authority: %w", err)
}

// CertificatePEM returns the certificates that nodes and clients must trust.
func (authority *Authority) CertificatePEM() []byte { return authority.files.CA }

// Save writes CAFile and CAKeyFile into directory.
func (authority *Authority) Save(directory string) error {
	return writeFiles(directory, namedFile{CAFile, authority.files.CA}, namedFile{CAKeyFile, authority.files.Key})
}

// Issue creates the credentials of a node, with a new key.
func (authority *Authority) Issue(role ovgatev1.Role, name string) (Files, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{wire.FormatRole(role)}},
		DNSNames:    []string{GetServerName(role), "*." + GetServerName(role)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	certificate, key, err := createCertificate(template, certificateLifetime, &authority.keyPair)
	return Files{CA: authority.files.CA, Certificate: certificate, Key: key}, err
}

// Save writes CAFile, CertificateFile and KeyFile into directory.
func (files Files) Save(directory string) error {
	return writeFiles(directory, namedFile{CAFile, files.CA}, namedFile{CertificateFile, files.Certificate}, namedFile{KeyFile, files.Key})
}

// createCertificate returns a certificate and its key in PEM form. A nil issuer means self-signed.
func createCertificate(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (certificate, key []byte, err error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, fmt.Errorf("generate key for %q: %w", template.Subject.CommonName, err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(lifetime)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("encode key for %q: %w", template.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

type namedFile struct {
	name    string
	content []byte
}

// writeFiles writes files in order, so that the last one exists only if all do.
func writeFiles(directory string, files ...namedFile) error {
	for _, file := range files {
		if err := atomicfile.WriteBytes(filepath.Join(directory, file.name), file.content, 0o600); err != nil {
			return fmt.Errorf("save credentials: %w", err)
		}
	}
	return nil
}
