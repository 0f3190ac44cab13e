package public

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/daemon"
)

// DefaultMaxListenerCount is the default of Settings.MaxListenerCount.
const DefaultMaxListenerCount = 1024

// Settings are the operator's choices. Without an Address, the gateway serves no published service.
type Settings struct {
	Address          string `yaml:"public-address"`
	Interface        string `yaml:"public-interface"`
	MaxListenerCount int    `yaml:"public-listeners"`
}

// AddFlags defines the flags, with the current values as the defaults.
func (settings *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&settings.Address, "public-address", settings.Address, "IPv4 `address` of this process for published services; another gateway takes it over after a failure (default: none)")
	flags.StringVar(&settings.Interface, "public-interface", settings.Interface, "network `interface` to which the gateway adds public addresses; not needed for loopback addresses")
	flags.IntVar(&settings.MaxListenerCount, "public-listeners", settings.MaxListenerCount, "descriptors that are reserved for published services, one for each")
}

// Validate checks the settings.
func (settings *Settings) Validate(validator *daemon.Validator) {
	if settings.Address == "" && settings.Interface == "" {
		return
	}
	address, _ := netip.ParseAddr(settings.Address)
	_, err := net.InterfaceByName(settings.Interface)
	validator.Require(address.Is4() && !address.IsUnspecified(), "public-address", settings.Address, "an IPv4 address")
	validator.Require(err == nil || settings.Interface == "" && address.IsLoopback(), "public-interface", settings.Interface, "the name of this machine's interface for public-address")
	validator.Require(settings.MaxListenerCount > 0, "public-listeners", fmt.Sprint(settings.MaxListenerCount), "a positive number")
}

// CountDescriptors returns the number of descriptors that sessions cannot use.
func (settings *Settings) CountDescriptors() int {
	if settings.Address == "" {
		return 0
	}
	return settings.MaxListenerCount
}

// CheckMachine fails if a Server would lack a capability or a suitable interface. It changes nothing, so it
// can precede the registration, from which on other gateways count this one as their backup.
func (settings *Settings) CheckMachine() error {
	if settings.Address == "" {
		return nil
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
