// Package enrollment maintains a cluster directory: the CA, the first operator token and the
// credentials of the nodes. It works offline.
package enrollment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const (
	// OperatorTokenFile is the file of a cluster directory that holds the first operator token.
	OperatorTokenFile = "operator-token"
	// bootstrapTokenFile holds that token's hash. A control node adds it to a new store.
	bootstrapTokenFile = "bootstrap-token.json"
	// maxConcurrentWrites lets the file system combine the syncs for a large fleet's credentials.
	maxConcurrentWrites = 32
)

// Config names a cluster directory and the nodes that get credentials in it.
type Config struct {
	Directory                 string
	Controls, Gateways, Hosts []string
}

// DefaultDirectory is the cluster directory of a command without --dir.
const DefaultDirectory = "ovgate-cluster"

// AddFlags defines the flags for config, with its current Controls as the default.
func (config *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.Directory, "dir", DefaultDirectory, "cluster `directory`, which holds the CA's key")
	flags.StringSliceVar(&config.Controls, "controls", config.Controls, "`names` of control nodes")
	flags.StringSliceVar(&config.Gateways, "gateways", nil, "`names` of gateway nodes")
	flags.StringSliceVar(&config.Hosts, "hosts", nil, "`names` of hosts")
}

// CredentialsDirectory returns the credentials of the named node within a cluster directory.
func CredentialsDirectory(clusterDirectory, name string) string {
	return filepath.Join(clusterDirectory, "nodes", name)
}

// Initialize creates a cluster directory with a new CA, the first operator token, which it
// returns, and the credentials of the nodes. It never overwrites a CA.
func Initialize(config Config) (operatorToken string, err error) {
	// The key may be kept offline.
	existenceErr := cmp.Or(checkAbsent(filepath.Join(config.Directory, pki.CAKeyFile)), checkAbsent(CredentialsDirectory(config.Directory, "")))
	if err := errors.Join(config.validateNames(), existenceErr); err != nil {
		return "", err
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return "", err
	}
	secret, stored := directory.NewToken(&ovgatev1.Token{User: "bootstrap", Role: directory.RoleOperator}, authority.Pin())
	encoded, err := protojson.Marshal(stored)
	if err != nil {
		return "", fmt.Errorf("encode the operator token: %w", err)
	}
	if err := errors.Join(
		atomicfile.WriteBytes(filepath.Join(config.Directory, OperatorTokenFile), []byte(secret+"\n"), 0o600),
		atomicfile.WriteBytes(filepath.Join(config.Directory, bootstrapTokenFile), encoded, 0o600),
	); err != nil {
		return "", fmt.Errorf("save the operator token: %w", err)
	}
	// The CA key is written last, so that a run that a crash has interrupted can be repeated.
	if err := authority.Save(config.Directory); err != nil {
		return "", err
	}
	return secret, Enroll(config)
}

// Enroll issues credentials from the CA of an existing cluster directory. A node that has some gets
// a new key and certificate, which is how they are rotated.
func Enroll(config Config) error {
	if err := config.validateNames(); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(config.Directory)
	if err != nil {
		return err
	}
	namesByRole := map[ovgatev1.Role][]string{
		ovgatev1.Role_ROLE_CONTROL: config.Controls, ovgatev1.Role_ROLE_GATEWAY: config.Gateways, ovgatev1.Role_ROLE_HOST: config.Hosts,
	}
	for role, names := range namesByRole {
		for _, name := range names {
			if previous, err := readRole(config.Directory, name); err == nil && previous != role {
				return fmt.Errorf("node %q has the role %s, expected %s: choose another name, or delete %s",
					name, wire.FormatRole(previous), wire.FormatRole(role), CredentialsDirectory(config.Directory, name))
			}
		}
	}
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for role, names := range namesByRole {
		for _, name := range names {
			writes.Go(func() error {
				files, err := authority.Issue(role, name)
				if err != nil {
					return err
				}
				return files.Save(CredentialsDirectory(config.Directory, name))
			})
		}
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	for _, name := range config.Controls {
		encoded, err := sizelimit.ReadFile(filepath.Join(config.Directory, bootstrapTokenFile))
		if err == nil {
			err = atomicfile.WriteBytes(filepath.Join(CredentialsDirectory(config.Directory, name), bootstrapTokenFile), encoded, 0o600)
		}
		if err != nil {
			return fmt.Errorf("copy the operator token's hash for %q: %w", name, err)
		}
		if err := copyRotations(config.Directory, name); err != nil {
			return err
		}
	}
	return nil
}

func (config Config) validateNames() error {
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
		return fmt.Errorf(`%s already exists: use "ovgate node enroll" to add nodes to that cluster`, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// LoadBootstrapToken reads the first operator token's hash from a control node's credentials.
func LoadBootstrapToken(credentialsDirectory string) (*ovgatev1.StoredToken, error) {
	path, stored := filepath.Join(credentialsDirectory, bootstrapTokenFile), &ovgatev1.StoredToken{}
	encoded, err := sizelimit.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("load the operator token's hash: %w", err)
	}
	if err := protojson.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return stored, nil
}

// GetStoreMarkerPath returns the file with which a control node records that its cluster has a store.
// The token identifies the cluster, since the credentials of another may replace these.
func GetStoreMarkerPath(credentialsDirectory string, bootstrap *ovgatev1.StoredToken) string {
	return filepath.Join(credentialsDirectory, "store-exists-"+bootstrap.Token.GetName())
}
