package loop

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"strconv"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/clientleg"
	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// memoryLeg is a client without a socket, so that the descriptor limit does not bound a test.
type memoryLeg struct {
	clientleg.Leg
	received []byte
}

func (*memoryLeg) Descriptor() int              { return math.MaxInt32 }
func (*memoryLeg) Open(func() *ovgatev1.Opened) {}
func (*memoryLeg) QueueAck(frame.Offset)        {}
func (*memoryLeg) IsStreamEmpty() bool          { return false }
func (*memoryLeg) IsBlocked() bool              { return false }
func (*memoryLeg) GetQueuedSize() int           { return 0 }
func (leg *memoryLeg) SendData(data []byte)     { leg.received = append(leg.received, data...) }

// echoPackets acts as every agent and guest until the loop sends nothing more. A guest's stream has the gateway's sequence numbers.
func (loop fuzzLoop) echoPackets() {
	for answers := [][]byte{nil}; len(answers) > 0; {
		answers = nil
		loop.flushTunnel()
		loop.receiveDatagrams(func(_ netip.AddrPort, datagram []byte) {
			answer := bytes.Clone(datagram)
			if probe, isProbe := tunnel.ParseProbe(answer); isProbe {
				probe.IsReceipt = true
				probe.Encode(answer[:probe.Size])
			} else if !convertToEcho(answer[tunnel.HeaderSize:]) {
				return
			}
			answers = append(answers, answer)
		})
		for _, answer := range answers {
			loop.handleDatagram(loop.config.Socket.Endpoint(), answer)
		}
	}
}

// convertToEcho turns a SYN, a probe or a data segment into its answer.
func convertToEcho(inner header.IPv4) bool {
	segment := header.TCP(inner.Payload())
	size := uint32(len(segment.Payload()))
	if segment.Flags() == header.TCPFlagSyn {
		size = 1
		segment.SetFlags(uint8(header.TCPFlagSyn | header.TCPFlagAck))
	}
	if isProbe := len(segment.Payload()) == 1; isProbe {
		segment.SetSequenceNumber(segment.AckNumber())
		segment = segment[:len(segment)-1]
		inner.SetTotalLength(inner.TotalLength() - 1)
		inner.SetChecksum(0)
		inner.SetChecksum(^inner.CalculateChecksum())
	} else {
		segment.SetAckNumber(segment.SequenceNumber() + size)
	}
	source, sourcePort := inner.SourceAddress(), segment.SourcePort()
	inner.SetSourceAddress(inner.DestinationAddress())
	inner.SetDestinationAddress(source)
	segment.SetSourcePort(segment.DestinationPort())
	segment.SetDestinationPort(sourcePort)
	segment.SetWindowSize(math.MaxUint16)
	segment.SetChecksum(0)
	segment.SetChecksum(^segment.CalculateChecksum(checksum.Checksum(segment.Payload(), header.PseudoHeaderChecksum(header.TCPProtocolNumber, inner.SourceAddress(), source, uint16(len(segment))))))
	return size > 0
}

// openSessions spreads count sessions over vmCount VMs that have one address and one port.
func (loop fuzzLoop) openSessions(count, vmCount int) (sessions []*relay) {
	for index := range count {
		s := &relay{loop: loop.Loop, request: loop.newRequest(), client: &memoryLeg{}}
		binary.BigEndian.PutUint32(s.request.Targets[0].Location.VM[4:], uint32(index%vmCount))
		s.connect(session.ConnectTimeout)
		if sessions = append(sessions, s); index%64 == 0 {
			loop.echoPackets()
		}
	}
	loop.echoPackets()
	return sessions
}

func (loop fuzzLoop) requireEchoes(t testing.TB, sessions []*relay) {
	for index, s := range sessions {
		s.client.(*memoryLeg).received = nil
		if s.OnClientData(binary.BigEndian.AppendUint64(nil, uint64(index))); index%64 == 0 {
			loop.echoPackets()
		}
	}
	loop.echoPackets()
	for index, s := range sessions {
		if received := s.client.(*memoryLeg).received; len(received) != 8 || binary.BigEndian.Uint64(received) != uint64(index) {
			t.Fatalf("session %d got %x in state %d, expected its index", index, received, s.machine.State())
		}
	}
}

func TestLoopHasMoreSessionsThanPorts(t *testing.T) {
	loop := newFuzzLoop(t)
	// It has the ports of one of 64 loops.
	loop.config.LoopCount, loop.ports = 64, newPortCycle(0, 64)
	share := MaxVMSessionCount / 64
	loop.requireEchoes(t, loop.openSessions(3*share, 3))

	s := &relay{loop: loop.Loop, request: loop.newRequest(), client: &memoryLeg{}}
	if _, failure := loop.connectGuest(s); failure.GetCode() != ovgatev1.ErrorCode_ERROR_CODE_INGRESS_UNAVAILABLE {
		t.Errorf("a session beyond the VM's share gave %v, expected ingress_unavailable", failure)
	}
	s.client = loop.clientGroup.NewPlain(-1, nil, s)
	if _, failure := loop.connectGuest(s); failure != nil {
		t.Errorf("a health check of that VM gave %v, expected a port", failure)
	}
}

// BenchmarkEchoAmongManySessions includes the cost of the guests' stand-in, and omits the client legs.
func BenchmarkEchoAmongManySessions(b *testing.B) {
	for _, count := range []int{18_750, 300_000} {
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			getHeapSize := func() float64 {
				var statistics runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&statistics)
				return float64(statistics.HeapAlloc)
			}
			loop := newFuzzLoop(b)
			initialSize := getHeapSize()
			sessions := loop.openSessions(count, count/8)
			rand.New(rand.NewPCG(1, 1)).Shuffle(count, func(i, j int) { sessions[i], sessions[j] = sessions[j], sessions[i] })
			for b.Loop() {
				loop.requireEchoes(b, sessions)
			}
			b.ReportMetric(float64(b.Elapsed()/time.Duration(b.N*count)), "ns/echo")
			b.ReportMetric((getHeapSize()-initialSize)/float64(count), "B/session")
			runtime.KeepAlive(sessions)
		})
	}
}
