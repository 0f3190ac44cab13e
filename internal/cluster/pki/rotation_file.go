package pki

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

// rotationFile lists the replacements of the CA, in an authority's directory and in a control node's credentials.
// A store that is restored from an earlier backup gets them from there.
const rotationFile = "rotations.json"

// offlineSignerName is the name in the certificates that sign the documents of rotationFile. No node has their keys.
const offlineSignerName = "ca-rotation"

// Rotation is a signed Authorities with CAPEM, whose signer has a certificate of the CA IssuerPin.
type Rotation struct {
	IssuerPin string           `json:"issuer_pin"`
	CAPEM     string           `json:"ca_pem"`
	Signed    *ovgatev1.Signed `json:"signed"`
}

// Supersedes reports whether rotation should replace stored, which is nil or has the same IssuerPin and CAPEM.
// A client discards the documents of removed nodes, so a valid one of rotationFile replaces that of a node.
func (rotation Rotation) Supersedes(stored *ovgatev1.Signed) bool {
	if stored == nil {
		return true
	}
	if hasOfflineSigner(stored) || !hasOfflineSigner(rotation.Signed) {
		return false
	}
	issuer, _ := verifyRotation(rotation.Signed)
	return issuer != nil
}

func hasOfflineSigner(signed *ovgatev1.Signed) bool {
	signer, err := x509.ParseCertificate(signed.GetCertificate())
	return err == nil && GetIdentity(signer).Name == offlineSignerName
}

// LoadRotations returns the rotations that directory has.
func LoadRotations(directory string) (rotations []Rotation, err error) {
	path := filepath.Join(directory, rotationFile)
	content, err := sizelimit.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &rotations)
	}
	if err != nil {
		return nil, fmt.Errorf("load the replacements of the CA from %s: %w", path, err)
	}
	return rotations, nil
}

// SaveRotations writes nothing if rotations is empty.
func SaveRotations(directory string, rotations []Rotation) error {
	content, err := json.Marshal(rotations)
	if err != nil || len(rotations) == 0 {
		return err
	}
	return atomicfile.WriteBytes(filepath.Join(directory, rotationFile), content, 0o600)
}

// recordRotation signs the trusted CAs with a control node's key that it then discards.
func (authority *Authority) recordRotation(directory string) error {
	rotations, err := LoadRotations(directory)
	if err != nil {
		return err
	}
	files, err := authority.Issue(ovgatev1.Role_ROLE_CONTROL, offlineSignerName)
	if err != nil {
		return err
	}
	credentials, err := NewCredentials(files)
	if err != nil {
		return err
	}
	signed, err := credentials.Sign(&ovgatev1.Authorities{CaPem: files.CA})
	if err != nil {
		return err
	}
	return SaveRotations(directory, append(rotations, Rotation{IssuerPin: authority.Pin(), CAPEM: string(files.CA), Signed: signed}))
}
