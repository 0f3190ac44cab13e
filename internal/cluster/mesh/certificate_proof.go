package mesh

import (
	"context"
	"crypto/x509"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// A control node revokes a gateway that has shown no certificate of the current CA. One that reaches no
// control node shows it through its peers.

const (
	certificateProofInterval = time.Second
	// proofRelayCount is the number of peers that get each proof.
	proofRelayCount = 8
)

// RunCertificateProofs sends proofs while isCutOff holds and the certificate is not that of the registration, until ctx ends.
func (mesh *Mesh) RunCertificateProofs(ctx context.Context, isCutOff func() bool) {
	for wait.Sleep(ctx, certificateProofInterval) {
		if isCutOff() && pki.GetIssueTime(mesh.credentials.GetKeyPair().Leaf).Unix() != mesh.self.CertificateIssuedUnix {
			mesh.sendCertificateProof()
		}
	}
}

func (mesh *Mesh) sendCertificateProof() {
	signed, err := mesh.credentials.Sign(&ovgatev1.CertificateProof{Incarnation: uint64(mesh.identity.Incarnation)})
	if err != nil {
		slog.Error("proof of the certificate not sent", "error", err)
		return
	}
	peers := slices.DeleteFunc(mesh.ListPeers(ovgatev1.Role_ROLE_GATEWAY, ovgatev1.Role_ROLE_HOST), func(peer *Peer) bool { return !mesh.IsHeard(peer) })
	for _, index := range rand.Perm(len(peers))[:min(len(peers), proofRelayCount)] {
		mesh.Send(peers[index], &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_CertificateProof{CertificateProof: signed}})
	}
}

// relayCertificateProof passes on only a gateway's own proof, so no proof takes more than two hops.
func (mesh *Mesh) relayCertificateProof(sender *Peer, message *ovgatev1.MeshMessage) {
	unverified := &ovgatev1.CertificateProof{}
	if proto.Unmarshal(message.GetCertificateProof().Payload, unverified) != nil || sender.Role != ovgatev1.Role_ROLE_GATEWAY || unverified.Incarnation != uint64(sender.Incarnation) {
		return
	}
	for _, control := range mesh.ListPeers(ovgatev1.Role_ROLE_CONTROL) {
		mesh.Send(control, message)
	}
}

// VerifyCertificateProof returns a gateway's certificate, and the incarnation that claims it. The caller must compare their names.
func (mesh *Mesh) VerifyCertificateProof(signed *ovgatev1.Signed) (model.IncarnationID, *x509.Certificate, error) {
	proof := &ovgatev1.CertificateProof{}
	if _, err := mesh.credentials.Verify(signed, proof, ovgatev1.Role_ROLE_GATEWAY); err != nil {
		return 0, nil, err
	}
	certificate, err := x509.ParseCertificate(signed.Certificate)
	return model.IncarnationID(proof.Incarnation), certificate, err
}
