package directory

import (
	"cmp"
	"crypto/x509"
	"maps"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// ListRevocations returns every revocation, sorted by node name.
func (state *State) ListRevocations() []*ovgatev1.Revocation {
	return slices.SortedFunc(maps.Values(state.revocations), func(a, b *ovgatev1.Revocation) int { return cmp.Compare(a.Name, b.Name) })
}

// hasRevokedCertificate reports whether gateway is known to have registered with a certificate that is revoked.
func (state *State) hasRevokedCertificate(gateway *ovgatev1.StoredGateway) bool {
	issuedAt := gateway.Registration.CertificateIssuedUnix
	if issuedAt == 0 {
		// An earlier release has registered it.
		if certificate, err := x509.ParseCertificate(gateway.Certificate); err == nil {
			issuedAt = pki.GetIssueTime(certificate).Unix()
		}
	}
	return issuedAt != 0 && state.HasRevocation(gateway.Registration.Name, issuedAt+1)
}

// ListIncompleteRemovals returns the revocations of the gateways that still have a live incarnation with a revoked certificate.
func (state *State) ListIncompleteRemovals() (revocations []*ovgatev1.Revocation) {
	for _, gateway := range state.Gateways {
		if revocation := state.revocations[gateway.Registration.Name]; gateway.Verdict == nil && state.hasRevokedCertificate(gateway) && !slices.Contains(revocations, revocation) {
			revocations = append(revocations, revocation)
		}
	}
	return revocations
}

// NewRemovalAdoption returns a mutation that repeats an earlier removal. Unlike RemoveNode, it keeps
// the records of a node that has been enrolled again since.
func NewRemovalAdoption(revocation *ovgatev1.Revocation, sign SignFunc) Mutation {
	return func(transaction *Transaction) error {
		name := revocation.Name
		transaction.SetRevocation(name, revocation.IssuedBeforeUnix, revocation.HostOnly)
		for _, key := range []string{hostKey + name, controlKey + name} {
			certificate, err := x509.ParseCertificate(transaction.GetEntry(key).Record.GetNode().GetSigned().GetCertificate())
			if err == nil && pki.GetIssueTime(certificate).Unix() < revocation.IssuedBeforeUnix {
				transaction.setRecord(key, nil)
			}
		}
		gateways := slices.DeleteFunc(transaction.ListUnremovedIncarnations(name), func(gateway *ovgatev1.StoredGateway) bool {
			return !transaction.hasRevokedCertificate(gateway)
		})
		_, err := transaction.RemoveIncarnations(gateways, nil, sign)
		if transaction.Drains[name] != nil && transaction.GetLastGeneration(name) == 0 {
			transaction.setRecord(drainKey+name, nil)
		} else if err == nil && transaction.isDrainOfRemovedNode(name, transaction.Drains[name]) {
			err = transaction.SetDrain(&ovgatev1.Drain{Gateway: name})
		}
		return err
	}
}

// NewRetirement is NewRemovalAdoption for a certificate of a retired CA. After a restore, a host's record may predate its
// renewal, and only that record makes allocations wait for the host's VMs. So it stays until AwaitsHostReports has ended.
func NewRetirement(revocation *ovgatev1.Revocation, sign SignFunc) Mutation {
	return func(transaction *Transaction) error {
		if !transaction.IsHostAwaited(revocation.Name) {
			return NewRemovalAdoption(revocation, sign)(transaction)
		}
		transaction.SetRevocation(revocation.Name, revocation.IssuedBeforeUnix, false)
		return nil
	}
}

// IsHostAwaited reports whether name is that of a host while AwaitsHostReports holds.
func (state *State) IsHostAwaited(name string) bool {
	return state.AwaitsHostReports() && state.Hosts[name] != nil
}
