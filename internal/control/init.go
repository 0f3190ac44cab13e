package control

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/pki"
)

const (
	// OperatorTokenFile is the file of a cluster directory that holds the first operator token.
	OperatorTokenFile = "operator-token"
	// bootstrapTokenFile holds that token's hash. A control node adds it to a new store.
	bootstrapTokenFile = "bootstrap-token.json"
)

// InitConfig names a cluster directory and the nodes that get credentials in it.
type InitConfig struct {
	Directory                 string
	Controls, Gateways, Hosts []string
}

// CredentialsDirectory returns the credentials of the named node within a cluster directory.
func CredentialsDirectory(clusterDirectory, name string) string {
	return filepath.Join(clusterDirectory, "nodes", name)
}

// Initialize creates a cluster directory with a new CA, the first operator token, which it
// returns, and the credentials of the nodes. It never overwrites a CA.
func Initialize(config InitConfig) (operatorToken string, err error) {
	if err := errors.Join(config.validateNames(), checkAbsent(filepath.Join(config.Directory, pki.CAKeyFile))); err != nil {
		return "", err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return "", err
	}
	secret, stored := directory.NewToken(&ovgatev1.Token{User: "bootstrap", Role: directory.RoleOperator})
	encoded, err := protojson.Marshal(stored)
	if err != nil {
		return "", fmt.Errorf("encode the operator token: %w", err)
	}
	if err := authority.Save(config.Directory); err != nil {
		return "", err
	}
	if err := errors.Join(
		os.WriteFile(filepath.Join(config.Directory, OperatorTokenFile), []byte(secret+"\n"), 0o600),
		os.WriteFile(filepath.Join(config.Directory, bootstrapTokenFile), encoded, 0o600),
	); err != nil {
		return "", fmt.Errorf("save the operator token: %w", err)
	}
	return secret, Enroll(config)
}

// Enroll issues credentials from the CA of an existing cluster directory. A node that has some gets
// a new key and certificate, which is how they are rotated.
func Enroll(config InitConfig) error {
	if err := config.validateNames(); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(config.Directory)
	if err != nil {
		return err
	}
	for role, names := range map[ovgatev1.Role][]string{
		ovgatev1.Role_ROLE_CONTROL: config.Controls, ovgatev1.Role_ROLE_GATEWAY: config.Gateways, ovgatev1.Role_ROLE_HOST: config.Hosts,
	} {
		for _, name := range names {
			files, err := authority.Issue(role, name)
			if err != nil {
				return err
			}
			if err := files.Save(CredentialsDirectory(config.Directory, name)); err != nil {
				return err
			}
		}
	}
	for _, name := range config.Controls {
		encoded, err := os.ReadFile(filepath.Join(config.Directory, bootstrapTokenFile))
		if err == nil {
			err = os.WriteFile(filepath.Join(CredentialsDirectory(config.Directory, name), bootstrapTokenFile), encoded, 0o600)
		}
		if err != nil {
			return fmt.Errorf("copy the operator token's hash for %q: %w", name, err)
		}
	}
	return nil
}

func (config InitConfig) validateNames() error {
	if config.Directory == "" {
		return errors.New("dir is empty, expected the cluster directory")
	}
	seen := map[string]bool{}
	for _, name := range slices.Concat(config.Controls, config.Gateways, config.Hosts) {
		if err := directory.ValidateName("node", name); err != nil {
			return errors.New(directory.GetErrorMessage(err))
		}
		if seen[name] {
			return fmt.Errorf("node name %q is given twice", name)
		}
		seen[name] = true
	}
	return nil
}

func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf(`%s already exists: use "ovgated enroll" to add nodes to that cluster`, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func loadBootstrapToken(credentialsDirectory string) (*ovgatev1.StoredToken, error) {
	path, stored := filepath.Join(credentialsDirectory, bootstrapTokenFile), &ovgatev1.StoredToken{}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load the operator token's hash: %w", err)
	}
	if err := protojson.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return stored, nil
}
