package public

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/internal/util/wait"
)

// certificateReloadInterval is the period at which the certificate's files are read.
const certificateReloadInterval = time.Second

// certificateSource holds the operator's wildcard certificate. Without files, it has none.
type certificateSource struct {
	certificateFile, keyFile string
	// current may be read by any goroutine. certificatePEM and keyPEM are its source.
	current                atomic.Pointer[tls.Certificate]
	certificatePEM, keyPEM []byte
}

func loadCertificateSource(settings *Settings) (*certificateSource, error) {
	source := &certificateSource{certificateFile: settings.CertificateFile, keyFile: settings.KeyFile}
	return source, source.reloadFiles(time.Now())
}

// reloadFiles keeps the current certificate after an error, which a renewal causes between its two writes.
// It also keeps one that is valid at now in favor of one that is not.
func (source *certificateSource) reloadFiles(now time.Time) error {
	if source.certificateFile == "" {
		return nil
	}
	certificatePEM, certificateErr := os.ReadFile(source.certificateFile)
	keyPEM, keyErr := os.ReadFile(source.keyFile)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return fmt.Errorf("read public-cert-file and public-key-file: %w", err)
	}
	previous := source.current.Load()
	if previous != nil && bytes.Equal(certificatePEM, source.certificatePEM) && bytes.Equal(keyPEM, source.keyPEM) {
		return nil
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return fmt.Errorf("load public-cert-file %s with public-key-file %s: %w", source.certificateFile, source.keyFile, err)
	}
	leaf := certificate.Leaf
	if !slices.ContainsFunc(leaf.DNSNames, func(name string) bool { return strings.HasPrefix(name, "*.") }) {
		return fmt.Errorf("public-cert-file %s has the names %q, expected *.ZONE for the control nodes' dns-zone", source.certificateFile, leaf.DNSNames)
	}
	if len(listWildcardDomains(previous, now)) > 0 && len(listWildcardDomains(&certificate, now)) == 0 {
		return fmt.Errorf("public-cert-file %s is valid from %s to %s, expected a period that includes the present", source.certificateFile, leaf.NotBefore, leaf.NotAfter)
	}
	source.certificatePEM, source.keyPEM = certificatePEM, keyPEM
	source.current.Store(&certificate)
	if previous != nil {
		slog.Info("public certificate replaced", "names", leaf.DNSNames, "expiry", leaf.NotAfter)
	}
	return nil
}

// runReloads follows the files until ctx ends.
func (source *certificateSource) runReloads(ctx context.Context) {
	for hasFailed := false; source.certificateFile != "" && wait.Sleep(ctx, certificateReloadInterval); {
		err := source.reloadFiles(time.Now())
		if err != nil && !hasFailed {
			slog.Warn("public certificate not replaced", "error", err)
		}
		hasFailed = err != nil
	}
}

// listWildcardDomains returns the domains, in lower case, whose children certificate covers at now. certificate may be nil.
func listWildcardDomains(certificate *tls.Certificate, now time.Time) (domains []string) {
	if certificate == nil || now.Before(certificate.Leaf.NotBefore) || now.After(certificate.Leaf.NotAfter) {
		return nil
	}
	for _, name := range certificate.Leaf.DNSNames {
		if domain, isWildcard := strings.CutPrefix(name, "*."); isWildcard {
			domains = append(domains, strings.ToLower(domain))
		}
	}
	return domains
}

// newTLSConfig offers only HTTP/1.1 and HTTP/1.0. A browser would use one HTTP/2 connection for all names of the
// certificate, and so send one tenant's requests to another tenant's backend.
//
// Only TLS 1.2 gets session tickets. Those of TLS 1.3 follow the handshake, so a client that sends and closes
// without a read would have unread input, and its kernel would discard the unsent bytes and send a RST.
func (source *certificateSource) newTLSConfig() *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1", "http/1.0"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return source.current.Load(), nil },
	}
	withoutTickets := config.Clone()
	withoutTickets.SessionTicketsDisabled = true
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
			return withoutTickets, nil
		}
		return nil, nil
	}
	return config
}

// ListWildcardDomains returns the domains for whose children the gateway has a valid certificate.
func (server *Server) ListWildcardDomains() []string {
	return listWildcardDomains(server.certificate.current.Load(), time.Now())
}
