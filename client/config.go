package client

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/configfile"
)

const configVersion = 1

// Config is the content of the client's configuration file.
type Config struct {
	// Version is the file format's version. Zero means 1.
	Version int `yaml:"version"`
	// Brokers holds the HOST:PORT or https URL of each control node's public listener.
	Brokers []string `yaml:"brokers"`
	// CA holds the cluster's CA certificates in PEM form.
	CA string `yaml:"ca,omitempty"`
	// CAFile names a file, relative to the configuration file, that LoadConfig reads into CA.
	CAFile string `yaml:"ca_file,omitempty"`
	// Token is the bearer token.
	Token string `yaml:"token,omitempty"`
	// Tenant is the default of Target.Tenant.
	Tenant string `yaml:"tenant,omitempty"`
	// Failover sets Options.Failover.
	Failover bool `yaml:"failover,omitempty"`
}

// DefaultConfigPath returns ovgate/config.yaml in the user's configuration directory.
func DefaultConfigPath() (string, error) {
	directory, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("locate the configuration file: %w", err)
	}
	return filepath.Join(directory, "ovgate", "config.yaml"), nil
}

// LoadConfig reads and validates the file at path. If the file does not exist, the error matches
// fs.ErrNotExist.
func LoadConfig(path string) (Config, error) {
	var config Config
	document, err := configfile.LoadDocument(path, &config)
	if err != nil {
		return Config{}, err
	}
	if config.Version != 0 && config.Version != configVersion {
		return Config{}, document.Errorf("version", "is %d, expected %d", config.Version, configVersion)
	}
	if len(config.Brokers) == 0 {
		return Config{}, document.Errorf("brokers", "is empty, expected a list of HOST:PORT")
	}
	for index, broker := range config.Brokers {
		if _, err := parseBrokerAddress(broker); err != nil {
			return Config{}, document.Errorf(fmt.Sprintf("brokers[%d]", index), "%v", err)
		}
	}
	caField := "ca"
	if config.CAFile != "" {
		caField = "ca_file"
		if err := config.readCAFile(filepath.Dir(path)); err != nil {
			return Config{}, document.Errorf(caField, "%v", err)
		}
	}
	if _, err := pki.NewVerifier([]byte(config.CA)); err != nil {
		return Config{}, document.Errorf(caField, "%v", err)
	}
	config.Token = strings.TrimSpace(config.Token)
	return config, nil
}

func (config *Config) readCAFile(baseDirectory string) error {
	if config.CA != "" {
		return errors.New("cannot be combined with ca")
	}
	path := config.CAFile
	if !filepath.IsAbs(path) {
		path = filepath.Join(baseDirectory, path)
	}
	data, err := configfile.ReadFile(path)
	config.CA = string(data)
	return err
}

// Save replaces the file at path atomically, and creates its directory. Only the user can read
// either. If CAFile is set, CA is not written.
func (config Config) Save(path string) error {
	config.Version = configVersion
	if config.CAFile != "" {
		config.CA = ""
	}
	data, err := yaml.Marshal(config)
	if err != nil {
		return fmt.Errorf("encode configuration for %s: %w", path, err)
	}
	return atomicfile.WriteBytes(path, data, 0o600)
}

// parseBrokerAddress returns the HOST:PORT of text, which is that or an https URL.
func parseBrokerAddress(text string) (string, error) {
	address, isURL := strings.CutPrefix(text, "https://")
	address = strings.TrimSuffix(address, "/")
	if _, _, err := net.SplitHostPort(address); err != nil && isURL {
		address += ":443"
	}
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil || port == 0 || host == "" || strings.ContainsAny(host, "/@?# \t\r\n") {
		return "", fmt.Errorf("broker address %q is neither HOST:PORT nor https://HOST[:PORT]", text)
	}
	return address, nil
}
