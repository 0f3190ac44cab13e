package relay

import "time"

const (
	// A saturated loop aims at these payload sizes for one iteration. The smaller one costs bulk
	// throughput, so it applies only for interactivePeriod after an interactive message (journal/data-path.md).
	interactiveIterationSize = 256 << 10
	bulkIterationSize        = 4 << 20
	interactivePeriod        = 2 * time.Second
	// maxInteractiveSize bounds an interactive message, together with its session's traffic since the previous one.
	maxInteractiveSize = 4 << 10

	minBulkLimit = 32 << 10
	maxBulkLimit = 2 << 20
)

// bulkLimiter keeps the iterations of a saturated loop short. A keystroke waits for two or three
// of them, and behind all data that guests have in transit to the loop's tunnel socket.
// It counts bytes, because a time would include the periods in which the loop was preempted.
type bulkLimiter struct {
	// limit bounds each session's guest-leg windows, and each read from its client.
	limit            int
	interactiveUntil time.Duration
}

// adjustLimit takes the number of payload bytes that an iteration has relayed.
func (limiter *bulkLimiter) adjustLimit(byteCount int, now time.Duration) {
	target := bulkIterationSize
	if now < limiter.interactiveUntil {
		target = interactiveIterationSize
	}
	switch {
	case byteCount > target:
		limiter.limit = max(minBulkLimit, limiter.limit-limiter.limit/4)
	case byteCount < target/2:
		limiter.limit = min(maxBulkLimit, limiter.limit+limiter.limit/64)
	}
}

// countClientData records size bytes from the client, before the stream takes them.
func (s *session) countClientData(size int) {
	loop, toGuest := s.loop, &s.stream.ToGuest
	loop.counters.bytesToGuests += size
	total := uint32(toGuest.ByteCount+s.stream.ToClient.ByteCount) + uint32(toGuest.Queued())
	// An upload starts with small records, which follow each other without an answer.
	if total-s.previousByteCount+uint32(size) <= maxInteractiveSize && toGuest.Queued() == 0 && s.stream.ToClient.ByteCount > 0 {
		loop.bulk.interactiveUntil = loop.now + interactivePeriod
	}
	s.previousByteCount = total
}
