package host

import (
	"context"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/conntrack"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/packet"
	"github.com/ovgate/ovgate/internal/wait"
)

const (
	// The guest answers each tickle ACK at once. A burst fits in its device's queue and in the reset queue.
	tickleBurstSize     = 128
	tickleBurstInterval = 2 * time.Millisecond
	// A RST that finds the queue full is dropped, and the next tickle ACK causes another.
	resetQueueSize = 1024
)

type pendingReset struct {
	attached *attachment
	segment  packet.EmptySegment
}

// answerWithReset answers a guest's packet to a dead gateway, as a closed TCP port would. Another
// goroutine delivers the RST, because the guest may be sending from within a delivery.
func (attached *attachment) answerWithReset(outbound *packet.Packet) {
	tcp := outbound.TCP
	if tcp == nil || tcp.Flags()&(header.TCPFlagAck|header.TCPFlagRst) != header.TCPFlagAck {
		return
	}
	segment := packet.EmptySegment{
		Source: outbound.Destination, Destination: outbound.Source, SourcePort: tcp.DestinationPort(), DestinationPort: tcp.SourcePort(),
		Sequence: tcp.AckNumber(), Flags: header.TCPFlagRst,
	}
	select {
	case attached.agent.resets <- pendingReset{attached, segment}:
	default:
		attached.agent.metrics.countDrops("reset_queue_full", 1)
	}
}

func (agent *Agent) deliverResets(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case reset := <-agent.resets:
			reset.attached.deliverSegments([]packet.EmptySegment{reset.segment})
			agent.metrics.resets.Inc()
		}
	}
}

// runResetter tickles the connections of dead gateways, after each verdict and each attachment,
// until the guest has confirmed their reset.
func (agent *Agent) runResetter(ctx context.Context) {
	isDead := func(incarnation model.IncarnationID) bool { return agent.mesh.GetVerdict(incarnation) != nil }
	for next := (time.Time{}); agent.resetterSignal.WaitUntil(ctx, next); {
		next = time.Time{}
		// The count starts at 1, so that it differs from that of a new attachment.
		verdictCount := 1 + agent.getVerdictCount()
		for _, attached := range agent.listAttachments() {
			isNew := attached.checkedVerdictCount != verdictCount
			if isNew || !attached.resetAt.IsZero() && !time.Now().Before(attached.resetAt) {
				attached.mutex.Lock()
				keys := attached.connections.ListResets(isDead)
				attached.mutex.Unlock()
				attached.sendTickles(ctx, keys)
				attached.checkedVerdictCount, attached.resetAt = verdictCount, time.Time{}
				// A second round finds a connection that was being delivered while the verdict arrived.
				if len(keys) > 0 || isNew && verdictCount > 1 {
					attached.resetAt = time.Now().Add(conntrack.ResetInterval)
				}
			}
			if !attached.resetAt.IsZero() && (next.IsZero() || attached.resetAt.Before(next)) {
				next = attached.resetAt
			}
		}
	}
}

// sendTickles sends the guest an ACK with an unacceptable sequence number for each connection. The
// guest answers with an ACK that holds its expected sequence number, or with a RST if it has no such connection.
func (attached *attachment) sendTickles(ctx context.Context, keys []conntrack.Key) {
	var segments []packet.EmptySegment
	for burst := range slices.Chunk(keys, tickleBurstSize) {
		if len(segments) > 0 && !wait.Sleep(ctx, tickleBurstInterval) {
			return
		}
		segments = segments[:0]
		for _, key := range burst {
			segments = append(segments, packet.NewTickle(key.Gateway, attached.address, key.GatewayPort, key.GuestPort))
		}
		attached.deliverSegments(segments)
		attached.agent.metrics.tickles.Add(float64(len(segments)))
	}
}
