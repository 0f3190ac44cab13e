package overload

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	loadDuration = 3 * time.Second
	// maxAttemptCount keeps the attempts in progress within the descriptor limit.
	maxAttemptCount = 15000
	// quietRate is the number of attempts per second of the tenant that behaves.
	quietRate = 100
)

// loadResult holds the outcomes that fell within the load's duration.
type loadResult struct {
	attemptCount, refusalCount int
	latencies                  []time.Duration // of the successful attempts, sorted
}

// offerLoad starts attempts at a fixed rate, whatever their outcomes and retry delays.
func (tenant tenant) offerLoad(ctx context.Context, ratePerSecond int) (result loadResult) {
	var (
		mutex       sync.Mutex
		attempts    sync.WaitGroup
		activeCount atomic.Int32
	)
	start := time.Now()
	for startedCount := 0; time.Since(start) < loadDuration; time.Sleep(time.Millisecond) {
		for due := int(time.Since(start).Seconds() * float64(ratePerSecond)); startedCount < due && activeCount.Load() < maxAttemptCount; startedCount++ {
			activeCount.Add(1)
			attempts.Go(func() {
				defer activeCount.Add(-1)
				attemptStart := time.Now()
				conn, err := tenant.DialOnce(ctx, tenant.getTarget())
				latency := time.Since(attemptStart)
				if err == nil {
					conn.Abort()
				}
				mutex.Lock()
				defer mutex.Unlock()
				if time.Since(start) > loadDuration {
					return
				}
				if result.attemptCount++; err == nil {
					result.latencies = append(result.latencies, latency)
				} else if client.GetCode(err) == client.CodeResourceExhausted {
					result.refusalCount++
				}
			})
		}
	}
	attempts.Wait()
	slices.Sort(result.latencies)
	return result
}

func (result loadResult) getP99Millis() float64 {
	if len(result.latencies) == 0 {
		return math.Inf(1)
	}
	return result.latencies[len(result.latencies)*99/100].Seconds() * 1000
}

// BenchmarkBrokerOverload offers one broker with two processors up to ten times its capacity from
// one tenant, beside a second tenant at quietRate. Run it with -benchtime 1x on about 32 cores.
func BenchmarkBrokerOverload(b *testing.B) {
	c := harness.Start(b, "--controls", "1", "--gateways", "2", "--hosts", "2", "--host-cores", "4")
	restartNode(b, c, "control-0", "export GOMAXPROCS=2")
	broker, flooding, quiet := c.GetNode("control-0"), createTenant(b, c, "flooding"), createTenant(b, c, "quiet")
	for _, ratePerSecond := range []int{1000, 2000, 4000, 10000, 20000} {
		b.Run(fmt.Sprint("rate=", ratePerSecond), func(b *testing.B) {
			for b.Loop() {
				quietResults := make(chan loadResult)
				cpuSeconds := readMetric(b, broker, "process_cpu_seconds_total")
				go func() { quietResults <- quiet.offerLoad(b.Context(), quietRate) }()
				flood, other := flooding.offerLoad(b.Context(), ratePerSecond), <-quietResults
				seconds := loadDuration.Seconds()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(flood.attemptCount+other.attemptCount)/seconds, "attempts/s")
				b.ReportMetric(float64(len(flood.latencies)+len(other.latencies))/seconds, "sessions/s")
				b.ReportMetric(float64(flood.refusalCount)/seconds, "refusals/s")
				b.ReportMetric(float64(len(other.latencies))/seconds, "quiet-sessions/s")
				b.ReportMetric(other.getP99Millis(), "quiet-p99-ms")
				b.ReportMetric((readMetric(b, broker, "process_cpu_seconds_total")-cpuSeconds)/seconds, "broker-cores")
			}
		})
	}
}
