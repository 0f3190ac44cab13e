package overflow

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// The model's loop reads loopCapacity datagrams in an Interval, and its socket holds socketCapacity.
	loopCapacity, socketCapacity = 10000, 20000
	intervalsPerSecond           = int(time.Second / Interval)
)

// guest offers offeredCount datagrams in each Interval, each of which relays payloadSize bytes.
type guest struct {
	source                    Source
	offeredCount, payloadSize int
	// limitCount is the number that its agent passes, or 0 for all.
	limitCount int
}

func (g *guest) getSentCount() int {
	if g.limitCount == 0 {
		return g.offeredCount
	}
	return min(g.offeredCount, g.limitCount)
}

// loopModel is a loop whose socket drops the datagrams of all guests alike.
type loopModel struct {
	Limiter
	guests                      []*guest
	now                         time.Duration
	queuedCount, longestBacklog int
	overflowCount               uint32
}

func (m *loopModel) addGuest(vni model.VNI, offeredCount, payloadSize int) *guest {
	g := &guest{source: Source{VM: model.VMID{byte(len(m.guests))}, VNI: vni}, offeredCount: offeredCount, payloadSize: payloadSize}
	m.guests = append(m.guests, g)
	return g
}

func (m *loopModel) runIntervals(count int) {
	for range count {
		sentCount := 0
		for _, g := range m.guests {
			sentCount += g.getSentCount()
		}
		readCount := min(m.queuedCount+sentCount, loopCapacity)
		if m.queuedCount += sentCount - readCount; m.queuedCount > socketCapacity {
			m.queuedCount = socketCapacity
			m.overflowCount++
		}
		m.longestBacklog = max(m.longestBacklog, m.queuedCount)
		for _, g := range m.guests {
			for index := 0; m.IsCounting() && index < g.getSentCount()*readCount/max(1, sentCount); index++ {
				m.CountDatagram(g.source)
				m.CountRelayedBytes(g.payloadSize)
			}
			g.limitCount = 0
		}
		m.now += Interval
		for _, limit := range m.EndInterval(m.now, m.overflowCount, m.queuedCount > loopCapacity/4) {
			m.guests[limit.VM[0]].limitCount = max(1, int(limit.Rate)/intervalsPerSecond)
		}
	}
}

func TestFloodIsLimitedAndOtherGuestsAreNot(t *testing.T) {
	m := &loopModel{}
	flood := m.addGuest(1, 20*loopCapacity, 0)
	others := []*guest{m.addGuest(1, 100, 10), m.addGuest(2, 1000, 10), m.addGuest(3, 3000, 1300)}
	m.runIntervals(2 * intervalsPerSecond)
	if m.overflowCount != 2 {
		t.Errorf("the socket overflowed in %d intervals, expected 2", m.overflowCount)
	}
	m.longestBacklog = 0
	for range 2 * int(holdPeriod/Interval) {
		m.runIntervals(1)
		if flood.limitCount == 0 || others[0].limitCount+others[1].limitCount+others[2].limitCount != 0 {
			t.Fatalf("at %s, the limits are %+v, expected one only for the flood", m.now, []guest{*flood, *others[0], *others[1], *others[2]})
		}
	}
	if m.overflowCount != 2 || m.longestBacklog > loopCapacity/2 {
		t.Errorf("the socket overflowed in %d intervals and held %d datagrams, expected 2 and at most %d", m.overflowCount, m.longestBacklog, loopCapacity/2)
	}
}

func TestOverlaysGetEqualShares(t *testing.T) {
	m := &loopModel{}
	single := m.addGuest(1, 20*loopCapacity, 0)
	for range 20 {
		m.addGuest(2, 10*loopCapacity, 0)
	}
	m.runIntervals(5 * intervalsPerSecond)
	if ratio := float64(single.limitCount) / float64(m.guests[1].limitCount); !(19 < ratio && ratio < 21) {
		t.Errorf("the limits are %d for one VM and %d for each of 20, expected a ratio of 20", single.limitCount, m.guests[1].limitCount)
	}
}

func TestLimitEndsAfterItsLastUse(t *testing.T) {
	m := &loopModel{}
	flood := m.addGuest(1, 20*loopCapacity, 0)
	m.runIntervals(intervalsPerSecond)
	flood.offeredCount = 10
	if m.runIntervals(int(holdPeriod/Interval) - 1); flood.limitCount == 0 {
		t.Errorf("the limit has ended within %s", holdPeriod)
	}
	if m.runIntervals(5); flood.limitCount != 0 || m.IsCounting() {
		t.Errorf("the limit is %d and IsCounting is %t, expected neither", flood.limitCount, m.IsCounting())
	}
}

func TestLimitedGuestGetsTheUnusedCapacity(t *testing.T) {
	m := &loopModel{}
	g := m.addGuest(1, 20*loopCapacity, 0)
	m.runIntervals(intervalsPerSecond)
	g.offeredCount = loopCapacity * 9 / 10
	if m.runIntervals(2 * intervalsPerSecond); g.getSentCount() != g.offeredCount {
		t.Errorf("%d datagrams pass, expected all %d", g.getSentCount(), g.offeredCount)
	}
}

func TestOrdinaryLoadGetsNoLimit(t *testing.T) {
	for name, test := range map[string]struct{ offeredCount, payloadSize, intervalCount int }{
		"one burst of small datagrams":  {20 * loopCapacity, 0, 1},
		"backlog without an overflow":   {loopCapacity + 500, 0, 30},
		"transfer that keeps it filled": {3 * loopCapacity, 1300, 100},
	} {
		m := &loopModel{}
		g := m.addGuest(1, test.offeredCount, test.payloadSize)
		for index := range 200 {
			if index == test.intervalCount {
				g.offeredCount = loopCapacity / 2
			}
			if m.runIntervals(1); g.limitCount != 0 {
				t.Fatalf("%s: the limit at %s is %d, expected none", name, m.now, g.limitCount)
			}
		}
	}
}
