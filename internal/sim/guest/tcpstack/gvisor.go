package tcpstack

// This file names everything unexported that the package uses of gVisor's tcp package. Fields are
// checked at initialization and function names at link time. Function signatures are not checked:
// compare them with gVisor's source when changing its version.

import (
	"container/list"
	"reflect"
	"time"
	"unsafe"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
)

var (
	endpointType  = reflect.TypeFor[tcp.Endpoint]()
	senderType    = findType(endpointType, "snd").Elem()
	receiverType  = findType(endpointType, "rcv").Elem()
	handshakeType = findType(endpointType, "h").Elem()
	protocolType  = findType(endpointType, "protocol").Elem()
	segmentType   = findType(senderType, "writeNext").Elem()
	tcpTimerType  = findType(senderType, "resendTimer")
	backoffType   = findType(handshakeType, "retransmitTimer").Elem()

	// A restored endpoint does not reserve its tuple, which matters only to bind and connect.
	endpointScalars   = newScalarLayout(endpointType, nil, []string{"stats", "isPortReserved"})
	senderScalars     = newScalarLayout(senderType, []string{"zeroWindowProbing", "unackZeroWindowProbes"}, nil)
	receiverScalars   = newScalarLayout(receiverType, nil, nil)
	handshakeScalars  = newScalarLayout(handshakeType, nil, nil)
	segmentScalars    = newScalarLayout(segmentType, nil, []string{"segmentRefs", "id"})
	scoreboardScalars = newScalarLayout(reflect.TypeFor[tcp.SACKScoreboard](), nil, nil)

	endpointSender        = findField[unsafe.Pointer](endpointType, "snd")
	endpointReceiver      = findField[unsafe.Pointer](endpointType, "rcv")
	endpointHandshake     = findField[unsafe.Pointer](endpointType, "h")
	endpointScoreboard    = findField[*tcp.SACKScoreboard](endpointType, "scoreboard")
	endpointRecovery      = findField[tcpip.TCPRecovery](endpointType, "tcpRecovery")
	endpointRoute         = findField[*stack.Route](endpointType, "route")
	endpointProtocols     = findField[[]tcpip.NetworkProtocolNumber](endpointType, "effectiveNetProtos")
	endpointFinWait2Timer = findField[tcpip.Timer](endpointType, "finWait2Timer")
	endpointTimeWaitTimer = findField[tcpip.Timer](endpointType, "timeWaitTimer")
	endpointAcceptQueue   = findField[list.List](endpointType, "acceptQueue", "endpoints")
	endpointSYNQueue      = findField[map[*tcp.Endpoint]struct{}](endpointType, "acceptQueue", "pendingEndpoints")
	endpointInputHead     = findField[unsafe.Pointer](endpointType, "segmentQueue", "list", "head")
	endpointUnreadHead    = findField[unsafe.Pointer](endpointType, "rcvQueue", "head")
	endpointUnreadList    = findEmbedded(endpointType, "rcvQueue")

	senderWriteHead = findField[unsafe.Pointer](senderType, "writeList", "writeList", "head")
	senderWriteNext = findField[unsafe.Pointer](senderType, "writeNext")
	senderWriteList = findEmbedded(senderType, "writeList")
	senderState     = findField[tcp.TCPSenderState](senderType, "TCPSenderState")
	senderPhase     = findField[tcpip.CongestionControlState](senderType, "state")
	senderRTO       = findField[time.Duration](senderType, "TCPSenderState", "RTO")
	senderRTT       = findField[tcp.TCPRTTState](senderType, "rtt", "TCPRTTState")
	senderTimers    = [...]embedded{
		findEmbedded(senderType, "resendTimer"),
		findEmbedded(senderType, "probeTimer"),
		findEmbedded(senderType, "reorderTimer"),
	}
	tcpTimerTarget     = findField[tcpip.MonotonicTime](tcpTimerType, "target")
	tcpTimerClockTimer = findField[tcpip.Timer](tcpTimerType, "timer")

	receiverClosed     = findField[bool](receiverType, "closed")
	receiverOutOfOrder = findField[[]unsafe.Pointer](receiverType, "pendingRcvdSegments")

	handshakeListener = findField[*tcp.Endpoint](handshakeType, "listenEP")
	handshakeBackoff  = findField[unsafe.Pointer](handshakeType, "retransmitTimer")
	backoffTimeout    = findField[time.Duration](backoffType, "timeout")
	backoffTimer      = findField[tcpip.Timer](backoffType, "t")

	segmentNext   = findField[unsafe.Pointer](segmentType, "segmentEntry", "next")
	segmentPacket = findField[*stack.PacketBuffer](segmentType, "pkt")
	segmentOwner  = findField[*tcp.Endpoint](segmentType, "ep")

	protocolClosed     = findField[bool](protocolType, "dispatcher", "closed")
	protocolProcessors = findEmbedded(protocolType, "dispatcher", "processors")
	processorsType     = findType(protocolType, "dispatcher", "processors")
	processorQueue     = findEmbedded(processorsType.Elem(), "epQ")
)

// workQueue is gVisor's queue of the endpoints that have segments to process.
type workQueue struct{ queue unsafe.Pointer }

func (q workQueue) dequeue() *tcp.Endpoint { return dequeueEndpoint(q.queue) }

// replaceProcessors ends the GOMAXPROCS goroutines that protocol has started, and installs one
// processor that has no goroutine. It returns that processor's queue.
func replaceProcessors(protocol stack.TransportProtocol) workQueue {
	protocol.Close()
	object := reflect.ValueOf(protocol).UnsafePointer()
	processors := reflect.MakeSlice(processorsType, 1, 1)
	reflect.NewAt(processorsType, protocolProcessors.in(object)).Elem().Set(processors)
	*protocolClosed.in(object) = false
	return workQueue{processorQueue.in(processors.UnsafePointer())}
}

func hasQueuedSegments(endpoint *tcp.Endpoint) bool {
	return *endpointInputHead.in(unsafe.Pointer(endpoint)) != nil
}

func hasReceivedFIN(endpoint *tcp.Endpoint) bool {
	return *receiverClosed.in(*endpointReceiver.in(unsafe.Pointer(endpoint)))
}

// stopDisabledTimers removes the sender's disabled timers from the clock. gVisor leaves them to
// expire without effect, which wakes the process once or twice for each acknowledged message.
func stopDisabledTimers(endpoint *tcp.Endpoint) {
	sender := *endpointSender.in(unsafe.Pointer(endpoint))
	if sender == nil {
		return
	}
	for _, field := range senderTimers {
		tcpTimer := field.in(sender)
		if clockTimer := *tcpTimerClockTimer.in(tcpTimer); clockTimer != nil && !isTCPTimerEnabled(tcpTimer) && clockTimer.Stop() {
			checkTCPTimerExpiration(tcpTimer)
		}
	}
}

// selectLossDetection suspends RACK from a retransmission timeout until the flight of that time is
// acknowledged, so that slow start retransmits it, as in Linux. gVisor's RACK would start a fast recovery
// (against RFC 6675, section 5.1), count the lost segments as in flight, and send two for each timeout.
func selectLossDetection(endpoint *tcp.Endpoint) {
	sender := *endpointSender.in(unsafe.Pointer(endpoint))
	state, phase := senderState.in(sender), *senderPhase.in(sender)
	recovery := tcpip.TCPRACKLossDetection
	// A duplicate ACK replaces RTORecovery with Disorder.
	if (phase == tcpip.RTORecovery || phase == tcpip.Disorder) && state.FastRecovery.Last.InRange(state.SndUna, state.SndNxt) {
		recovery = 0
	}
	*endpointRecovery.in(unsafe.Pointer(endpoint)) = recovery
}

// DiscardAmbiguousRTT applies Karn's algorithm to the handshake of a just accepted endpoint. gVisor
// repeats a SYN-ACK with its first timestamp, and so counts the wait as a round trip. Linux does not.
func DiscardAmbiguousRTT(endpoint *tcp.Endpoint) {
	if sender := *endpointSender.in(unsafe.Pointer(endpoint)); sender != nil && senderRTT.in(sender).SRTT >= tcp.InitialRTO {
		*senderRTT.in(sender), *senderRTO.in(sender) = tcp.TCPRTTState{}, tcp.InitialRTO
	}
}

//go:linkname dequeueEndpoint gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*epQueue).dequeue
func dequeueEndpoint(queue unsafe.Pointer) *tcp.Endpoint

//go:linkname handleListen gvisor.dev/gvisor/pkg/tcpip/transport/tcp.handleListen
func handleListen(endpoint *tcp.Endpoint)

//go:linkname handleConnecting gvisor.dev/gvisor/pkg/tcpip/transport/tcp.handleConnecting
func handleConnecting(endpoint *tcp.Endpoint)

//go:linkname handleConnected gvisor.dev/gvisor/pkg/tcpip/transport/tcp.handleConnected
func handleConnected(endpoint *tcp.Endpoint)

//go:linkname handleTimeWait gvisor.dev/gvisor/pkg/tcpip/transport/tcp.handleTimeWait
func handleTimeWait(endpoint *tcp.Endpoint)

//go:linkname drainClosingSegmentQueue gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*Endpoint).drainClosingSegmentQueue
func drainClosingSegmentQueue(endpoint *tcp.Endpoint)

//go:linkname expireFinWait2 gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*Endpoint).finWait2TimerExpired
func expireFinWait2(endpoint *tcp.Endpoint)

//go:linkname expireTimeWait gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*Endpoint).timeWaitTimerExpired
func expireTimeWait(endpoint *tcp.Endpoint)

//go:linkname newHandshake gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*Endpoint).newHandshake
func newHandshake(endpoint *tcp.Endpoint) unsafe.Pointer

//go:linkname initSender gvisor.dev/gvisor/pkg/tcpip/transport/tcp.initSender
func initSender(endpoint *tcp.Endpoint, iss, irs seqnum.Value, window seqnum.Size, mss uint16, windowScale int)

//go:linkname newReceiver gvisor.dev/gvisor/pkg/tcpip/transport/tcp.newReceiver
func newReceiver(endpoint *tcp.Endpoint, irs seqnum.Value, window seqnum.Size, windowScale uint8) unsafe.Pointer

//go:linkname newSegment gvisor.dev/gvisor/pkg/tcpip/transport/tcp.newOutgoingSegment
func newSegment(id stack.TransportEndpointID, clock tcpip.Clock, payload buffer.Buffer) unsafe.Pointer

//go:linkname appendToSegmentList gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*segmentList).PushBack
func appendToSegmentList(segmentList, segment unsafe.Pointer)

//go:linkname appendToWriteList gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*protectedWriteList).PushBack
func appendToWriteList(writeList, segment unsafe.Pointer)

//go:linkname setWriteNext gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*sender).updateWriteNext
func setWriteNext(sender, segment unsafe.Pointer)

//go:linkname isTCPTimerEnabled gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*timer).enabled
func isTCPTimerEnabled(tcpTimer unsafe.Pointer) bool

//go:linkname enableTCPTimer gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*timer).enable
func enableTCPTimer(tcpTimer unsafe.Pointer, delay time.Duration)

//go:linkname checkTCPTimerExpiration gvisor.dev/gvisor/pkg/tcpip/transport/tcp.(*timer).checkExpiration
func checkTCPTimerExpiration(tcpTimer unsafe.Pointer) bool
