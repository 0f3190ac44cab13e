package public

import "sync"

// maxCheckCount is within the ports that loop.MaxVMSessionCount leaves, since each open health check has one, and all may go to one port of one VM.
const maxCheckCount = 4096

// checkLimiter counts the open health checks. A tenant may have as many as then remain free. It is safe for concurrent use.
type checkLimiter struct {
	mutex        sync.Mutex
	count        int
	tenantCounts map[string]int
}

// acquireCheck reports whether tenant may start a check, which releaseCheck must then follow.
func (limiter *checkLimiter) acquireCheck(tenant string) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.tenantCounts[tenant] >= maxCheckCount-limiter.count {
		return false
	}
	if limiter.tenantCounts == nil {
		limiter.tenantCounts = map[string]int{}
	}
	limiter.count++
	limiter.tenantCounts[tenant]++
	return true
}

func (limiter *checkLimiter) releaseCheck(tenant string) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.count--
	if limiter.tenantCounts[tenant]--; limiter.tenantCounts[tenant] == 0 {
		delete(limiter.tenantCounts, tenant)
	}
}
