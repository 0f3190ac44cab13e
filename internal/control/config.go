package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/daemon"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

const (
	defaultStorePort = 7445
	// The store's limits on the operations in a transaction. The external one is etcd's default.
	embeddedOperationLimit = 1024
	externalOperationLimit = 128
)

// Config holds the settings of a control node. Each YAML key equals the name of its flag.
type Config struct {
	daemon.Config `yaml:",inline"`

	DataDirectory string   `yaml:"data-dir"`
	Listen        string   `yaml:"listen"`
	Advertise     string   `yaml:"advertise"`
	ClusterListen string   `yaml:"cluster-listen"`
	Members       []string `yaml:"members"`
	AssumeLost    []string `yaml:"assume-lost"`

	EtcdEndpoints       []string `yaml:"etcd-endpoints"`
	EtcdCAFile          string   `yaml:"etcd-ca-file"`
	EtcdCertificateFile string   `yaml:"etcd-cert-file"`
	EtcdKeyFile         string   `yaml:"etcd-key-file"`

	IngressRanges     []string      `yaml:"ingress-range"`
	IngressQuarantine time.Duration `yaml:"ingress-quarantine"`
	TenantTicketRate  int           `yaml:"tenant-ticket-rate"`

	PublicationConfig `yaml:",inline"`
}

// Options are the simulator's hooks. The zero value is production.
type Options struct {
	TunnelInterceptor tunnel.Interceptor
	// DialContext opens the TCP connections to gateways.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// OnReady, unless nil, is called when the node is ready for the first time.
	OnReady func()
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{
		Config:        daemon.Config{MetricsListen: "127.0.0.1:7440"},
		DataDirectory: "/var/lib/ovgate/control",
		Listen:        "0.0.0.0:7443",
		IngressRanges: []string{model.DefaultIngressRange},
		// It exceeds the default client timeout, after which no end of a session can be waiting.
		IngressQuarantine: 15 * time.Minute,
		PublicationConfig: defaultPublicationConfig,
		TenantTicketRate:  10000,
	}
}

// AddFlags defines the flags for the fields other than the embedded daemon.Config, with their
// current values as the defaults.
func (config *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.DataDirectory, "data-dir", config.DataDirectory, "`directory` of the embedded store")
	flags.StringVar(&config.Listen, "listen", config.Listen, "`IP:PORT` for clients: the API over TCP, and verdict queries over UDP")
	flags.StringVar(&config.Advertise, "advertise", config.Advertise,
		"`HOST:PORT` at which clients reach --listen (default: --listen, with the IP of --cluster-listen in place of 0.0.0.0)")
	flags.StringVar(&config.ClusterListen, "cluster-listen", config.ClusterListen, "`IP:PORT` for gateways and hosts, TCP and UDP, such as 192.0.2.11:7444")
	flags.StringSliceVar(&config.Members, "members", config.Members,
		fmt.Sprintf("`NAME=IP:PORT` of the store of every control node (default: this node alone, on port %d)", defaultStorePort))
	flags.StringSliceVar(&config.AssumeLost, "assume-lost", config.AssumeLost, "`names` of lost members, for which a cold start does not wait")
	flags.StringSliceVar(&config.EtcdEndpoints, "etcd-endpoints", config.EtcdEndpoints, "`URLs` of an external etcd, which replaces the embedded store")
	flags.StringVar(&config.EtcdCAFile, "etcd-ca-file", config.EtcdCAFile, "`file` with the CA of the external etcd")
	flags.StringVar(&config.EtcdCertificateFile, "etcd-cert-file", config.EtcdCertificateFile, "`file` with the client certificate for the external etcd")
	flags.StringVar(&config.EtcdKeyFile, "etcd-key-file", config.EtcdKeyFile, "`file` with the client key for the external etcd")
	flags.StringSliceVar(&config.IngressRanges, "ingress-range", config.IngressRanges, "`prefixes` from which gateways lease their addresses, in order of preference")
	flags.DurationVar(&config.IngressQuarantine, "ingress-quarantine", config.IngressQuarantine, "time for which a dead gateway's address is not leased again")
	config.addPublicationFlags(flags)
	flags.IntVar(&config.TenantTicketRate, "tenant-ticket-rate", config.TenantTicketRate, "ticket requests per second that this broker accepts from one tenant")
}

// settings are the validated values of a Config.
type settings struct {
	listen, clusterListen netip.AddrPort
	ingressRanges         []netip.Prefix
	publicationPolicy     directory.PublicationPolicy
}

func (config *Config) parseSettings() (settings, error) {
	parsed := settings{listen: parseEndpoint(config.Listen), clusterListen: parseEndpoint(config.ClusterListen)}
	var validator daemon.Validator
	require, clusterAddress := validator.Require, parsed.clusterListen.Addr()
	require(config.Credentials != "", "credentials", "", `the node's directory from "ovgated init"`)
	validator.RequireZone(config.Zone)
	require(parsed.listen.IsValid() && parsed.listen.Addr().Zone() == "", "listen", config.Listen, "an IP address and a port, such as 0.0.0.0:7443")
	require(clusterAddress.Is4() && !clusterAddress.IsUnspecified(), "cluster-listen", config.ClusterListen,
		"the IPv4 address and port at which other nodes reach this one, such as 192.0.2.11:7444")
	require(config.Advertise == "" || daemon.IsHostPort(config.Advertise), "advertise", config.Advertise, "HOST:PORT")
	require(len(config.IngressRanges) > 0, "ingress-range", "", "at least one prefix")
	validator.RequireElements(func(text string) bool {
		prefix, err := directory.ParsePrefix("ingress-range", text)
		parsed.ingressRanges = append(parsed.ingressRanges, prefix)
		return err == nil
	}, "ingress-range", config.IngressRanges, "a unicast IPv4 prefix without host bits, such as "+model.DefaultIngressRange)
	require(config.IngressQuarantine > 0, "ingress-quarantine", config.IngressQuarantine.String(), "a positive duration")
	require(config.TenantTicketRate > 0, "tenant-ticket-rate", fmt.Sprint(config.TenantTicketRate), "a positive number")
	parsed.publicationPolicy = config.parsePublicationPolicy(&validator)
	return parsed, validator.Err()
}

// parseEndpoint also accepts :PORT for every address. It returns the zero value for an invalid text.
func parseEndpoint(text string) netip.AddrPort {
	if strings.HasPrefix(text, ":") {
		text = "0.0.0.0" + text
	}
	endpoint, _ := netip.ParseAddrPort(text)
	return endpoint
}

// newStoreConfig describes the store of the named node, whose cluster address is clusterAddress.
func (config *Config) newStoreConfig(name string, clusterAddress netip.Addr) (store.Config, error) {
	if len(config.EtcdEndpoints) > 0 {
		if len(config.Members) > 0 {
			return store.Config{}, daemon.WrapSettingError("members", errors.New("cannot be combined with etcd-endpoints"))
		}
		files := store.TLSFiles{CAFile: config.EtcdCAFile, CertificateFile: config.EtcdCertificateFile, KeyFile: config.EtcdKeyFile}
		return store.Config{ExternalEndpoints: config.EtcdEndpoints, TLS: files, SchemaVersion: directory.SchemaVersion}, nil
	}
	if config.DataDirectory == "" {
		return store.Config{}, daemon.WrapSettingError("data-dir", errors.New("value is empty, expected the directory of the embedded store"))
	}
	specifications := config.Members
	if len(specifications) == 0 {
		specifications = []string{name + "=" + netip.AddrPortFrom(clusterAddress, defaultStorePort).String()}
	}
	members, err := store.ParseMembers(specifications)
	return store.Config{
		Name: name, Members: members, AssumeLost: config.AssumeLost, SchemaVersion: directory.SchemaVersion,
		DataDirectory: filepath.Join(config.DataDirectory, "store"),
		TLS: store.TLSFiles{
			CAFile:          filepath.Join(config.Credentials, pki.CAFile),
			CertificateFile: filepath.Join(config.Credentials, pki.CertificateFile),
			KeyFile:         filepath.Join(config.Credentials, pki.KeyFile),
		},
	}, daemon.WrapSettingError("members", err)
}
