package datapath

import (
	"testing"

	"github.com/ovgate/ovgate/internal/host/datapath/tap"
)

// newEchoPath returns a function that runs one packet through the plane, and the guest's reply back.
func newEchoPath(t testing.TB) (exchangePackets func()) {
	var port *MemoryPort
	replies := [][]byte{newSegment(testVM.Address, ingressAddress, 1)}
	port = NewMemoryPort(func([][]byte) { port.Send(replies) })
	path := newTestPath(t, port, nil)
	datagram := path.encodeDatagram(newSegment(ingressAddress, testVM.Address, 1))
	return func() { path.receiveDatagram(datagram) }
}

func TestDataPathDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(2000, newEchoPath(t)); count != 0 {
		t.Fatalf("a packet in each direction makes %v allocations, expected 0", count)
	}
}

func BenchmarkPacketAndReply(b *testing.B) {
	exchangePackets := newEchoPath(b)
	for b.Loop() {
		exchangePackets()
	}
}

func FuzzDataPath(f *testing.F) {
	path := newTestPath(f, NewMemoryPort(func([][]byte) {}), nil)
	outbound := outboundBatch{attached: path.attached}
	f.Add(newSegment(ingressAddress, testVM.Address, 1), uint16(0))
	f.Add(newSegment(testVM.Address, ingressAddress, 1), uint16(1))
	f.Fuzz(func(_ *testing.T, data []byte, segmentSize uint16) {
		path.receiveDatagram(path.encodeDatagram(data))
		outbound.HandlePacket(data, tap.Offload{SegmentSize: int(segmentSize)})
		outbound.EndBatch()
	})
}
