// Package snoop retransmits a guest's segments from its host, as a snoop agent does on a wireless
// link. It performs no I/O and reads no clock.
//
// A guest waits at least 200 ms before it retransmits a lost tail segment, and doubles that with
// each further loss. A Cache keeps copies until the gateway acknowledges them, and sends them again
// much sooner. It acknowledges nothing and hides no SACK, so the guest stays responsible for
// delivery, and may be given any subset of the guest's segments.
package snoop

import (
	"bytes"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/protocol/packet"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

const (
	// tailTimeout exceeds the gateway's delay of an ACK, which is 40 ms.
	tailTimeout = 50 * time.Millisecond
	// holeTimeout is the time for the guest's own fast retransmit.
	holeTimeout = 4 * time.Millisecond
	// maxTimeout bounds the wait after a path has recovered.
	maxTimeout = 500 * time.Millisecond
	// lifetime is a Linux guest's longest retransmission timeout, with a margin.
	lifetime = 130 * time.Second
	// maxEchoAge is the longest wait in the Cache that may enter the guest's RTT estimate.
	maxEchoAge = 150 * time.Millisecond
	// maxReplacementAge is the highest age of a guest's timestamp that replaces an older echo. Without any echo,
	// the guest keeps its backoff, and waits up to two minutes to fill a gateway's small window.
	maxReplacementAge = time.Second

	// Each stored segment earns one credit, and each retransmission with a timeout below maxTimeout
	// costs retransmissionCost. That bounds the extra load on a gateway that is late, not lossy.
	// A SACK shows a loss and a packet that has left the network, so it earns one retransmission.
	retransmissionCost = 4
	creditOverdraft    = 64 * retransmissionCost
	maxCredit          = 1024 * retransmissionCost

	// maxSegmentCount bounds the copies of one connection. A longer flight gives the guest enough SACKs.
	maxSegmentCount = 128
	// maxSize bounds the memory of a Cache, in which a segment counts segmentOverhead bytes more than its size.
	maxSize         = 2 << 20
	segmentOverhead = 192
)

type segment struct {
	start, end seqnum.Value
	data       []byte
}

type connection struct {
	// segments are neither acknowledged nor selectively acknowledged. They are ordered by start, and not empty.
	segments []segment
	// highestSACK is the end of the highest SACK block, or else at most the first segment's start.
	highestSACK seqnum.Value
	// timestamp is the guest's newest TSval. The gateway rejects older ones (RFC 7323, section 5.3).
	timestamp uint32
	// timestampAt is the time at which this host got timestamp from the guest, or 0.
	timestampAt time.Duration
	// storedAt and storedTimestamp are the time and the TSval of the newest segment.
	storedTimestamp     uint32
	storedAt, deadline  time.Duration
	retransmissionCount uint8
	// nextRequestAt lets SendRequested answer a burst of requests once.
	nextRequestAt time.Duration
	// isImported lasts from Import until the gateway's first packet.
	isImported bool
	// awaitsGuest is set while the gateway answers a retransmission only by asking for an earlier segment, which has
	// no copy. A repeat would only cause another such ACK, and each one restarts a gVisor guest's own timer.
	awaitsGuest bool
}

func (c *connection) hasHole() bool { return c.segments[0].start.LessThan(c.highestSACK) }

func (c *connection) getTimeout() time.Duration {
	if c.hasHole() {
		return min(holeTimeout<<c.retransmissionCount, maxTimeout)
	}
	// The gateway may delay the ACK of the first retransmission too.
	return min(tailTimeout<<(max(c.retransmissionCount, 1)-1), maxTimeout)
}

// Cache holds the unacknowledged segments of one guest. The zero value is empty. It is not safe for
// concurrent use. Every time is monotonic and positive, and a deadline of zero means none.
type Cache struct {
	connections  map[conntrack.Key]*connection
	size, credit int
}

// IsEmpty reports whether the Cache holds no segment.
func (cache *Cache) IsEmpty() bool { return len(cache.connections) == 0 }

// HasSegments reports whether the Cache holds a segment of the connection key.
func (cache *Cache) HasSegments(key conntrack.Key) bool { return cache.connections[key] != nil }

// Store copies a TCP packet that the guest has sent, if it occupies sequence numbers and there is
// room. It returns the time at which Retransmit is due for that connection.
func (cache *Cache) Store(key conntrack.Key, outbound *packet.Packet, now time.Duration) (deadline time.Duration) {
	start, end := outbound.GetSequenceRange()
	// The timestamp of a SYN-ACK may hold a cookie's options, and must not change. The gateway repeats its SYN.
	if start == end || outbound.TCP.Flags().Contains(header.TCPFlagSyn) {
		return 0
	}
	c := cache.connections[key]
	if c == nil {
		c = &connection{highestSACK: start, deadline: now + tailTimeout}
	}
	c.timestamp, c.storedAt = outbound.GetTimestampValue(), now
	c.storedTimestamp, c.timestampAt = c.timestamp, now
	c.awaitsGuest = false
	index := len(c.segments)
	if index > 0 && start.LessThan(c.segments[index-1].end) {
		cache.removeRange(c, start, end)
		for index = len(c.segments); index > 0 && start.LessThan(c.segments[index-1].start); {
			index--
		}
	}
	if size := len(outbound.Data) + segmentOverhead; len(c.segments) < maxSegmentCount && cache.size+size <= maxSize {
		c.segments = slices.Insert(c.segments, index, segment{start, end, bytes.Clone(outbound.Data)})
		cache.size, cache.credit = cache.size+size, min(cache.credit+1, maxCredit)
	}
	if len(c.segments) == 0 {
		cache.Remove(key)
		return 0
	}
	if cache.connections == nil {
		cache.connections = map[conntrack.Key]*connection{}
	}
	cache.connections[key] = c
	return c.deadline
}

// UpdateTimestamp takes any TCP packet that the guest has sent. After a pause, a gateway takes the
// timestamp of a bare ACK, and would from then on reject the older copies.
func (cache *Cache) UpdateTimestamp(key conntrack.Key, outbound *packet.Packet, now time.Duration) {
	if c, timestamp := cache.connections[key], outbound.GetTimestampValue(); c != nil && timestamp != 0 {
		c.timestamp, c.timestampAt = timestamp, now
	}
}

func (cache *Cache) removeSegments(c *connection, isRemoved func(segment) bool) {
	c.segments = slices.DeleteFunc(c.segments, func(s segment) bool {
		if !isRemoved(s) {
			return false
		}
		cache.size -= len(s.data) + segmentOverhead
		return true
	})
}

func (cache *Cache) removeRange(c *connection, start, end seqnum.Value) {
	cache.removeSegments(c, func(s segment) bool { return start.LessThanEq(s.start) && s.end.LessThanEq(end) })
}

// Remove discards the segments of a connection. The owner calls it for a guest's RST.
func (cache *Cache) Remove(key conntrack.Key) {
	if c := cache.connections[key]; c != nil {
		cache.removeSegments(c, func(segment) bool { return true })
		delete(cache.connections, key)
	}
}

// Acknowledge processes a TCP packet from the gateway, before the guest does. It returns the time at
// which Retransmit is due for that connection.
func (cache *Cache) Acknowledge(key conntrack.Key, inbound *packet.Packet, now time.Duration) (deadline time.Duration) {
	flags := inbound.TCP.Flags()
	// A SYN starts another connection with the same key, which must not get the previous one's bytes.
	if flags.Intersects(header.TCPFlagSyn | header.TCPFlagRst) {
		cache.Remove(key)
	}
	c := cache.connections[key]
	if c == nil || !flags.Contains(header.TCPFlagAck) {
		return 0
	}
	acknowledgment, hadHole := seqnum.Value(inbound.TCP.AckNumber()), c.hasHole()
	hasAdvanced := c.segments[0].end.LessThanEq(acknowledgment)
	if hasAdvanced {
		cache.removeSegments(c, func(s segment) bool { return s.end.LessThanEq(acknowledgment) })
		// A newer echo is from the gateway's probe, and ends the guest's backoff.
		if now-c.storedAt > maxEchoAge && int32(inbound.GetTimestampEcho()-c.storedTimestamp) <= 0 {
			c.replaceEcho(inbound, now)
		}
	}
	if c.highestSACK.LessThan(acknowledgment) && hasAdvanced && len(c.segments) > 0 {
		c.highestSACK = c.segments[0].start
	}
	if len(inbound.ListSACKBlocks()) > 0 {
		cache.credit = min(cache.credit+retransmissionCost, maxCredit)
	}
	for _, block := range inbound.ListSACKBlocks() {
		cache.removeRange(c, block.Start, block.End)
		if c.highestSACK.LessThan(block.End) {
			c.highestSACK = block.End
		}
	}
	if len(c.segments) == 0 {
		cache.Remove(key)
		return 0
	}
	// Data is no answer to a copy. After an outage it has an old acknowledgment number, while the guest's timer has backed off.
	isBareAck := len(inbound.TCP.Payload())+len(inbound.ListSACKBlocks()) == 0
	c.awaitsGuest = c.retransmissionCount > 0 && acknowledgment.LessThan(c.segments[0].start) && isBareAck
	if hasAdvanced || (!hadHole && c.hasHole()) {
		c.retransmissionCount = 0
		c.deadline = now + c.getTimeout()
	}
	return c.deadline
}

// replaceEcho keeps the wait in the Cache out of the guest's RTT sample.
func (c *connection) replaceEcho(inbound *packet.Packet, now time.Duration) {
	if c.timestampAt != 0 && now-c.timestampAt < maxReplacementAge {
		inbound.SetTimestampEcho(c.timestamp)
	} else {
		inbound.ClearTimestampEcho()
	}
}

// SendFunc sends a packet of the connection key. It must not retain data or call the Cache.
type SendFunc func(key conntrack.Key, data []byte)

// Retransmit sends the segments that are due, and returns the time at which it is due again.
func (cache *Cache) Retransmit(now time.Duration, send SendFunc) (deadline time.Duration) {
	for key, c := range cache.connections {
		if now-c.storedAt > lifetime {
			cache.Remove(key)
			continue
		}
		if c.deadline <= now {
			if c.getTimeout() == maxTimeout {
				c.retransmitSegments(key, send)
			} else {
				if cache.credit > -creditOverdraft {
					cache.credit -= retransmissionCost * c.retransmitSegments(key, send)
				}
				c.retransmissionCount++
			}
			c.deadline = now + c.getTimeout()
		}
		deadline = timerwheel.GetEarlier(deadline, c.deadline)
	}
	if cache.IsEmpty() {
		cache.connections = nil // A map keeps its buckets after deletions.
	}
	return deadline
}

// Flush sends every segment once more, since no SACK can name the lost ones later, and empties the
// Cache. It returns the packets for Import on the next host, since this host may be cut off.
func (cache *Cache) Flush(send SendFunc) (overdue [][]byte) {
	for key, c := range cache.connections {
		for _, s := range c.segments {
			c.sendSegment(key, s, send)
			overdue = append(overdue, s.data)
		}
	}
	*cache = Cache{}
	return overdue
}

// Import is Store for a packet from Flush.
func (cache *Cache) Import(key conntrack.Key, outbound *packet.Packet, now time.Duration) (deadline time.Duration) {
	if cache.Store(key, outbound, now) == 0 {
		return 0
	}
	c := cache.connections[key]
	c.isImported, c.timestampAt = true, 0
	c.storedAt = now - maxTimeout // The segment is older than maxEchoAge.
	c.deadline = now + maxTimeout
	return c.deadline
}

// SendImported sends a connection's imported segments once. The owner calls it for each packet from the
// gateway, whose first one shows that it has the VM's location, and so can acknowledge them.
func (cache *Cache) SendImported(key conntrack.Key, inbound *packet.Packet, send SendFunc) {
	c := cache.connections[key]
	if c == nil || !c.isImported || inbound.TCP.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagRst) {
		return
	}
	c.isImported = false
	for _, s := range c.segments {
		c.sendSegment(key, s, send)
	}
}

// SendRequested sends a connection's segments from sequence on, which the gateway has reported as lost.
func (cache *Cache) SendRequested(key conntrack.Key, sequence seqnum.Value, now time.Duration, send SendFunc) {
	c := cache.connections[key]
	if c == nil || now < c.nextRequestAt {
		return
	}
	for _, s := range c.segments {
		// Later segments could not replace the guest's own retransmission of a gap.
		if sequence.InRange(s.start, s.end) {
			c.sendSegment(key, s, send)
			sequence, c.nextRequestAt = s.end, now+maxTimeout/2
		}
	}
}

// retransmitSegments sends the segments below a SACK block. If there are none, it sends the first segment,
// and the last one, whose SACK reveals the losses between them. It returns their number.
func (c *connection) retransmitSegments(key conntrack.Key, send SendFunc) (count int) {
	if c.awaitsGuest {
		return 0
	}
	hasHole := c.hasHole()
	for index, s := range c.segments {
		if index == 0 || s.start.LessThan(c.highestSACK) || !hasHole && index == len(c.segments)-1 {
			c.sendSegment(key, s, send)
			count++
		}
	}
	return count
}

func (c *connection) sendSegment(key conntrack.Key, s segment, send SendFunc) {
	var stored packet.Packet
	if packet.Parse(s.data, &stored) == nil {
		stored.SetTimestampValue(c.timestamp)
	}
	send(key, s.data)
}
