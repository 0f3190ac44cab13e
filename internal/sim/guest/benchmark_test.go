package guest

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func newHarnessWithConnections(b *testing.B, connectionCount int) *harness {
	h := newHarness(b)
	for index := range connectionCount {
		peer := h.connect(uint16(1+index), EchoPort)
		peer.send(flagACK, "hello")
		peer.receiveData("hello")
	}
	return h
}

func BenchmarkSaveAndRestore(b *testing.B) {
	for _, connectionCount := range []int{8, 1500} {
		b.Run(fmt.Sprintf("connections=%d", connectionCount), func(b *testing.B) {
			h := newHarnessWithConnections(b, connectionCount)
			h.vm.Pause()
			var state []byte
			for b.Loop() {
				var err error
				if state, err = h.vm.Save(); err != nil {
					b.Fatal(err)
				}
				if _, err = Restore(state, testFactories); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(state)), "state-bytes")
		})
	}
}

func BenchmarkIdleMemory(b *testing.B) {
	measureHeap := func() uint64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return statistics.HeapAlloc + statistics.StackInuse
	}
	before := measureHeap()
	for b.Loop() {
		newHarnessWithConnections(b, 8).segments = nil
	}
	b.ReportMetric(float64(measureHeap()-before)/float64(b.N), "bytes/VM")
}

// The time includes building the peer's packets.
func BenchmarkEcho(b *testing.B) {
	for _, shape := range []struct{ segmentBytes, segmentCount int }{{64, 1}, {peerSegmentSize, 40}} {
		b.Run(fmt.Sprintf("bytes=%d", shape.segmentBytes*shape.segmentCount), func(b *testing.B) {
			h := newHarness(b)
			peer := h.connect(1, EchoPort)
			h.vm.Pause()
			h.vm.Resume(func(packets [][]byte) {
				last := header.TCP(header.IPv4(packets[len(packets)-1]).Payload())
				peer.ack = last.SequenceNumber() + uint32(len(last.Payload()))
			}, ResumeEvent{})
			firstAck, data, batch := peer.ack, strings.Repeat("x", shape.segmentBytes), make([][]byte, shape.segmentCount)
			b.SetBytes(int64(shape.segmentBytes * shape.segmentCount))
			for b.Loop() {
				for index := range batch {
					batch[index] = peer.buildPacket(flagACK, data)
				}
				h.vm.Deliver(batch)
			}
			if missing := uint32(b.N*shape.segmentBytes*shape.segmentCount) - (peer.ack - firstAck); missing > 1<<20 {
				b.Fatalf("%d bytes were not echoed", missing)
			}
		})
	}
}
