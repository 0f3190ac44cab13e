package client

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ovgate/ovgate/internal/net/resolver"
)

// brokerName is a broker's DNS name. Each of its addresses counts as a broker of its own, since
// net.Dialer would stop at the first that accepts TCP, which the kernel of a frozen broker does.
type brokerName struct {
	host, port string
	names      *resolver.Cache

	mutex    sync.Mutex
	resolved []*broker
}

// findName returns false if address has no name, or if a proxy or a custom dialer resolves it.
func (options Options) findName(address string) (host, port string, ok bool) {
	host, port, _ = net.SplitHostPort(address) // An invalid address has no host.
	if options.names == nil || !resolver.IsName(host) {
		return "", "", false
	}
	proxy, err := options.getProxy(address)
	return host, port, proxy == nil && err == nil
}

// prefetchNames resolves a list of witnesses, since the name server can fail together with a gateway.
func (options Options) prefetchNames(endpoints string) {
	for endpoint := range strings.FieldsSeq(endpoints) {
		if host, _, ok := options.findName(endpoint); ok && len(options.names.GetAddresses(host)) == 0 {
			options.names.StartLookup(host)
		}
	}
}

// newBrokerName returns nil unless the client resolves address.
func newBrokerName(address string, options Options) *brokerName {
	host, port, ok := options.findName(address)
	if !ok {
		return nil
	}
	return &brokerName{host: host, port: port, names: options.names}
}

// listResolved returns one broker for each known address.
func (name *brokerName) listResolved() (resolved []*broker) {
	name.mutex.Lock()
	defer name.mutex.Unlock()
	for _, host := range name.names.GetAddresses(name.host) {
		next := &broker{address: net.JoinHostPort(host, name.port), isResolved: true}
		if index := slices.IndexFunc(name.resolved, func(known *broker) bool { return known.address == next.address }); index >= 0 {
			next = name.resolved[index]
		}
		resolved = append(resolved, next)
	}
	name.resolved = resolved
	return resolved
}

// listAddresses returns one broker for each known address of a configured one.
func listAddresses(configured *broker) []*broker {
	if name := configured.name; name != nil {
		if resolved := name.listResolved(); len(resolved) > 0 {
			return resolved
		}
	}
	return []*broker{configured}
}

// listBrokers returns the configured brokers, with each name replaced by its known addresses.
func (pool *brokerPool) listBrokers() (brokers []*broker) {
	for _, configured := range pool.brokers {
		brokers = append(brokers, listAddresses(configured)...)
	}
	return brokers
}

// resolveNames refreshes the addresses of all names. A slow lookup delays it by the hedge delay
// at most, unless no address of a broker is known.
func (pool *brokerPool) resolveNames(ctx context.Context) {
	var lookups []<-chan struct{}
	for _, configured := range pool.brokers {
		if configured.name != nil {
			lookups = append(lookups, pool.options.names.StartLookup(configured.name.host))
		}
	}
	if len(lookups) == 0 {
		return
	}
	timeout := attemptTimeout
	if brokers := pool.listBrokers(); len(brokers) > 1 || brokers[0].isResolved {
		timeout = minHedgeDelay
	}
	expired := time.After(timeout)
	for _, done := range lookups {
		select {
		case <-done:
		case <-expired:
			return
		case <-ctx.Done():
			return
		}
	}
}
