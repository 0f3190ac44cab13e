package loop

import (
	"time"

	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/path"
)

// An iteration does all small work at once, and then a bounded amount of bulk work, so that a keystroke
// never waits for more than that. Bulk data waits where flow control bounds it: in the client's socket,
// and in the stream's backlog. Neither delays the tunnel socket (journal/data-path.md).
const (
	// maxDirectSize is the most that goes to a client without passing through the backlog.
	// It is below a full segment, so that the segments of a larger message share one write.
	maxDirectSize = 1 << 10
	// maxSmallSize is the largest read or backlog that does not wait for a bulk turn.
	maxSmallSize = clientleg.MaxSmallSize
	// A turn makes one read of clientleg.MaxReadSize and one write of turnWriteSize at most. The client
	// acknowledges a large write in a burst, which takes fewer interrupts.
	turnWriteSize = 448 << 10
	// Turns are shorter for interactivePeriod after an interactive message, which costs about 13% of their throughput.
	shortTurnReadSize  = 128 << 10
	shortTurnWriteSize = 192 << 10
	interactivePeriod  = 2 * time.Second
	// The waiting sessions share what the loop relays in roundPeriod, in turns of at least minTurnSize,
	// so that each gets its next turn soon.
	roundPeriod = 150 * time.Millisecond
	minTurnSize = 32 << 10
	// maxInteractiveSize bounds an interactive message, together with its session's traffic since the previous one.
	maxInteractiveSize = 4 << 10
	// An iteration gives turns until they have relayed iterationBulkSize, and eventBulkSize more for each
	// socket event, so that a loop saturated by small messages still has about half of its time for bulk.
	iterationBulkSize = 128 << 10
	eventBulkSize     = 16 << 10
)

// bulkScheduler gives turns to the sessions with bulk work, in round-robin order of tenants and then sessions.
type bulkScheduler struct {
	queue path.TenantQueue[*relay]
	// flushing is the session in flushBacklog, which may send allowance more bytes.
	flushing         *relay
	allowance        int
	interactiveUntil time.Duration
	// periodSize counts the bytes of the turns since periodStart, which is zero while no session waits.
	// roundSize is that count for the previous roundPeriod, or zero if the queue was empty in it.
	periodStart           time.Duration
	periodSize, roundSize int
}

func (bulk *bulkScheduler) getTurnSizes(now time.Duration) (readSize, writeSize int) {
	readSize, writeSize = clientleg.MaxReadSize, turnWriteSize
	if now < bulk.interactiveUntil {
		readSize, writeSize = shortTurnReadSize, shortTurnWriteSize
	}
	if bulk.roundSize == 0 {
		return readSize, writeSize
	}
	limit := max(bulk.roundSize/(1+bulk.queue.Len()), minTurnSize)
	return min(readSize, limit), min(writeSize, limit)
}

// countClientData records size bytes from the client, before the stream takes them.
func (s *relay) countClientData(size int) {
	loop, toGuest := s.loop, &s.machine.ToGuest
	loop.counters.bytesToGuests += size
	total := uint32(toGuest.ByteCount+s.machine.ToClient.ByteCount) + uint32(toGuest.Queued())
	// An upload starts with small records, which follow each other without an answer.
	if total-s.previousByteCount+uint32(size) <= maxInteractiveSize && toGuest.Queued() == 0 && s.machine.ToClient.ByteCount > 0 {
		loop.bulk.interactiveUntil = loop.now + interactivePeriod
	}
	s.previousByteCount = total
}

func (s *relay) queueBulkWork() {
	if !s.isBulkQueued {
		s.isBulkQueued = true
		s.loop.bulk.queue.Push(s.tenant, s)
	}
}

// runBulkTurns gives at most as many turns as sessions wait.
func (loop *Loop) runBulkTurns(eventCount int) {
	bulk, counters := &loop.bulk, &loop.counters
	start := counters.getByteCount()
	end := start + iterationBulkSize + eventCount*eventBulkSize
	for remainingCount := bulk.queue.Len(); remainingCount > 0 && counters.getByteCount() < end; remainingCount-- {
		s := bulk.queue.Pop()
		s.isBulkQueued = false
		s.relayPending(bulk.getTurnSizes(loop.now))
		// The send queue's new bytes are still in the cache.
		loop.flushTunnel()
	}
	bulk.measureRound(counters.getByteCount()-start, loop.now)
}

// measureRound takes the size of one iteration's turns.
func (bulk *bulkScheduler) measureRound(size int, now time.Duration) {
	bulk.periodSize += size
	switch elapsed := now - bulk.periodStart; {
	case bulk.queue.Len() == 0:
		bulk.periodStart, bulk.roundSize = 0, 0
	case bulk.periodStart == 0:
		bulk.periodStart, bulk.periodSize = now, 0
	case elapsed >= roundPeriod:
		bulk.roundSize = bulk.periodSize * int(roundPeriod) / int(elapsed)
		bulk.periodStart, bulk.periodSize = now, 0
	}
}

// flushBacklog sends up to size bytes of the stream's backlog, and queues a turn for the rest.
func (s *relay) flushBacklog(size int) {
	if bulk := &s.loop.bulk; !s.machine.IsFlushed() && !s.isStopped() {
		bulk.flushing, bulk.allowance = s, size
		s.machine.Flush(s.loop.now)
		bulk.flushing = nil
	}
}

func (s *relay) AdmitOutput(size int) int {
	if paced := s.getPacing(); paced != nil {
		size = paced.limitOutput(size)
	} else {
		size = s.limitOutput(size)
	}
	s.loop.counters.bytesToClients += size
	return size
}

// limitOutput schedules the session's next flush if it returns zero, unless the client's socket is blocked.
func (s *relay) limitOutput(size int) int {
	switch bulk := &s.loop.bulk; {
	case s.client.IsBlocked():
	case size <= maxDirectSize:
		return size
	case bulk.flushing == s && bulk.allowance > 0:
		size = min(size, bulk.allowance)
		bulk.allowance -= size
		return size
	case bulk.flushing == s:
		s.queueBulkWork()
	case !s.isBulkQueued:
		s.deferWork()
	}
	return 0
}
