package mesh

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// An incarnation can outlive the certificate and the CA under which it registered. Its registration
// is then signed again, so that nodes which start later still accept it.

// GetRegistration returns the local registration with its newest signature.
func (mesh *Mesh) GetRegistration() *ovgatev1.Signed { return mesh.registration.Load() }

// RenewRegistration signs the registration of a host or control node with its current key.
// That of a gateway is renewed by a control node, and arrives through the feed.
func (mesh *Mesh) RenewRegistration() error {
	renewed, err := mesh.credentials.SignAgain(mesh.GetRegistration(), &ovgatev1.Registration{})
	if err == nil {
		mesh.registration.Store(renewed)
	}
	return err
}

// replaceSignature stores offered in target if it is the same registration, and the certificate in
// target is no longer valid or not newer.
func (mesh *Mesh) replaceSignature(target *atomic.Pointer[ovgatev1.Signed], offered *ovgatev1.Signed) error {
	current := target.Load()
	if bytes.Equal(current.Certificate, offered.GetCertificate()) {
		return nil
	}
	offeredAt, offeredErr := mesh.credentials.CheckCertificate(offered.GetCertificate())
	currentAt, currentErr := mesh.credentials.CheckCertificate(current.Certificate)
	if offeredErr != nil || (currentErr == nil && offeredAt.Before(currentAt)) {
		return nil
	}
	registration, err := mesh.credentials.VerifyRegistration(offered)
	if err != nil {
		return err
	}
	known := &ovgatev1.Registration{}
	if proto.Unmarshal(current.Payload, known) != nil || !proto.Equal(known, registration) {
		return fmt.Errorf("registration of %q differs from the known one of its incarnation", registration.Name)
	}
	target.CompareAndSwap(current, offered)
	return nil
}

// Revoke refuses a removed node's certificates, and forgets the host or control node that
// registered with one. A gateway's incarnations end through their verdicts.
func (mesh *Mesh) Revoke(revocation *ovgatev1.Revocation) {
	mesh.credentials.Revoke(revocation)
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	for _, role := range []ovgatev1.Role{ovgatev1.Role_ROLE_HOST, ovgatev1.Role_ROLE_CONTROL} {
		if peer := mesh.peers.byName[pki.Identity{Role: role, Name: revocation.Name}]; peer != nil && mesh.isRevoked(peer) {
			mesh.removeLocked(peer)
		}
	}
}

// isRevoked does not verify the certificate, which may have expired or lost its CA since the peer registered.
func (mesh *Mesh) isRevoked(peer *Peer) bool {
	certificate, err := x509.ParseCertificate(peer.GetSigned().Certificate)
	return err != nil || mesh.credentials.CheckRevocation(certificate) != nil
}
