package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// signedRevocationFile is the file of a credentials directory in which a gateway or host keeps its SignedRevocationList.
const signedRevocationFile = "revocations.signed"

// SignedRevocationList holds a store's revocations with a control node's signature. With it, any
// node can prove them to a store that has lost them, but cannot add one.
type SignedRevocationList struct {
	Signed      *ovgatev1.Signed
	Revocations []*ovgatev1.Revocation
}

func decodeRevocationList(signed *ovgatev1.Signed) (*SignedRevocationList, error) {
	document := &ovgatev1.RevocationList{}
	err := proto.Unmarshal(signed.Payload, document)
	return &SignedRevocationList{Signed: signed, Revocations: document.Revocations}, err
}

// IsCoveredBy reports whether issuedBefore, by node name, includes every revocation of list, which may be nil.
func (list *SignedRevocationList) IsCoveredBy(issuedBefore map[string]int64) bool {
	return list == nil || !slices.ContainsFunc(list.Revocations, func(revocation *ovgatev1.Revocation) bool {
		return issuedBefore[revocation.Name] < revocation.IssuedBeforeUnix
	})
}

// GetRevocationList returns the kept list, or nil.
func (credentials *Credentials) GetRevocationList() *SignedRevocationList {
	return credentials.signedRevocations.Load()
}

// KeepRevocationList replaces the kept list with signed, which came from a control node, unless that loses a revocation.
func (credentials *Credentials) KeepRevocationList(signed *ovgatev1.Signed) {
	list, err := decodeRevocationList(signed)
	issuedBefore := map[string]int64{}
	for _, revocation := range list.Revocations {
		issuedBefore[revocation.Name] = revocation.IssuedBeforeUnix
	}
	if kept := credentials.GetRevocationList(); err == nil && kept.IsCoveredBy(issuedBefore) && (kept == nil || !proto.Equal(kept.Signed, signed)) {
		credentials.signedRevocations.Store(list)
		credentials.revocations.changed.Notify()
	}
}

// DiscardRevocationList forgets a list whose signature a control node has refused, so that any list can replace it.
func (credentials *Credentials) DiscardRevocationList(list *SignedRevocationList) {
	credentials.signedRevocations.CompareAndSwap(list, nil)
}

func (credentials *Credentials) loadRevocationList(directory string) error {
	path, signed := filepath.Join(directory, signedRevocationFile), &ovgatev1.Signed{}
	content, readErr := sizelimit.ReadFile(path)
	if errors.Is(readErr, fs.ErrNotExist) {
		return nil
	}
	parseErr := proto.Unmarshal(content, signed)
	list, err := decodeRevocationList(signed)
	if err = errors.Join(readErr, parseErr, err); err != nil {
		return fmt.Errorf("load the signed revocations from %s, which can be deleted to fetch them again: %w", path, err)
	}
	credentials.signedRevocations.Store(list)
	return nil
}

func (credentials *Credentials) saveRevocationList(directory string) error {
	list := credentials.GetRevocationList()
	if list == nil {
		return nil
	}
	content, err := proto.Marshal(list.Signed)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(filepath.Join(directory, signedRevocationFile), content, 0o644)
}
