package pki

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// RevocationFile is the file of a credentials directory in which its node keeps the revocations.
const RevocationFile = "revocations.json"

// ErrRevoked reports the certificate of a removed node.
var ErrRevoked = errors.New("it was revoked when the node was removed")

// revocationList only grows, so lists from any source and of any age can be merged.
type revocationList struct {
	changed wait.Signal
	// fileMutex serializes SaveRevocations.
	fileMutex sync.Mutex

	mutex sync.RWMutex
	// issuedBefore holds, by node name, the Unix time of issue from which a certificate is valid again.
	issuedBefore map[string]int64
}

func (list *revocationList) checkIssueTime(name string, issuedAt time.Time) error {
	list.mutex.RLock()
	defer list.mutex.RUnlock()
	if issuedAt.Unix() < list.issuedBefore[name] {
		return fmt.Errorf("verify certificate of %q: %w", name, ErrRevoked)
	}
	return nil
}

// GetIssueTime returns the time of issue of a certificate, without verifying it.
func GetIssueTime(certificate *x509.Certificate) time.Time {
	return certificate.NotBefore.Add(backdating)
}

// CheckRevocation returns ErrRevoked if a certificate that was verified earlier has been revoked.
func (verifier *Verifier) CheckRevocation(certificate *x509.Certificate) error {
	return verifier.revocations.checkIssueTime(certificate.Subject.CommonName, GetIssueTime(certificate))
}

// Revoke refuses the certificates that revocations name, and reports whether any of them is new.
func (verifier *Verifier) Revoke(revocations ...*ovgatev1.Revocation) (hasNew bool) {
	list := verifier.revocations
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, revocation := range revocations {
		if revocation.IssuedBeforeUnix > list.issuedBefore[revocation.Name] {
			list.issuedBefore[revocation.Name] = revocation.IssuedBeforeUnix
			list.changed.Notify()
			hasNew = true
		}
	}
	return hasNew
}

// ListRevocations returns, by node name, the Unix time of issue from which a certificate is valid again.
func (verifier *Verifier) ListRevocations() map[string]int64 {
	verifier.revocations.mutex.RLock()
	defer verifier.revocations.mutex.RUnlock()
	return maps.Clone(verifier.revocations.issuedBefore)
}

// LoadRevocations adds the revocations in the file at path, which may be missing.
func (verifier *Verifier) LoadRevocations(path string) error {
	_, err := verifier.mergeRevocationFile(path)
	return err
}

func (verifier *Verifier) mergeRevocationFile(path string) (stored map[string]int64, err error) {
	content, err := sizelimit.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("load the removed nodes from %s, which can be deleted to fetch them again: %w", path, err)
	}
	for name, issuedBefore := range stored {
		verifier.Revoke(&ovgatev1.Revocation{Name: name, IssuedBeforeUnix: issuedBefore})
	}
	return stored, nil
}

// SaveRevocations adds all revocations to the file at path, which other processes may also use.
func (verifier *Verifier) SaveRevocations(path string) error {
	list := verifier.revocations
	list.fileMutex.Lock()
	defer list.fileMutex.Unlock()
	stored, _ := verifier.mergeRevocationFile(path) // An unreadable file is replaced.
	current := verifier.ListRevocations()
	if maps.Equal(stored, current) {
		return nil
	}
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(path, content, 0o644)
}
