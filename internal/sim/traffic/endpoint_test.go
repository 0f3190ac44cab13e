package traffic

import (
	"bytes"
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

var databaseKind = workload.Kind{
	StallClass:    workload.StallInteractive,
	IntervalMs:    workload.Distribution{Type: workload.Lognormal, P50: 30, P99: 500, Max: 2000},
	MessageBytes:  workload.Distribution{Type: workload.Lognormal, P50: 200, P99: 3000, Max: 30000},
	ResponseBytes: workload.Distribution{Type: workload.Lognormal, P50: 800, P99: 60000, Max: 250000},
	ActiveS:       workload.Distribution{Type: workload.Lognormal, P50: 1, P99: 10, Max: 40},
	IdleS:         workload.Distribution{Type: workload.Lognormal, P50: 3, P99: 60, Max: 180},
}

// endpointPair is a session whose clock the test sets.
type endpointPair struct {
	now           int64
	client, guest *endpoint
	buffer        []byte
}

func newEndpointPair(t testing.TB, kind workload.Kind) *endpointPair {
	pair := &endpointPair{now: 1, buffer: make([]byte, transferBufferSize)}
	environment := newTestEnvironment(t, Setup{Seed: 1, Sessions: workload.Sessions{Kinds: []workload.Kind{kind}}, RecordDirectory: t.TempDir()})
	environment.clock = func() int64 { return pair.now }
	pair.client = newClientEndpoint(environment, opening{Version: wireVersion, Session: record.SessionID{Generation: 1}, CloseTime: never - 1, StopTime: never - 1})
	pair.guest = newGuestEndpoint(environment, identity{}, netip.AddrPort{})
	return pair
}

// transferFrames moves all due frames, in chunks of chunkSize bytes.
func (pair *endpointPair) transferFrames(source, destination *endpoint, chunkSize int) {
	for size := source.fillBuffer(pair.buffer); size > 0; size = source.fillBuffer(pair.buffer) {
		for offset := 0; offset < size; offset += chunkSize {
			destination.receiveData(pair.buffer[offset:min(offset+chunkSize, size)])
		}
	}
}

func (pair *endpointPair) exchangeNextMessage(chunkSize int) {
	pair.now = pair.client.getWakeTime()
	pair.transferFrames(pair.client, pair.guest, chunkSize)
	pair.transferFrames(pair.guest, pair.client, chunkSize)
}

func TestStreamIsVerifiedInChunksOfAnySizeAcrossRestores(t *testing.T) {
	pair := newEndpointPair(t, databaseKind)
	for chunkSize := 1; chunkSize < 200; chunkSize++ {
		pair.exchangeNextMessage(chunkSize)
		restored := newGuestEndpoint(pair.guest.environment, identity{}, netip.AddrPort{})
		remainder, err := restored.restoreState(append(pair.guest.appendState(nil), "rest"...))
		if err != nil || string(remainder) != "rest" {
			t.Fatalf("restoreState returned %q and %v", remainder, err)
		}
		pair.guest = restored
	}
	for _, ends := range [][2]*endpoint{{pair.client, pair.guest}, {pair.guest, pair.client}} {
		if sent, received := ends[0].Sender.FrameIndex, ends[1].Receiver.FrameIndex; ends[1].HasEnded || sent != received || sent < 199 {
			t.Errorf("the %s sent %d frames, of which %d were verified", ends[0].Side, sent, received)
		}
	}
}

func TestFramesDoNotAllocate(t *testing.T) {
	pair := newEndpointPair(t, databaseKind)
	if count := testing.AllocsPerRun(1000, func() { pair.exchangeNextMessage(transferBufferSize) }); count != 0 {
		t.Errorf("a request and its answer allocate %v times, expected 0", count)
	}
}

func TestContentDependsOnSeedSessionDirectionAndOffset(t *testing.T) {
	session := record.SessionID{Slot: 1, Generation: 1}
	isSeen := map[[16]byte]bool{}
	for _, key := range []uint64{
		deriveKey(1, session, record.Client, usageContent), deriveKey(2, session, record.Client, usageContent),
		deriveKey(1, session, record.Guest, usageContent), deriveKey(1, record.SessionID{Slot: 1, Generation: 2}, record.Client, usageContent),
	} {
		whole := make([]byte, 100)
		fillContent(whole, key, 0)
		for offset := range uint64(80) {
			var part [16]byte
			if fillContent(part[:], key, offset); isSeen[part] || !bytes.HasPrefix(whole[offset:], part[:]) {
				t.Fatalf("content of key %x at offset %d repeats or depends on the start offset", key, offset)
			}
			isSeen[part] = true
		}
	}
}

func TestScheduleIsStationaryFromItsStart(t *testing.T) {
	const sessionCount, secondCount = 40000, 4
	var counts [secondCount]float64
	for key := range uint64(sessionCount) {
		for schedule := startSchedule(&databaseKind, mixBits(key), 0, secondCount*int64(time.Second)); schedule.NextTime != never; {
			counts[schedule.takeMessage(&databaseKind).DueTime/int64(time.Second)]++
		}
	}
	active, idle := databaseKind.ActiveS.Expectation(), databaseKind.IdleS.Expectation()
	expected := sessionCount * active / (active + idle) * 1000 / databaseKind.IntervalMs.Expectation()
	for second, count := range counts {
		if math.Abs(count/expected-1) > 0.04 {
			t.Errorf("second %d has %.0f messages, expected %.0f", second, count, expected)
		}
	}
}

func TestReadLimitHoldsUntilVerification(t *testing.T) {
	pair := newEndpointPair(t, workload.Kind{IntervalMs: workload.NewConstant(1), MessageBytes: workload.NewConstant(16384), ReadBytesPerS: workload.NewConstant(30000)})
	pair.client.Opening.StopTime = int64(10 * time.Second)
	var pending []byte
	for pair.now < int64(10*time.Second) {
		if len(pending) == 0 {
			pair.now = max(pair.now, pair.client.getWakeTime())
			pending = pair.buffer[:pair.client.fillBuffer(pair.buffer)]
		}
		size, retryTime := pair.guest.getReadLimit(len(pending))
		pair.guest.receiveData(pending[:size])
		pending, pair.now = pending[size:], max(pair.now, retryTime)
	}
	if offset := pair.guest.Receiver.Offset; offset < 298000 || offset > 302000 {
		t.Errorf("the guest read %d bytes in 10 s, expected 300000", offset)
	}
	if size, _ := pair.guest.getReadLimit(65536); size != 65536 {
		t.Errorf("the read limit in verification is %d bytes, expected the whole buffer", size)
	}
}

func TestRetryDelayDoublesUpToItsLimit(t *testing.T) {
	policy := workload.Reconnect{ImmediateFraction: 0.8, InitialBackoffMs: 100, MaxBackoffMs: 500}
	state, immediateCount := generator(1), 0
	var maximums [5]time.Duration
	for range 2000 {
		retryCount := 0
		for step := 0; step < len(maximums); {
			if delay := drawRetryDelay(policy, &retryCount, state.getRandom()); delay == 0 {
				immediateCount++
			} else {
				maximums[step] = max(maximums[step], delay)
				step++
			}
		}
	}
	if immediateCount < 1550 || immediateCount > 1650 {
		t.Errorf("%d of 2000 clients retried at once, expected 1600", immediateCount)
	}
	for step, boundMs := range []time.Duration{100, 200, 400, 500, 500} {
		if bound := boundMs * time.Millisecond; maximums[step] > bound || maximums[step] < bound*99/100 {
			t.Errorf("the longest delay of step %d is %s, expected just below %s", step, maximums[step], bound)
		}
	}
}

func TestSessionsFollowAReplacementOrPickAnotherVM(t *testing.T) {
	directory := newDirectory([]VM{{Name: "old", Weight: 1}, {Name: "unused"}, {Name: "other", Service: "pool", Weight: 1}}, nil)
	state := generator(1)
	expectTarget := func(isLoadBalanced bool, expected target) {
		t.Helper()
		if actual, _, isAvailable := directory.resolveTarget(0, isLoadBalanced, state.getRandom()); actual != expected || isAvailable != (expected != target{}) {
			t.Errorf("target is %+v, expected %+v", actual, expected)
		}
	}
	expectTarget(false, target{name: "old"})
	directory.removeVM(0, true)
	expectTarget(false, target{})
	directory.replaceVM(0, VM{Name: "new", Tenant: "second", Weight: 1}, "secret")
	expectTarget(false, target{name: "new", tenant: "second", token: "secret"})
	expectTarget(true, target{name: "service/pool"})
	directory.removeVM(0, false)
	expectTarget(false, target{name: "other"})
	directory.removeVM(2, false)
	expectTarget(false, target{})
}

// FuzzReceiveData requires that a receiver accepts nothing but a prefix of what its peer sent.
func FuzzReceiveData(f *testing.F) {
	pair := newEndpointPair(f, workload.Kind{IntervalMs: workload.NewConstant(1), MessageBytes: workload.NewConstant(30)})
	pair.now = int64(5 * time.Millisecond)
	stream := bytes.Clone(pair.buffer[:pair.client.fillBuffer(pair.buffer)])
	f.Add(stream)
	f.Add(append(bytes.Clone(stream[:70]), stream[71:]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		guest := newGuestEndpoint(pair.guest.environment, identity{}, netip.AddrPort{})
		guest.receiveData(data)
		if verified := data[:guest.Receiver.Offset-uint64(guest.Receiver.PartialSize)]; !guest.HasEnded && !bytes.HasPrefix(stream, verified) {
			t.Errorf("accepted %x, which is not a prefix of %x", verified, stream)
		}
		_, _ = guest.restoreState(data) // It must not panic.
	})
}

func BenchmarkRequestAndAnswer(b *testing.B) {
	pair := newEndpointPair(b, workload.Kind{IntervalMs: workload.NewConstant(1), MessageBytes: workload.NewConstant(64), ResponseBytes: workload.NewConstant(64)})
	for b.Loop() {
		pair.exchangeNextMessage(transferBufferSize)
	}
}

func BenchmarkBulkFrame(b *testing.B) {
	pair := newEndpointPair(b, workload.Kind{IntervalMs: workload.NewConstant(1), MessageBytes: workload.NewConstant(maxFrameSize)})
	b.SetBytes(maxFrameSize)
	for b.Loop() {
		pair.exchangeNextMessage(transferBufferSize)
	}
}
