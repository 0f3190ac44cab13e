package public

import (
	"crypto/rand"
	"net"
	"net/netip"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/daemon"
)

// Settings are the operator's choices. Without an Address, the gateway serves no published service.
type Settings struct {
	Address   string `yaml:"public-address"`
	Interface string `yaml:"public-interface"`
	// UnusedListenerCount has no effect. It lets the settings of 19bcf43 load.
	UnusedListenerCount int `yaml:"public-listeners"`
}

// AddFlags defines the flags, with the current values as the defaults.
func (settings *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&settings.Address, "public-address", settings.Address, "IPv4 `address` of this process for published services; another gateway takes it over after a failure (default: none)")
	flags.StringVar(&settings.Interface, "public-interface", settings.Interface, "network `interface` to which the gateway adds public addresses; not needed for loopback addresses")
	flags.IntVar(&settings.UnusedListenerCount, "public-listeners", settings.UnusedListenerCount, "has no effect, since all published services share one listener")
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
}

// CheckMachine fails if a Server would lack a capability, nftables or a suitable interface. It serves nothing, so it
// can precede the registration, from which on other gateways count this one as their backup.
func (settings *Settings) CheckMachine() error {
	if settings.Address == "" {
		return nil
	}
	address := netip.MustParseAddr(settings.Address)
	socket, err := openRawSocket(address)
	if err != nil {
		return err
	}
	socket.Close()
	keeper := addressKeeper{interfaceName: settings.Interface}
	if err := keeper.openSockets(); err != nil {
		return err
	}
	defer keeper.closeSockets()
	if err := keeper.checkPermission(); err != nil {
		return err
	}
	// A predecessor may still have the address's own table.
	listener := newPortListener(address, nil)
	defer listener.close()
	return listener.open("ovgate_check_"+rand.Text(), 0, getListenerFilter(false))
}
