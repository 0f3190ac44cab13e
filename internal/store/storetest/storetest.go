// Package storetest creates embedded stores for tests.
package storetest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/store"
)

const openTimeout = time.Minute

// Open returns a store with one member, which is closed when the test ends.
func Open(t testing.TB) *store.Store {
	t.Helper()
	config := NewConfigs(t, 1)[0]
	ctx, cancel := context.WithTimeout(t.Context(), openTimeout)
	defer cancel()
	opened, err := store.Open(ctx, config)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, opened.Close()) })
	return opened
}

// NewConfigs returns the configurations of a new cluster of memberCount
// members, named control-0 and so on. They must be opened concurrently.
func NewConfigs(t testing.TB, memberCount int) []store.Config {
	t.Helper()
	return NewAuthority(t).NewConfigs(t, memberCount)
}

// ReserveAddress returns an unused address on a random loopback IP address.
// Other programs' connections use 127.0.0.1, so none takes the port while it is unbound.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+mathrand.IntN(254), mathrand.IntN(256), 1+mathrand.IntN(254)))
	requireSuccess(t, err)
	requireSuccess(t, listener.Close())
	return listener.Addr().String()
}

// Authority is a temporary certificate authority.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority returns an Authority with a new key.
func NewAuthority(t testing.TB) Authority {
	t.Helper()
	publicKey, key, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "test CA"},
		NotAfter:              time.Now().Add(24 * time.Hour),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	requireSuccess(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	requireSuccess(t, err)
	return Authority{certificate: certificate, key: key}
}

// NewConfigs is like the function NewConfigs, with certificates issued by a.
func (a Authority) NewConfigs(t testing.TB, memberCount int) []store.Config {
	t.Helper()
	members := make([]store.Member, memberCount)
	configs := make([]store.Config, memberCount)
	for index := range members {
		name := fmt.Sprintf("control-%d", index)
		members[index] = store.Member{Name: name, Address: ReserveAddress(t)}
		configs[index] = store.Config{
			Name:          name,
			DataDirectory: filepath.Join(t.TempDir(), "store"),
			Members:       members,
			TLS:           a.IssueCertificate(t, "control"),
			SchemaVersion: 1,
			Logger:        slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
		}
	}
	return configs
}

// IssueCertificate writes the credentials of a node with role, valid for the
// DNS name ROLE.ovgate and for ipAddresses.
func (a Authority) IssueCertificate(t testing.TB, role string, ipAddresses ...net.IP) store.TLSFiles {
	t.Helper()
	publicKey, key, err := ed25519.GenerateKey(nil)
	requireSuccess(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: role, OrganizationalUnit: []string{role}},
		DNSNames:    []string{role + ".ovgate"},
		IPAddresses: ipAddresses,
		NotAfter:    a.certificate.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.certificate, publicKey, a.key)
	requireSuccess(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	requireSuccess(t, err)
	directory := t.TempDir()
	writePEM := func(name, blockType string, content []byte) string {
		path := filepath.Join(directory, name)
		requireSuccess(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
		return path
	}
	return store.TLSFiles{
		CAFile:          writePEM("ca.pem", "CERTIFICATE", a.certificate.Raw),
		CertificateFile: writePEM("node.pem", "CERTIFICATE", certificate),
		KeyFile:         writePEM("node-key.pem", "PRIVATE KEY", encodedKey),
	}
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
