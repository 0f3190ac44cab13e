package host

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/host/hypervisor/libvirt"
	"github.com/ovgate/ovgate/internal/host/hypervisor/redirect"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// DefaultAPISocket is where `ovgated host` serves the hypervisor's API.
const DefaultAPISocket = "/run/ovgate/host.sock"

const (
	minMTU = 576 + tunnel.Overhead
	maxMTU = 65535
)

// Config holds the settings of a host agent. AddFlags describes each.
type Config struct {
	daemon.Config `yaml:",inline"`
	DataDirectory string   `yaml:"data-dir"`
	Controls      []string `yaml:"controls"`
	TunnelListen  string   `yaml:"tunnel-listen"`
	APISocket     string   `yaml:"api-socket"`
	MTU           int      `yaml:"mtu"`
	// FastPathDevice saves two thirds of the agent's CPU time on interactive traffic. It is off because its packets bypass
	// the host's firewall and IPsec, so turn it on where the underlay needs neither (journal/host-fast-path.md).
	FastPathDevice        string   `yaml:"fast-path-device"`
	IngressRanges         []string `yaml:"ingress-range"`
	Libvirt               bool     `yaml:"libvirt"`
	LibvirtSocket         string   `yaml:"libvirt-socket"`
	AcceptsPersistentTAPs bool     `yaml:"accept-persistent-taps"`
}

// DefaultConfig returns the defaults of an agent that is embedded in its hypervisor, and so has no API socket.
func DefaultConfig() Config {
	return Config{DataDirectory: "/var/lib/ovgate/host", MTU: 1500, IngressRanges: []string{model.DefaultIngressRange}, LibvirtSocket: "/run/libvirt/libvirt-sock"}
}

// AddFlags defines the agent's own flags, with the current values as the defaults.
func (config *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.DataDirectory, "data-dir", config.DataDirectory, "`directory` for the state file; it may be missing or outdated")
	flags.StringSliceVar(&config.Controls, "controls", config.Controls, "cluster `HOST:PORT` of every control node")
	flags.StringVar(&config.TunnelListen, "tunnel-listen", config.TunnelListen, "underlay `IP[:PORT]` for Geneve (default port 6081); it must not change while VMs run")
	flags.StringVar(&config.APISocket, "api-socket", config.APISocket, "`path` of the unix socket for the hypervisor's events")
	flags.IntVar(&config.MTU, "mtu", config.MTU, "MTU of the underlay")
	flags.StringVar(&config.FastPathDevice, "fast-path-device", config.FastPathDevice,
		"underlay `device` on which the kernel carries established connections, past this host's firewall and IPsec (default: none)")
	flags.StringSliceVar(&config.IngressRanges, "ingress-range", config.IngressRanges, "the control nodes' ingress `prefixes`, whose traffic the agent takes from QEMU's TAP devices")
	flags.BoolVar(&config.Libvirt, "libvirt", config.Libvirt, "follow the libvirt domains whose UUID is the provider_id of a VM")
	flags.StringVar(&config.LibvirtSocket, "libvirt-socket", config.LibvirtSocket, "`path` of the read-write socket of libvirtd or virtqemud")
	flags.BoolVar(&config.AcceptsPersistentTAPs, "accept-persistent-taps", config.AcceptsPersistentTAPs,
		"accept persistent TAP devices of QEMU and libvirt, which states that each is deleted before another VM gets one")
}

// validate checks all settings and returns the tunnel endpoint.
func (config *Config) validate() (netip.AddrPort, error) {
	endpoint, _ := netip.ParseAddrPort(config.TunnelListen)
	if address, err := netip.ParseAddr(config.TunnelListen); err == nil {
		endpoint = netip.AddrPortFrom(address, tunnel.DefaultPort)
	}
	var validator daemon.Validator
	require := validator.Require
	require(config.Credentials != "", "credentials", "", "the directory with the host's certificate")
	require(config.DataDirectory != "", "data-dir", "", "a directory")
	validator.RequireControls(config.Controls)
	validator.RequireZone(config.Zone)
	require(endpoint.Addr().Is4() && !endpoint.Addr().IsUnspecified(), "tunnel-listen", config.TunnelListen, "this machine's underlay IPv4 address, with an optional port")
	require(config.MTU >= minMTU && config.MTU <= maxMTU, "mtu", fmt.Sprint(config.MTU), fmt.Sprint(minMTU, " to ", maxMTU))
	require(!config.Libvirt || config.LibvirtSocket != "", "libvirt-socket", "", "the path of libvirt's socket")
	config.requireIngressRanges(&validator)
	return endpoint, validator.Err()
}

func (config *Config) requireIngressRanges(validator *daemon.Validator) {
	validator.RequireElements(func(text string) bool {
		prefix, _ := netip.ParsePrefix(text)
		return prefix.Addr().Is4()
	}, "ingress-range", config.IngressRanges, "an IPv4 prefix such as "+model.DefaultIngressRange)
}

// NewLibvirtHook checks only the settings that the hook uses. With an error, the hook has what remains valid.
func (config *Config) NewLibvirtHook() (libvirt.Hook, error) {
	var validator daemon.Validator
	config.requireIngressRanges(&validator)
	hook := libvirt.Hook{Record: redirect.NewRangeRecord(config.DataDirectory), AcceptsPersistentTAPs: config.AcceptsPersistentTAPs}
	if validator.Err() == nil {
		hook.IngressRanges, hook.FollowsDomains = config.parseIngressRanges(), config.Libvirt
	}
	return hook, validator.Err()
}

// parseIngressRanges returns the zero Prefix for an invalid element.
func (config *Config) parseIngressRanges() []netip.Prefix {
	prefixes := make([]netip.Prefix, len(config.IngressRanges))
	for index, text := range config.IngressRanges {
		prefixes[index], _ = netip.ParsePrefix(text)
	}
	return prefixes
}

// Options are the simulator's hooks. The zero value is production.
type Options struct {
	TunnelInterceptor tunnel.Interceptor
	// DialContext connects to control nodes.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	Logger      *slog.Logger
	// getBufferTime lets a test decide when buffered packets expire.
	getBufferTime func() time.Time
}
