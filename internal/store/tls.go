package store

import (
	"crypto/tls"
	"fmt"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/pki"
)

// newPeerTLSInfo configures connections between members. etcd reads the
// certificate and key files at each handshake, so renewal needs no restart.
func newPeerTLSInfo(config Config) transport.TLSInfo {
	info := config.TLS.info()
	info.LocalAddr = config.sourceHost()
	info.ServerName = pki.GetServerName(ovgatev1.Role_ROLE_CONTROL)
	info.ClientCertAuth = true
	info.MinVersion = tls.VersionTLS13
	return info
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
	config.NextProtos = nil // etcd's peer protocol uses HTTP/1.1.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if peer := pki.GetIdentity(state.PeerCertificates[0]); peer.Role != ovgatev1.Role_ROLE_CONTROL {
			return fmt.Errorf("certificate of %q has role %s, expected a control node", peer.Name, peer.Role)
		}
		return nil
	}
	return config, nil
}
