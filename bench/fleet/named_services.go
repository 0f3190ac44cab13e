package fleet

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// writeWildcardCertificate writes a self-signed certificate for dnsZone and its key to one file, and returns a pool with it.
func writeWildcardCertificate(path string) (*x509.CertPool, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{"*." + dnsZone}, NotBefore: time.Now(), NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(content)
	return roots, errors.Join(certificateErr, keyErr, os.WriteFile(path, content, 0o600))
}

// measureNamedServices publishes every service on port 443, where its TLS ends at the gateway.
func measureNamedServices(ctx context.Context, fleet *Fleet, sizes Sizes) error {
	path := filepath.Join(fleet.Directory, "wildcard.pem")
	roots, err := writeWildcardCertificate(path)
	if err != nil {
		return err
	}
	fleet.getExtraFlags = func(node Node) []string {
		return getPublicationFlags(node, "--public-cert-file", path, "--public-key-file", path)
	}
	return fleet.measureServices(ctx, sizes, ovgatev1.TLS_TLS_TERMINATE, roots)
}
