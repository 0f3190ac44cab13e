package tcp

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// A snapshot has what the two ends have agreed on or promised each other, and what is known about the guest.
// What describes the path or a timer starts again, as after a pause. TestSnapshotCoversEveryField lists those fields.

// These bound the times of a snapshot.
const (
	maxRoundTrip      = time.Hour
	maxUnconfirmedAge = time.Hour
)

// GetInitialSequence returns the sequence number of the SYN that the guest has accepted. isFinal is
// set from the time at which no further handshake can follow, until the connection closes.
func (c *Conn) GetInitialSequence() (sequence uint32, isFinal bool) {
	return uint32(c.receive.first - c.cookieDistance - 1), c.state == stateSynchronized && !c.send.awaitsProbeAnswer && c.otherSynAcks == nil
}

// Export copies the state of a connection whose initial sequence number is final. The connection must send
// nothing afterwards, unless the snapshot is discarded.
func (c *Conn) Export(now time.Duration) *ovgatev1.ConnectionSnapshot {
	pausedAt, w := now, &c.write
	if c.isPaused {
		pausedAt = c.pausedAt
	}
	return &ovgatev1.ConnectionSnapshot{
		HasSack: c.hasSACK, IsPassiveClose: c.isPassiveClose, HasDsack: c.hasDSACK, IsGuestEstablished: c.isGuestEstablished, IsGuestLinux: c.isGuestLinux,
		PausedAtNs: int64(pausedAt), KeepaliveAtNs: int64(c.keepaliveAt), HasEndedProbes: c.socketProbeAt == math.MaxInt64,
		CookieDistance: uint32(c.cookieDistance), HandshakeCount: uint32(c.handshakeCount), LossAtNs: int64(c.guestPackets.lossAt),
		HasTimestamps: c.timestamps.isEnabled, Timestamp: c.timestamps.read(now), RecentTimestamp: c.timestamps.recent,
		Send: c.send.export(), Receive: c.receive.export(), Lineage: c.lineage.export(),
		Write: &ovgatev1.GuestWriteSnapshot{
			Start: uint32(w.start), RunStart: uint32(w.runStart), Mss: uint32(w.mss), Acknowledgment: uint32(w.acknowledgment), Timestamp: w.timestamp, BaseDelayNs: int64(w.baseDelay),
			HasPartialAck: w.hasPartialAck, HasFilledWindow: w.hasFilledWindow, IsLastSegmentFull: w.isLastSegmentFull, IsLastRunLong: w.isLastRunLong, HasSentBulk: w.hasSentBulk,
		},
	}
}

func (s *sender) export() *ovgatev1.SendSnapshot {
	data, tail := make([]byte, s.queue.Len()), s.acknowledgedTail
	s.queue.CopyTo(data, 0)
	return &ovgatev1.SendSnapshot{
		Unacknowledged: uint32(s.unacknowledged), OutstandingSize: uint32(s.getOutstanding()), Data: data, AcknowledgedTail: tail[:],
		Window: s.window, MaxWindow: s.maxWindow, WindowSequence: uint32(s.windowSequence), WindowScale: uint32(s.windowScale), OfferedMss: uint32(s.offeredMSS),
		IsFinQueued: s.isFinQueued, HasSentFin: s.hasSentFin, IsFinAcknowledged: s.isFinAcknowledged, IsUnconfirmed: s.isUnconfirmed,
		SmoothedRoundTripNs: int64(s.roundTrip.smoothed), RoundTripVariationNs: int64(s.roundTrip.variation), MinRoundTripNs: int64(s.roundTrip.minimum),
		RetransmissionCount: s.retransmissionCount,
	}
}

func (r *receiver) export() *ovgatev1.ReceiveSnapshot {
	snapshot := &ovgatev1.ReceiveSnapshot{
		First: uint32(r.first), Next: uint32(r.next), Window: uint32(r.next.Size(r.edge)), Credit: uint32(r.credit),
		Acknowledged: uint32(r.acknowledged), AdvertisedEdge: uint32(r.advertisedEdge), HasWindowScale: r.windowScale != 0, HasFin: r.hasFin,
		LastDataAtNs: int64(r.lastData), MeanSegmentSize: uint32(r.meanSegmentSize),
	}
	for _, acknowledgment := range r.earlierAcks[:r.earlierAckCount] {
		snapshot.EarlierAcks = append(snapshot.EarlierAcks, uint32(acknowledgment))
	}
	if r.hasEarlyFin {
		snapshot.EarlyFinSequence = new(uint32(r.finSequence))
	}
	if stored := r.reassembly; stored != nil {
		for _, f := range stored.fragments {
			data := make([]byte, f.start.Size(f.end))
			stored.buffer.CopyTo(data, int(stored.base.Size(f.start)))
			snapshot.Fragments = append(snapshot.Fragments, &ovgatev1.FragmentSnapshot{Offset: uint32(r.next.Size(f.start)), Data: data})
		}
	}
	return snapshot
}

// Import creates the paused connection that continues snapshot. shift converts its times.
func (stack *Stack) Import(local, remote netip.AddrPort, snapshot *ovgatev1.ConnectionSnapshot, shift timerwheel.Shift, owner Owner) (*Endpoint, error) {
	e := &Endpoint{stack: stack}
	if err := e.importSnapshot(Config{Local: local, Remote: remote, MTU: stack.config.MTU}, snapshot, shift, owner, stack.config.Now()); err != nil {
		e.Release()
		return nil, fmt.Errorf("import the connection from %s to %s: %w", local, remote, err)
	}
	return e, nil
}

func (c *Conn) importSnapshot(config Config, snapshot *ovgatev1.ConnectionSnapshot, shift timerwheel.Shift, owner Owner, now time.Duration) error {
	w := snapshot.GetWrite()
	if snapshot.GetSend() == nil || snapshot.Receive == nil || w.GetMss() == 0 || w.Mss > header.TCPMaximumMSS {
		return fmt.Errorf("a direction is missing, or the guest's MSS is %d, expected 1 to %d", w.GetMss(), header.TCPMaximumMSS)
	}
	*c = Conn{
		owner: owner, state: stateSynchronized, endpoints: newEndpoints(config.Local, config.Remote),
		hasSACK: snapshot.HasSack, isPassiveClose: snapshot.IsPassiveClose, hasDSACK: snapshot.HasDsack,
		isGuestEstablished: snapshot.IsGuestEstablished, isGuestLinux: snapshot.IsGuestLinux, keepaliveAt: shift.ConvertDeadline(snapshot.KeepaliveAtNs),
		cookieDistance: seqnum.Value(snapshot.CookieDistance), handshakeCount: uint8(min(snapshot.HandshakeCount, maxHandshakeCount)),
		// The guest rejects a timestamp below the previous holder's last one.
		timestamps:   timestamps{isEnabled: snapshot.HasTimestamps, offset: snapshot.Timestamp - uint32(now/time.Millisecond), recent: snapshot.RecentTimestamp},
		guestPackets: guestPackets{lossAt: shift.ConvertTime(snapshot.LossAtNs)},
		lineage:      importLineage(snapshot),
		write: guestWrite{
			start: seqnum.Value(w.Start), runStart: seqnum.Value(w.RunStart), mss: seqnum.Size(w.Mss), acknowledgment: seqnum.Value(w.Acknowledgment),
			timestamp: w.Timestamp, baseDelay: time.Duration(w.BaseDelayNs), hasPartialAck: w.HasPartialAck, hasFilledWindow: w.HasFilledWindow,
			isLastSegmentFull: w.IsLastSegmentFull, isLastRunLong: w.IsLastRunLong, hasSentBulk: w.HasSentBulk,
		},
	}
	if snapshot.HasEndedProbes {
		c.keepaliveAt, c.socketProbeAt = math.MaxInt64, math.MaxInt64
	}
	if err := errors.Join(c.send.importSnapshot(snapshot.Send, now), c.receive.importSnapshot(snapshot.Receive, shift)); err != nil {
		return err
	}
	if c.receive.hasFin && c.send.isFinAcknowledged {
		return errors.New("both directions have ended")
	}
	if c.send.isUnconfirmed {
		// The cost of getConfirmationTime grows with this age.
		c.receive.lastData = max(c.receive.lastData, now-maxUnconfirmedAge)
	}
	c.SetMTU(config.MTU)
	c.send.congestionWindow = initialWindowSegments * c.send.mss
	c.Pause(min(shift.ConvertTime(snapshot.PausedAtNs), now))
	return nil
}

func (s *sender) importSnapshot(snapshot *ovgatev1.SendSnapshot, now time.Duration) error {
	size, outstanding := uint32(len(snapshot.Data)), snapshot.OutstandingSize
	isValid := outstanding <= size && !snapshot.IsFinAcknowledged
	if snapshot.HasSentFin {
		isValid = snapshot.IsFinQueued && (snapshot.IsFinAcknowledged && size+outstanding == 0 || !snapshot.IsFinAcknowledged && outstanding == size+1)
	}
	const maxSendWindow = math.MaxUint16 << header.MaxWndScale
	switch {
	case !isValid:
		return fmt.Errorf("%d sequence numbers are outstanding, which contradicts %d queued bytes or the FIN's state", outstanding, size)
	case len(snapshot.AcknowledgedTail) != len(s.acknowledgedTail):
		return fmt.Errorf("the acknowledged tail has %d bytes, expected %d", len(snapshot.AcknowledgedTail), len(s.acknowledgedTail))
	case snapshot.OfferedMss < minMSS || snapshot.OfferedMss > header.TCPMaximumMSS:
		return fmt.Errorf("the offered MSS is %d, expected %d to %d", snapshot.OfferedMss, minMSS, header.TCPMaximumMSS)
	case snapshot.WindowScale > header.MaxWndScale || snapshot.Window > snapshot.MaxWindow || snapshot.MaxWindow > maxSendWindow:
		return fmt.Errorf("the send window is %d of at most %d with scale %d, expected at most %d", snapshot.Window, snapshot.MaxWindow, snapshot.WindowScale, maxSendWindow)
	}
	limit := func(nanoseconds int64) time.Duration { return min(max(time.Duration(nanoseconds), 0), maxRoundTrip) }
	first := seqnum.Value(snapshot.Unacknowledged)
	*s = sender{
		unacknowledged: first, next: first.Add(seqnum.Size(outstanding)), window: snapshot.Window, maxWindow: snapshot.MaxWindow,
		windowSequence: seqnum.Value(snapshot.WindowSequence), windowScale: uint8(snapshot.WindowScale), offeredMSS: uint16(snapshot.OfferedMss),
		isFinQueued: snapshot.IsFinQueued, hasSentFin: snapshot.HasSentFin, isFinAcknowledged: snapshot.IsFinAcknowledged, isUnconfirmed: snapshot.IsUnconfirmed,
		slowStartThreshold: maxCongestionWindow, scoreboard: scoreboard{highestDelivered: first}, retransmissionCount: snapshot.RetransmissionCount,
		roundTrip: roundTripEstimator{smoothed: limit(snapshot.SmoothedRoundTripNs), variation: limit(snapshot.RoundTripVariationNs), minimum: limit(snapshot.MinRoundTripNs)},
	}
	copy(s.acknowledgedTail[:], snapshot.AcknowledgedTail)
	s.queue.Append(snapshot.Data)
	if outstanding > 0 {
		s.addFlight(now)
		s.markAllLost(false)
	}
	return nil
}

func (r *receiver) importSnapshot(snapshot *ovgatev1.ReceiveSnapshot, shift timerwheel.Shift) error {
	if uint64(snapshot.Window)+uint64(snapshot.Credit) > MaxWindow || len(snapshot.EarlierAcks) > len(r.earlierAcks) {
		return fmt.Errorf("the receive window is %d with a credit of %d and %d earlier ACKs, expected at most %d and %d",
			snapshot.Window, snapshot.Credit, len(snapshot.EarlierAcks), MaxWindow, len(r.earlierAcks))
	}
	next := seqnum.Value(snapshot.Next)
	*r = receiver{
		first: seqnum.Value(snapshot.First), next: next, edge: next.Add(seqnum.Size(snapshot.Window)), credit: int32(snapshot.Credit),
		acknowledged: seqnum.Value(snapshot.Acknowledged), advertisedEdge: seqnum.Value(snapshot.AdvertisedEdge), earlierAckCount: uint8(len(snapshot.EarlierAcks)),
		hasFin: snapshot.HasFin, lastData: shift.ConvertTime(snapshot.LastDataAtNs), meanSegmentSize: uint16(snapshot.MeanSegmentSize),
		hasEarlyFin: snapshot.EarlyFinSequence != nil, finSequence: seqnum.Value(snapshot.GetEarlyFinSequence()),
	}
	if snapshot.HasWindowScale {
		r.windowScale = receiveWindowScale
	}
	for index, acknowledgment := range snapshot.EarlierAcks {
		r.earlierAcks[index] = seqnum.Value(acknowledgment)
	}
	for _, f := range snapshot.Fragments {
		if f.Offset == 0 || uint64(f.Offset)+uint64(len(f.Data)) > uint64(snapshot.Window) {
			return fmt.Errorf("a fragment has %d bytes at offset %d, expected it after a gap and within the window of %d", len(f.Data), f.Offset, snapshot.Window)
		}
		r.storeFragment(next.Add(seqnum.Size(f.Offset)), f.Data)
	}
	return nil
}
