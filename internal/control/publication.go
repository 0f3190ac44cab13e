package control

import (
	"context"
	"fmt"
	"math"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/pflag"
	"golang.org/x/net/netutil"

	"github.com/ovgate/ovgate/internal/control/broker"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/daemon"
)

// maxDNSConnectionCount keeps DNS over TCP from taking the descriptors of the other listeners.
const maxDNSConnectionCount = 128

// PublicationConfig holds the settings for published services. They are off without DNSZone.
type PublicationConfig struct {
	DNSZone          string        `yaml:"dns-zone"`
	DNSListen        string        `yaml:"dns-listen"`
	PublicPorts      string        `yaml:"public-ports"`
	PublicQuarantine time.Duration `yaml:"public-quarantine"`
	TenantPortLimit  int           `yaml:"tenant-public-ports"`
}

// The ports hold 20,000 services and more than as many in quarantine.
var defaultPublicationConfig = PublicationConfig{DNSListen: "0.0.0.0:53", PublicPorts: "20000-65535", PublicQuarantine: 7 * 24 * time.Hour, TenantPortLimit: 256}

func (config *PublicationConfig) addPublicationFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.DNSZone, "dns-zone", config.DNSZone, "DNS `zone` of published services, which are named SERVICE.TENANT.ZONE (default: publishing is off)")
	flags.StringVar(&config.DNSListen, "dns-listen", config.DNSListen, "`IP:PORT` for DNS queries about --dns-zone, on UDP and TCP")
	flags.StringVar(&config.PublicPorts, "public-ports", config.PublicPorts, "`FIRST-LAST` of the ports for published services")
	flags.DurationVar(&config.PublicQuarantine, "public-quarantine", config.PublicQuarantine, "time for which a released public port is not assigned again")
	flags.IntVar(&config.TenantPortLimit, "tenant-public-ports", config.TenantPortLimit, "public ports that one tenant may have in use or in quarantine")
}

func (config *PublicationConfig) parsePublicationPolicy(validator *daemon.Validator) directory.PublicationPolicy {
	policy := directory.PublicationPolicy{Zone: strings.ToLower(strings.TrimSuffix(config.DNSZone, ".")), TenantPortLimit: config.TenantPortLimit, Quarantine: config.PublicQuarantine}
	_, isDomainName := dns.IsDomainName(policy.Zone)
	_, err := fmt.Sscanf(config.PublicPorts+"\n", "%d-%d\n", &policy.FirstPort, &policy.LastPort)
	validator.Require(config.DNSZone == "" || isDomainName, "dns-zone", config.DNSZone, "a domain name")
	validator.Require(parseEndpoint(config.DNSListen).Addr().Is4(), "dns-listen", config.DNSListen, "an IPv4 address and a port")
	validator.Require(err == nil && policy.FirstPort > 0 && policy.FirstPort <= policy.LastPort && policy.LastPort <= math.MaxUint16,
		"public-ports", config.PublicPorts, "FIRST-LAST within 1-65535")
	// A gateway serves an old record for as long as its feed may lag.
	validator.Require(config.PublicQuarantine >= time.Minute, "public-quarantine", config.PublicQuarantine.String(), "at least 1m")
	validator.Require(config.TenantPortLimit > 0, "tenant-public-ports", fmt.Sprint(config.TenantPortLimit), "a positive number")
	return policy
}

// startNameServer answers DNS queries in goroutines of group, until ctx ends.
func (n *node) startNameServer(ctx context.Context, group *sync.WaitGroup) error {
	if n.publicationPolicy.Zone == "" {
		return nil
	}
	socket, err := net.ListenPacket("udp4", n.config.DNSListen)
	if err != nil {
		return fmt.Errorf("dns-listen: %w", err)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	listener, err := net.Listen("tcp4", n.config.DNSListen)
	if err != nil {
		return fmt.Errorf("dns-listen: %w", err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	handler := &broker.NameServer{
		Zone: n.publicationPolicy.Zone, Directory: n.mirror, Fleet: n.fleet,
		CountResult: n.newReasonCounter("ovgate_broker_dns_responses_total", "DNS responses by response code."),
	}
	for _, server := range []*dns.Server{{PacketConn: socket, Handler: handler}, {Listener: netutil.LimitListener(listener, maxDNSConnectionCount), Handler: handler}} {
		group.Go(func() {
			if err := server.ActivateAndServe(); ctx.Err() == nil {
				n.logger.Error("DNS listener failed", "address", n.config.DNSListen, "error", err)
			}
		})
	}
	return nil
}
