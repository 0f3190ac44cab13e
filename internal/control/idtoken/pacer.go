package idtoken

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// FetchPacer spaces each tenant's fetches outside a Verifier by minFetchInterval. Its zero value is ready, and it is safe for concurrent use.
type FetchPacer struct {
	mutex    sync.Mutex
	limiters map[string]*rate.Limiter
}

// WaitForFetch returns when tenant may start a fetch, or fails if ctx ends first.
func (pacer *FetchPacer) WaitForFetch(ctx context.Context, tenant string) error {
	reservation := pacer.reserveFetch(tenant)
	select {
	case <-time.After(reservation.Delay()):
		return nil
	case <-ctx.Done():
		reservation.Cancel()
		return ctx.Err()
	}
}

func (pacer *FetchPacer) reserveFetch(tenant string) *rate.Reservation {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	if pacer.limiters == nil {
		pacer.limiters = map[string]*rate.Limiter{}
	}
	maps.DeleteFunc(pacer.limiters, func(_ string, limiter *rate.Limiter) bool { return limiter.Tokens() >= 1 })
	if pacer.limiters[tenant] == nil {
		pacer.limiters[tenant] = rate.NewLimiter(rate.Every(minFetchInterval), 1)
	}
	return pacer.limiters[tenant].Reserve()
}
