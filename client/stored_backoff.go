package client

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/netip"
	"sync"
	"time"
)

// storedBackoff passes the backoff of a stampede to later Clients. Without it, a script that repeats a
// command would start each time as if the brokers' links were idle.
type storedBackoff struct {
	RetryTime time.Time
	Limit     time.Duration
	Route     brokerRoute
}

// brokerRoute is the zero value if the route is unknown.
type brokerRoute struct {
	Destination netip.AddrPort
	Source      netip.Addr
}

// backoffEntry is a Client's access to its storedBackoff.
type backoffEntry struct {
	mutex    sync.Mutex
	isLoaded bool
	// retryAt is that of the backoff that the Client has last loaded or saved, or 0 if it has deleted the entry or found none.
	retryAt time.Duration
}

func (client *Client) computeBackoffKey() string {
	return fmt.Sprintf("backoff-%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %s", client.listBrokerAddresses(), client.ca)))
}

// loadBackoff has an effect only in a Client's first call. It ignores a damaged entry.
func (client *Client) loadBackoff() {
	entry := client.backoffEntry
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.isLoaded {
		return
	}
	entry.isLoaded = true
	var stored storedBackoff
	if encoded := client.fallbacks.readEntry(client.computeBackoffKey()); encoded == nil || json.Unmarshal(encoded, &stored) != nil {
		return
	}
	// The wall clock may have been set back.
	delay, now := time.Until(stored.RetryTime), readClock()
	if delay.Abs() > maxBrokerBackoff || stored.Limit <= outageBackoffStep || stored.Limit > maxBrokerBackoff {
		return
	}
	// The probe comes first, so that a stampede that has ended costs one round trip. It may not pass, so only
	// its late answer lets the wait take more than half of the dial's time.
	entry.retryAt = now + min(max(delay, 0), client.options.ConnectTimeout/2)
	client.options.pacer.adoptBrokerBackoff(brokerBackoff{
		limit: stored.Limit, retryAt: entry.retryAt, storedRetryAt: now + delay, probeAt: now, activeUntil: now + delay + maxBrokerBackoff, route: stored.Route,
	})
}

// saveBackoff follows a request for tickets.
func (client *Client) saveBackoff() {
	entry := client.backoffEntry
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	state := client.options.pacer.recordBackoffRoute(client.findBrokerRoute)
	if state.limit <= outageBackoffStep {
		state.retryAt = 0
	}
	if state.retryAt == entry.retryAt {
		return
	}
	entry.retryAt = state.retryAt
	var encoded []byte
	var err error
	if state.retryAt != 0 {
		encoded, err = json.Marshal(storedBackoff{RetryTime: time.Now().Add(state.retryAt - readClock()), Limit: state.limit, Route: state.route})
	}
	if err == nil {
		err = client.fallbacks.replaceEntry(client.computeBackoffKey(), encoded)
	}
	if err != nil {
		client.options.Logger.Debug("later processes will not know the backoff from the brokers", "error", err)
	}
}

// findBrokerRoute returns the route to the first broker that has one.
func (client *Client) findBrokerRoute() brokerRoute {
	if routes := client.options.routes; routes != nil {
		for _, broker := range client.brokers.listBrokers() {
			if destination, err := netip.ParseAddrPort(broker.address); err == nil {
				if source := routes.findSource(destination); source.IsValid() {
					return brokerRoute{destination, source}
				}
			}
		}
	}
	return brokerRoute{}
}

// checkBackoffRoute ends the backoff if its route has another source. Only open sessions have a routeWatcher.
func (client *Client) checkBackoffRoute() {
	pacer, routes := client.options.pacer, client.options.routes
	if route := pacer.getBackoffRoute(); routes != nil && route.Source.IsValid() {
		if source := routes.recheckSource(route.Destination, route.Source); source.IsValid() && source != route.Source {
			pacer.resetNetwork()
		}
	}
}

// adoptBrokerBackoff keeps a backoff that has followed a request of this Client.
func (pacer *pacer) adoptBrokerBackoff(state brokerBackoff) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.brokerBackoff.limit == 0 {
		pacer.brokerBackoff = state
	}
}

// recordBackoffRoute gives a backoff without a route the result of findRoute, and returns the backoff.
func (pacer *pacer) recordBackoffRoute(findRoute func() brokerRoute) brokerBackoff {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	state := &pacer.brokerBackoff
	if state.limit != 0 && !state.route.Source.IsValid() {
		state.route = findRoute()
	}
	return *state
}

func (pacer *pacer) getBackoffRoute() brokerRoute {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.brokerBackoff.route
}
