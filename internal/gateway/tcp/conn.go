// Package tcp is the gateway's TCP for the guest leg: a state machine without I/O or a clock,
// which knows that its peer can be paused and resumed.
//
// It implements the active open of RFC 9293 with window scaling and timestamps (RFC 7323), SACK
// (RFC 2018), RACK-TLP (RFC 8985), Reno congestion control (RFC 5681, RFC 6582 without SACK) and
// the checks of RFC 5961. It departs from them in these points, because the path is one hop of a
// data center and the owner decides when to give up:
//
//   - There is no passive or simultaneous open, and urgent data is ordinary data.
//   - The retransmission timeout lies between 200 ms and MaxRetransmissionTimeout, unless Owner.GetMinTimeout is longer.
//   - A tail loss probe is repeated twice before that timeout, with the first segment.
//   - An idle period does not shrink the congestion window, and a resume is not a congestion signal.
//   - After an outage, the acknowledgment number can be old, and the window can shrink (repair.go).
//   - The stream begins after a probe, and a segment can repeat acknowledged bytes (confirmation.go, cookie_match.go).
//   - A gVisor guest gets an older timestamp echo, and later SACKs (gvisor_sender.go).
//   - After an unannounced move, the guest must show that it is no earlier copy (lineage.go).
//   - A segment without a timestamp is accepted, as in Linux.
//
// Input and RunTimers change the state and call the Owner. Flush then emits the packets.
package tcp

import (
	"net/netip"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"

	"github.com/ovgate/ovgate/internal/util/timerwheel"
)

// Config describes a new connection.
type Config struct {
	Local, Remote   netip.AddrPort
	MTU             int
	InitialSequence uint32
	// TimestampOffset is added to the millisecond clock of the timestamps option.
	TimestampOffset uint32
}

// state groups the states of RFC 9293. The FIN flags of sender and receiver tell the rest.
type state uint8

const (
	stateClosed state = iota
	stateSynSent
	// stateSynchronized covers ESTABLISHED, FIN-WAIT-1, FIN-WAIT-2, CLOSE-WAIT, CLOSING and LAST-ACK.
	stateSynchronized
	stateTimeWait
)

// Conn is one connection. It is not safe for concurrent use. Every time is monotonic and positive.
type Conn struct {
	// owner is nil after Release, which any callback may cause.
	owner    Owner
	state    state
	isPaused bool
	hasSACK  bool
	// isLastSegmentCurrent is set by each Input.
	isLastSegmentCurrent bool
	// isPassiveClose means that the peer's FIN preceded ours, so that the peer keeps TIME-WAIT.
	isPassiveClose bool
	// hasDSACK means that the guest has sent a D-SACK block, usually for the handshake's probe.
	hasDSACK bool
	// isSocketClosed means that a closed socket has answered the last probe of ProbeSocket.
	isSocketClosed bool
	// isGuestEstablished means that the guest has sent a segment after its SYN-ACK.
	isGuestEstablished, isGuestLinux bool
	pausedAt                         time.Duration
	// keepaliveAt is the earliest time of the next keepalive probe.
	keepaliveAt time.Duration
	// socketProbeAt is the earliest time of the next probe of ProbeSocket.
	socketProbeAt time.Duration
	// probeAnswerDeadline ends the wait for the answer to the handshake's probe.
	probeAnswerDeadline time.Duration
	// preloadEnd is the argument of Preload, until Resume.
	preloadEnd time.Duration
	// cookieDistance is RCV.NXT minus SND.UNA at the end of the handshake.
	cookieDistance seqnum.Value
	socketCheck    socketCheck
	// handshakeCount counts the SYN-ACKs that have ended stateSynSent.
	handshakeCount uint8

	endpoints
	timestamps timestamps
	send       sender
	receive    receiver
	write      guestWrite

	guestPackets  guestPackets
	lastDuplicate guestDuplicate
	gvisor        gvisorSender
	lineage       lineage
	// repair is not nil from a sign of an outage until the guest has recovered from it.
	repair *guestTimerRepair
	// otherSynAcks is nil unless the connection is unconfirmed, and the guest has stated several initial sequence numbers.
	otherSynAcks []incoming
}

// Open starts the handshake. The connection is paused until Resume.
func (c *Conn) Open(config Config, owner Owner) {
	*c = Conn{owner: owner, state: stateSynSent, isPaused: true, endpoints: newEndpoints(config.Local, config.Remote)}
	c.timestamps.offset = config.TimestampOffset
	c.send = newSender(seqnum.Value(config.InitialSequence), config.MTU)
}

// Write queues a copy of data.
func (c *Conn) Write(data []byte) {
	if c.state != stateClosed && !c.send.isFinQueued {
		c.send.queue.Append(data)
	}
}

// CloseWrite queues the FIN.
func (c *Conn) CloseWrite() {
	if !c.send.isFinQueued {
		c.send.isFinQueued, c.isPassiveClose = true, c.receive.hasFin
	}
}

// Pause stops output and timers.
func (c *Conn) Pause(now time.Duration) {
	c.lineage.probeAt, c.lineage.isProbeDue = 0, false
	if !c.isPaused {
		c.isPaused, c.pausedAt = true, now
		c.pauseRepair()
	}
}

// Resume makes the next Flush retransmit everything that is outstanding and not preloaded, and repeat the ACK.
func (c *Conn) Resume(now time.Duration) {
	c.Pause(now)
	if c.IsCheckingLineage() {
		c.startLineageProbes(now)
		return
	}
	c.isPaused, c.lineage.resumeTimestamp = false, c.timestamps.read(now)
	c.write.baseDelay += now - c.pausedAt
	isPreloaded := now < c.preloadEnd && len(c.send.flights) > 0
	if isPreloaded {
		c.send.handlePreloadDelivery(now)
	} else {
		c.send.handleResume()
	}
	c.preloadEnd, c.socketCheck = 0, socketUnchecked
	c.probeAnswerDeadline = now + probeAnswerTimeout
	c.resumeRepair(now)
	// The guest's timestamp clock may have stepped.
	c.timestamps.validUntil = 0
	if c.state == stateSynchronized || c.state == stateTimeWait {
		receive := &c.receive
		// The guest may be waiting for this ACK with a timer that backed off during the pause.
		if c.pausedAt-receive.lastData < recentActivityPeriod {
			receive.repeatAck(shortRepeatCount)
		}
		// The ACK of an idle connection also tells a host without a handoff that it exists, as preloaded data does.
		receive.isRepeatDue = receive.isRepeatDue || receive.repeatsLeft > 0 || !isPreloaded
		receive.isAckDue = receive.isAckDue || receive.acknowledged != receive.next
	}
}

// Abort sends a RST if the connection is open and not paused, and releases it.
func (c *Conn) Abort(now time.Duration) {
	if c.state == stateSynchronized && !c.isPaused {
		if c.send.awaitsProbeAnswer {
			// No handshake follows an abort, so the last message need not wait.
			c.send.awaitsProbeAnswer = false
			c.sendNewData(c.send.congestionWindow, now)
		}
		c.emitSegment(segment{sequence: c.send.next, flags: header.TCPFlagRst | header.TCPFlagAck}, now)
	}
	c.Release()
}

// Release ends the connection silently.
func (c *Conn) Release() {
	c.owner = nil
	c.enterFinalState(stateClosed)
}

func (c *Conn) enterFinalState(final state) {
	c.state = final
	c.send.queue.Clear()
	c.send.flights, c.send.timerAt, c.receive.reassembly = nil, 0, nil
	c.repair, c.otherSynAcks, c.lineage = nil, nil, lineage{}
}

// finishConnection reports the end of the connection.
func (c *Conn) finishConnection(final state, err error) {
	c.enterFinalState(final)
	c.owner.OnClosed(err)
}

// GetStatistics describes the connection for an operator.
func (c *Conn) GetStatistics() Statistics {
	return Statistics{SendWindow: int(c.send.window), RetransmissionCount: uint64(c.send.retransmissionCount), RoundTrip: c.send.roundTrip.smoothed}
}

// GetDeadline returns the time at which RunTimers and Flush are due, or zero.
func (c *Conn) GetDeadline() time.Duration {
	if c.isPaused || c.state == stateClosed {
		return c.getLineageDeadline()
	}
	return timerwheel.GetEarlier(timerwheel.GetEarlier(c.send.timerAt, c.receive.timerAt), timerwheel.GetEarlier(c.getRepairDeadline(), c.gvisor.reportAt))
}

// RunTimers handles the timers that have expired.
func (c *Conn) RunTimers(now time.Duration) {
	if c.isPaused || c.state == stateClosed {
		c.runLineageTimer(now)
		return
	}
	if c.isHandshakeIgnored(now) {
		c.abandonIgnoredHandshake(now)
	}
	c.runRepairTimer(now)
	c.runGapTimer(now)
	if c.receive.timerAt != 0 && c.receive.timerAt <= now && !c.deferHandshakeAck(now) {
		c.receive.handleTimer()
	}
	if c.send.timerAt != 0 && c.send.timerAt <= now && !c.deferRetransmission(now) && !c.deferProbe(now) {
		isTimeout := c.send.handleTimer(now)
		c.receive.isAckDue = c.receive.isAckDue || c.mayLackSampleEcho(now)
		if isTimeout {
			c.owner.OnTimeout()
		}
	}
}
