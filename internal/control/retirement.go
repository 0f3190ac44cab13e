package control

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
)

// retirementDelay lets a node whose connection dates from a retired CA show its current certificate.
const retirementDelay = 15 * time.Second

// retirement finds the nodes that have only a certificate of a retired CA. Their peers hold keys that
// were agreed earlier and verify no certificate again, so only a revocation excludes them.
type retirement struct {
	// untrustedSince holds, by DER certificate, when it was first found. It belongs to revokeRetiredNodes.
	untrustedSince map[string]time.Time

	mutex sync.Mutex
	// presented holds the certificate of each gateway's last report or CertificateProof to this process.
	presented map[gatewayKey]*x509.Certificate
}

type gatewayKey struct {
	name        string
	incarnation model.IncarnationID
}

func (r *retirement) recordGatewayCertificate(incarnation uint64, certificate *x509.Certificate) {
	// maxPresentedCount bounds the memory that a gateway can take with incarnations that do not exist.
	const maxPresentedCount = 1 << 16
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.presented == nil {
		r.presented = map[gatewayKey]*x509.Certificate{}
	}
	if len(r.presented) < maxPresentedCount {
		r.presented[gatewayKey{certificate.Subject.CommonName, model.IncarnationID(incarnation)}] = certificate
	}
}

// listGatewayCertificates forgets the incarnations that are not live in state, and returns the rest.
func (r *retirement) listGatewayCertificates(state *directory.State) map[gatewayKey]*x509.Certificate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.presented, func(key gatewayKey, _ *x509.Certificate) bool {
		gateway := state.Gateways[key.incarnation]
		return gateway == nil || gateway.Verdict != nil || gateway.Registration.Name != key.name
	})
	return maps.Clone(r.presented)
}

// storeGatewayCertificates keeps each live gateway's newest certificate. Its connections to several control nodes can differ in age.
func (n *node) storeGatewayCertificates(ctx context.Context) error {
	var previous, renewed []*ovgatev1.StoredGateway
	n.mirror.Read(func(state *directory.State) {
		for key, certificate := range n.retirement.listGatewayCertificates(state) {
			gateway := state.Gateways[key.incarnation]
			if bytes.Equal(gateway.Certificate, certificate.Raw) {
				continue
			}
			_, presentedErr := n.credentials.CheckCertificate(certificate.Raw)
			storedAt, storedErr := n.credentials.CheckCertificate(gateway.Certificate)
			if presentedErr == nil && (storedErr != nil || pki.GetIssueTime(certificate).After(storedAt)) {
				next := proto.CloneOf(gateway)
				next.Certificate = certificate.Raw
				previous, renewed = append(previous, gateway), append(renewed, next)
			}
		}
	})
	// A catalog write would not conflict with a concurrent verdict, and could erase it.
	return n.mirror.Reports.WriteEach(ctx, len(renewed), func(transaction *directory.Transaction, index int) error {
		transaction.ReplaceSignatures(previous[index], renewed[index])
		return nil
	})
}

// listNodeCertificates returns the stored certificates of the hosts, the control nodes and the live gateways.
// A gateway's revocation resets sessions, so its certificate counts only if a report confirms it: the store may have rolled back.
func (r *retirement) listNodeCertificates(state *directory.State) (certificates [][]byte) {
	for _, nodes := range []map[string]*ovgatev1.StoredNode{state.Hosts, state.Controls} {
		for node := range maps.Values(nodes) {
			certificates = append(certificates, node.Signed.GetCertificate())
		}
	}
	for key, certificate := range r.listGatewayCertificates(state) {
		if bytes.Equal(state.Gateways[key.incarnation].Certificate, certificate.Raw) {
			certificates = append(certificates, certificate.Raw)
		}
	}
	return certificates
}

// runRetirement returns when ctx ends.
func (n *node) runRetirement(ctx context.Context) {
	repeatTask(ctx, janitorInterval, nil, func() {
		if err := n.revokeRetiredNodes(ctx); err != nil {
			n.logger.Debug("check for retired certificates postponed", "error", err)
		}
	})
}

// revokeRetiredNodes revokes each certificate of an untrusted CA that its node has not replaced in retirementDelay.
// That time counts only while the node could have stored another.
func (n *node) revokeRetiredNodes(ctx context.Context) error {
	previous := n.retirement.untrustedSince
	n.retirement.untrustedSince = nil
	if err := n.checkReady(); err != nil {
		return err
	}
	if err := n.storeGatewayCertificates(ctx); err != nil {
		return err
	}
	var certificates [][]byte
	var rotations []*ovgatev1.Signed
	n.mirror.Read(func(state *directory.State) {
		certificates, rotations = n.retirement.listNodeCertificates(state), state.ListRotations()
	})
	untrustedSince := map[string]time.Time{}
	var mutations []directory.Mutation
	for _, der := range certificates {
		_, err := n.credentials.CheckCertificate(der)
		untrusted, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
		// This node may be the one with outdated credentials.
		if !isUntrusted || !n.credentials.IsFromReplacedAuthority(untrusted.Cert, rotations) {
			continue
		}
		since, isKnown := previous[string(der)]
		if !isKnown {
			since = time.Now()
		}
		untrustedSince[string(der)] = since
		revocation := &ovgatev1.Revocation{Name: untrusted.Cert.Subject.CommonName, IssuedBeforeUnix: pki.GetIssueTime(untrusted.Cert).Unix() + 1}
		var isComplete bool
		n.mirror.Read(func(state *directory.State) {
			isComplete = state.IsHostAwaited(revocation.Name) && state.HasRevocation(revocation.Name, revocation.IssuedBeforeUnix)
		})
		if !isComplete && time.Since(since) >= retirementDelay {
			n.logger.Warn("revoking a node that has only a certificate of a retired CA", "name", revocation.Name, "issuer", untrusted.Cert.Issuer.CommonName)
			mutations = append(mutations, directory.NewRetirement(revocation, n.credentials.Sign))
		}
	}
	n.retirement.untrustedSince = untrustedSince
	return n.writeAdoptions(ctx, mutations)
}
