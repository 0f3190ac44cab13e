package client

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// lookupLifetime is the time for which the result of a lookup is used without another.
const lookupLifetime = 5 * time.Second

// brokerName is a broker's DNS name. Each of its addresses counts as a broker of its own, since
// net.Dialer would stop at the first that accepts TCP, which the kernel of a frozen broker does.
type brokerName struct {
	host, port string

	mutex    sync.Mutex
	resolved []*broker
	// lookupDone is closed when the latest lookup returns. expiresAt is a value of readClock.
	lookupDone chan struct{}
	expiresAt  time.Duration
}

// newBrokerName returns nil if address has no name, or if a proxy or a custom dialer resolves it.
func newBrokerName(address string, options Options) *brokerName {
	host, port, _ := net.SplitHostPort(address) // parseBrokerAddress has accepted address.
	if _, err := netip.ParseAddr(host); err == nil || !options.hasDefaultDialer {
		return nil
	}
	if proxy, err := options.getProxy(address); proxy != nil || err != nil {
		return nil
	}
	return &brokerName{host: host, port: port}
}

// startLookup returns a channel that is closed once the addresses are current or the lookup has failed.
func (name *brokerName) startLookup() <-chan struct{} {
	name.mutex.Lock()
	defer name.mutex.Unlock()
	if now := readClock(); now >= name.expiresAt {
		name.lookupDone, name.expiresAt = make(chan struct{}), now+lookupLifetime
		go name.runLookup(name.lookupDone)
	}
	return name.lookupDone
}

func (name *brokerName) runLookup(done chan<- struct{}) {
	defer close(done)
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	hosts, _ := net.DefaultResolver.LookupHost(ctx, name.host) // The dial of the name itself reports a failure.
	name.mutex.Lock()
	defer name.mutex.Unlock()
	var resolved []*broker
	for _, host := range hosts {
		next := &broker{address: net.JoinHostPort(host, name.port), isResolved: true}
		if index := slices.IndexFunc(name.resolved, func(known *broker) bool { return known.address == next.address }); index >= 0 {
			next = name.resolved[index]
		}
		resolved = append(resolved, next)
	}
	name.resolved = resolved
}

// listAddresses returns one broker for each known address of a configured one.
func listAddresses(configured *broker) []*broker {
	if name := configured.name; name != nil {
		name.mutex.Lock()
		defer name.mutex.Unlock()
		if len(name.resolved) > 0 {
			return name.resolved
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
// at most, unless there is no other broker.
func (pool *brokerPool) resolveNames(ctx context.Context) {
	var lookups []<-chan struct{}
	for _, configured := range pool.brokers {
		if configured.name != nil {
			lookups = append(lookups, configured.name.startLookup())
		}
	}
	var timeout <-chan time.Time
	if len(lookups) > 0 && len(pool.listBrokers()) > 1 {
		timeout = time.After(minHedgeDelay)
	}
	for _, done := range lookups {
		select {
		case <-done:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}
