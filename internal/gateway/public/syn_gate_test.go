package public

import (
	"bytes"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/ovgate/ovgate/internal/protocol/packet"
)

func FuzzParseSYN(f *testing.F) {
	seed := packet.EmptySegment{SourcePort: 1000, DestinationPort: 80, Flags: header.TCPFlagSyn}.Encode()
	f.Add(seed[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		syn, ok := parseSYN(bytes.Clone(data))
		if !ok {
			return
		}
		var released packet.Packet
		if err := packet.Parse(syn.data, &released); err != nil || released.TCP.UrgentPointer() != releaseMarker || len(released.TCP.Payload()) > 0 {
			t.Fatalf("SYN %x became %x with error %v, expected the marker and no payload", data, syn.data, err)
		}
	})
}

func TestUnacceptedSYNsAreBoundedAndExpire(t *testing.T) {
	var now time.Duration
	releasedCount := 0
	r := replicator{
		config: &Config{GetTime: func() time.Duration { return now }}, releaseSYN: func(heldSYN) { releasedCount++ },
		log: connectionLog{connections: map[tuple]int{}}, isAlone: true,
	}
	// Each tuple's SYN comes twice, like a retransmission.
	for index := range 2 * maxHandshakeCount {
		if isHeld := r.holdSYNs([]heldSYN{{tuple: newTuple([4]byte{}, uint16(index/2), 80)}}); isHeld != (index < maxHandshakeCount) {
			t.Fatalf("SYN %d: held is %t with a limit of %d", index, isHeld, maxHandshakeCount)
		}
	}
	accepted := newTuple([4]byte{}, 7, 80)
	if !r.takeHandshake(accepted) || r.takeHandshake(newTuple([4]byte{}, maxHandshakeCount/2, 80)) || releasedCount != 2*maxHandshakeCount {
		t.Fatalf("%d SYNs were released, expected all, and a handshake for the held ones only", releasedCount)
	}
	for _, expectedCount := range []int{maxHandshakeCount / 2, 1} {
		now += handshakeGenerationDuration
		r.updateLog(func(time.Duration) {})
		if len(r.log.connections) != expectedCount || r.log.connections[accepted] == 0 {
			t.Fatalf("%d tuples are listed at %s, expected %d with the accepted one", len(r.log.connections), now, expectedCount)
		}
	}
	if r.handshakes.count != 0 {
		t.Fatalf("%d handshakes remain, expected 0", r.handshakes.count)
	}
}
