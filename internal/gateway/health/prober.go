package health

import (
	"cmp"
	"slices"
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
	// maxProbeAge is the longest queue that an answer can show.
	maxProbeAge = 8 * time.Second
	// A link is saturated if all answers of a lossWindow are minQueueDelay later than the base.
	minQueueDelay = 100 * time.Millisecond
	// A longer route looks like a queue, so the base follows the answers by 1/baseDelayDivisor in each lossWindow.
	baseDelayDivisor = 512
	// A delay is the route's, and becomes the base at once, if no probe is lost for saturationTime while it varies by
	// at most 1/levelDelayDivisor. A queue that causes loss later must grow for that, and so exceeds the new base.
	levelDelayDivisor = 16
	// saturationTime spans the gaps in the answers of a saturated link.
	saturationTime = 3 * time.Second
	// saturationMemory outlasts the clients' recovery on the slowest of several saturated links.
	saturationMemory = time.Minute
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
	probes                         []probe
	lastNonce                      uint64
	reviewedCount                  int
	lastRound, burstUntil          time.Duration
	isLossShared, hasSaturatedPeer bool
	// lowestDelay is that of the answers since delayWindowStart, or 0. baseDelay is 0 before the first.
	delayWindowStart, lowestDelay, baseDelay time.Duration
	// levelDelay is the delay that the answers have had since levelSince, without a loss. It is 0 after a loss.
	levelDelay, levelSince time.Duration
	// saturatedAt is 0, or the end of the last lossWindow that showed a queue.
	saturatedAt time.Duration
}

// StartRound returns the number of probes to send now.
func (prober *Prober) StartRound(now time.Duration) int {
	// A process that has not run has not read its answers either, which says nothing about the network.
	if now-prober.lastRound > probeTimeout/2 {
		for index := prober.reviewedCount; index < len(prober.probes); index++ {
			prober.probes[index].isAnswered = true
		}
		prober.delayWindowStart, prober.lowestDelay = now, 0
	}
	prober.lastRound = now
	prober.reviewDelay(now)
	for _, sent := range prober.probes[prober.reviewedCount:] {
		if now-sent.sentAt < probeTimeout {
			break
		}
		if prober.reviewedCount++; !sent.isAnswered {
			prober.burstUntil, prober.levelDelay = now+burstTime, 0
		}
	}
	for prober.reviewedCount > 0 && now-prober.probes[0].sentAt >= maxProbeAge {
		prober.probes, prober.reviewedCount = prober.probes[1:], prober.reviewedCount-1
	}
	switch {
	// A burst would lengthen the queue that has caused the loss, and can decide nothing if the peers have one too.
	case now >= prober.burstUntil || prober.IsSaturated() && prober.hasSaturatedPeer:
		return 1
	case prober.isLossShared:
		return sharedBurstSize
	}
	return burstSize
}

func (prober *Prober) reviewDelay(now time.Duration) {
	if now-prober.delayWindowStart < lossWindow {
		return
	}
	if delay := prober.lowestDelay; delay != 0 {
		base := min(cmp.Or(prober.baseDelay, delay), delay)
		if (delay - prober.levelDelay).Abs() > delay/levelDelayDivisor {
			prober.levelDelay, prober.levelSince = delay, prober.delayWindowStart
		} else if delay-base >= minQueueDelay && delay+minQueueDelay < probeTimeout && now-prober.levelSince >= saturationTime {
			base = delay
		}
		if prober.baseDelay = base + (delay-base)/baseDelayDivisor; delay-base >= minQueueDelay {
			prober.saturatedAt = now
		}
	}
	prober.delayWindowStart, prober.lowestDelay = now, 0
}

// IsSaturated reports whether the link has a standing queue, which delays the answers of all targets.
func (prober *Prober) IsSaturated() bool { return prober.wasSaturatedWithin(saturationTime) }

// WasRecentlySaturated reports whether it had one within saturationMemory.
func (prober *Prober) WasRecentlySaturated() bool { return prober.wasSaturatedWithin(saturationMemory) }

func (prober *Prober) wasSaturatedWithin(period time.Duration) bool {
	return prober.saturatedAt != 0 && prober.lastRound-prober.saturatedAt < period
}

// ReviewPeers starts a burst for a peer that has loss, and so needs an exact value to compare with. If most
// of several peers have loss, no comparison can succeed, and the bursts are smaller, since the hosts may be overloaded.
func (prober *Prober) ReviewPeers(peers []Peer, now time.Duration) {
	lossyCount := 0
	prober.hasSaturatedPeer = slices.ContainsFunc(peers, func(peer Peer) bool { return peer.WasRecentlySaturated })
	for _, peer := range peers {
		sharesSaturation := peer.WasRecentlySaturated && prober.WasRecentlySaturated()
		if !peer.IsDegraded && !sharesSaturation && peer.UnderlayLossPercent >= minLossPercent {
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

// RecordAnswer ignores an unknown nonce. A late answer counts as lost, and shows the delay.
func (prober *Prober) RecordAnswer(sender model.IncarnationID, nonce uint64, now time.Duration) {
	if age := prober.lastNonce - nonce; age < uint64(len(prober.probes)) {
		if sent := &prober.probes[len(prober.probes)-1-int(age)]; sent.target == sender && !sent.isAnswered {
			delay := max(now-sent.sentAt, 1)
			sent.isAnswered, prober.lowestDelay = delay < probeTimeout, min(cmp.Or(prober.lowestDelay, delay), delay)
		}
	}
}

// GetLossPercent leaves out the target with the most losses, whose own fault they may be.
func (prober *Prober) GetLossPercent() int {
	counts := map[model.IncarnationID]LossCount{}
	for _, sent := range prober.probes[:prober.reviewedCount] {
		if prober.lastRound-sent.sentAt >= probeTimeout+lossWindow {
			continue
		}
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
