package snoop

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/host/datapath/conntrack"
	"github.com/ovgate/ovgate/internal/protocol/checksum"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// initialSequence makes the sequence numbers wrap in every test.
const initialSequence uint32 = 1<<32 - 150

// script drives a Cache. Its sequence numbers are stream offsets.
type script struct {
	Cache
	t             testing.TB
	key           conntrack.Key
	now, deadline time.Duration
}

func newScript(t testing.TB) *script { return &script{t: t, now: time.Hour} }

func (s *script) newPacket(flags header.TCPFlags, offset, size int, options []byte) *packet.Packet {
	timestamps := binary.BigEndian.AppendUint64([]byte{1, 1, 8, 10}, uint64((s.now-time.Hour)/time.Millisecond)<<32|77)
	empty := packet.EmptySegment{Flags: flags, Sequence: initialSequence + uint32(offset)}.Encode()
	ip := header.IPv4(append(append(append(empty[:], timestamps...), options...), make([]byte, size)...))
	ip.SetTotalLength(uint16(len(ip)))
	tcp := header.TCP(ip.Payload())
	tcp.SetDataOffset(uint8(len(tcp) - size))
	tcp.SetAckNumber(tcp.SequenceNumber())
	tcp.SetChecksum(0)
	tcp.SetChecksum(^checksum.Sum(tcp, 0))
	var parsed packet.Packet
	if err := packet.Parse(ip, &parsed); err != nil {
		s.t.Fatal(err)
	}
	return &parsed
}

func (s *script) store(offset, size int) {
	s.deadline = s.Store(s.key, s.newPacket(header.TCPFlagAck, offset, size, nil), s.now)
}

// acknowledge takes at most one SACK block, and returns the TSecr that the guest receives.
func (s *script) acknowledge(offset int, block ...uint32) uint32 {
	var option []byte
	if len(block) == 2 {
		option = binary.BigEndian.AppendUint64([]byte{1, 1, 5, 10}, uint64(initialSequence+block[0])<<32|uint64(initialSequence+block[1]))
	}
	inbound := s.newPacket(header.TCPFlagAck, offset, 0, option)
	s.deadline = s.Acknowledge(s.key, inbound, s.now)
	s.checkChecksum(inbound.TCP)
	return inbound.TCP.ParsedOptions().TSEcr
}

func (s *script) checkChecksum(tcp header.TCP) {
	if sum := checksum.Sum(tcp, 0); sum != 0xFFFF {
		s.t.Fatalf("a segment has the sum %#x, expected 0xffff", sum)
	}
}

// retransmit returns the packets as "offset+size@TSval".
func (s *script) retransmit() (packets []string) {
	s.deadline = s.Retransmit(s.now, func(_ conntrack.Key, data []byte) {
		tcp := header.TCP(header.IPv4(data).Payload())
		s.checkChecksum(tcp)
		packets = append(packets, fmt.Sprintf("%d+%d@%d", tcp.SequenceNumber()-initialSequence, len(tcp.Payload()), tcp.ParsedOptions().TSVal))
	})
	return packets
}

func (s *script) expectTimer(delayMillis int, expected string) {
	s.t.Helper()
	delay := s.deadline - s.now
	s.now = s.deadline
	if actual := strings.Join(s.retransmit(), " "); delay != time.Duration(delayMillis)*time.Millisecond || actual != expected {
		s.t.Fatalf("sent %q after %s, expected %q after %d ms", actual, delay, expected, delayMillis)
	}
}

func (s *script) expectEmpty() {
	s.t.Helper()
	if !s.IsEmpty() || s.size != 0 || s.deadline != 0 {
		s.t.Fatalf("%d connections, %d bytes and the deadline %s remain, expected none", len(s.connections), s.size, s.deadline)
	}
}

func TestTailLossBacksOffToMaxTimeout(t *testing.T) {
	s := newScript(t)
	s.store(0, 100)
	for _, delay := range []int{50, 50, 100, 200, 400, 500, 500} {
		s.expectTimer(delay, "0+100@0")
	}
	s.acknowledge(100)
	s.expectEmpty()
}

func TestSegmentAfterAnUncopiedLossWaitsForTheGuest(t *testing.T) {
	for expected, repairLoss := range map[string]func(*script){
		"0+100@100": func(s *script) { s.store(0, 100) },
		"100+100@0": func(s *script) { s.acknowledge(100) },
	} {
		s := newScript(t)
		s.store(100, 100)
		s.acknowledge(0) // The gateway may not have received the segment yet.
		s.expectTimer(50, "100+100@0")
		s.acknowledge(0)
		s.expectTimer(50, "")
		repairLoss(s)
		s.expectTimer(100, expected)
	}
}

func TestSACKOfLastSegmentRevealsHoles(t *testing.T) {
	s := newScript(t)
	for offset := 0; offset < 400; offset += 100 {
		s.store(offset, 100)
	}
	s.expectTimer(50, "0+100@0 300+100@0")
	if echo := s.acknowledge(100, 300, 400); echo != 77 {
		t.Errorf("TSecr is %d after a short wait, expected 77", echo)
	}
	s.expectTimer(4, "100+100@0 200+100@0")
	// The guest's own retransmission replaces the copy, and makes the gateway reject older timestamps.
	s.store(100, 100)
	s.expectTimer(8, "100+100@54 200+100@54")
	s.acknowledge(400)
	s.expectEmpty()
}

func TestSYNResetAndLifetimeRemoveSegments(t *testing.T) {
	for _, remove := range []func(*script){
		func(s *script) { s.deadline = s.Acknowledge(s.key, s.newPacket(header.TCPFlagSyn, 0, 0, nil), s.now) },
		func(s *script) { s.deadline = s.Acknowledge(s.key, s.newPacket(header.TCPFlagRst, 0, 0, nil), s.now) },
		func(s *script) { s.now += lifetime + 1; s.retransmit() },
	} {
		s := newScript(t)
		s.store(0, 100)
		remove(s)
		s.expectEmpty()
	}
}

func TestCopyCarriesTheTimestampOfALaterAck(t *testing.T) {
	s := newScript(t)
	s.store(0, 100)
	s.now += 20 * time.Millisecond
	s.UpdateTimestamp(s.key, s.newPacket(header.TCPFlagAck, 100, 0, nil), s.now)
	s.expectTimer(30, "0+100@20")
}

func TestFlushSendsEverySegment(t *testing.T) {
	s, count := newScript(t), 0
	for offset := 0; offset < 400; offset += 100 {
		s.store(offset, 100)
	}
	if s.Flush(func(conntrack.Key, []byte) { count++ }); count != 4 || !s.IsEmpty() {
		t.Errorf("sent %d segments and kept %d bytes, expected 4 and 0", count, s.size)
	}
}

func TestCreditBoundsTheLoadOnALateGateway(t *testing.T) {
	const connectionCount = 4000
	s, sentCount := newScript(t), 0
	for s.key.GatewayPort = range uint16(connectionCount) {
		s.store(0, 100)
	}
	for end := s.now + time.Second; s.deadline < end; {
		s.now = s.deadline
		sentCount += len(s.retransmit())
	}
	if limit := (connectionCount + creditOverdraft) / retransmissionCost; sentCount != limit {
		t.Errorf("sent %d segments in 1 s, expected %d", sentCount, limit)
	}
	if s.now = s.deadline; len(s.retransmit()) != connectionCount {
		t.Errorf("a connection without credit did not retransmit after maxTimeout")
	}
}

// FuzzCache interprets input as events of 4 bytes each, and checks the invariants after each.
func FuzzCache(f *testing.F) {
	for seed := range byte(10) {
		input := make([]byte, 8000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(input)
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for s := newScript(t); len(input) >= 4; input = input[4:] {
			s.key.GatewayPort = uint16(input[0] % 2)
			switch offset, size := int(input[1])<<(input[3]%26), int(input[2])*200; {
			case input[0] < 200:
				s.store(offset, size)
			case input[0] < 220:
				s.acknowledge(int(input[3]), uint32(offset), uint32(offset+size))
			default:
				s.now += time.Duration(input[1]) * time.Millisecond
				if s.retransmit(); (s.deadline > s.now) == s.IsEmpty() {
					t.Fatalf("the deadline is %s at %s with %d connections", s.deadline, s.now, len(s.connections))
				}
			}
			size := 0
			for _, c := range s.connections {
				if len(c.segments) == 0 || len(c.segments) > maxSegmentCount {
					t.Fatalf("a connection has %d segments", len(c.segments))
				}
				for _, stored := range c.segments {
					size += len(stored.data) + segmentOverhead
				}
			}
			if size != s.size || size > maxSize {
				t.Fatalf("the Cache holds %d bytes and counts %d, expected at most %d", size, s.size, maxSize)
			}
		}
	})
}

func TestOverdueSegmentsMoveToTheNextHost(t *testing.T) {
	source := newScript(t)
	source.store(0, 100)
	source.expectTimer(50, "0+100@0")
	overdue := source.Flush(func(conntrack.Key, []byte) {})
	var moved packet.Packet
	if len(overdue) != 1 || packet.Parse(overdue[0], &moved) != nil {
		t.Fatalf("Flush returned %d packets, expected 1", len(overdue))
	}

	destination := newScript(t)
	destination.deadline = destination.Import(destination.key, &moved, destination.now)
	for _, step := range []struct {
		flags         header.TCPFlags
		expectedCount int
	}{{header.TCPFlagSyn, 0}, {header.TCPFlagAck, 1}, {header.TCPFlagAck, 0}} {
		sentCount := 0
		destination.SendImported(destination.key, destination.newPacket(step.flags, 0, 0, nil), func(conntrack.Key, []byte) { sentCount++ })
		if sentCount != step.expectedCount {
			t.Errorf("a packet with flags %s released %d segments, expected %d", step.flags, sentCount, step.expectedCount)
		}
	}
	destination.expectTimer(500, "0+100@0")
	destination.acknowledge(100)
	destination.expectEmpty()
}

func TestSegmentsWithoutARetransmissionMoveToo(t *testing.T) {
	s := newScript(t)
	s.store(0, 7)
	for hopCount := range 3 {
		packets := s.Flush(func(conntrack.Key, []byte) {})
		var moved packet.Packet
		if len(packets) != 1 || packet.Parse(packets[0], &moved) != nil {
			t.Fatalf("Flush returned %d packets after %d handoffs, expected 1", len(packets), hopCount)
		}
		s.Import(s.key, &moved, s.now)
	}
}

func TestOnlyAnOldEchoIsClearedAfterALongWait(t *testing.T) {
	// The script's packets echo 77.
	for storedTimestamp, expected := range map[time.Duration]uint32{76: 77, 77: 0} {
		s := newScript(t)
		s.now += storedTimestamp * time.Millisecond
		s.store(0, 100)
		s.now += time.Second
		if echo := s.acknowledge(100); echo != expected {
			t.Errorf("TSecr is %d for a segment with TSval %d, expected %d", echo, storedTimestamp, expected)
		}
	}
}

// Without an echo, the guest would keep the backoff of an outage.
func TestOldEchoIsReplacedByARecentTimestamp(t *testing.T) {
	s := newScript(t)
	s.now += 77 * time.Millisecond
	s.store(0, 100)
	s.now += 8 * time.Second
	s.UpdateTimestamp(s.key, s.newPacket(header.TCPFlagAck, 100, 0, nil), s.now)
	s.now += 300 * time.Millisecond
	if echo := s.acknowledge(100); echo != 8077 {
		t.Errorf("TSecr is %d, expected the guest's newest TSval 8077", echo)
	}
}

// An imported timestamp is from before the pause.
func TestEchoOfAnImportedSegmentIsCleared(t *testing.T) {
	s := newScript(t)
	s.now += 77 * time.Millisecond
	s.Import(s.key, s.newPacket(header.TCPFlagAck, 0, 100, nil), s.now)
	if echo := s.acknowledge(100); echo != 0 {
		t.Errorf("TSecr is %d, expected 0", echo)
	}
}

func TestDataWithAnOldAckStopsNoCopy(t *testing.T) {
	s := newScript(t)
	s.store(100, 100)
	s.expectTimer(50, "100+100@0")
	s.Acknowledge(s.key, s.newPacket(header.TCPFlagAck, 0, 10, nil), s.now)
	s.expectTimer(50, "100+100@0")
}

func TestSACKEarnsOneRetransmission(t *testing.T) {
	s := newScript(t)
	s.store(0, 100)
	s.credit = -creditOverdraft
	s.expectTimer(50, "")
	s.acknowledge(0, 100, 200)
	s.expectTimer(4, "0+100@0")
	s.expectTimer(8, "")
}

// Linux keeps the options of a SYN cookie in the timestamp that the handshake's ACK echoes.
func TestSYNACKKeepsItsTimestamp(t *testing.T) {
	s := newScript(t)
	s.deadline = s.Store(s.key, s.newPacket(header.TCPFlagSyn|header.TCPFlagAck, 0, 0, nil), s.now)
	s.now += time.Second
	if packets := s.retransmit(); len(packets) > 0 {
		t.Errorf("the Cache retransmitted %q, expected nothing", packets)
	}
	s.now = time.Hour + time.Second
	s.Store(s.key, s.newPacket(header.TCPFlagSyn|header.TCPFlagAck, 0, 0, nil), s.now)
	s.now += time.Second
	if echo := s.acknowledge(1); echo != 77 {
		t.Errorf("the guest receives the timestamp echo %d, expected 77", echo)
	}
}
