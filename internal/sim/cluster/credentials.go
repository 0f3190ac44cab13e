package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ovgate/ovgate/internal/control/enrollment"
)

// CreateCredentials writes a CA, an operator token and the credentials of config's nodes to directory.
func CreateCredentials(directory string, config Config) error {
	names := config.ListNames()
	_, err := enrollment.Initialize(enrollment.Config{Directory: directory, Controls: names[RoleControl], Gateways: names[RoleGateway], Hosts: names[RoleHost]})
	return err
}

// installCredentials fills the cluster's empty credentials directory, and returns the operator's token.
func (c *Cluster) installCredentials() (operatorToken string, err error) {
	directory := c.getPath(credentialsDirectory)
	if shared := c.state.Config.CredentialsDirectory; shared == "" {
		err = CreateCredentials(directory, c.state.Config)
	} else {
		err = errors.Join(os.Remove(directory), os.Symlink(shared, directory), c.removeStoreMarkers(shared))
	}
	if err != nil {
		return "", err
	}
	token, err := os.ReadFile(filepath.Join(directory, enrollment.OperatorTokenFile))
	if err != nil {
		return "", fmt.Errorf("read the credentials, which `ovgate-sim credentials` creates: %w", err)
	}
	return strings.TrimSpace(string(token)), nil
}

// removeStoreMarkers lets the local control nodes create a store with the credentials of an earlier run.
func (c *Cluster) removeStoreMarkers(clusterDirectory string) error {
	for _, name := range c.LocalNames(RoleControl) {
		directory := enrollment.CredentialsDirectory(clusterDirectory, name)
		bootstrap, err := enrollment.LoadBootstrapToken(directory)
		if err != nil {
			return fmt.Errorf("read the credentials, which `ovgate-sim credentials` creates: %w", err)
		}
		if err := os.RemoveAll(enrollment.GetStoreMarkerPath(directory, bootstrap)); err != nil {
			return err
		}
	}
	return nil
}
