package tcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	// minGuestTimeout is Linux's shortest retransmission timeout. A shorter outage needs no repair.
	minGuestTimeout = 200 * time.Millisecond
	// MaxReachableAge is the longest silence before a pause in which no timer of the guest can have backed off.
	MaxReachableAge = minGuestTimeout
	// MaxUnprobedOutage is the longest silence of a VM after which a later pause may omit the probes of idle connections.
	MaxUnprobedOutage = maxUnprobedPause
	// maxUnprobedPause is the longest pause after which an idle connection needs no probe. A guest can run unheard
	// in a pause, and its next retransmission is then up to the pause's length and one timeout away.
	maxUnprobedPause = 1500 * time.Millisecond
	// maxHeldAckDistance bounds the distance from the held ACK to the window's edge. Netfilter passes a
	// packet with an older ACK without tracking its data, and may then take all later packets for invalid.
	maxHeldAckDistance = 66000
	// smallRepairWindow takes 0.52 s at BBR's lowest rate, which is 0.75 segments in 16.8 s. Linux cuts a
	// retransmission to it at once, but new data only after a retransmission timeout, at its persist timer.
	smallRepairWindow = 32
	// exactAckPeriod covers an ACK and its shortRepeatCount repeats.
	exactAckPeriod = 100 * time.Millisecond
)

// repairConn is the whole interface from a guestTimerRepair to its Conn.
type repairConn interface {
	// getRepairView returns the state that a repair may read.
	getRepairView() repairView
	// requestAck makes an ACK due, and repeatCount repeats of it.
	requestAck(repeatCount uint8)
	// endAckHold makes the next ACK echo timestamp. Unless isAckRequested, it starts the timer for that ACK.
	endAckHold(timestamp uint32, isAckRequested bool, now time.Duration)
	// advanceTimestamp returns a value that is above the timestamp of each earlier packet, and below that of no later one.
	advanceTimestamp(now time.Duration) uint32
	// emitRepairProbe repeats size acknowledged bytes. The guest answers without processing that packet's ACK.
	emitRepairProbe(size int, now time.Duration)
	// emitRepairAck sends an ACK that leaves the receiver's state unchanged.
	emitRepairAck(fields repairAck, now time.Duration)
	// emitUnreachable sends count ICMP errors "network unreachable" for the guest's segment at sequence.
	emitUnreachable(sequence seqnum.Value, count int)
}

// repairView is a copy of the fields of a Conn that a guestTimerRepair reads.
type repairView struct {
	// These are the fields of receiver, and window is the result of receiver.getWindow.
	next, acknowledged, edge, advertisedEdge seqnum.Value
	fragmentEnd                              seqnum.Value
	lastData                                 time.Duration
	window                                   seqnum.Size
	earlierAcks                              []seqnum.Value

	sendUnacknowledged, sendNext seqnum.Value
	hasBacklog, hasDataInFlight  bool
	minRoundTrip                 time.Duration

	write                                guestWrite
	recentTimestamp                      uint32
	hasTimestamps, hasSACK, isGuestLinux bool
	pausedAt                             time.Duration
	// lossAt is guestPackets.lossAt.
	lossAt time.Duration
}

// repairAck holds the fields of an ACK that are not those of the receiver.
type repairAck struct {
	acknowledgment seqnum.Value
	window         seqnum.Size
	// block is omitted if it is empty.
	block header.SACKBlock
	// timestampEcho replaces TS.Recent if hasTimestampEcho.
	timestampEcho    uint32
	hasTimestampEcho bool
}

type repairPhase uint8

const (
	// repairProbing holds the ACK until the guest has answered.
	repairProbing repairPhase = iota
	// repairAnswered holds it until chooseWindow has a result.
	repairAnswered
	// repair_sack.go holds it in these three phases.
	repairRequesting
	repairResampling
	repairResampled
	// repairReleased lasts until the guest's data shows that the repair has worked.
	repairReleased
	// repairFinished makes the Conn discard the repair.
	repairFinished
)

// A guestTimerRepair repairs the guest's sender after an outage: a pause, or a cut between gateway and host.
// If the guest's clock ran in it, or was stepped after it, the outage harms the guest in three ways:
//
//   - Data that was lost waits for a retransmission timer that has backed off.
//   - The first ACK is an RTT sample of the whole outage, unless it covers a retransmission and echoes a current timestamp.
//   - The first ACK for N segments tells BBR that the path delivers N segments per outage. Linux sends
//     its next burst at once, and then waits for the burst's size divided by that rate. No packet shortens that wait.
//
// So the connection holds its acknowledgment number at an old value, which the guest ignores, while
// data flows in both directions. A probe makes the guest state its SND.NXT and its clock, and
// chooseWindow then selects the repair. journal/linux-guest-timers.md has the measurements.
//
// The type holds no pointer, so a copy of its value is a complete snapshot. It reaches its Conn only
// through repairConn and repairView, and repair_conn.go has all calls in the other direction.
type guestTimerRepair struct {
	phase        repairPhase
	attemptCount uint8
	// isEchoOnly means that the ACK only waits for a current timestamp. No repair follows, and so no ICMP error.
	isEchoOnly bool
	// isDue asks for advance. runTimer sets it at deadline, unless that is 0.
	isDue    bool
	deadline time.Duration
	// attemptedAt is the time of the packets that deadline would repeat, or 0.
	attemptedAt time.Duration

	// heldAcknowledgment is the start of the guest's last write if possible, and otherwise the last ACK.
	heldAcknowledgment seqnum.Value
	// isHeldAckUnsafe means that the guest may not have that ACK, and would sample its rate.
	isHeldAckUnsafe bool
	// sendNext is SND.NXT before the outage, and from repairReleased on, before the release. Only a
	// guest that has received a later packet acknowledges more.
	sendNext seqnum.Value
	// lastData and dataTimestamp describe the guest's last new data before the outage.
	lastData      time.Duration
	dataTimestamp uint32
	// idleTime is the time from lastData to the pause, or 0 if the pause was not announced.
	idleTime time.Duration
	// previousRoundTrip is the shortest round trip before the outage.
	previousRoundTrip time.Duration
	// wasReachable means that the guest's packets arrived until the pause, so that no cut preceded it.
	wasReachable bool
	// maySkipProbe is true from Resume until the next advance. If data is pending, its ACK replaces the probe's reply.
	maySkipProbe bool
	// followsLoss means that the guest may have been in loss recovery at the outage. Linux then
	// marks no flight as application-limited, whatever guestWrite infers.
	followsLoss bool

	// guestUnacknowledged is an upper bound of the guest's SND.UNA. It is exact if hasTimedOut, which
	// takes a retransmission that cannot be the tail loss probe.
	guestUnacknowledged            seqnum.Value
	hasRetransmission, hasTimedOut bool
	// unreportedCount counts the guest's own retransmissions since the last request.
	unreportedCount uint8
	// firstSegment is the guest's lowest retransmission. It is empty if there was none.
	firstSegment header.SACKBlock
	// guestNext, answeredAt and elapsed are from the answer. elapsed is the time since lastData on the guest's clock.
	guestNext           seqnum.Value
	answeredAt, elapsed time.Duration
	// roundTrip is at least the time from the last probe to the answer.
	roundTrip time.Duration

	// timestamp and identification are the newest in the guest's packets. A host's copy has an old IP identification.
	timestamp         uint32
	identification    uint16
	hasIdentification bool
	// timerTime is the time of the last transmission by a timer of the guest. timeoutBound is the
	// shortest interval between two of them, which is at least the guest's timeout, or else 0.
	timerTime, timeoutBound time.Duration
	isRevertDue             bool

	// requestCount counts the entries into repairRequesting, and requestedBlock is the segment that has ended the last one.
	requestCount   uint8
	requestedBlock header.SACKBlock
	// outageEnd is the guest's SND.NXT at its answer. Requests can raise guestNext beyond it.
	outageEnd seqnum.Value
	// hasSentForRequest shows that the guest uses BBR, since no other guest sends for a request after a timeout.
	hasSentForRequest bool
	// hasAcknowledgedGap means that the SACK for requestedBlock may have moved SND.UNA from guestUnacknowledged to gapStart.
	gapStart           seqnum.Value
	hasAcknowledgedGap bool

	// window, unless it is 0, limits the advertised window for the guest's next segmentsLeft segments.
	window       seqnum.Size
	segmentsLeft uint8
	// windowEnd is the time at which that limit ends for a guest without lost data.
	windowEnd time.Duration
	// releasedAt is the time of the last release. interruptedAt is that of the last pause that may have lost one, or 0.
	releasedAt, interruptedAt time.Duration
	// hasRecentFragment means that the guest has sent data beyond a gap since its answer.
	hasRecentFragment bool
	// From exactAckEnd on, packets with the small window acknowledge one byte less, because Linux restarts
	// its persist timer at each ACK that is not old.
	exactAckEnd time.Duration
	// isAckUnconfirmed postpones that on a lossy path, until the guest echoes releaseTimestamp or acknowledges more than sendNext.
	isAckUnconfirmed bool
	releaseTimestamp uint32
	// reliesOnReports means that only the reports of a request raise an idle guest's rate sample, and that the small window could replace
	// them. Data waits for the first repeat of the release, since the guest's reply would precede that window after a late retransmission.
	reliesOnReports bool
}

// newGuestTimerRepair starts from the connection's last ACK. previous is nil, or the released repair of an earlier outage.
func newGuestTimerRepair(view *repairView, previous *guestTimerRepair) *guestTimerRepair {
	r := &guestTimerRepair{
		heldAcknowledgment:  view.acknowledged,
		sendNext:            view.sendNext,
		lastData:            view.lastData,
		dataTimestamp:       view.write.timestamp,
		guestUnacknowledged: view.acknowledged,
		guestNext:           view.next,
		timestamp:           view.recentTimestamp,
		previousRoundTrip:   view.minRoundTrip,
		followsLoss:         view.hasLossSince(view.lastData),
	}
	if start := view.write.start; start.LessThan(view.acknowledged) && start.Size(view.advertisedEdge) <= maxHeldAckDistance {
		r.heldAcknowledgment = start
	}
	if previous != nil {
		r.window = previous.window
		r.guestNext = previous.guestNext
		r.releasedAt, r.interruptedAt = previous.releasedAt, previous.interruptedAt
		r.previousRoundTrip = max(r.previousRoundTrip, previous.previousRoundTrip)
	}
	return r
}

// hasLossSince reports whether a packet was lost after start, or in the lossPeriod before it.
func (view *repairView) hasLossSince(start time.Duration) bool {
	return view.lossAt != 0 && start-view.lossAt < lossPeriod
}

func subtractTimestamps(later, earlier uint32) time.Duration {
	return time.Duration(int32(later-earlier)) * time.Millisecond
}

func (r *guestTimerRepair) enterPhase(phase repairPhase) {
	r.phase = phase
	r.attemptCount = 0
	r.isDue = true
	r.deadline, r.attemptedAt = 0, 0
}

func (r *guestTimerRepair) isHoldingAck() bool { return r.phase < repairReleased }

// isHoldingData reports whether a data packet would disturb the repair.
func (r *guestTimerRepair) isHoldingData() bool {
	if !r.isHoldingAck() {
		return r.reliesOnReports && r.isAckUnconfirmed && r.attemptCount == 0
	}
	return r.phase == repairResampled || (r.isHeldAckUnsafe && !r.hasTimedOut)
}

// exceedsHeldAckDistance reports whether the guest's firewall might not track data that carries the held ACK.
// acknowledged and advertisedEdge are those of the last ACK. A duplicate can lower the held ACK below it
// although the guest has received it, and the guest may then send up to advertisedEdge.
func (r *guestTimerRepair) exceedsHeldAckDistance(acknowledged, advertisedEdge seqnum.Value) bool {
	heldAck := r.getHeldAck()
	return r.isHoldingAck() && heldAck.LessThan(acknowledged) && heldAck.Size(advertisedEdge) > maxHeldAckDistance
}

// isHoldingSACK excludes SACKs whose RTT sample could be the whole outage, and would delay the persist timer.
func (r *guestTimerRepair) isHoldingSACK() bool {
	return r.window == smallRepairWindow && !r.hasRecentFragment
}

func (r *guestTimerRepair) hasLostGuestData(view *repairView) bool {
	return view.next.LessThan(r.guestNext)
}

// isRateSampled reports whether the unacknowledged data is the middle of a write. BBR takes its delivery rate for the path's.
func (r *guestTimerRepair) isRateSampled(view *repairView) bool {
	return view.write.hasPartialAck && view.write.start.LessThan(r.guestUnacknowledged)
}

// beginOutage returns to repairProbing, because a first or a further outage may have begun.
func (r *guestTimerRepair) beginOutage(view *repairView, isEchoOnly bool) {
	if r.hasAcknowledgedGap && !r.hasLostGuestData(view) {
		// The pause is in the rate sample of the gap, which a further request would not replace.
		r.guestUnacknowledged = r.gapStart
	} else {
		r.requestCount = 0
	}
	r.hasRecentFragment, r.isEchoOnly = false, isEchoOnly
	r.enterPhase(repairProbing)
}

// handlePause follows beginOutage for an announced pause. isFirstOutage means that the ACK was not held before it.
func (r *guestTimerRepair) handlePause(view *repairView, isFirstOutage bool) {
	r.sendNext = view.sendNext
	if !isFirstOutage {
		return
	}
	// The guest may lack the release. Data would then deliver it with an old echo or none, which keeps the guest's backoff.
	mayLackRelease := r.releasedAt != 0 && view.pausedAt-r.releasedAt < recentActivityPeriod
	if mayLackRelease {
		r.interruptedAt = view.pausedAt
	}
	r.idleTime = view.pausedAt - r.lastData
	r.wasReachable = r.idleTime < minGuestTimeout
	r.isHeldAckUnsafe = (r.wasReachable && r.isRateSampled(view) && r.heldAcknowledgment != view.write.start) ||
		(r.followsLoss && r.idleTime < recentActivityPeriod) || mayLackRelease
}

// confirmReachable implements Conn.ConfirmReachable. A repair from an earlier outage still needs its answer.
func (r *guestTimerRepair) confirmReachable(pausedAt time.Duration) {
	r.wasReachable = r.wasReachable || r.lastData+r.idleTime == pausedAt
}

// handleResume finishes the repair of a connection that needs none.
func (r *guestTimerRepair) handleResume(conn repairConn, now time.Duration) {
	view := conn.getRepairView()
	mayBeUnacknowledged := r.idleTime < minGuestTimeout || view.acknowledged != view.next || r.isHeldAckUnsafe
	isShortPause := now != view.pausedAt && now-view.pausedAt < minGuestTimeout
	if now == view.pausedAt {
		r.idleTime = 0
	}
	// The result outlasts a second move that precedes the answer.
	r.wasReachable = r.wasReachable && now-view.pausedAt <= maxUnprobedPause
	mayBeSampled := mayBeUnacknowledged && (r.isRateSampled(&view) || r.followsLoss) && !isShortPause
	needsRepair := r.hasRetransmission || r.window != 0 || r.hasLostGuestData(&view) || mayBeSampled
	switch {
	case needsRepair && r.isOutageShorterThanRepair(&view, now):
		// In a series of pauses, a held ACK would join them into one long outage.
		r.releaseAck(conn, &view, view.write.mss, now)
	case needsRepair:
		conn.requestAck(0)
	case r.wasReachable:
		r.phase = repairFinished
	default:
		r.maySkipProbe, r.isHeldAckUnsafe = true, r.isHeldAckUnsafe && r.isRateSampled(&view)
	}
}

// isOutageShorterThanRepair reports whether the round trips of a repair would take longer than any delay that the outage can cause.
func (r *guestTimerRepair) isOutageShorterThanRepair(view *repairView, now time.Duration) bool {
	// The guest has sent its last data, and gets the ACK, up to a round trip from the gateway's times.
	outage := now - r.lastData + 2*view.minRoundTrip
	repairTime := min((requestRoundTripCount+2)*view.minRoundTrip, maxSegmentInterval)
	return outage < repairTime && r.window != smallRepairWindow && !r.hasLostGuestData(view)
}

// getHeldAck returns the acknowledgment number of a packet while isHoldingAck.
func (r *guestTimerRepair) getHeldAck() seqnum.Value {
	if r.isHeldAckUnsafe && (r.phase == repairRequesting || r.phase == repairResampling) {
		return r.guestUnacknowledged - 1 // SND.UNA itself would replace the window of the request.
	}
	if r.guestUnacknowledged.LessThan(r.heldAcknowledgment) {
		return r.guestUnacknowledged
	}
	return r.heldAcknowledgment
}

// isAckReduced reports whether a packet after the release acknowledges one byte less than next, which is RCV.NXT.
func (r *guestTimerRepair) isAckReduced(next seqnum.Value, now time.Duration) bool {
	return r.window == smallRepairWindow && now >= r.exactAckEnd && !r.isAckUnconfirmed && r.guestNext.LessThanEq(next)
}
