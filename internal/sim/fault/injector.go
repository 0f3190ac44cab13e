package fault

import (
	"bytes"
	"hash/fnv"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/tunnel"
)

// outerHeaderSize is the size of the IPv4 and UDP headers of a tunnel datagram.
const outerHeaderSize = 20 + 8

// Injector applies Settings to the tunnel datagrams and location records of one process.
// It is safe for concurrent use.
type Injector struct {
	nodeName string
	isHost   bool
	state    atomic.Pointer[injectorState]
	// Location records have their own queue, so that applying one never delays a datagram.
	datagrams, records *delayQueue

	mutex  sync.Mutex
	random *rand.Rand
}

type injectorState struct {
	Settings
	// perDatagram is false if whole messages can pass, which preserves segmentation offload.
	perDatagram bool
	// replaced is closed when other settings apply.
	replaced chan struct{}
}

// NewInjector returns an Injector without faults for one process of the named node.
func NewInjector(seed uint64, nodeName string, processIndex int) *Injector {
	hash := fnv.New64a()
	hash.Write([]byte(nodeName))
	injector := &Injector{
		nodeName:  nodeName,
		isHost:    strings.HasPrefix(nodeName, "host-"),
		datagrams: newDelayQueue(),
		records:   newDelayQueue(),
		random:    rand.New(rand.NewPCG(seed, hash.Sum64()+uint64(processIndex))),
	}
	injector.Apply(Settings{})
	return injector
}

// Close discards everything that is delayed.
func (injector *Injector) Close() {
	injector.datagrams.close()
	injector.records.close()
}

// Apply replaces the settings. What is already delayed keeps its delivery time.
func (injector *Injector) Apply(settings Settings) {
	network, paths := settings.Network, settings.DisabledPaths
	previous := injector.state.Swap(&injectorState{
		Settings:    settings,
		perDatagram: network != Network{MTUBytes: network.MTUBytes} || paths.Announcement || paths.Forwarding,
		replaced:    make(chan struct{}),
	})
	if previous != nil {
		close(previous.replaced)
	}
}

// Intercept implements tunnel.Interceptor.
func (injector *Injector) Intercept(destination netip.AddrPort, message []byte, segmentSize int, send tunnel.SendFunc) bool {
	state := injector.state.Load()
	if !state.perDatagram && state.fitsMTU(segmentSize) {
		return false
	}
	// Consecutive datagrams that pass at once stay one message, so that a fault costs the sender
	// no more system calls than it must.
	runStart, runEnd := 0, 0
	for datagram := range slices.Chunk(message, segmentSize) {
		immediateCount := injector.applyFaults(state, destination, datagram, send)
		if immediateCount == 0 {
			if runEnd > runStart {
				send(destination, message[runStart:runEnd], segmentSize)
			}
			runStart = runEnd + len(datagram)
		}
		runEnd += len(datagram)
		if immediateCount > 1 {
			// The duplicate starts the next run.
			send(destination, message[runStart:runEnd], segmentSize)
			runStart = runEnd - len(datagram)
		}
	}
	if runEnd > runStart {
		send(destination, message[runStart:runEnd], segmentSize)
	}
	return true
}

// applyFaults schedules the delayed copies of datagram, and returns how many pass at once: 0, 1 or 2.
func (injector *Injector) applyFaults(state *injectorState, destination netip.AddrPort, datagram []byte, send tunnel.SendFunc) (immediateCount int) {
	if !state.fitsMTU(len(datagram)) || state.usesDisabledPath(datagram) {
		return 0
	}
	if state.DisabledPaths.Announcement && injector.isHost {
		clearEpoch(datagram)
	}
	delays, copyCount := injector.drawDatagramDelays(&state.Network)
	if replayDelay := state.Network.ReplayDelay; replayDelay > 0 {
		delays[copyCount] = replayDelay
		copyCount++
	}
	for _, delay := range delays[:copyCount] {
		if delay == 0 {
			immediateCount++
			continue
		}
		retained := bytes.Clone(datagram)
		injector.datagrams.scheduleCall(delay, func() { send(destination, retained, len(retained)) })
	}
	return immediateCount
}

func (state *injectorState) fitsMTU(datagramSize int) bool {
	return state.Network.MTUBytes == 0 || outerHeaderSize+datagramSize <= state.Network.MTUBytes
}

func (state *injectorState) usesDisabledPath(datagram []byte) bool {
	paths := state.DisabledPaths
	if !paths.Announcement && !paths.Forwarding {
		return false
	}
	var header tunnel.Header
	payload, err := tunnel.Parse(datagram, &header)
	if err != nil {
		return false
	}
	if !header.Control {
		return paths.Forwarding && header.HopCount > 0
	}
	message, err := mesh.ParseMessage(payload)
	if err != nil {
		return false
	}
	cause := message.GetLocationUpdate().GetCause()
	return paths.Announcement && cause == ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT ||
		paths.Forwarding && cause == ovgatev1.LocationCause_LOCATION_CAUSE_REDIRECT
}

// clearEpoch hides the epoch in a guest's packet. A newer epoch makes the gateway probe the
// sender, so the packet of a guest that keeps sending would act as an announcement.
func clearEpoch(datagram []byte) {
	var header tunnel.Header
	if _, err := tunnel.Parse(datagram, &header); err == nil && !header.Control && header.HopCount == 0 {
		header.Epoch = 0
		header.Encode(datagram)
	}
}

// drawDatagramDelays returns the delay of each copy of a datagram. A lost datagram has no copy.
// The last element is left for a replay.
func (injector *Injector) drawDatagramDelays(network *Network) (delays [3]time.Duration, copyCount int) {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	copyCount = injector.drawCopyCount(network.LossFraction, network.DuplicateFraction)
	for index := range copyCount {
		delays[index] = network.OneWayDelay + time.Duration(injector.random.Int64N(int64(network.Jitter)+1))
		if injector.random.Float64() < network.ReorderFraction {
			delays[index] += network.ReorderDelay
		}
	}
	return delays, copyCount
}

// drawCopyCount requires injector.mutex.
func (injector *Injector) drawCopyCount(dropFraction, duplicateFraction float64) int {
	switch {
	case injector.random.Float64() < dropFraction:
		return 0
	case injector.random.Float64() < duplicateFraction:
		return 2
	}
	return 1
}

// InterceptRecord is a feed.Interceptor. It calls deliver up to two times.
func (injector *Injector) InterceptRecord(_ model.Location, deliver func()) {
	state := injector.state.Load()
	for ; state.LocationUpdates.Stalled; state = injector.state.Load() {
		<-state.replaced
	}
	if state.DisabledPaths.Feed {
		return
	}
	delays, copyCount := injector.drawRecordDelays(&state.LocationUpdates)
	for _, delay := range delays[:copyCount] {
		if delay == 0 {
			deliver()
		} else {
			injector.records.scheduleCall(delay, deliver)
		}
	}
}

func (injector *Injector) drawRecordDelays(updates *LocationUpdates) (delays [2]time.Duration, copyCount int) {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	delays[0] = updates.DelayMS.SampleMilliseconds(injector.random) + updates.ExtraDelay[injector.nodeName]
	delays[1] = delays[0] + updates.DuplicateDelayMS.SampleMilliseconds(injector.random)
	return delays, injector.drawCopyCount(updates.DropFraction, updates.DuplicateFraction)
}
