package client

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// routeCheckInterval, a query and three round trips stay below half a second at a round trip of 40 ms.
	routeCheckInterval = 200 * time.Millisecond
	// minSuspend is the gap between two checks after which a gateway may have closed the connection.
	minSuspend = 5 * time.Second
	// maxLookupCount lookups miss one of four equal next hops with a probability of 1e-8.
	maxLookupCount = 64
)

// systemRoutes serves all Clients of the process that use the system's own dialer.
var systemRoutes = &routeWatcher{findSource: findSourceAddress}

// routeWatcher notices a changed network without waiting for a silence. It asks the routing table, which sends no packet.
// One goroutine runs while it has a connection. The methods of nil do nothing.
type routeWatcher struct {
	// findSource returns the zero address if there is no route.
	findSource func(destination netip.AddrPort) netip.Addr

	mutex sync.Mutex
	// routes is nil unless the goroutine runs.
	routes map[netip.AddrPort]*watchedRoute
}

type watchedRoute struct {
	// source is the result of the last check.
	source      netip.Addr
	connections map[*connection]struct{}
}

func findSourceAddress(destination netip.AddrPort) netip.Addr {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

// recheckSource returns previous if the route to destination still has that source, and otherwise the result of findSource.
// A multipath route may select its next hop by the lookup's random port, so one other source shows no change.
func (watcher *routeWatcher) recheckSource(destination netip.AddrPort, previous netip.Addr) (source netip.Addr) {
	for range maxLookupCount {
		if source = watcher.findSource(destination); source == previous || !source.IsValid() || !previous.IsValid() {
			break
		}
	}
	return source
}

func getEndpoint(address net.Addr) netip.AddrPort {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort()
}

// watchConnection and forgetConnection are called by the connection's receiving goroutine.
func (watcher *routeWatcher) watchConnection(c *connection) {
	if watcher == nil {
		return
	}
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	if watcher.routes == nil {
		watcher.routes = map[netip.AddrPort]*watchedRoute{}
		go watcher.runChecks()
	}
	destination := getEndpoint(c.transport.RemoteAddr())
	if watcher.routes[destination] == nil {
		watcher.routes[destination] = &watchedRoute{source: getEndpoint(c.transport.LocalAddr()).Addr().Unmap(), connections: map[*connection]struct{}{}}
	}
	watcher.routes[destination].connections[c] = struct{}{}
}

func (watcher *routeWatcher) forgetConnection(c *connection) {
	if watcher == nil {
		return
	}
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	if found := watcher.routes[getEndpoint(c.transport.RemoteAddr())]; found != nil {
		delete(found.connections, c)
	}
}

func (watcher *routeWatcher) runChecks() {
	// The wall clock also counts a suspend.
	for checkedAt, isRunning := time.Now().Round(0), true; isRunning; {
		time.Sleep(routeCheckInterval)
		now := time.Now().Round(0)
		var changed []*connection
		changed, isRunning = watcher.checkRoutes(now.Sub(checkedAt) >= minSuspend)
		for _, c := range changed {
			c.startWatch(causeRouteChange)
		}
		checkedAt = now
	}
}

// checkRoutes returns the connections whose route has returned or has another source, or all of them after a suspend.
func (watcher *routeWatcher) checkRoutes(wasSuspended bool) (changed []*connection, isRunning bool) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	for destination, checked := range watcher.routes {
		if len(checked.connections) == 0 {
			delete(watcher.routes, destination)
			continue
		}
		source := watcher.recheckSource(destination, checked.source)
		if wasSuspended || (source.IsValid() && source != checked.source) {
			for c := range checked.connections {
				changed = append(changed, c)
			}
		}
		checked.source = source
	}
	if len(watcher.routes) == 0 {
		watcher.routes = nil
	}
	return changed, watcher.routes != nil
}
