package path

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/gateway/tcp"
)

// linkSimulation has two loops behind one link with an unlimited FIFO, and steps of a millisecond.
type linkSimulation struct {
	loops [2]*script
	// rate is in bytes a second. routeDelay is added to the round trip of each packet.
	rate               int
	idleAt, routeDelay time.Duration
	packets            []simulatedPacket
	streams            []*simulatedStream
	// maxDelay is the longest wait in the FIFO since the last run.
	maxDelay time.Duration
}

type simulatedPacket struct {
	dueAt   time.Duration
	deliver func()
}

// simulatedStream is an upload or a download whose sender produces rate bytes a second.
type simulatedStream struct {
	*testConn
	tenantName string
	isUpload   bool
	rate       int
	// producedSize, sentSize and receivedSize are totals.
	producedSize, sentSize, receivedSize int
}

func newLinkSimulation(t *testing.T, rate int) *linkSimulation {
	simulation, link := &linkSimulation{rate: rate}, &Link{}
	for index := range simulation.loops {
		simulation.loops[index] = newScript(t)
		simulation.loops[index].scheduler.SetLink(link)
	}
	return simulation
}

func (simulation *linkSimulation) addStreams(count int, template simulatedStream) {
	for index := range count {
		s, stream := simulation.loops[index%len(simulation.loops)], template
		stream.testConn = s.addConns(NewVM(stream.tenantName, s.Path), 1, testConn{})[0]
		simulation.streams = append(simulation.streams, &stream)
	}
}

func (simulation *linkSimulation) sendPacket(size int, deliver func()) {
	now := simulation.loops[0].now
	simulation.idleAt = max(simulation.idleAt, now) + time.Duration(size)*time.Second/time.Duration(simulation.rate)
	simulation.maxDelay = max(simulation.maxDelay, simulation.idleAt-now)
	simulation.packets = append(simulation.packets, simulatedPacket{simulation.idleAt + simulation.routeDelay, deliver})
}

func (simulation *linkSimulation) stepStream(stream *simulatedStream) {
	stream.producedSize += stream.rate / 1000
	limit := min(stream.producedSize, stream.receivedSize+max(tcp.InitialWindow, stream.rate/25)-stream.credit)
	if stream.isUpload {
		if size := limit - stream.receivedSize - stream.pipeSize; size >= stream.unsentSize+fullSegmentSize {
			stream.unsentSize = size
			stream.Submit()
		}
		limit = stream.receivedSize + stream.pipeSize
	}
	for limit-stream.sentSize >= fullSegmentSize || stream.isUpload && limit > stream.sentSize {
		size := min(limit-stream.sentSize, fullSegmentSize)
		stream.sentSize += size
		simulation.sendPacket(size, func() {
			if stream.receivedSize += size; stream.isUpload {
				stream.HandleAck(size)
				stream.pipeSize -= size
			} else {
				stream.HandleData(size)
				stream.credit += size
			}
			stream.Submit()
		})
	}
}

// run returns each tenant's bytes a second.
func (simulation *linkSimulation) run(duration time.Duration) map[string]int {
	rates := map[string]int{}
	addSizes := func(sign int) {
		for _, stream := range simulation.streams {
			rates[stream.tenantName] += sign * stream.receivedSize / int(duration/time.Second)
		}
	}
	addSizes(-1)
	simulation.maxDelay = 0
	for range duration / time.Millisecond {
		for _, s := range simulation.loops {
			s.advanceTime(time.Millisecond)
		}
		for len(simulation.packets) > 0 && simulation.packets[0].dueAt <= simulation.loops[0].now {
			simulation.packets[0].deliver()
			simulation.packets = simulation.packets[1:]
		}
		for _, stream := range simulation.streams {
			simulation.stepStream(stream)
		}
		for _, s := range simulation.loops {
			s.takeEvents()
			for _, receipt := range s.probes {
				simulation.sendPacket(0, func() { s.HandleReceipt(receipt) })
			}
			s.probes = nil
		}
	}
	addSizes(1)
	return rates
}

func TestTenantsShareASaturatedLinkWithoutAQueue(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		for _, linkRate := range []int{1e6, 6e6, 25e6} {
			simulation := newLinkSimulation(t, linkRate)
			simulation.addStreams(1, simulatedStream{tenantName: "light", isUpload: isUpload, rate: linkRate / 10})
			simulation.run(time.Second)
			// As in the slow starts of new connections, the queue builds gradually.
			for range 20 {
				simulation.addStreams(2, simulatedStream{tenantName: "many", isUpload: isUpload, rate: linkRate / 8})
				simulation.run(time.Second)
			}
			simulation.addStreams(1, simulatedStream{tenantName: "single", isUpload: isUpload, rate: linkRate})
			simulation.run(5 * time.Second)
			rates := simulation.run(10 * time.Second)
			for name, share := range map[string]float64{"light": 0.099, "many": 0.38, "single": 0.38} {
				if expected := int(share * float64(linkRate)); rates[name] < expected {
					t.Errorf("isUpload %t, link of %d B/s: tenant %s gets %d B/s, expected at least %d", isUpload, linkRate, name, rates[name], expected)
				}
			}
			if simulation.maxDelay > 50*time.Millisecond {
				t.Errorf("isUpload %t, link of %d B/s: the queue reaches %s, expected at most 50ms", isUpload, linkRate, simulation.maxDelay)
			}
		}
	}
}

func TestShapingEndsWithTheSaturation(t *testing.T) {
	const streamRate = 1e6
	simulation := newLinkSimulation(t, 6e6)
	simulation.addStreams(20, simulatedStream{tenantName: "a", rate: streamRate})
	if simulation.run(10 * time.Second); !simulation.loops[0].IsShaped() {
		t.Fatal("a saturated link is not shaped")
	}
	simulation.rate = 1e9
	simulation.run(3 * time.Second)
	if rate := simulation.run(time.Second)["a"]; rate < 20*streamRate {
		t.Errorf("the streams get %d B/s 3 s after the link's recovery, expected at least their own rate", rate)
	}
	simulation.run(10 * time.Second)
	if rate := simulation.run(time.Second)["a"]; simulation.loops[0].IsShaped() || rate < 19*streamRate {
		t.Errorf("IsShaped is %t at %d B/s, expected false and the streams' whole rate", simulation.loops[0].IsShaped(), rate)
	}
}

// The route's delay grows like a queue, and so starts an episode.
func TestLongerRouteCostsLittleTraffic(t *testing.T) {
	const streamCount, streamRate = 6, 200e3
	simulation := newLinkSimulation(t, 1e9)
	simulation.addStreams(streamCount, simulatedStream{tenantName: "a", rate: streamRate})
	simulation.run(time.Second)
	for second := range 60 {
		simulation.routeDelay = min(simulation.routeDelay+60*time.Millisecond, 180*time.Millisecond)
		simulation.run(time.Second)
		if stream := simulation.streams[0]; stream.producedSize-stream.receivedSize > 1.5*streamRate {
			t.Fatalf("a stream is %d bytes behind after %d s, expected at most those of 1.5 s", stream.producedSize-stream.receivedSize, second)
		}
	}
	if link := simulation.loops[0].scheduler.link; link.episodeCount == 0 || link.episode.Load() != 0 {
		t.Errorf("there were %d episodes, and the present one is %d, expected at least 1 and 0", link.episodeCount, link.episode.Load())
	}
}

func TestMessagesNeedNoTurnOnAShapedPath(t *testing.T) {
	s := newScript(t)
	vm, link := s.addVM("a"), s.scheduler.link
	s.shaping.episode = link.joinEpisode(s.now)
	link.rate = minTenantRate
	s.addConns(vm, 10, testConn{name: "bulk", unsentSize: 1 << 20, credit: 1 << 20})
	shell := s.addConns(vm, 1, testConn{credit: 1 << 20})[0]
	for index := range 50 {
		s.answerProbes(time.Millisecond, 0)
		s.advanceTime(20 * time.Millisecond)
		shell.unsentSize += messageSize
		if shell.Submit(); shell.unsentSize != 0 || !s.IsShaped() {
			t.Fatalf("%d bytes of message %d wait, and IsShaped is %t, expected 0 and true", shell.unsentSize, index, s.IsShaped())
		}
	}
}

func TestPacedFlowGetsAWholeTurnOnAShapedPath(t *testing.T) {
	s := newScript(t)
	vm, link := s.addVM("a"), s.scheduler.link
	s.shaping.episode = link.joinEpisode(s.now)
	link.rate = 256 << 10
	s.congestion.excessDelay = 175 * time.Millisecond
	s.scheduler.linkQueue = linkQueue{pacingEnd: s.now + time.Minute, sharedUntil: s.now + time.Minute}
	conn := s.addConns(vm, 1, testConn{unsentSize: 50 << 10})[0]
	if s.advanceTime(2 * time.Second); conn.unsentSize != 0 {
		t.Errorf("%d bytes of 50 KiB wait after two pacing intervals, expected 0", conn.unsentSize)
	}
}
