package tcp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/checksum"
)

const (
	// Both sequence spaces wrap within the first segments of every test.
	localInitial, guestInitial uint32 = 1<<32 - 1500, 1<<32 - 700
	testMSS                           = 1000

	ack, fin, rst, syn = header.TCPFlagAck, header.TCPFlagFin, header.TCPFlagRst, header.TCPFlagSyn

	// ackAndProbe is the last ACK of a handshake, and the probe that follows it.
	ackAndProbe = "A 0+0 ack 0, A -8+1 ack 0"
)

// script acts as the guest, one packet at a time. Its sequence numbers are stream offsets.
type script struct {
	Conn
	t          testing.TB
	now        time.Duration
	window     uint16
	packets    [][]byte
	events     []string
	received   []byte
	isBusy     bool
	minTimeout time.Duration
	// queuedAt is the send time of the packets that are in transit.
	queuedAt time.Duration
	// identification is that in the IP header of the last injected packet.
	identification uint8
}

func (s *script) OnConnected()                          { s.events = append(s.events, "connected") }
func (s *script) OnData(data []byte)                    { s.received = append(s.received, data...) }
func (s *script) OnFin()                                { s.events = append(s.events, "fin") }
func (s *script) OnAcknowledged(count int)              { s.events = append(s.events, fmt.Sprint("acked ", count)) }
func (s *script) GetMinTimeout() time.Duration          { return s.minTimeout }
func (s *script) IsInTransit(sentAt time.Duration) bool { return sentAt == s.queuedAt }
func (s *script) AllowProbe() bool                      { return !s.isBusy }
func (s *script) OnPacingDelay(delay time.Duration) {
	s.events = append(s.events, "paced "+delay.String())
}
func (s *script) OnTimeout()         { s.events = append(s.events, "timeout") }
func (s *script) OnClosed(err error) { s.events = append(s.events, fmt.Sprint("closed: ", err)) }

func (s *script) ReservePacket(size int) []byte {
	s.packets = append(s.packets, make([]byte, size))
	return s.packets[len(s.packets)-1]
}

func (s *script) inject(flags header.TCPFlags, offset, acknowledged int, payload, options []byte) {
	s.injectRaw(s.encodeSegment(flags, offset, acknowledged, payload, options))
}

func (s *script) encodeSegment(flags header.TCPFlags, offset, acknowledged int, payload, options []byte) header.TCP {
	if len(payload) > 0 {
		flags |= header.TCPFlagPsh
	}
	segment := header.TCP(make([]byte, header.TCPMinimumSize))
	segment.Encode(&header.TCPFields{
		SeqNum: guestInitial + 1 + uint32(offset), AckNum: localInitial + 1 + uint32(acknowledged),
		DataOffset: uint8(header.TCPMinimumSize + len(options)), Flags: flags, WindowSize: s.window,
	})
	return append(append(segment, options...), payload...)
}

func (s *script) injectRaw(segment header.TCP) { s.Input(s.encodePacket(segment), s.now) }

func (s *script) encodePacket(segment header.TCP) []byte {
	segment.SetChecksum(0)
	segment.SetChecksum(^checksum.Sum(segment, s.sumPseudoHeader(len(segment))))
	s.identification++
	return append([]byte{0: 0x45, 5: s.identification, ipHeaderSize - 1: 0}, segment...)
}

// expect compares the events and packets since the last call. A packet is "FLAGS offset+size ack N".
func (s *script) expect(expected string) {
	s.t.Helper()
	s.Flush(s.now)
	for _, packet := range s.packets {
		segment := header.TCP(header.IPv4(packet).Payload())
		text := fmt.Sprintf("%s %d+%d", strings.NewReplacer(" ", "", "P", "").Replace(segment.Flags().String()), int32(segment.SequenceNumber()-localInitial-1), len(segment.Payload()))
		if segment.Flags().Contains(ack) {
			text += fmt.Sprint(" ack ", int32(segment.AckNumber()-guestInitial-1))
		}
		for _, block := range segment.ParsedOptions().SACKBlocks {
			text += fmt.Sprintf(" [%d %d]", uint32(block.Start)-guestInitial-1, uint32(block.End)-guestInitial-1)
		}
		s.events = append(s.events, text)
	}
	if actual := strings.Join(s.events, ", "); actual != expected {
		s.t.Fatalf("at %s: %q, expected %q", s.now, actual, expected)
	}
	s.events, s.packets = nil, nil
}

// expectTimer advances to the next deadline, which must be after delay.
func (s *script) expectTimer(delay time.Duration, expected string) {
	s.t.Helper()
	if actual := (s.GetDeadline() - s.now).Round(time.Millisecond); actual != delay {
		s.t.Fatalf("the next timer is after %s, expected %s", actual, delay)
	}
	s.now = s.GetDeadline()
	s.RunTimers(s.now)
	s.expect(expected)
}

var (
	mssOption  = []byte{2, 4, testMSS >> 8, testMSS & 0xFF}
	sackOption = []byte{1, 1, 4, 2}
)

func encodeSACK(start, end uint32) []byte {
	return binary.BigEndian.AppendUint64([]byte{1, 1, 5, 10}, uint64(localInitial+1+start)<<32|uint64(localInitial+1+end))
}

func encodeTimestamp(value uint32) []byte {
	return binary.BigEndian.AppendUint64([]byte{1, 1, 8, 10}, uint64(value)<<32)
}

// connect returns a connection whose two directions have carried very different amounts, so that no segment can match a cookie.
func connect(t testing.TB, options ...byte) *script {
	s := connectAtCookie(t, options...)
	s.cookieDistance += 1 << 30
	return s
}

// connectAtCookie returns a confirmed connection whose numbers are still those of its handshake.
func connectAtCookie(t testing.TB, options ...byte) *script {
	s := runHandshake(t, options...)
	s.confirmConnection(s.now)
	s.now += time.Minute
	return s
}

// runHandshake returns a connection that the guest has not confirmed.
func runHandshake(t testing.TB, options ...byte) *script {
	s := &script{t: t, now: time.Hour, window: 60000}
	s.Open(Config{Local: netip.MustParseAddrPort("198.19.240.1:2000"), Remote: netip.MustParseAddrPort("192.0.2.2:22"), MTU: 1424, InitialSequence: localInitial}, s)
	s.expect("")
	s.Resume(s.now)
	s.expect("S -1+0")
	s.expectTimer(100*time.Millisecond, "timeout, S -1+0")
	s.inject(ack, 0, 77, nil, nil)
	s.expect("R 77+0")
	s.inject(syn|ack, -1, 0, nil, append(options, mssOption...))
	s.expect("connected, " + ackAndProbe)
	s.expectTimer(20*time.Millisecond, ackAndProbe)
	s.expectTimer(40*time.Millisecond, ackAndProbe)
	return s
}

func TestProbeThenTimeoutWithBoundedBackoff(t *testing.T) {
	s := connect(t, sackOption...)
	s.Write(make([]byte, 1500))
	s.expect("A 0+1000 ack 0, A 1000+500 ack 0")
	s.expectTimer(5*time.Millisecond, "A 500+1000 ack 0")
	for _, delay := range []time.Duration{25, 50} {
		s.expectTimer(delay*time.Millisecond, "A 0+500 ack 0")
	}
	for _, delay := range []time.Duration{200, 400, 500, 500} {
		s.expectTimer(delay*time.Millisecond, "timeout, A 0+500 ack 0")
	}
}

func TestSACKAfterProbeRestartsProbes(t *testing.T) {
	s := connect(t, sackOption...)
	s.Write(make([]byte, 2000))
	s.expect("A 0+1000 ack 0, A 1000+1000 ack 0")
	s.expectTimer(5*time.Millisecond, "A 1000+1000 ack 0")
	for _, delay := range []time.Duration{25, 50} {
		s.expectTimer(delay*time.Millisecond, "A 0+1000 ack 0")
	}
	s.inject(ack, 0, 0, nil, encodeSACK(1000, 2000))
	s.expect("") // The first segment was sent later.
	for _, delay := range []time.Duration{5, 25, 50} {
		s.expectTimer(delay*time.Millisecond, "A 0+1000 ack 0")
	}
}

func TestProbeAfterASACKRepeatsTheFirstSegment(t *testing.T) {
	s := connect(t, sackOption...)
	s.Write(make([]byte, 5000))
	s.Flush(s.now)
	s.packets = nil
	s.inject(ack, 0, 0, nil, encodeSACK(1000, 4000))
	s.expect("A 0+1000 ack 0")
	s.expectTimer(5*time.Millisecond, "A 0+1000 ack 0")
}

func TestProbeCarriesDataBeforeABareFin(t *testing.T) {
	s := connect(t, sackOption...)
	s.Write(make([]byte, 10))
	s.expect("A 0+10 ack 0")
	s.CloseWrite()
	s.expect("FA 10+0 ack 0")
	s.expectTimer(55*time.Millisecond, "A 0+10 ack 0")
}

func TestResumeRetransmitsAtOnce(t *testing.T) {
	s := connect(t, sackOption...)
	s.Write(make([]byte, 10))
	s.expect("A 0+10 ack 0")
	s.Pause(s.now)
	s.Write(make([]byte, 5))
	s.inject(ack, 0, 0, []byte("abc"), nil)
	s.now += time.Minute
	s.RunTimers(s.now)
	s.expect("")
	s.Resume(s.now)
	s.expect("A -2+1 ack 3, A 0+15 ack 0")
	s.inject(ack, 3, 10, nil, nil)
	s.expect("acked 10, A 8+1 ack 3")
	if s.send.roundTrip.smoothed > time.Second {
		t.Errorf("the pause entered the RTT estimate: %s", s.send.roundTrip.smoothed)
	}
}

func TestOwnerDefersProbesUntilTheTimeout(t *testing.T) {
	s := connect(t, sackOption...)
	s.isBusy = true
	s.Write(make([]byte, 10))
	s.expect("A 0+10 ack 0")
	s.expectTimer(55*time.Millisecond, "")
	s.isBusy = false
	s.expectTimer(28*time.Millisecond, "A 0+10 ack 0")
	s.isBusy = true
	for _, delay := range []time.Duration{25, 13, 19, 28, 42, 63} {
		s.expectTimer(delay*time.Millisecond, "")
	}
	s.expectTimer(10*time.Millisecond, "timeout, A 0+10 ack 0")
}

func TestFastRetransmit(t *testing.T) {
	for name, options := range map[string][]byte{"SACK": sackOption, "duplicate ACKs": nil} {
		t.Run(name, func(t *testing.T) {
			s := connect(t, options...)
			s.Write(make([]byte, 4000))
			s.expect("A 0+1000 ack 0, A 1000+1000 ack 0, A 2000+1000 ack 0, A 3000+1000 ack 0")
			for _, end := range []uint32{2000, 3000, 4000} {
				s.expect("")
				s.inject(ack, 0, 0, nil, encodeSACK(1000, end))
			}
			s.expect("A 0+1000 ack 0")
			if s.send.congestionWindow != 2000 {
				t.Errorf("the congestion window is %d, expected 2000", s.send.congestionWindow)
			}
		})
	}
}

func TestZeroWindows(t *testing.T) {
	s := connect(t)
	s.window = 0
	s.inject(ack, 0, 0, nil, nil)
	s.Write([]byte("x"))
	s.expect("")
	s.expectTimer(200*time.Millisecond, "A -1+0 ack 0")
	s.expectTimer(400*time.Millisecond, "timeout, A -1+0 ack 0")
	s.window = 1
	s.inject(ack, 0, 0, nil, nil)
	s.expect("A 0+1 ack 0")
	for offset := 0; offset < InitialWindow; offset += 5000 {
		s.inject(ack, offset, 1, make([]byte, 5000), nil)
	}
	s.expect("acked 1, A 1+0 ack 65536")
	s.GrantWindow(20000)
	s.expect("A 1+0 ack 65536")
	for _, delay := range []time.Duration{20, 40, 80, 160, 320, 500, 500, 500, 500} {
		s.expectTimer(delay*time.Millisecond, "A 1+0 ack 65536")
	}
}

// connectWithRetractedWindow leaves 40 of 100 sent bytes beyond a zero window.
func connectWithRetractedWindow(t *testing.T) *script {
	s := connect(t)
	s.Write(make([]byte, 100))
	s.expect("A 0+100 ack 0")
	s.window = 0
	s.inject(ack, 0, 60, nil, nil)
	s.expect("acked 60")
	return s
}

func TestAckStaysInsideAShrunkWindow(t *testing.T) {
	s := connectWithRetractedWindow(t)
	s.inject(ack, 0, 60, []byte("ab"), nil)
	s.inject(ack, 2, 60, []byte("cd"), nil)
	s.expect("A 60+0 ack 4")
}

func TestRetransmissionIntoARetractedWindowUpdatesAtTheHighestSequence(t *testing.T) {
	s := connectWithRetractedWindow(t)
	s.expectTimer(55*time.Millisecond, "A 60+40 ack 0, A 100+0 ack 0")
}

func TestBlindSegmentsAreChallenged(t *testing.T) {
	s := connect(t, encodeTimestamp(100)...)
	s.inject(ack, 0, 0, []byte("a"), encodeTimestamp(60_100))
	s.expect("A 0+0 ack 1")
	for _, send := range []func(){
		func() { s.inject(rst, 50, 0, nil, nil) },
		func() { s.inject(syn, 1, 0, nil, nil) },
		func() { s.inject(ack, 1, 1, []byte("unsent"), nil) },
		func() { s.inject(ack, 1, -70000, []byte("ancient"), nil) },
		func() { s.inject(ack, 1, 0, []byte("wrapped"), encodeTimestamp(60_099)) },
	} {
		send()
		s.expect("A 0+0 ack 1")
	}
	s.inject(rst, 1<<20, 0, nil, nil)
	s.expect("")
	s.inject(rst, 1, 0, nil, nil)
	s.expect("closed: the guest reset the connection")
	if string(s.received) != "a" {
		t.Errorf("received %q, expected \"a\"", s.received)
	}
}

// Two sequence numbers that are 2^31 apart each compare as less than the other.
func TestSegmentOppositeToAZeroWindowIsRefused(t *testing.T) {
	s := connect(t)
	for offset := 0; offset < InitialWindow; offset += 4096 {
		s.inject(ack, offset, 0, make([]byte, 4096), nil)
	}
	s.expect("A 0+0 ack 65536")
	s.inject(fin|ack, InitialWindow-1<<31, 0, nil, nil)
	s.expect("A 0+0 ack 65536")
}

func TestActiveCloseWithEarlyFin(t *testing.T) {
	s := connectAtCookie(t, sackOption...)
	s.CloseWrite()
	s.expect("FA 0+0 ack 0")
	s.inject(ack|fin, 4, 1, []byte("e"), nil)
	s.inject(ack, 2, 1, []byte("c"), nil)
	s.expect("acked 0, A 1+0 ack 0 [4 5], A 1+0 ack 0 [2 3] [4 5]")
	s.inject(ack, 0, 1, []byte("abcd"), nil)
	s.expect("fin, closed: <nil>, A 1+0 ack 6")
	s.inject(rst, 6, 0, nil, nil)
	s.inject(ack|fin, 5, 1, nil, nil)
	s.expect("A -2+0 ack 6")
	s.inject(ack, 6, 1, nil, nil)
	s.expect("A 1+0 ack 6")
}

func TestReassemblyOfOverlappingSegments(t *testing.T) {
	for seed := range byte(50) {
		source := rand.NewChaCha8([32]byte{seed})
		random, sent, s := rand.New(source), make([]byte, 20000), connect(t, sackOption...)
		_, _ = source.Read(sent)
		for len(s.received) < len(sent) {
			offset := min(len(sent)-1, max(0, len(s.received)-300+random.IntN(6000)))
			s.inject(ack, offset, 0, sent[offset:min(len(sent), offset+1+random.IntN(200))], nil)
		}
		if !bytes.Equal(s.received, sent) || s.receive.reassembly != nil {
			t.Fatalf("seed %d: the stream differs, or fragments remain", seed)
		}
	}
}

// FuzzConn interprets input as events of 8 bytes each, and checks the invariants after each.
func FuzzConn(f *testing.F) {
	for seed := range byte(30) {
		input := make([]byte, 4000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
		f.Add(input, seed%3 != 0)
	}
	f.Fuzz(func(t *testing.T, input []byte, hasSACK bool) {
		s := connectAtCookie(t, sackOption...)
		s.hasSACK, s.timestamps.isEnabled = hasSACK, hasSACK
		for ; len(input) >= 8 && s.state != stateClosed; input = input[8:] {
			s.applyFuzzEvent(input)
			s.Flush(s.now)
			s.requireNoPayloadAtCookie()
			s.checkInvariants()
		}
	})
}

func (s *script) applyFuzzEvent(input []byte) {
	a, b, c := int(int8(input[1]))*50, int(input[2])*40, int(input[3])*20
	offset, acknowledged := int(int32(uint32(s.receive.next)-guestInitial-1)), int(int32(uint32(s.send.unacknowledged)-localInitial-1))
	switch kind := input[0]; {
	case kind < 60:
		s.Write(make([]byte, b))
	case kind < 110:
		s.inject(ack, offset, acknowledged, nil, encodeSACK(uint32(acknowledged+b), uint32(acknowledged+b+c)))
	case kind < 150:
		s.window = uint16(input[4]) << 8
		s.inject(ack, offset, acknowledged+min(b, int(s.send.getOutstanding())), nil, nil)
	case kind < 190:
		s.inject(ack, offset+a, acknowledged, make([]byte, c), input[4:8])
	case kind < 230:
		s.now += time.Duration(input[1]) * time.Millisecond
		s.RunTimers(s.now)
	case kind < 240:
		s.Resume(s.now)
	case kind < 243:
		s.Pause(s.now)
	case kind < 244:
		s.CloseWrite()
	case kind < 246:
		s.inject(header.TCPFlags(input[4]), offset+a, acknowledged+b, make([]byte, c), nil)
	case kind < 252:
		s.inject(ack, offset+min(a, 0), acknowledged, make([]byte, c%(2*testMSS)), encodeTimestamp(uint32(s.now/time.Millisecond)))
	case len(input) >= 60:
		s.injectRaw(bytes.Clone(input[:60]))
	}
}

func (s *script) checkInvariants() {
	send := &s.send
	if s.state != stateSynchronized {
		return
	}
	recount := sender{}
	for index := range send.flights {
		if send.getFlightSize(index) <= 0 {
			s.t.Fatalf("flight %d has %d bytes", index, send.getFlightSize(index))
		}
		recount.countBytes(&send.flights[index], send.getFlightSize(index))
	}
	if send.getFlightStart(len(send.flights)) != send.next || recount.sackedBytes != send.sackedBytes || recount.lostBytes != send.lostBytes {
		s.t.Fatalf("the scoreboard is inconsistent: %+v", send.scoreboard)
	}
	if hasWork := send.queue.Len() > 0 || send.isFinQueued && !send.isFinAcknowledged; hasWork && !s.isPaused && s.GetDeadline() == 0 {
		s.t.Fatal("data is unacknowledged and no timer runs")
	}
	if len(s.received) > InitialWindow {
		s.t.Fatalf("%d bytes were delivered beyond the window", len(s.received)-InitialWindow)
	}
}

func TestBareAckBeyondTheWindowIsProcessed(t *testing.T) {
	s := connect(t)
	s.Write([]byte("x"))
	s.expect("A 0+1 ack 0")
	s.inject(ack, InitialWindow+testMSS, 1, nil, nil)
	s.expect("acked 1")
}

func TestCongestionPostponesRetransmissionsUntilItEnds(t *testing.T) {
	s := connect(t, mssOption...)
	s.minTimeout = time.Minute
	s.Write(make([]byte, 10))
	s.expect("A 0+10 ack 0")
	for range 10 {
		s.now = s.GetDeadline()
		s.RunTimers(s.now)
		s.expect("")
	}
	s.minTimeout = 0
	s.expectTimer(minRetransmissionTimeout, "A 0+10 ack 0")
}
