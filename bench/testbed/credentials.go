package testbed

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/enrollment"
)

const (
	controlName = "control-0"
	gatewayName = "gateway-0"
)

// createCredentials serves both systems, so that HAProxy presents the same kind of certificate.
func (d *Deployment) createCredentials() error {
	var hostNames []string
	for _, host := range d.hosts {
		hostNames = append(hostNames, host.name)
	}
	directory := d.getPath("credentials")
	err := runCommand(d.getBinary("ovgated"), "init", "--dir", directory, "--controls", controlName, "--gateways", gatewayName, "--hosts", strings.Join(hostNames, ","))
	if err != nil {
		return err
	}
	token, err := os.ReadFile(filepath.Join(directory, enrollment.OperatorTokenFile))
	if err != nil {
		return err
	}
	config := client.Config{Brokers: []string{brokerEndpoint}, CAFile: filepath.Join(directory, pki.CAFile), Token: strings.TrimSpace(string(token))}
	return config.Save(d.getClientConfigFile())
}

func (d *Deployment) getPath(name string) string   { return filepath.Join(d.Directory, name) }
func (d *Deployment) getBinary(name string) string { return filepath.Join(d.BinaryDirectory, name) }
func (d *Deployment) getClientConfigFile() string  { return d.getPath("client.yaml") }

func (d *Deployment) getCredentialsDirectory(nodeName string) string {
	return enrollment.CredentialsDirectory(d.getPath("credentials"), nodeName)
}
