package datapath

import (
	"fmt"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

const (
	// rateLimitLifetime covers several lost repetitions of a RateLimit.
	rateLimitLifetime = time.Second
	// A limited VM may send the datagrams of rateLimitBurstTime at once, and at least minRateLimitBurst.
	rateLimitBurstTime = 20 * time.Millisecond
	minRateLimitBurst  = 64
)

type rateLimit struct {
	bucket tokenBucket
	// rate is in datagrams a second, and endTime is an uptime.
	rate    float64
	endTime time.Duration
}

// rateLimits holds one VM's limits, by the data endpoint of the event loop that has set each.
type rateLimits struct {
	// hasLimits keeps mutex out of the packet path of other VMs.
	hasLimits  atomic.Bool
	mutex      sync.Mutex
	byEndpoint map[netip.AddrPort]*rateLimit
}

// ApplyRateLimit takes a gateway's message. It ignores one for a VM that does not run here.
func (plane *Plane) ApplyRateLimit(gateway *mesh.Peer, message *ovgatev1.RateLimit) error {
	id, err := model.DecodeVMID(message.VmId)
	if err != nil {
		return fmt.Errorf("apply rate limit: %w", err)
	}
	if int64(message.DataPortIndex) >= int64(len(gateway.DataEndpoints)) {
		return fmt.Errorf("apply rate limit: data_port_index is %d, and the gateway has %d data ports", message.DataPortIndex, len(gateway.DataEndpoints))
	}
	if attached := plane.GetAttachment(id); attached != nil {
		hadLimits := attached.rateLimits.hasLimits.Load()
		attached.rateLimits.setLimit(gateway.DataEndpoints[message.DataPortIndex], float64(message.DatagramsPerSecond), plane.getUptime())
		if !hadLimits {
			attached.reviewFlows()
		}
	}
	return nil
}

func (limits *rateLimits) setLimit(endpoint netip.AddrPort, rate float64, now time.Duration) {
	limits.mutex.Lock()
	defer limits.mutex.Unlock()
	limits.removeExpiredLocked(now)
	if limits.byEndpoint == nil {
		limits.byEndpoint = map[netip.AddrPort]*rateLimit{}
	}
	if limits.byEndpoint[endpoint] == nil {
		limits.byEndpoint[endpoint] = &rateLimit{}
	}
	limit := limits.byEndpoint[endpoint]
	limit.rate, limit.endTime = rate, now+rateLimitLifetime
	limits.hasLimits.Store(true)
}

func (limits *rateLimits) removeExpired(now time.Duration) {
	limits.mutex.Lock()
	defer limits.mutex.Unlock()
	limits.removeExpiredLocked(now)
}

func (limits *rateLimits) removeExpiredLocked(now time.Duration) {
	maps.DeleteFunc(limits.byEndpoint, func(_ netip.AddrPort, limit *rateLimit) bool { return limit.endTime <= now })
	limits.hasLimits.Store(len(limits.byEndpoint) > 0)
}

// admitDatagrams reports whether count datagrams may leave for endpoint.
func (limits *rateLimits) admitDatagrams(endpoint netip.AddrPort, count int, now time.Duration) bool {
	limits.mutex.Lock()
	defer limits.mutex.Unlock()
	limit := limits.byEndpoint[endpoint]
	if limit == nil {
		return true
	}
	if limit.endTime <= now {
		limits.removeExpiredLocked(now)
		return true
	}
	return limit.bucket.takeTokens(count, limit.rate, max(minRateLimitBurst, limit.rate*rateLimitBurstTime.Seconds()), now)
}
