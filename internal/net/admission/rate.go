package admission

import "golang.org/x/time/rate"

// AllowAtRate reports whether limit permits one more connection now. All connections with a
// finite limit share limiter, and the others leave it unchanged.
func AllowAtRate(limiter *rate.Limiter, limit rate.Limit) bool {
	if limit == rate.Inf {
		return true
	}
	limiter.SetLimit(limit)
	return limit > 0 && limiter.Allow()
}
