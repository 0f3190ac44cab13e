package enrollment

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/pki"
)

func createClusterDirectory(t *testing.T) Config {
	config := Config{Directory: t.TempDir(), Hosts: []string{"host-0", "host-1"}}
	if _, err := Initialize(config); err != nil {
		t.Fatal(err)
	}
	return config
}

func TestActivationCanBeRepeatedAfterAnInterruption(t *testing.T) {
	directory := createClusterDirectory(t).Directory
	credentials := CredentialsDirectory(directory, "host-0")
	keyPath := filepath.Join(credentials, pki.KeyFile)
	previousKey, err := os.ReadFile(keyPath)
	if err := errors.Join(err, AddAuthority(directory), ActivateAuthority(directory), os.WriteFile(keyPath, previousKey, 0o600), ActivateAuthority(directory)); err != nil {
		t.Fatal(err)
	}
	if _, err := pki.LoadCredentials(credentials, ovgatev1.Role_ROLE_HOST); err != nil {
		t.Fatal(err)
	}
}

func TestInitializeKeepsACAWhoseKeyIsOffline(t *testing.T) {
	config := createClusterDirectory(t)
	path := filepath.Join(config.Directory, pki.CAFile)
	expected, err := os.ReadFile(path)
	if err := errors.Join(err, os.Remove(filepath.Join(config.Directory, pki.CAKeyFile))); err != nil {
		t.Fatal(err)
	}
	_, err = Initialize(config)
	if actual, _ := os.ReadFile(path); err == nil || !bytes.Equal(actual, expected) {
		t.Errorf("Initialize returned %v, expected a refusal that keeps the CA", err)
	}
}
