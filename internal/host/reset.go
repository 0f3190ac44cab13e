package host

import (
	"context"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/conntrack"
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

// answerWithReset answers a guest's segment on a dead gateway's connection, as a closed TCP port would. Another
// goroutine delivers the RST, because the guest may be sending from within a delivery.
func (attached *attachment) answerWithReset(outbound *packet.Packet) {
	tcp := outbound.TCP
	if tcp.Flags()&(header.TCPFlagAck|header.TCPFlagRst) != header.TCPFlagAck {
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
	for next := (time.Time{}); agent.resetterSignal.WaitUntil(ctx, next); {
		next = time.Time{}
		// The count starts at 1, so that it differs from that of a new attachment.
		verdictCount := 1 + agent.getVerdictCount()
		for _, attached := range agent.listAttachments() {
			attached.runResetRound(ctx, verdictCount)
			if !attached.resetAt.IsZero() && (next.IsZero() || attached.resetAt.Before(next)) {
				next = attached.resetAt
			}
		}
	}
}

// runResetRound does nothing unless a round is due or verdictCount has changed.
func (attached *attachment) runResetRound(ctx context.Context, verdictCount uint64) {
	isNew := attached.checkedVerdictCount != verdictCount
	isDue := !attached.resetAt.IsZero() && !time.Now().Before(attached.resetAt)
	if !isNew && !isDue {
		return
	}
	evidence := attached.agent.newResetEvidence()
	attached.mutex.Lock()
	tickles, needsRepetition := attached.connections.ListResets(evidence)
	attached.mutex.Unlock()
	evidence.sendQueries()
	attached.sendTickles(ctx, tickles)
	attached.checkedVerdictCount = verdictCount
	attached.resetAt = time.Time{}
	// A second round finds a connection that was being delivered while the verdict arrived.
	if needsRepetition || (isNew && verdictCount > 1) {
		attached.resetAt = time.Now().Add(conntrack.ResetInterval)
	}
}

// sendTickles sends the guest a segment with an unacceptable sequence number for each connection. The
// guest answers with an ACK that holds its expected sequence number, unless it has no such connection.
func (attached *attachment) sendTickles(ctx context.Context, tickles []conntrack.Tickle) {
	var segments []packet.EmptySegment
	for burst := range slices.Chunk(tickles, tickleBurstSize) {
		if len(segments) > 0 && !wait.Sleep(ctx, tickleBurstInterval) {
			return
		}
		segments = segments[:0]
		for _, tickle := range burst {
			segment := packet.NewTickle(tickle.Gateway, attached.address, tickle.GatewayPort, tickle.GuestPort)
			if tickle.IsSYN {
				segment.Flags = header.TCPFlagSyn
			}
			segments = append(segments, segment)
		}
		attached.deliverSegments(segments)
		attached.agent.metrics.tickles.Add(float64(len(segments)))
	}
}
