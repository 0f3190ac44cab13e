package path

import (
	"math/rand/v2"
	"testing"
	"time"
)

// mtuLink implements Effects for a path that drops the packets above mtu, and a share of all.
type mtuLink struct {
	path         *Path
	now          time.Duration
	mtu          int
	lossFraction float64
	random       *rand.Rand
	// receipts deliver the answers to the probes of the current round trip.
	receipts                   []func()
	paddedCount, recoveryCount int
	// statedMTU is the value in the latest probe that has reached the agent.
	statedMTU int
}

func newMTULink(maxMTU int) *mtuLink {
	link := &mtuLink{now: time.Second, mtu: maxMTU, random: rand.New(rand.NewPCG(1, 2))}
	link.path = NewScheduler(func() time.Duration { return link.now }).NewPath(link, MTURange{Min: 576, Max: maxMTU})
	NewVM("tenant", link.path)
	link.runUntilIdle()
	return link
}

func (link *mtuLink) sendPacket(size int, handleReceipt func(sentAt time.Duration)) {
	if sentAt := link.now; size <= link.mtu && link.random.Float64() >= link.lossFraction {
		link.statedMTU = link.path.GetMTU()
		link.receipts = append(link.receipts, func() { handleReceipt(sentAt) })
	}
}

func (link *mtuLink) SendProbe(position uint64) {
	link.sendPacket(0, func(sentAt time.Duration) { link.path.HandleReceipt(Receipt{Position: position, SentAt: sentAt}) })
}

func (link *mtuLink) SendMTUProbe(size int) {
	link.paddedCount++
	link.sendPacket(size, func(sentAt time.Duration) { link.path.HandleMTUReceipt(size, sentAt) })
}

func (*mtuLink) OnSilence(time.Duration) {}
func (link *mtuLink) OnRecovery()        { link.recoveryCount++ }

func (link *mtuLink) runRoundTrips(count int) {
	for range count {
		link.now += 10 * time.Millisecond
		receipts := link.receipts
		link.receipts = nil
		for _, deliver := range receipts {
			deliver()
		}
		link.path.scheduler.RunTimers()
	}
}

// runUntilIdle returns the number of round trips until no probe is unanswered.
func (link *mtuLink) runUntilIdle() (roundTripCount int) {
	for ; link.path.unansweredSince != 0 && roundTripCount < 10000; roundTripCount++ {
		link.runRoundTrips(1)
	}
	link.now += minCheckInterval
	return roundTripCount
}

func (link *mtuLink) requireMTU(t *testing.T) {
	t.Helper()
	if link.path.GetMTU() != link.mtu || link.statedMTU != link.mtu {
		t.Fatalf("the MTU is %d at the gateway and %d at the agent, expected %d", link.path.GetMTU(), link.statedMTU, link.mtu)
	}
}

func TestCorrectMTUCostsOneProbe(t *testing.T) {
	link := newMTULink(1500)
	link.requireMTU(t)
	if link.paddedCount != 1 || link.recoveryCount != 0 {
		t.Fatalf("a new path had %d padded probes and %d recoveries, expected 1 and 0", link.paddedCount, link.recoveryCount)
	}
}

func TestEveryReductionIsFoundExactly(t *testing.T) {
	for mtu := 576; mtu < 9000; mtu++ {
		link := newMTULink(9000)
		link.mtu = mtu
		link.path.CheckMTU()
		link.runRoundTrips(maxFailureCount)
		if link.path.GetMTU() > mtu {
			t.Fatalf("the MTU is %d after %d round trips, expected at most %d", link.path.GetMTU(), maxFailureCount, mtu)
		}
		if count := link.runUntilIdle(); count > 7 || link.recoveryCount != 1 {
			t.Fatalf("MTU %d took %d further round trips and %d recoveries, expected at most 7 and 1", mtu, count, link.recoveryCount)
		}
		link.requireMTU(t)
	}
}

func TestBusyPathRaisesItsMTU(t *testing.T) {
	link := newMTULink(1500)
	link.mtu = 1280
	link.path.CheckMTU()
	link.runUntilIdle()
	for _, link.mtu = range []int{1280, 1281, 1450, 1500} {
		link.now += raiseInterval
		link.path.probeIfDue()
		link.runUntilIdle()
		link.requireMTU(t)
	}
}

func TestOutageDoesNotReduceTheMTU(t *testing.T) {
	link := newMTULink(1500)
	link.lossFraction = 1
	link.path.CheckMTU()
	// Between the outages, only a repetition of the ordinary probe passes.
	for range 2 * maxFailureCount {
		link.runRoundTrips(1)
		link.now += time.Millisecond
		link.lossFraction = 0
		link.path.sendProbe()
		link.lossFraction = 1
		link.requireMTU(t)
	}
}

func TestSearchSurvivesRandomLoss(t *testing.T) {
	link := newMTULink(1500)
	link.lossFraction = 0.1
	for range 1000 {
		link.path.CheckMTU()
		link.runUntilIdle()
	}
	if link.recoveryCount != 0 {
		t.Fatalf("1,000 checks of a correct MTU caused %d recoveries, expected none", link.recoveryCount)
	}
	for link.mtu = 1499; link.mtu >= 576; link.mtu -= 7 {
		link.path.CheckMTU()
		link.runUntilIdle()
		link.requireMTU(t)
	}
}
