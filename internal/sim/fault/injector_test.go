package fault

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

var destination = netip.MustParseAddrPort("127.0.0.1:6081")

// arrival is a datagram, identified by its first four bytes, or a location record.
type arrival struct {
	index uint32
	delay time.Duration
}

type recorder struct {
	start    time.Time
	mutex    sync.Mutex
	arrivals []arrival
}

func (r *recorder) record(index uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.arrivals = append(r.arrivals, arrival{index, time.Since(r.start)})
}

func (r *recorder) send(_ netip.AddrPort, message []byte, segmentSize int) {
	for datagram := range slices.Chunk(message, segmentSize) {
		r.record(binary.BigEndian.Uint32(datagram))
	}
}

// collectArrivals runs inject on a fake clock, and returns everything that arrives within a minute.
func collectArrivals(t *testing.T, settings Settings, inject func(*Injector, *recorder)) (arrivals []arrival) {
	synctest.Test(t, func(*testing.T) {
		injector, r := NewInjector(1, "gateway-0", 0), &recorder{start: time.Now()}
		injector.Apply(settings)
		inject(injector, r)
		time.Sleep(time.Minute)
		injector.Close()
		arrivals = r.arrivals
	})
	return arrivals
}

// sendNumbered sends count datagrams in messages of ten, and reuses its buffer.
func sendNumbered(count uint32) func(*Injector, *recorder) {
	return func(injector *Injector, r *recorder) {
		var message []byte
		for index := range count {
			if message = binary.BigEndian.AppendUint32(message, index); index%10 == 9 {
				injector.Intercept(destination, message, 4, r.send)
				message = message[:0]
			}
		}
	}
}

func TestMTUAloneLeavesMessagesWhole(t *testing.T) {
	arrivals := collectArrivals(t, Settings{Network: Network{MTUBytes: 1500}}, func(injector *Injector, r *recorder) {
		message, send := make([]byte, 3*1473+100), r.send
		allocationCount := testing.AllocsPerRun(10, func() {
			if injector.Intercept(destination, message[:3*1472], 1472, send) {
				t.Error("took over a message whose datagrams fit the MTU")
			}
		})
		if allocationCount > 0 {
			t.Errorf("allocated %v times for each message", allocationCount)
		}
		if !injector.Intercept(destination, message, 1473, send) {
			t.Error("passed a message whose datagrams exceed the MTU")
		}
	})
	if len(arrivals) != 1 {
		t.Errorf("%d datagrams arrived, expected only the short last one", len(arrivals))
	}
}

func TestConstantDelayKeepsOrder(t *testing.T) {
	arrivals := collectArrivals(t, Settings{Network: Network{OneWayDelay: 5 * time.Millisecond}}, sendNumbered(1000))
	if len(arrivals) != 1000 {
		t.Fatalf("%d datagrams arrived, expected 1000", len(arrivals))
	}
	for index, actual := range arrivals {
		if expected := (arrival{uint32(index), 5 * time.Millisecond}); actual != expected {
			t.Fatalf("arrival is %+v, expected %+v", actual, expected)
		}
	}
}

func TestNetworkFractions(t *testing.T) {
	const count = 20000
	network := Network{Jitter: time.Millisecond, LossFraction: 0.1, DuplicateFraction: 0.2, ReorderFraction: 0.3, ReorderDelay: time.Second}
	arrivals := collectArrivals(t, Settings{Network: network}, sendNumbered(count))
	seen, heldCount, jitterSum := map[uint32]bool{}, 0, time.Duration(0)
	for _, arrival := range arrivals {
		seen[arrival.index] = true
		heldCount += int(arrival.delay / time.Second)
		jitterSum += arrival.delay % time.Second
	}
	for name, values := range map[string][2]float64{
		"loss":        {1 - float64(len(seen))/count, 0.1},
		"duplicate":   {float64(len(arrivals))/float64(len(seen)) - 1, 0.2},
		"reorder":     {float64(heldCount) / float64(len(arrivals)), 0.3},
		"mean jitter": {jitterSum.Seconds() * 1000 / float64(len(arrivals)), 0.5},
	} {
		if math.Abs(values[0]-values[1]) > 0.02 {
			t.Errorf("%s is %.3f, expected %.3f", name, values[0], values[1])
		}
	}
}

func TestDisabledForwardingDropsOnlyForwardedPackets(t *testing.T) {
	arrivals := collectArrivals(t, Settings{DisabledPaths: DisabledPaths{Forwarding: true}}, func(injector *Injector, r *recorder) {
		for hopCount := range uint8(3) {
			datagram := make([]byte, tunnel.HeaderSize)
			(&tunnel.Header{HopCount: hopCount}).Encode(datagram)
			injector.Intercept(destination, datagram, len(datagram), func(netip.AddrPort, []byte, int) { r.record(uint32(hopCount)) })
		}
	})
	if expected := []arrival{{index: 0}}; !slices.Equal(arrivals, expected) {
		t.Errorf("arrivals are %v, expected %v", arrivals, expected)
	}
}

func TestLocationRecords(t *testing.T) {
	slow := LocationUpdates{
		DelayMS: workload.NewConstant(200), DuplicateFraction: 1, DuplicateDelayMS: workload.NewConstant(500),
		ExtraDelay: map[string]time.Duration{"gateway-0": time.Second, "gateway-1": time.Hour},
	}
	for name, test := range map[string]struct {
		settings Settings
		expected []arrival
	}{
		"no fault":      {Settings{}, []arrival{{}}},
		"slow":          {Settings{LocationUpdates: slow}, []arrival{{delay: 1200 * time.Millisecond}, {delay: 1700 * time.Millisecond}}},
		"dropped":       {Settings{LocationUpdates: LocationUpdates{DropFraction: 1}}, nil},
		"feed disabled": {Settings{DisabledPaths: DisabledPaths{Feed: true}}, nil},
	} {
		arrivals := collectArrivals(t, test.settings, func(injector *Injector, r *recorder) {
			injector.InterceptRecord(model.Location{}, func() { r.record(0) })
		})
		if !slices.Equal(arrivals, test.expected) {
			t.Errorf("%s: arrivals are %v, expected %v", name, arrivals, test.expected)
		}
	}
}
