package pki

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const reloadInterval = 5 * time.Second

// Credentials are a node's key, certificate and trusted authorities. They are safe for concurrent
// use, and every TLS configuration and signature made from them follows a reload.
type Credentials struct {
	Identity
	*Verifier
	current           atomic.Pointer[keyMaterial]
	signedRevocations atomic.Pointer[SignedRevocationList]
}

type keyMaterial struct {
	files   Files
	keyPair tls.Certificate
	key     ed25519.PrivateKey
	issuer  *x509.Certificate
}

// NewCredentials parses files and checks that the certificate is trusted.
func NewCredentials(files Files) (*Credentials, error) {
	verifier, err := NewVerifier(files.CA)
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.X509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, fmt.Errorf("parse %s and %s: %w", CertificateFile, KeyFile, err)
	}
	signer, err := verifier.verifyCertificate(keyPair.Certificate[0])
	if err != nil {
		return nil, fmt.Errorf("check %s against %s: %w", CertificateFile, CAFile, err)
	}
	issuer := findIssuer(parseCertificates(files.CA), keyPair.Leaf)
	if issuer == nil {
		return nil, fmt.Errorf("%s lacks the CA that issued %s", CAFile, CertificateFile)
	}
	credentials := &Credentials{Identity: signer.Identity, Verifier: verifier}
	// verifyCertificate accepts only Ed25519, and X509KeyPair has matched the key with the certificate.
	credentials.current.Store(&keyMaterial{files: files, keyPair: keyPair, issuer: issuer, key: keyPair.PrivateKey.(ed25519.PrivateKey)})
	return credentials, nil
}

// LoadCredentials reads the credentials directory of a node that must have the given role.
func LoadCredentials(directory string, role ovgatev1.Role) (*Credentials, error) {
	files, err := readFiles(directory)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	credentials, err := NewCredentials(files)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	if credentials.Role != role {
		return nil, fmt.Errorf("load credentials from %s: the certificate's role is %s, expected %s",
			directory, wire.FormatRole(credentials.Role), wire.FormatRole(role))
	}
	if err := cmp.Or(credentials.LoadRevocations(filepath.Join(directory, RevocationFile)), credentials.loadRevocationList(directory)); err != nil {
		return nil, err
	}
	if credentials.CheckRevocation(credentials.current.Load().keyPair.Leaf) != nil {
		// A removed node still starts, so that new credentials readmit it without a restart.
		delete(credentials.revocations.issuedBefore, credentials.Name)
	}
	return credentials, nil
}

// LoadIdentity returns the subject of the certificate in a credentials directory, without verifying it.
func LoadIdentity(directory string) (Identity, error) {
	path := filepath.Join(directory, CertificateFile)
	content, err := sizelimit.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	certificates := parseCertificates(content)
	if len(certificates) == 0 {
		return Identity{}, fmt.Errorf("%s has no PEM certificate", path)
	}
	return GetIdentity(certificates[0]), nil
}

func readFiles(directory string) (Files, error) {
	ca, caErr := sizelimit.ReadFile(filepath.Join(directory, CAFile))
	certificate, certificateErr := sizelimit.ReadFile(filepath.Join(directory, CertificateFile))
	key, keyErr := sizelimit.ReadFile(filepath.Join(directory, KeyFile))
	return Files{CA: ca, Certificate: certificate, Key: key}, cmp.Or(caErr, certificateErr, keyErr)
}

// Watch reloads directory whenever its files change, until ctx ends. Invalid files are logged
// and leave the current credentials in use. onReload, which may be nil, follows each change.
// Watch also saves each revocation in directory.
func (credentials *Credentials) Watch(ctx context.Context, directory string, onReload func()) {
	saveRevocations := func() error {
		return cmp.Or(credentials.saveRevocationList(directory), credentials.SaveRevocations(filepath.Join(directory, RevocationFile)))
	}
	var saveErr error
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-credentials.revocations.changed:
			if saveErr = saveRevocations(); saveErr != nil {
				slog.Error("after a restart, this node will accept removed nodes until it reaches the control plane", "error", saveErr)
			}
		case <-ticks:
			if saveErr != nil {
				saveErr = saveRevocations()
			}
			previous := credentials.current.Load()
			if err := credentials.Reload(directory); err != nil {
				slog.Error("keeping the current credentials", "error", err)
			} else if credentials.current.Load() != previous && onReload != nil {
				onReload()
			}
		}
	}
}

// Reload replaces the key, certificate and trusted authorities with those in directory.
func (credentials *Credentials) Reload(directory string) error {
	if files, err := readFiles(directory); err == nil && reflect.DeepEqual(files, credentials.current.Load().files) {
		return nil
	}
	loaded, err := LoadCredentials(directory, credentials.Role)
	if err != nil {
		return err
	}
	if loaded.Name != credentials.Name {
		return fmt.Errorf("reload credentials from %s: the certificate names %q, expected %q", directory, loaded.Name, credentials.Name)
	}
	credentials.trust.Store(loaded.trust.Load())
	credentials.current.Store(loaded.current.Load())
	slog.Info("credentials reloaded", "issuer", loaded.current.Load().keyPair.Leaf.Issuer.CommonName, "expires_at", credentials.ExpiresAt())
	return nil
}

// ExpiresAt returns the end of the certificate's validity.
func (credentials *Credentials) ExpiresAt() time.Time {
	return credentials.current.Load().keyPair.Leaf.NotAfter
}

// GetKeyPair returns the current certificate and key.
func (credentials *Credentials) GetKeyPair() *tls.Certificate {
	return &credentials.current.Load().keyPair
}

// CAPEM returns the trusted authorities in PEM form.
func (credentials *Credentials) CAPEM() []byte { return credentials.current.Load().files.CA }

// NewServerTLS returns the configuration of a listener for clients without a certificate.
func (credentials *Credentials) NewServerTLS(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: protocols,
		// Clients are short-lived processes that would never present a session ticket.
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return credentials.GetKeyPair(), nil
		},
	}
}

// NewMutualServerTLS returns the configuration of an HTTP listener for nodes with one of the given roles.
func (credentials *Credentials) NewMutualServerTLS(roles ...ovgatev1.Role) *tls.Config {
	config := credentials.NewServerTLS("h2", "http/1.1")
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = credentials.newPeerCheck(roles)
	return config
}

// NewMutualClientTLS returns the configuration for connections to nodes with the given role.
func (credentials *Credentials) NewMutualClientTLS(role ovgatev1.Role) *tls.Config {
	config := credentials.NewClientTLS(role)
	config.ServerName = GetMutualServerName(credentials.Role, role)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return credentials.GetKeyPair(), nil
	}
	return config
}
