package gateway

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/cluster/feed"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/gateway/loop"
	"github.com/ovgate/ovgate/internal/gateway/public"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	defaultMaxLoopCount = 8
	// reservedDescriptors covers the listeners, the loops and the connections to control nodes.
	reservedDescriptors = 256
	// handshakeDescriptors stay free for handshakes, so that a full gateway can still refuse.
	handshakeDescriptors = 256
	minMTU               = 576 + tunnel.Overhead
	maxMTU               = 65535
)

// engineName is the only value of the setting engine, which existing configuration files may have.
const engineName = "native"

// DefaultMaxSessions leaves most of the default memory budget to the windows of busy sessions.
const DefaultMaxSessions = 60000

// Config holds the settings of `ovgated gateway`. Start from DefaultConfig.
type Config struct {
	daemon.Config   `yaml:",inline"`
	Controls        []string      `yaml:"controls"`
	Listen          string        `yaml:"listen"`
	Advertise       string        `yaml:"advertise"`
	ClusterListen   string        `yaml:"cluster-listen"`
	PortOffset      int           `yaml:"port-offset"`
	Engine          string        `yaml:"engine"`
	Loops           int           `yaml:"loops"`
	MTU             int           `yaml:"mtu"`
	HostTimeout     time.Duration `yaml:"host-timeout"`
	ClientTimeout   time.Duration `yaml:"client-timeout"`
	ReattachTimeout time.Duration `yaml:"reattach-timeout"`
	MaxSessions     int           `yaml:"max-sessions"`
	MemoryMiB       int           `yaml:"memory-mib"`

	Public public.Settings `yaml:",inline"`
}

// Options are what no configuration file holds. All but the first two are the simulator's hooks.
type Options struct {
	// Replace makes the process take over from the running one that has the same node and ClusterListen.
	Replace bool
	// OnReplaced, unless it is nil, follows that with the number of sessions that the process then has.
	OnReplaced func(sessionCount int)
	// OnReplacementFailed, unless it is nil, takes the failure of a process that drains its sessions before Run returns that error.
	OnReplacementFailed func(err error)

	TunnelInterceptor tunnel.Interceptor
	FeedInterceptor   feed.Interceptor
	// DialContext opens the connections to control nodes.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{
		Listen:          "0.0.0.0:7446",
		Engine:          engineName,
		MTU:             1500,
		HostTimeout:     5 * time.Minute,
		ReattachTimeout: 10 * time.Second,
		MaxSessions:     DefaultMaxSessions,
		MemoryMiB:       16 << 10,
	}
}

// AddFlags defines the gateway's own flags, with the current values as the defaults.
func (config *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&config.Controls, "controls", config.Controls, "cluster `endpoints` of all control nodes")
	flags.StringVar(&config.Listen, "listen", config.Listen, "`IP:PORT` for clients: TLS on TCP, verdict queries on UDP")
	flags.StringVar(&config.Advertise, "advertise", config.Advertise, "`HOST[:PORT]` at which clients reach --listen (default: its IP address, or that of --cluster-listen)")
	flags.StringVar(&config.ClusterListen, "cluster-listen", config.ClusterListen, "underlay `IP:PORT` for other nodes, on TCP and UDP; tunnel data uses the next --loops UDP ports")
	flags.IntVar(&config.PortOffset, "port-offset", config.PortOffset, "`number` added to every nonzero port of this process, so that several share one configuration file")
	flags.StringVar(&config.Engine, "engine", config.Engine, "TCP implementation of the guest leg: native")
	flags.Lookup("engine").Hidden = true
	flags.IntVar(&config.Loops, "loops", config.Loops, "number of event loops (default: one for each core, at most 8)")
	flags.IntVar(&config.MTU, "mtu", config.MTU, "MTU of the underlay")
	flags.DurationVar(&config.HostTimeout, "host-timeout", config.HostTimeout, "time for which a session waits for a paused VM or an unreachable host")
	flags.DurationVar(&config.ClientTimeout, "client-timeout", config.ClientTimeout, "time for which a session waits for an unreachable client (default: 12h, and 10m in a drain or for a busy published session)")
	flags.DurationVar(&config.ReattachTimeout, "reattach-timeout", config.ReattachTimeout, "time for which a session waits for its client after a RST or FIN has ended their connection")
	flags.IntVar(&config.MaxSessions, "max-sessions", config.MaxSessions, "session limit; the descriptor limit and --memory-mib may lower it")
	config.Public.AddFlags(flags)
	flags.IntVar(&config.MemoryMiB, "memory-mib", config.MemoryMiB, "memory budget for sessions whose buffers are all full")
}

func (config *Config) validate() error {
	var validator daemon.Validator
	require := validator.Require
	listen, listenErr := netip.ParseAddrPort(config.Listen)
	cluster, clusterErr := netip.ParseAddrPort(config.ClusterListen)
	require(config.Credentials != "", "credentials", "", "a directory")
	validator.RequireControls(config.Controls)
	validator.RequireZone(config.Zone)
	require(listenErr == nil && listen.Addr().Zone() == "", "listen", config.Listen, "an IP address and a port, such as 0.0.0.0:7446")
	require(clusterErr == nil && cluster.Addr().Is4() && !cluster.Addr().IsUnspecified(), "cluster-listen", config.ClusterListen, "this machine's underlay IPv4 address and a port")
	require(config.Engine == engineName, "engine", config.Engine, "native, the only engine since netstack was removed; delete this setting")
	require(config.Loops >= 0 && config.Loops <= loop.MaxLoopCount, "loops", fmt.Sprint(config.Loops), fmt.Sprint("at most ", loop.MaxLoopCount))
	require(config.MTU >= minMTU && config.MTU <= maxMTU, "mtu", fmt.Sprint(config.MTU), fmt.Sprint(minMTU, " to ", maxMTU))
	require(config.HostTimeout >= time.Second, "host-timeout", config.HostTimeout.String(), "at least 1s")
	require(config.getClientTimeout() >= time.Second && config.ClientTimeout <= 24*time.Hour, "client-timeout", config.ClientTimeout.String(), "1s to 24h")
	require(config.ReattachTimeout >= time.Second && config.ReattachTimeout <= 24*time.Hour, "reattach-timeout", config.ReattachTimeout.String(), "1s to 24h")
	require(config.MaxSessions > 0 && config.MaxSessions <= loop.MaxSessionCount, "max-sessions", fmt.Sprint(config.MaxSessions), fmt.Sprint("1 to ", loop.MaxSessionCount))
	require(config.MemoryMiB >= 16, "memory-mib", fmt.Sprint(config.MemoryMiB), "at least 16")
	config.Public.Validate(&validator)
	return validator.Err()
}

// applyPortOffset shifts the port of each endpoint setting that has one other than 0.
func (config *Config) applyPortOffset() error {
	for _, endpoint := range []*string{&config.Listen, &config.Advertise, &config.ClusterListen, &config.MetricsListen} {
		host, portText, _ := net.SplitHostPort(*endpoint)
		port, _ := strconv.Atoi(portText)
		if port == 0 {
			continue
		}
		if config.PortOffset < 0 || config.PortOffset > math.MaxUint16-port {
			return fmt.Errorf("port-offset is %d, expected 0 to %d for %s", config.PortOffset, math.MaxUint16-port, *endpoint)
		}
		*endpoint = net.JoinHostPort(host, strconv.Itoa(port+config.PortOffset))
	}
	return nil
}

// GetLoopCount returns the number of event loops that config selects.
func (config *Config) GetLoopCount() int {
	if config.Loops > 0 {
		return config.Loops
	}
	return min(runtime.GOMAXPROCS(0), defaultMaxLoopCount)
}

// ComputeSessionCapacity returns the number of sessions that a process with the given descriptor limit can hold.
func ComputeSessionCapacity(descriptorLimit int) int {
	return descriptorLimit - min(descriptorLimit/2, reservedDescriptors+handshakeDescriptors)
}
