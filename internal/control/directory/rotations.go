package directory

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A token names the CA at the time of its creation. Its holder accepts a later CA through the
// documents that control nodes signed while they trusted both.

func formatRotationKey(issuerPin string, caPEM []byte) string {
	return fmt.Sprintf("rotations/%s/%x", issuerPin, sha256.Sum256(caPEM))
}

// GetRotation returns the Authorities with caPEM whose signer has a certificate of the CA issuerPin, or nil.
func (state *State) GetRotation(issuerPin string, caPEM []byte) *ovgatev1.Signed {
	return state.GetEntry(formatRotationKey(issuerPin, caPEM)).Record.GetAuthorities()
}

// SetRotation stores the signed Authorities that GetRotation returns.
func (transaction *Transaction) SetRotation(issuerPin string, caPEM []byte, signed *ovgatev1.Signed) {
	transaction.setRecord(formatRotationKey(issuerPin, caPEM), &ovgatev1.Record{Body: &ovgatev1.Record_Authorities{Authorities: signed}})
}

// ListRotations returns every signed Authorities, in no particular order.
func (state *State) ListRotations() []*ovgatev1.Signed {
	return slices.Collect(maps.Values(state.rotations))
}
