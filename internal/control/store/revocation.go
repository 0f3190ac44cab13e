package store

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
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

// ListRunningPeers returns the certificates of the other embedded members on which this cluster's etcd commits a write.
func (s *Store) ListRunningPeers(ctx context.Context) (certificates []*x509.Certificate) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var mutex sync.Mutex // guards certificates
	var requests sync.WaitGroup
	for _, peer := range s.node.config.listPeers() {
		requests.Go(func() {
			if s.node.isPeerRunning(ctx, peer) {
				mutex.Lock()
				defer mutex.Unlock()
				certificates = append(certificates, s.node.certificates.getCertificate(peer.Name))
			}
		})
	}
	requests.Wait()
	return certificates
}

// isPeerRunning also needs an answer from etcd itself, because a member that waits for its start has a status too.
func (n *node) isPeerRunning(ctx context.Context, peer Member) bool {
	status, err := n.peerClient.fetchStatus(ctx, peer, committedStatusPath)
	if err != nil || status.ClusterID != uint64(n.etcd.Load().server.Cluster().ID()) {
		return false
	}
	body, err := n.peerClient.sendRequest(ctx, peer, rafthttp.ProbingPrefix)
	if err == nil {
		body.Close()
	}
	return err == nil
}
