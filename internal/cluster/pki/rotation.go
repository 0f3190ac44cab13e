package pki

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// nextCAKeyFile holds the key of an authority that is trusted but issues no certificate yet.
const nextCAKeyFile = "next-ca-key.pem"

// A rotation has three steps on an authority's directory. Each may be repeated, also after a crash.
//
//	AddAuthority       trusts a second authority
//	ActivateAuthority  makes that one the issuer, and destroys the previous key
//	RetireAuthorities  trusts only the issuer

func hasNextAuthority(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, nextCAKeyFile))
	return err == nil
}

func hasSeveralCertificates(caPEM []byte) bool {
	return bytes.Count(caPEM, []byte("-----BEGIN CERTIFICATE-----")) > 1
}

// AddAuthority creates the next authority, unless there is one, and adds its certificate to CAFile.
func AddAuthority(directory string) error {
	current, err := LoadAuthority(directory)
	if err != nil || hasNextAuthority(directory) {
		return err
	}
	next, err := NewAuthority()
	if err != nil {
		return err
	}
	certificates := fmt.Appendf(nil, "%s\n%s", bytes.TrimSpace(current.files.CA), next.files.CA)
	if err := atomicfile.WriteBytes(filepath.Join(directory, CAFile), certificates, 0o600); err != nil {
		return err
	}
	current.files.CA = certificates
	if err := current.recordRotation(directory); err != nil {
		return err
	}
	return atomicfile.WriteBytes(filepath.Join(directory, nextCAKeyFile), next.files.Key, 0o600)
}

// ActivateAuthority makes the authority from AddAuthority issue all further certificates.
func ActivateAuthority(directory string) error {
	if hasNextAuthority(directory) {
		return atomicfile.Rename(filepath.Join(directory, nextCAKeyFile), filepath.Join(directory, CAKeyFile))
	}
	current, err := LoadAuthority(directory)
	if err != nil {
		return err
	}
	if !hasSeveralCertificates(current.files.CA) {
		return fmt.Errorf("%s has only one authority: add another first", directory)
	}
	return current.checkIsNewest(directory)
}

// checkIsNewest fails after an AddAuthority that has saved the certificate, but not its key.
func (authority *Authority) checkIsNewest(directory string) error {
	if certificates := parseCertificates(authority.files.CA); !certificates[len(certificates)-1].Equal(authority.keyPair.Leaf) {
		return fmt.Errorf("the last authority in %s has no key, because its addition was interrupted: add it again", filepath.Join(directory, CAFile))
	}
	return nil
}

// RetireAuthorities removes every certificate from CAFile but that of the issuing authority.
func RetireAuthorities(directory string) error {
	if hasNextAuthority(directory) {
		return fmt.Errorf("the new authority in %s is not active: activate it first", directory)
	}
	current, err := LoadAuthority(directory)
	if err == nil {
		err = current.checkIsNewest(directory)
	}
	if err != nil {
		return err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: current.keyPair.Leaf.Raw})
	return atomicfile.WriteBytes(filepath.Join(directory, CAFile), certificate, 0o600)
}

// GetRotationCAPEM returns the trusted authorities during a rotation, and nil at other times.
func (credentials *Credentials) GetRotationCAPEM() []byte {
	if caPEM := credentials.CAPEM(); hasSeveralCertificates(caPEM) {
		return caPEM
	}
	return nil
}
