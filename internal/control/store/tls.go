package store

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	authorityPollInterval = time.Second
	// quorumLossTimeout is the time without a commit after which a member counts as outside a quorum. It covers several elections.
	quorumLossTimeout = 10 * time.Second
)

// newPeerTLSInfo configures connections between members.
func newPeerTLSInfo(config Config) transport.TLSInfo {
	info := config.TLS.newTLSInfo()
	info.LocalAddr = config.sourceHost()
	info.ServerName = pki.GetServerName(ovgatev1.Role_ROLE_CONTROL)
	info.ClientCertAuth = true
	info.MinVersion = tls.VersionTLS13
	return info
}

// applyKeyPair keeps tlsConfig from reading files, which are invalid while an operator copies them.
func (c Config) applyKeyPair(tlsConfig *tls.Config) {
	if c.GetKeyPair != nil {
		tlsConfig.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.GetKeyPair(), nil }
		tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.GetKeyPair(), nil }
	}
}

// newListenerTLSConfig admits only clients with a control node's certificate.
func newListenerTLSConfig(nodeConfig Config) (*tls.Config, error) {
	files := nodeConfig.TLS
	// Without a CA file, crypto/tls would trust the system's roots.
	if files.CAFile == "" {
		return nil, fmt.Errorf("TLS files %+v: CA file is not set", files)
	}
	config, err := newPeerTLSInfo(nodeConfig).ServerConfig()
	if err != nil {
		return nil, fmt.Errorf("load TLS files %+v: %w", files, err)
	}
	nodeConfig.applyKeyPair(config)
	config.NextProtos = nil // etcd's peer protocol uses HTTP/1.1.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if peer := pki.GetIdentity(state.PeerCertificates[0]); peer.Role != ovgatev1.Role_ROLE_CONTROL {
			return fmt.Errorf("certificate of %q has role %s, expected a control node", peer.Name, peer.Role)
		}
		return nil
	}
	return config, nil
}

// watchAuthorities ends the Store when the CA file has changed, because etcd reads it only at startup.
// A running member continues while another is unreachable or commits nothing, since its restart could then wait for that one.
func (n *node) watchAuthorities(lifetime context.Context) {
	for ticks, hasWarned := time.Tick(authorityPollInterval), false; ; {
		select {
		case <-lifetime.Done():
			return
		case <-ticks:
		}
		authorities, err := os.ReadFile(n.config.TLS.CAFile)
		if err != nil || bytes.Equal(authorities, n.authorities) {
			continue
		}
		// An incomplete copy of the files must not stop a working member.
		if _, err = pki.NewVerifier(authorities); err == nil {
			_, err = newListenerTLSConfig(n.config)
		}
		if err == nil && n.etcd.Load() != nil {
			err = n.checkPeersRun(lifetime)
		}
		if err == nil && n.etcd.Load() != nil {
			err = n.checkPeersCommit(lifetime)
		}
		if err == nil {
			n.terminate(ErrAuthoritiesChanged)
		} else if !hasWarned {
			hasWarned = true
			n.config.Logger.Warn("the store does not use the changed CA file yet", "error", err)
		}
	}
}

// checkPeersRun needs a handshake, because the kernel of a frozen process still accepts connections.
// It exchanges no data, and does not verify the issuer, since either side's CA may be the stale one.
// A start would wait for a member with a revoked or expired certificate as for a stopped one.
func (n *node) checkPeersRun(ctx context.Context) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: statusTimeout}, Config: &tls.Config{
		MinVersion: tls.VersionTLS13, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			certificate := state.PeerCertificates[0]
			if time.Now().After(certificate.NotAfter) {
				return fmt.Errorf("its certificate expired at %s", certificate.NotAfter.Format(time.RFC3339))
			}
			return n.config.checkPeer(certificate)
		},
	}}
	for _, peer := range n.config.listPeers() {
		connection, err := dialer.DialContext(ctx, "tcp", peer.Address)
		if err != nil {
			return fmt.Errorf("reach member %s: %w", peer.Name, err)
		}
		connection.Close()
	}
	return nil
}

// checkPeersCommit fails if this member commits a write and a running peer does not, as with a disk that hangs.
// It ignores a peer with which TLS fails, and a loss of this member's quorum, since the new CA file may repair both.
func (n *node) checkPeersCommit(ctx context.Context) error {
	for _, peer := range n.config.listPeers() {
		requestCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		_, err := n.peerClient.fetchStatus(requestCtx, peer, committedStatusPath)
		cancel()
		if !errors.Is(err, errPeerUnavailable) && !errors.Is(err, context.DeadlineExceeded) {
			continue
		}
		if n.waitForCommit(ctx) {
			return fmt.Errorf("commit a write at member %s: %w", peer.Name, err)
		}
		break
	}
	return ctx.Err()
}

// waitForCommit reports whether this member commits a write within quorumLossTimeout.
func (n *node) waitForCommit(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumLossTimeout)
	defer cancel()
	for n.etcd.Load().commitBarrier(ctx) != nil {
		if !wait.Sleep(ctx, authorityPollInterval) {
			return false
		}
	}
	return true
}
