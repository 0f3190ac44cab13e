package enrollment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
)

// AddAuthority creates a second CA, and makes the credentials of every node trust both.
func AddAuthority(clusterDirectory string) error {
	if err := pki.AddAuthority(clusterDirectory); err != nil {
		return err
	}
	return copyAuthorities(clusterDirectory)
}

// ActivateAuthority issues every node a new key and a certificate from the second CA.
func ActivateAuthority(clusterDirectory string) error {
	names, err := listNodes(clusterDirectory)
	if err != nil {
		return err
	}
	namesByRole := map[ovgatev1.Role][]string{}
	for _, name := range names {
		role, err := readRole(clusterDirectory, name)
		if err != nil {
			return err
		}
		namesByRole[role] = append(namesByRole[role], name)
	}
	if err := pki.ActivateAuthority(clusterDirectory); err != nil {
		return err
	}
	return Enroll(Config{
		Directory: clusterDirectory, Controls: namesByRole[ovgatev1.Role_ROLE_CONTROL],
		Gateways: namesByRole[ovgatev1.Role_ROLE_GATEWAY], Hosts: namesByRole[ovgatev1.Role_ROLE_HOST],
	})
}

// RetireAuthorities makes the credentials of every node trust only the CA that issues certificates.
func RetireAuthorities(clusterDirectory string) error {
	if err := pki.RetireAuthorities(clusterDirectory); err != nil {
		return err
	}
	return copyAuthorities(clusterDirectory)
}

func copyAuthorities(clusterDirectory string) error {
	authority, err := pki.LoadAuthority(clusterDirectory)
	if err != nil {
		return err
	}
	names, err := listNodes(clusterDirectory)
	for _, name := range names {
		path := filepath.Join(CredentialsDirectory(clusterDirectory, name), pki.CAFile)
		err = errors.Join(err, atomicfile.WriteBytes(path, authority.CertificatePEM(), 0o600))
	}
	return err
}

func copyRotations(clusterDirectory, controlName string) error {
	rotations, err := pki.LoadRotations(clusterDirectory)
	if err != nil {
		return err
	}
	return pki.SaveRotations(CredentialsDirectory(clusterDirectory, controlName), rotations)
}

func listNodes(clusterDirectory string) (names []string, err error) {
	entries, err := os.ReadDir(CredentialsDirectory(clusterDirectory, ""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the enrolled nodes: %w", err)
	}
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func readRole(clusterDirectory, name string) (ovgatev1.Role, error) {
	path := CredentialsDirectory(clusterDirectory, name)
	// An interrupted enrollment leaves a key that does not match the certificate.
	identity, err := pki.LoadIdentity(path)
	if err != nil {
		return 0, fmt.Errorf("read the role of node %q, which must be enrolled again: %w", name, err)
	}
	return identity.Role, nil
}
