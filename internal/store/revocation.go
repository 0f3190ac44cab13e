package store

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// revocationPollInterval also bounds the time for which etcd forgets an exclusion after it has applied a snapshot.
const revocationPollInterval = 100 * time.Millisecond

// peerCertificates holds the newest certificate that each member has presented from its configured address.
type peerCertificates struct {
	mutex  sync.Mutex
	byName map[string]*x509.Certificate
}

// newPeerCertificates starts with certificates that every revocation of their name covers.
func newPeerCertificates(peers []Member) *peerCertificates {
	byName := map[string]*x509.Certificate{}
	for _, peer := range peers {
		byName[peer.Name] = &x509.Certificate{Subject: pkix.Name{CommonName: peer.Name}, NotBefore: time.Unix(0, 0)}
	}
	return &peerCertificates{byName: byName}
}

func (c *peerCertificates) recordCertificate(certificate *x509.Certificate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := certificate.Subject.CommonName
	if known := c.byName[name]; known != nil && certificate.NotBefore.After(known.NotBefore) {
		c.byName[name] = certificate
	}
}

func (c *peerCertificates) getCertificate(name string) *x509.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byName[name]
}

// revocableWriter ends a Raft stream once its receiver's certificate is revoked.
type revocableWriter struct {
	http.ResponseWriter
	config      *Config
	certificate *x509.Certificate
}

func (w revocableWriter) Write(data []byte) (int, error) {
	if err := w.config.checkPeer(w.certificate); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

func (w revocableWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// excludeRevokedPeers drops the Raft messages to and from each revoked member until it presents a
// newer certificate. The listener's check is not enough: etcd checks no revocation on the
// connections that it opens. It returns when lifetime ends.
func (n *node) excludeRevokedPeers(lifetime context.Context) {
	for ticks := time.Tick(revocationPollInterval); ; {
		server := n.etcd.Load().server
		for _, peer := range n.config.listPeers() {
			if n.config.checkPeer(n.certificates.getCertificate(peer.Name)) != nil {
				server.CutPeer(peer.computeID())
			} else {
				server.MendPeer(peer.computeID())
			}
		}
		select {
		case <-lifetime.Done():
			return
		case <-ticks:
		}
	}
}

// CheckQuorumWithout fails unless a majority of the embedded members answers without the named one.
func (s *Store) CheckQuorumWithout(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	config := s.node.config
	var runningCount atomic.Int64
	if config.Name != name {
		runningCount.Add(1)
	}
	var requests sync.WaitGroup
	for _, peer := range config.listPeers() {
		if peer.Name == name {
			continue
		}
		requests.Go(func() {
			if status, err := s.node.peerClient.fetchStatus(ctx, peer); err == nil && status.ClusterID != 0 {
				runningCount.Add(1)
			}
		})
	}
	requests.Wait()
	if count := int(runningCount.Load()); count <= len(config.Members)/2 {
		return fmt.Errorf("without %q, %d of the store's %d members would run, which is no majority", name, count, len(config.Members))
	}
	return nil
}
