package health

import (
	"cmp"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const (
	// ProbeInterval separates the rounds of probes. A round has one probe, and burstSize for burstTime after a loss.
	ProbeInterval   = 100 * time.Millisecond
	burstSize       = 10
	sharedBurstSize = 4
	burstTime       = 3 * time.Second
	// probeTimeout makes a long queue count as loss.
	probeTimeout = 500 * time.Millisecond
	// lossWindow is the period whose probes give the loss.
	lossWindow = time.Second
)

type probe struct {
	target     model.IncarnationID
	sentAt     time.Duration
	isAnswered bool
}

// Prober measures the loss of round trips to other nodes. Its cost does not depend on their number.
// It is not safe for concurrent use.
type Prober struct {
	// probes is in the order of sending. The last one has lastNonce, and the first reviewedCount have passed their timeout.
	probes                []probe
	lastNonce             uint64
	reviewedCount         int
	lastRound, burstUntil time.Duration
	isLossShared          bool
}

// StartRound returns the number of probes to send now.
func (prober *Prober) StartRound(now time.Duration) int {
	// A process that has not run has not read its answers either, which says nothing about the network.
	if now-prober.lastRound > probeTimeout/2 {
		for index := prober.reviewedCount; index < len(prober.probes); index++ {
			prober.probes[index].isAnswered = true
		}
	}
	prober.lastRound = now
	for _, sent := range prober.probes[prober.reviewedCount:] {
		if now-sent.sentAt < probeTimeout {
			break
		}
		if prober.reviewedCount++; !sent.isAnswered {
			prober.burstUntil = now + burstTime
		}
	}
	for prober.reviewedCount > 0 && now-prober.probes[0].sentAt >= probeTimeout+lossWindow {
		prober.probes, prober.reviewedCount = prober.probes[1:], prober.reviewedCount-1
	}
	switch {
	case now >= prober.burstUntil:
		return 1
	case prober.isLossShared:
		return sharedBurstSize
	}
	return burstSize
}

// ReviewPeers starts a burst for a peer that has loss, and so needs an exact value to compare with. If most
// of several peers have loss, no comparison can succeed, and the bursts are smaller, since the hosts may be overloaded.
func (prober *Prober) ReviewPeers(peers []Peer, now time.Duration) {
	lossyCount := 0
	for _, peer := range peers {
		if !peer.IsDegraded && peer.UnderlayLossPercent >= minLossPercent {
			lossyCount++
		}
	}
	if lossyCount > 0 {
		prober.burstUntil = now + burstTime
	}
	prober.isLossShared = lossyCount > 2 && 2*lossyCount > len(peers)
}

// AddProbe returns the nonce for a probe to target, which is never 0.
func (prober *Prober) AddProbe(target model.IncarnationID, now time.Duration) uint64 {
	prober.probes = append(prober.probes, probe{target: target, sentAt: now})
	prober.lastNonce++
	return prober.lastNonce
}

// RecordAnswer ignores an unknown nonce and a late answer.
func (prober *Prober) RecordAnswer(sender model.IncarnationID, nonce uint64, now time.Duration) {
	if age := prober.lastNonce - nonce; age < uint64(len(prober.probes)) {
		if sent := &prober.probes[len(prober.probes)-1-int(age)]; sent.target == sender && now-sent.sentAt < probeTimeout {
			sent.isAnswered = true
		}
	}
}

// GetLossPercent leaves out the target with the most losses, whose own fault they may be.
func (prober *Prober) GetLossPercent() int {
	counts := map[model.IncarnationID]LossCount{}
	for _, sent := range prober.probes[:prober.reviewedCount] {
		count := counts[sent.target]
		if count.SentCount++; !sent.isAnswered {
			count.LostCount++
		}
		counts[sent.target] = count
	}
	var total, worst LossCount
	for _, count := range counts {
		total.Add(count)
		if cmp.Or(count.LostCount-worst.LostCount, worst.SentCount-count.SentCount) > 0 {
			worst = count
		}
	}
	total.Add(LossCount{-worst.SentCount, -worst.LostCount})
	if total.SentCount == 0 {
		return 0
	}
	return total.getPercent()
}
