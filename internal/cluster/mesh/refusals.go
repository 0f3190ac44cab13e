package mesh

import (
	"net/netip"
	"sync"
	"time"
)

const refusalPeriod = time.Second

// refusedEndpoints holds the sources of the Hellos that were refused in the current period. Such a
// node answers an introduction with a Hello and a heartbeat, and that would cause the next one.
type refusedEndpoints struct {
	mutex     sync.Mutex
	endpoints map[netip.AddrPort]bool
	periodEnd time.Duration
}

func (refused *refusedEndpoints) addEndpoint(endpoint netip.AddrPort, now time.Duration) {
	refused.mutex.Lock()
	defer refused.mutex.Unlock()
	if now >= refused.periodEnd {
		refused.endpoints, refused.periodEnd = map[netip.AddrPort]bool{}, now+refusalPeriod
	}
	refused.endpoints[endpoint] = true
}

func (refused *refusedEndpoints) hasEndpoint(endpoint netip.AddrPort, now time.Duration) bool {
	refused.mutex.Lock()
	defer refused.mutex.Unlock()
	return now < refused.periodEnd && refused.endpoints[endpoint]
}
