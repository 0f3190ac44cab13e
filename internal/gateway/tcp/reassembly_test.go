package tcp

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
)

// openMaxWindow returns a script that has stored the upper half of a window of MaxWindow bytes.
func openMaxWindow(t testing.TB, stream []byte) *script {
	s := connect(t, append([]byte{1, 3, 3, 0}, sackOption...)...)
	s.GrantWindow(MaxWindow - InitialWindow)
	s.Flush(s.now)
	for offset := MaxWindow / 2; offset < MaxWindow; offset += 1024 {
		s.inject(ack, offset, 0, stream[offset:][:1024], nil)
	}
	return s
}

func TestDescendingSegmentsCopyNoStoredData(t *testing.T) {
	const segmentCount, maxAllocatedSize = 1000, 4096
	stream := make([]byte, MaxWindow)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	s := openMaxWindow(t, stream)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for offset := MaxWindow/2 - 1; offset >= MaxWindow/2-segmentCount; offset-- {
		s.inject(ack, offset, 0, stream[offset:][:1], nil)
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / segmentCount; size > maxAllocatedSize {
		t.Errorf("a segment of one byte allocated %d bytes, expected at most %d", size, maxAllocatedSize)
	}
	for offset := 0; offset < MaxWindow/2; offset += 1024 {
		s.inject(ack, offset, 0, stream[offset:][:1024], nil)
	}
	if !bytes.Equal(s.received, stream) {
		t.Errorf("the %d delivered bytes differ from the stream", len(s.received))
	}
}

func BenchmarkDescendingSegments(b *testing.B) {
	stream := make([]byte, MaxWindow)
	s := openMaxWindow(b, stream)
	for index := 0; b.Loop(); index++ {
		s.inject(ack, MaxWindow/2-1-index%(MaxWindow/2-1), 0, stream[:1], nil)
		s.packets = nil
	}
}

func TestShrunkWindowRefusesData(t *testing.T) {
	s := openMaxWindow(t, make([]byte, MaxWindow))
	if s.ShrinkWindow(1) {
		t.Error("the window shrank while it held fragments")
	}
	s = connect(t)
	s.GrantWindow(1000)
	s.Flush(s.now)
	s.GrantWindow(1000)
	s.ShrinkWindow(2000)
	s.Flush(s.now)
	for offset := 0; offset < InitialWindow; offset += 5000 {
		s.inject(ack, offset, 0, make([]byte, 5000), nil)
	}
	if len(s.received) != InitialWindow {
		t.Errorf("%d bytes were delivered, expected %d", len(s.received), InitialWindow)
	}
}

func TestRepeatedSegmentsBeyondAGapShareOneAck(t *testing.T) {
	s := connect(t, sackOption...)
	for range 100 {
		s.inject(ack, 10, 0, []byte("ab"), nil)
		s.inject(ack, 12, 0, []byte("cd"), nil)
	}
	s.expect("A 0+0 ack 0 [10 12], A 0+0 ack 0 [10 14], A 0+0 ack 0 [10 14]")
}
