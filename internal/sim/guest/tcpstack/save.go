package tcpstack

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"
	"unsafe"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

// layoutChecksum differs between programs whose Checkpoints are not interchangeable.
var layoutChecksum = crc32.ChecksumIEEE(fmt.Append(nil,
	endpointScalars, senderScalars, receiverScalars, handshakeScalars, segmentScalars, scoreboardScalars))

// Checkpoint is the state of a Stack's clock and connections, in a form that encoding/gob accepts.
// Listeners hold no other state, and are not part of it.
type Checkpoint struct {
	LayoutChecksum uint32
	Uptime         time.Duration
	// Accepted holds the endpoints passed to Save, in order.
	Accepted []endpointState
	// AcceptQueue holds established connections that the application has not accepted yet.
	AcceptQueue []endpointState
	// Unowned holds handshakes in progress, and connections that the application has closed.
	Unowned []endpointState
}

type endpointState struct {
	Scalars    []byte
	Unread     []segmentState
	Handshake  *handshakeState  // set in SYN-RECEIVED
	Connection *connectionState // set in the synchronized states; neither is set in CLOSED
}

type handshakeState struct {
	Scalars []byte
	Backoff time.Duration
	Timer   timerState
}

type connectionState struct {
	SenderScalars     []byte
	ReceiverScalars   []byte
	ScoreboardScalars []byte
	SACKedBlocks      []header.SACKBlock
	WriteList         []segmentState // unacknowledged, then unsent
	OutOfOrder        []segmentState // in heap order
	SenderTimers      [len(senderTimers)]timerState
	FinWait2Timer     timerState
	TimeWaitTimer     timerState
}

type segmentState struct {
	Scalars     []byte
	Payload     []byte
	IsWriteNext bool
}

type timerState struct {
	Enabled   bool
	Remaining time.Duration
}

// Save returns the state of the stack, and leaves the stack unchanged. The clock must be stopped,
// and ProcessSegments must have run. accepted lists the endpoints that the application holds.
func (s *Stack) Save(accepted []*tcp.Endpoint) Checkpoint {
	checkpoint := Checkpoint{LayoutChecksum: layoutChecksum, Uptime: s.Clock.getUptime()}
	saved := make(map[*tcp.Endpoint]bool, len(accepted))
	for _, endpoint := range accepted {
		saved[endpoint] = true
		checkpoint.Accepted = append(checkpoint.Accepted, s.saveEndpoint(endpoint))
	}
	for _, port := range slices.Sorted(maps.Keys(s.listeners)) {
		listener := s.listeners[port].Endpoint
		saved[listener] = true
		for element := endpointAcceptQueue.in(unsafe.Pointer(listener)).Front(); element != nil; element = element.Next() {
			endpoint := element.Value.(*tcp.Endpoint)
			saved[endpoint] = true
			checkpoint.AcceptQueue = append(checkpoint.AcceptQueue, s.saveEndpoint(endpoint))
		}
	}
	for _, registered := range s.stack.RegisteredEndpoints() {
		if endpoint := registered.(*tcp.Endpoint); !saved[endpoint] {
			checkpoint.Unowned = append(checkpoint.Unowned, s.saveEndpoint(endpoint))
		}
	}
	return checkpoint
}

func (s *Stack) saveEndpoint(endpoint *tcp.Endpoint) endpointState {
	object := unsafe.Pointer(endpoint)
	state := endpointState{Scalars: endpointScalars.save(object), Unread: saveSegmentList(*endpointUnreadHead.in(object), nil)}
	switch endpoint.EndpointState() {
	case tcp.StateClose, tcp.StateError:
	case tcp.StateSynRecv:
		handshake := *endpointHandshake.in(object)
		backoff := *handshakeBackoff.in(handshake)
		state.Handshake = &handshakeState{
			Scalars: handshakeScalars.save(handshake),
			Backoff: *backoffTimeout.in(backoff),
			Timer:   s.saveClockTimer(*backoffTimer.in(backoff)),
		}
	default:
		state.Connection = s.saveConnection(object)
	}
	return state
}

func (s *Stack) saveConnection(endpoint unsafe.Pointer) *connectionState {
	sender, receiver, scoreboard := *endpointSender.in(endpoint), *endpointReceiver.in(endpoint), *endpointScoreboard.in(endpoint)
	state := &connectionState{
		SenderScalars:     senderScalars.save(sender),
		ReceiverScalars:   receiverScalars.save(receiver),
		ScoreboardScalars: scoreboardScalars.save(unsafe.Pointer(scoreboard)),
		WriteList:         saveSegmentList(*senderWriteHead.in(sender), *senderWriteNext.in(sender)),
		FinWait2Timer:     s.saveClockTimer(*endpointFinWait2Timer.in(endpoint)),
		TimeWaitTimer:     s.saveClockTimer(*endpointTimeWaitTimer.in(endpoint)),
	}
	state.SACKedBlocks, _ = scoreboard.Copy()
	for _, segment := range *receiverOutOfOrder.in(receiver) {
		state.OutOfOrder = append(state.OutOfOrder, saveSegment(segment))
	}
	for index, offset := range senderTimers {
		if tcpTimer := offset.in(sender); isTCPTimerEnabled(tcpTimer) {
			state.SenderTimers[index] = timerState{Enabled: true, Remaining: tcpTimerTarget.in(tcpTimer).Sub(s.Clock.NowMonotonic())}
		}
	}
	return state
}

func (s *Stack) saveClockTimer(clockTimer tcpip.Timer) timerState {
	if pending, ok := clockTimer.(*timer); ok && pending.index != unscheduled {
		return timerState{Enabled: true, Remaining: pending.deadline - s.Clock.getUptime()}
	}
	return timerState{}
}

func saveSegmentList(head, writeNext unsafe.Pointer) []segmentState {
	var states []segmentState
	for segment := head; segment != nil; segment = *segmentNext.in(segment) {
		state := saveSegment(segment)
		state.IsWriteNext = segment == writeNext
		states = append(states, state)
	}
	return states
}

func saveSegment(segment unsafe.Pointer) segmentState {
	return segmentState{Scalars: segmentScalars.save(segment), Payload: (*segmentPacket.in(segment)).Data().AsRange().ToSlice()}
}
