package public

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/daemon"
)

const (
	// By default, listeners get one descriptor in listenerDescriptorRatio, and at least minDefaultListenerCount.
	listenerDescriptorRatio = 16
	minDefaultListenerCount = 1024
)

// Settings are the operator's choices. Without an Address, the gateway serves no published service.
type Settings struct {
	Address   string `yaml:"public-address"`
	Interface string `yaml:"public-interface"`
	// MaxListenerCount is derived from the descriptor limit if it is 0.
	MaxListenerCount int `yaml:"public-listeners"`
	// CertificateFile and KeyFile are both set or both empty.
	CertificateFile string `yaml:"public-cert-file"`
	KeyFile         string `yaml:"public-key-file"`
}

// AddFlags defines the flags, with the current values as the defaults.
func (settings *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&settings.Address, "public-address", settings.Address, "IPv4 `address` of this process for published services; another gateway takes it over after a failure (default: none)")
	flags.StringVar(&settings.Interface, "public-interface", settings.Interface, "network `interface` to which the gateway adds public addresses; not needed for loopback addresses")
	flags.IntVar(&settings.MaxListenerCount, "public-listeners", settings.MaxListenerCount, "descriptors that are reserved for public ports, one for each (default: a sixteenth of the descriptor limit, and at least 1024)")
	flags.StringVar(&settings.CertificateFile, "public-cert-file", settings.CertificateFile, "PEM `file` with the certificate chain for *.ZONE, for services that are published with --tls terminate; it is reloaded when it changes")
	flags.StringVar(&settings.KeyFile, "public-key-file", settings.KeyFile, "PEM `file` with the private key of --public-cert-file")
}

// Validate checks the settings.
func (settings *Settings) Validate(validator *daemon.Validator) {
	validator.Require((settings.CertificateFile == "") == (settings.KeyFile == ""), "public-key-file", settings.KeyFile, "a file if and only if public-cert-file is set")
	if settings.Address == "" && settings.Interface == "" {
		return
	}
	address, _ := netip.ParseAddr(settings.Address)
	_, err := net.InterfaceByName(settings.Interface)
	validator.Require(address.Is4() && !address.IsUnspecified(), "public-address", settings.Address, "an IPv4 address")
	validator.Require(err == nil || settings.Interface == "" && address.IsLoopback(), "public-interface", settings.Interface, "the name of this machine's interface for public-address")
	validator.Require(settings.MaxListenerCount >= 0, "public-listeners", fmt.Sprint(settings.MaxListenerCount), "a positive number, or 0 for the default")
}

// CountDescriptors returns how many of descriptorLimit descriptors the listeners may have, and sessions cannot use.
func (settings *Settings) CountDescriptors(descriptorLimit int) int {
	if settings.Address == "" {
		return 0
	}
	count := cmp.Or(settings.MaxListenerCount, max(descriptorLimit/listenerDescriptorRatio, minDefaultListenerCount))
	return min(count, descriptorLimit/2, math.MaxUint16)
}

// CheckMachine fails if a Server would lack a capability, its certificate or a suitable interface. It changes nothing, so it
// can precede the registration, from which on other gateways count this one as their backup.
func (settings *Settings) CheckMachine() error {
	if settings.Address == "" {
		return nil
	}
	if _, err := loadCertificateSource(settings); err != nil {
		return err
	}
	socket, err := openRawSocket(netip.MustParseAddr(settings.Address))
	if err != nil {
		return err
	}
	socket.Close()
	keeper := addressKeeper{interfaceName: settings.Interface}
	if err := keeper.openSockets(); err != nil {
		return err
	}
	defer keeper.closeSockets()
	return keeper.checkPermission()
}
