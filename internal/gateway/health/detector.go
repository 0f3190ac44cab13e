// Package health decides, without I/O, whether a gateway is degraded: whether its network is so much
// worse than that of the other gateways that its sessions are better off there.
//
// Each gateway measures itself, sends the Sample in its heartbeats, and compares it with those of its
// peers. A fault that the peers see too, such as that of a host or of the whole fleet, makes no
// difference between them. See journal/degraded-gateways.md.
package health

import (
	"slices"
	"time"
)

// Interval separates two calls of Detector.Update.
const Interval = 500 * time.Millisecond

// ReliefTime is the time for which a gateway holds its sessions' data after Detector.TakeLinkRelief.
const ReliefTime = 6 * time.Second

const (
	// No transfer gets through a link with reliefLossPercent. The probes of hosts that have just become
	// unreachable show such a loss too, for up to reliefDelay after the decision.
	reliefLossPercent = 60
	reliefDelay       = 1500 * time.Millisecond
	reliefInterval    = time.Minute

	// onsetCount samples with a symptom make a gateway degraded. A sample without one cancels one of them.
	onsetCount = 5
	// A gateway stays degraded for minHoldTime after its last symptom, since an empty gateway shows few. The time
	// doubles up to maxHoldTime if it is degraded again within relapseTime of a recovery.
	minHoldTime = 30 * time.Second
	maxHoldTime = 16 * time.Minute
	relapseTime = 10 * time.Minute
	// A symptom that begins within arrivalTime of a session's arrival from a degraded gateway has followed the sessions.
	// That lasts until there has been none for as long.
	arrivalTime = 10 * time.Second

	minLossPercent = 10
	// A peer's value must be lower by contrastFactor to count as evidence against the local gateway.
	contrastFactor = 4
	// minUnreachableCount hosts exclude the fault of one host. One in unreachableDivisor makes the gateway degraded.
	minUnreachableCount = 2
	unreachableDivisor  = 10
	// minSaturatingTraffic, about 20 Mbit/s or 800 small messages a second, is too little to saturate a working link.
	minSaturatingTraffic = 4 << 20
)

// Reason names a symptom. The empty Reason is none.
type Reason string

// The symptoms, in the order of their evaluation.
const (
	ReasonHostsUnreachable   Reason = "hosts_unreachable"
	ReasonUnderlayLoss       Reason = "underlay_loss"
	ReasonClientsUnreachable Reason = "clients_unreachable"
	ReasonClientLoss         Reason = "client_loss"
)

// Sample holds one gateway's measurements of about the last second.
type Sample struct {
	// SilentHostCount is the number of registered hosts that do not answer.
	SilentHostCount int
	// UnderlayLossPercent is the result of Prober.GetLossPercent, and ClientLossPercent that of ComputeClientLoss.
	UnderlayLossPercent, ClientLossPercent int
	// IsListenerUnreached is set if no broker reaches the client port.
	IsListenerUnreached bool
	// Traffic is the sessions' load in the cost units of package path, per second.
	Traffic int
	// WasRecentlySaturated is the result of Prober.WasRecentlySaturated.
	WasRecentlySaturated bool
}

// Peer is the latest state of another gateway node that is ready and not draining.
type Peer struct {
	Sample
	IsDegraded bool
}

// Input is what a gateway knows at one time.
type Input struct {
	Sample
	HostCount int
	// IsSaturated is the result of Prober.IsSaturated.
	IsSaturated bool
	// LacksClients is set if a session waits for its client, and no client sends.
	LacksClients bool
	// TenantTraffic is the busiest tenant's part of Traffic.
	TenantTraffic int
	// ArrivalCount rises with each session that arrives from another gateway.
	ArrivalCount uint64
	Peers        []Peer
	// UnheardPeerCount is the number of other gateway processes that have no verdict, and are not heard.
	UnheardPeerCount int
}

// Status is a Detector's decision.
type Status struct {
	// Reason is set while the gateway is degraded.
	Reason Reason
	// HasUnreachableHosts is set while the sessions to the silent hosts should move, however few those are.
	HasUnreachableHosts bool
}

// persistence counts up for a sample with a symptom and down for one without, between 0 and onsetCount.
type persistence int

// addSample reports whether the symptom has lasted.
func (count *persistence) addSample(hasSymptom bool) bool {
	if hasSymptom {
		*count = min(*count+1, onsetCount)
	} else {
		*count = max(*count-1, 0)
	}
	return *count == onsetCount
}

// Detector holds the state of one gateway. The zero value is that of a healthy one.
type Detector struct {
	reason                                   Reason
	symptomCount, unreachedCount, aloneCount persistence
	lastSymptom, recoveredAt                 time.Duration
	holdTime                                 time.Duration
	// nextRelief is the earliest time at which TakeLinkRelief reports true. lastRelief is the last one in this degradation, or 0.
	nextRelief, lastRelief time.Duration
	// healthyTraffic is a moving average of Sample.Traffic while there is no symptom.
	healthyTraffic int
	arrivalCount   uint64
	// exemptUntil is the time before which a new symptom counts as having arrived with the sessions.
	exemptUntil time.Duration
	// arrivalUntil is arrivalTime after the last arrival without a symptom.
	arrivalUntil time.Duration
}

// HasSymptom reports whether the gateway may be about to become degraded.
func (detector *Detector) HasSymptom() bool { return detector.symptomCount > 1 }

// Update takes the measurements at the monotonic time now.
func (detector *Detector) Update(input Input, now time.Duration) Status {
	healthy := slices.DeleteFunc(slices.Clone(input.Peers), func(peer Peer) bool { return peer.IsDegraded })
	if input.ArrivalCount != detector.arrivalCount && detector.symptomCount == 0 {
		detector.arrivalUntil = now + arrivalTime
	}
	// The sessions can arrive before the heartbeat that states their gateway's degradation.
	if detector.arrivalCount = input.ArrivalCount; len(healthy) < len(input.Peers) {
		detector.exemptUntil = max(detector.exemptUntil, detector.arrivalUntil)
	}

	symptom := findSymptom(input)
	if symptom == "" {
		detector.healthyTraffic += (input.Traffic - detector.healthyTraffic) / 8
	}
	isTenantLoad := detector.isTenantLoad(input, healthy)
	if now < detector.exemptUntil && symptom != ReasonHostsUnreachable && symptom != ReasonClientsUnreachable {
		if max(input.UnderlayLossPercent, input.ClientLossPercent) >= minLossPercent {
			detector.exemptUntil = now + arrivalTime
		}
		symptom = ""
	}
	if isTenantLoad {
		symptom = ""
	}
	if detector.reason != "" && input.remainsWorse(healthy) {
		symptom = detector.reason
	}
	isLasting, isAlone := detector.symptomCount.addSample(symptom != ""), detector.aloneCount.addSample(len(healthy)+input.UnheardPeerCount == 0)
	switch {
	case isLasting && detector.reason == "":
		detector.startHold(symptom, now)
	case isLasting:
		detector.lastSymptom = now
	// Without another gateway for them, the sessions of a drain must be able to come here.
	case detector.reason != "" && (now-detector.lastSymptom >= detector.holdTime || isAlone):
		detector.reason, detector.recoveredAt = "", now
	}
	hasUnreachableHosts := input.hasMajority(func(peer Sample) bool { return input.SilentHostCount-peer.SilentHostCount >= minUnreachableCount })
	return Status{Reason: detector.reason, HasUnreachableHosts: detector.unreachedCount.addSample(hasUnreachableHosts && !isTenantLoad)}
}

func (detector *Detector) startHold(reason Reason, now time.Duration) {
	if detector.holdTime == 0 || now-detector.recoveredAt >= relapseTime {
		detector.holdTime = minHoldTime
	} else {
		detector.holdTime = min(2*detector.holdTime, maxHoldTime)
	}
	detector.reason, detector.lastSymptom, detector.nextRelief, detector.lastRelief = reason, now, now, 0
	if reason != ReasonUnderlayLoss {
		detector.nextRelief += reliefDelay
	}
}

// TakeLinkRelief reports whether a degraded gateway should hold its sessions' data now, which may be what saturates its link.
// lastCommit is the time of the last committed transfer. A relief after which no session has moved is not repeated.
func (detector *Detector) TakeLinkRelief(lossPercent int, lastCommit, now time.Duration) bool {
	if detector.reason == "" || lossPercent < reliefLossPercent || now < detector.nextRelief || lastCommit < detector.lastRelief {
		return false
	}
	detector.nextRelief, detector.lastRelief = now+reliefInterval, now
	return true
}

// findSymptom returns the first respect in which the gateway is far worse than its peers.
func findSymptom(input Input) Reason {
	switch {
	case input.hasMajority(func(peer Sample) bool {
		return input.SilentHostCount-peer.SilentHostCount >= max(minUnreachableCount, input.HostCount/unreachableDivisor, peer.SilentHostCount/2)
	}):
		return ReasonHostsUnreachable
	case input.hasMajority(func(peer Sample) bool { return isLossier(input.UnderlayLossPercent, peer.UnderlayLossPercent) }):
		return ReasonUnderlayLoss
	// Random loss also fails a series of the brokers' connections now and then.
	case input.UnderlayLossPercent < minLossPercent && input.LacksClients && input.hasMajority(func(peer Sample) bool { return input.IsListenerUnreached && !peer.IsListenerUnreached }):
		return ReasonClientsUnreachable
	case input.hasMajority(func(peer Sample) bool { return isLossier(input.ClientLossPercent, peer.ClientLossPercent) }):
		return ReasonClientLoss
	}
	return ""
}

// remainsWorse reports whether a degraded gateway still has a fault. The rules that excuse loss do not apply: they
// protect the successors from its sessions, and a recovery would only attract new ones. A link that delivers no heartbeat allows no comparison.
func (input *Input) remainsWorse(healthy []Peer) bool {
	count := input.UnheardPeerCount
	for _, peer := range healthy {
		if isLossier(input.UnderlayLossPercent, peer.UnderlayLossPercent) {
			count++
		}
	}
	return 2*count > len(healthy)+input.UnheardPeerCount
}

func isLossier(percent, peerPercent int) bool {
	return percent >= max(minLossPercent, contrastFactor*peerPercent)
}

// hasMajority reports whether at least half of all gateway nodes, which include the local one, are
// healthy and satisfy isBetter. So no more than half of a fleet become degraded in turn. While the
// hosts are overloaded, some gateways have loss and others silent hosts, and neither kind is healthy.
// Links that one event has saturated drain at different times, and the first has no room for the sessions of the last.
func (input *Input) hasMajority(isBetter func(peer Sample) bool) bool {
	count := 0
	for _, peer := range input.Peers {
		isHealthy := !peer.IsDegraded && peer.UnderlayLossPercent < minLossPercent && peer.SilentHostCount < input.SilentHostCount+minUnreachableCount
		sharesSaturation := input.IsSaturated && peer.WasRecentlySaturated
		if isHealthy && !sharesSaturation && isBetter(peer.Sample) {
			count++
		}
	}
	return 2*count > len(input.Peers)
}

// isTenantLoad reports whether one tenant's traffic can explain a symptom. It would then saturate a successor too.
// A fault lowers a gateway's traffic or leaves it near that of its peers, whereas such a tenant raises it.
func (detector *Detector) isTenantLoad(input Input, healthy []Peer) bool {
	if len(healthy) == 0 {
		return false
	}
	slices.SortFunc(healthy, func(a, b Peer) int { return a.Traffic - b.Traffic })
	excess := input.Traffic - healthy[(len(healthy)-1)/2].Traffic
	return input.Traffic >= max(minSaturatingTraffic, detector.healthyTraffic/2) && 3*excess >= input.Traffic && 2*input.TenantTraffic >= excess
}
