package pki_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

// signInDirectory returns new credentials from the authority in directory, and a document that they signed.
func signInDirectory(t *testing.T, directory, name string) (*pki.Credentials, *ovgatev1.Signed) {
	t.Helper()
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	files, issueErr := authority.Issue(ovgatev1.Role_ROLE_GATEWAY, name)
	credentials, err := pki.NewCredentials(files)
	if err = errors.Join(issueErr, err); err != nil {
		t.Fatal(err)
	}
	signed, err := credentials.Sign(&ovgatev1.Verdict{})
	if err != nil {
		t.Fatal(err)
	}
	return credentials, signed
}

func createAuthorityDirectory(t *testing.T) string {
	directory := t.TempDir()
	authority, err := pki.NewAuthority()
	if err == nil {
		err = authority.Save(directory)
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestNodesOfAdjacentRotationStepsTrustEachOther(t *testing.T) {
	directory := createAuthorityDirectory(t)
	// A crash in AddAuthority leaves a certificate without a key.
	if err := errors.Join(pki.AddAuthority(directory), os.Remove(filepath.Join(directory, "next-ca-key.pem"))); err != nil {
		t.Fatal(err)
	}
	if pki.ActivateAuthority(directory) == nil || pki.RetireAuthorities(directory) == nil {
		t.Fatal("a step after an interrupted addition succeeded, although the first authority would stay")
	}
	previous, previousDocument := signInDirectory(t, directory, "node")
	firstDocument := previousDocument
	for index, step := range []func(string) error{pki.AddAuthority, pki.ActivateAuthority, pki.RetireAuthorities} {
		if err := errors.Join(step(directory), step(directory)); err != nil {
			t.Fatal(err)
		}
		current, document := signInDirectory(t, directory, "node")
		_, forwardErr := previous.VerifyVerdict(document)
		_, backwardErr := current.VerifyVerdict(previousDocument)
		if err := errors.Join(forwardErr, backwardErr); err != nil {
			t.Errorf("step %d: %v", index+1, err)
		}
		previous, previousDocument = current, document
	}
	if _, err := previous.VerifyVerdict(firstDocument); err == nil || previous.GetRotationCAPEM() != nil {
		t.Error("another authority is trusted after the last step")
	}
}

func TestRevocationCoversOnlyEarlierCertificatesOfOneName(t *testing.T) {
	directory := createAuthorityDirectory(t)
	verifier, otherDocument := signInDirectory(t, directory, "other")
	_, document := signInDirectory(t, directory, "removed")
	issuedAt, err := verifier.CheckCertificate(document.Certificate)
	if err != nil || time.Since(issuedAt).Abs() > time.Minute {
		t.Fatalf("issue time is %v with error %v, expected the present", issuedAt, err)
	}
	// The last revocation is an outdated one, which must not undo the second.
	for _, step := range []struct {
		offset   int64
		expected error
	}{{0, nil}, {1, pki.ErrRevoked}, {-1, pki.ErrRevoked}} {
		verifier.Revoke(&ovgatev1.Revocation{Name: "removed", IssuedBeforeUnix: issuedAt.Unix() + step.offset})
		if _, err := verifier.VerifyVerdict(document); !errors.Is(err, step.expected) {
			t.Errorf("offset %d: error is %v, expected %v", step.offset, err, step.expected)
		}
	}
	if _, err := verifier.VerifyVerdict(otherDocument); err != nil {
		t.Error(err)
	}
}
