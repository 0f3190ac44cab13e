package broker

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// burstSeconds lets a tenant reconnect all its sessions of a lost gateway without a refusal.
	burstSeconds  = 2
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	sweepInterval = time.Minute
)

// TenantLimiter limits each tenant's rate of requests. Admission control shares the handshakes;
// this covers requests on connections that are already open.
type TenantLimiter struct {
	ratePerSecond int

	mutex   sync.Mutex
	tenants map[string]*tenantBucket
	sweptAt time.Time
}

type tenantBucket struct {
	*rate.Limiter
	// lastRetryAt is the latest time for which a retry was scheduled.
	lastRetryAt time.Time
}

// NewTenantLimiter returns a TenantLimiter that is safe for concurrent use. ratePerSecond is positive.
func NewTenantLimiter(ratePerSecond int) *TenantLimiter {
	return &TenantLimiter{ratePerSecond: ratePerSecond, tenants: map[string]*tenantBucket{}}
}

// ReserveRequest counts a request even beyond the rate, ahead of later calls of AdmitRequest. It
// returns the delay after which the request is within the rate.
func (limiter *TenantLimiter) ReserveRequest(tenant string, now time.Time) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.getBucketLocked(tenant, now).ReserveN(now, 1).DelayFrom(now)
}

// AdmitRequest returns zero, or the delay after which to retry. Consecutive refusals are spaced at
// the permitted rate, so that the retries do not arrive together.
func (limiter *TenantLimiter) AdmitRequest(tenant string, now time.Time) time.Duration {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	bucket := limiter.getBucketLocked(tenant, now)
	if bucket.AllowN(now, 1) {
		return 0
	}
	delay := bucket.lastRetryAt.Add(time.Second / time.Duration(limiter.ratePerSecond)).Sub(now)
	delay = min(max(delay, minRetryDelay), maxRetryDelay)
	bucket.lastRetryAt = now.Add(delay)
	return delay
}

func (limiter *TenantLimiter) getBucketLocked(tenant string, now time.Time) *tenantBucket {
	if now.Sub(limiter.sweptAt) > sweepInterval {
		limiter.sweptAt = now
		maps.DeleteFunc(limiter.tenants, func(_ string, bucket *tenantBucket) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
	}
	bucket := limiter.tenants[tenant]
	if bucket == nil {
		bucket = &tenantBucket{Limiter: rate.NewLimiter(rate.Limit(limiter.ratePerSecond), burstSeconds*limiter.ratePerSecond)}
		limiter.tenants[tenant] = bucket
	}
	return bucket
}
