package public

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestUnusableCertificateDoesNotReplaceTheCurrentOne(t *testing.T) {
	now := time.Now()
	settings := &Settings{CertificateFile: filepath.Join(t.TempDir(), "certificate.pem"), KeyFile: filepath.Join(t.TempDir(), "key.pem")}
	writeFiles := func(name string, lifetime time.Duration, writesKey bool) {
		publicKey, key, generateErr := ed25519.GenerateKey(nil)
		template := &x509.Certificate{DNSNames: []string{name}, NotBefore: now.Add(-time.Hour), NotAfter: now.Add(lifetime)}
		certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
		encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
		err := errors.Join(generateErr, certificateErr, keyErr, os.WriteFile(settings.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
		if writesKey {
			err = errors.Join(err, os.WriteFile(settings.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	source, err := loadCertificateSource(settings)
	if err == nil {
		t.Fatal("absent files were loaded")
	}
	for _, step := range []struct {
		name           string
		lifetime       time.Duration
		writesKey      bool
		isUsable       bool
		expectedDomain string
	}{
		{"*.First.test", time.Hour, true, true, "first.test"},
		{"*.other-key.test", time.Hour, false, false, "first.test"},
		{"no-wildcard.test", time.Hour, true, false, "first.test"},
		{"*.expired.test", -time.Minute, true, false, "first.test"},
		{"*.second.test", time.Hour, true, true, "second.test"},
	} {
		writeFiles(step.name, step.lifetime, step.writesKey)
		err := source.reloadFiles(now)
		if domains := listWildcardDomains(source.current.Load(), now); (err == nil) != step.isUsable || !slices.Equal(domains, []string{step.expectedDomain}) {
			t.Errorf("%s gave domains %v and error %v, expected %s", step.name, domains, err, step.expectedDomain)
		}
	}
	if domains := listWildcardDomains(source.current.Load(), now.Add(2*time.Hour)); len(domains) > 0 {
		t.Errorf("an expired certificate covers %v", domains)
	}
}
