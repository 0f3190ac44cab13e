package control

import (
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/directory"
)

// renewRegistration follows a reload of the credentials.
func (n *node) renewRegistration() {
	if err := n.mesh.RenewRegistration(); err != nil {
		n.logger.Error("registration not renewed", "error", err)
	}
	n.isRenewalPending.Store(true)
	n.publishRevocationList()
}

// renewSignatures keeps the stored documents verifiable after their signer's certificate has been
// replaced, has been revoked or has expired.
func (n *node) renewSignatures(ctx context.Context) error {
	if n.isRenewalPending.Swap(false) {
		if err := n.registerSelf(ctx); err != nil {
			n.isRenewalPending.Store(true)
			return err
		}
	}
	var gateways []*ovgatev1.StoredGateway
	currentCertificates := map[string]bool{}
	n.mirror.Read(func(state *directory.State) {
		gateways = slices.Collect(maps.Values(state.Gateways))
		for _, control := range state.Controls {
			currentCertificates[string(control.Signed.Certificate)] = true
		}
	})
	// Until every control node sees this certificate as current, they would replace its signatures in turn.
	if !currentCertificates[string(n.mesh.GetRegistration().Certificate)] {
		return nil
	}
	gateways = slices.DeleteFunc(gateways, func(gateway *ovgatev1.StoredGateway) bool {
		if gateway.Verdict != nil {
			return n.hasValidCertificate(gateway.Verdict)
		}
		return currentCertificates[string(gateway.Signed.Certificate)] && n.hasValidCertificate(gateway.Signed)
	})
	if len(gateways) == 0 || !n.hasValidCertificate(n.mesh.GetRegistration()) {
		return nil
	}
	// A catalog write would not conflict with a concurrent verdict, and could erase it.
	return n.mirror.Reports.WriteEach(ctx, len(gateways), func(transaction *directory.Transaction, index int) (err error) {
		renewed := proto.CloneOf(gateways[index])
		if renewed.Verdict != nil {
			renewed.Verdict, err = n.credentials.SignAgain(renewed.Verdict, &ovgatev1.Verdict{})
		} else {
			renewed.Signed, err = n.credentials.Sign(renewed.Registration)
		}
		if err == nil {
			transaction.ReplaceSignatures(gateways[index], renewed)
		}
		return err
	})
}

// storeRotation signs the trusted CAs while there are several, so that the tokens that name one of them can log in after its retirement.
// It also stores the rotations of the credentials, which a backup may lack, and which no removal of a node revokes.
func (n *node) storeRotation(ctx context.Context) error {
	rotations, loadErr := pki.LoadRotations(n.config.Credentials)
	if caPEM := n.credentials.GetRotationCAPEM(); caPEM != nil {
		signed, err := n.credentials.Sign(&ovgatev1.Authorities{CaPem: caPEM})
		if err != nil {
			return err
		}
		// The last write of a key prevails.
		rotations = slices.Insert(rotations, 0, pki.Rotation{IssuerPin: n.credentials.GetIssuerPin(), CAPEM: string(caPEM), Signed: signed})
	}
	n.mirror.Read(func(state *directory.State) {
		rotations = slices.DeleteFunc(rotations, func(rotation pki.Rotation) bool {
			return !rotation.Supersedes(state.GetRotation(rotation.IssuerPin, []byte(rotation.CAPEM)))
		})
	})
	return errors.Join(loadErr, n.mirror.Catalog.WriteEach(ctx, len(rotations), func(transaction *directory.Transaction, index int) error {
		transaction.SetRotation(rotations[index].IssuerPin, []byte(rotations[index].CAPEM), rotations[index].Signed)
		return nil
	}))
}

func (n *node) hasValidCertificate(signed *ovgatev1.Signed) bool {
	_, err := n.credentials.CheckCertificate(signed.Certificate)
	return err == nil
}
