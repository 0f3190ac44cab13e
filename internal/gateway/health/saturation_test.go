package health

import (
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// simulateQueues returns whether each gateway has become degraded in a minute, and the number of probes that the first one sends from 10 to 45 s.
// getDelay returns the round trip of a gateway's link.
func simulateQueues(gatewayCount int, getDelay func(index int, now time.Duration) time.Duration) (isDegraded []bool, probeCount int) {
	type answer struct {
		index     int
		nonce     uint64
		arrivesAt time.Duration
	}
	probers, detectors, stated := make([]Prober, gatewayCount), make([]Detector, gatewayCount), make([]Peer, gatewayCount)
	isDegraded = make([]bool, gatewayCount)
	var answers []answer
	for now := ProbeInterval; now < time.Minute; now += ProbeInterval {
		answers = slices.DeleteFunc(answers, func(due answer) bool {
			if due.arrivesAt <= now {
				probers[due.index].RecordAnswer(model.IncarnationID(due.nonce%3), due.nonce, due.arrivesAt)
			}
			return due.arrivesAt <= now
		})
		for index := range probers {
			prober := &probers[index]
			count := prober.StartRound(now)
			if index == 0 && now >= 10*time.Second && now < 45*time.Second {
				probeCount += count
			}
			for range count {
				answers = append(answers, answer{index, prober.AddProbe(model.IncarnationID((prober.lastNonce+1)%3), now), now + getDelay(index, now)})
			}
			if now%Interval != 0 {
				continue
			}
			sample := Sample{UnderlayLossPercent: prober.GetLossPercent(), WasRecentlySaturated: prober.WasRecentlySaturated()}
			input := Input{Sample: sample, IsSaturated: prober.IsSaturated(), Peers: slices.Delete(slices.Clone(stated), index, index+1)}
			prober.ReviewPeers(input.Peers, now)
			stated[index] = Peer{sample, detectors[index].Update(input, now).Reason != ""}
			isDegraded[index] = isDegraded[index] || stated[index].IsDegraded
		}
	}
	return isDegraded, probeCount
}

// getQueueDelay returns the round trip of a link whose queue grows from 10 s on, up to 2 s, and is gone at end.
func getQueueDelay(now, end time.Duration) time.Duration {
	if now >= end {
		return time.Millisecond
	}
	return time.Millisecond + min(max(now-10*time.Second, 0)/5, 2*time.Second)
}

func TestLastOfSeveralSaturatedLinksIsNotDegraded(t *testing.T) {
	isDegraded, probeCount := simulateQueues(4, func(index int, now time.Duration) time.Duration {
		return getQueueDelay(now, []time.Duration{45, 20, 15, 13}[index]*time.Second)
	})
	if slices.Contains(isDegraded, true) || probeCount > 400 {
		t.Errorf("isDegraded is %v, and the first gateway sent %d probes, expected no degraded gateway and about 350", isDegraded, probeCount)
	}
}

func TestOnlySaturatedLinkIsDegraded(t *testing.T) {
	isDegraded, _ := simulateQueues(4, func(index int, now time.Duration) time.Duration {
		return getQueueDelay(now, []time.Duration{45, 0, 0, 0}[index]*time.Second)
	})
	if expected := []bool{true, false, false, false}; !slices.Equal(isDegraded, expected) {
		t.Errorf("isDegraded is %v, expected %v", isDegraded, expected)
	}
}

func TestLongerRouteExcusesNoRandomLoss(t *testing.T) {
	for _, step := range []time.Duration{110 * time.Millisecond, 140 * time.Millisecond, 350 * time.Millisecond} {
		probeCount := 0
		isDegraded, _ := simulateQueues(3, func(index int, now time.Duration) time.Duration {
			if index == 0 && now >= 15*time.Second && now < 25*time.Second {
				if probeCount++; probeCount%4 == 0 {
					return time.Hour
				}
			}
			if now < 10*time.Second {
				return time.Millisecond
			}
			return step + now%(7*time.Millisecond)
		})
		if expected := []bool{true, false, false}; !slices.Equal(isDegraded, expected) {
			t.Errorf("after a step of %v, isDegraded is %v, expected %v", step, isDegraded, expected)
		}
	}
}

func TestLevelQueueThatGrowsAgainIsNoLongerRoute(t *testing.T) {
	for _, level := range []time.Duration{200 * time.Millisecond, 390 * time.Millisecond, 480 * time.Millisecond} {
		isDegraded, _ := simulateQueues(4, func(index int, now time.Duration) time.Duration {
			if index == 0 && now >= 25*time.Second {
				return 520 * time.Millisecond
			}
			return min(getQueueDelay(now, 30*time.Second), level)
		})
		if slices.Contains(isDegraded, true) {
			t.Errorf("with a queue of %v, isDegraded is %v, expected no degraded gateway", level, isDegraded)
		}
	}
}

func TestEarlierSaturationExcusesNoRandomLoss(t *testing.T) {
	var gateway testGateway
	input := Input{Sample: Sample{UnderlayLossPercent: 36, WasRecentlySaturated: true}, Peers: newPeers(3, Sample{WasRecentlySaturated: true})}
	if status := gateway.runFor(3*time.Second, input); status.Reason != ReasonUnderlayLoss {
		t.Errorf("the reason is %q, expected %q", status.Reason, ReasonUnderlayLoss)
	}
}

// getLosslessQueueDelay returns the round trip of a slow link to which a few downloads have adapted.
func getLosslessQueueDelay(now time.Duration) time.Duration {
	return 130*time.Millisecond + now.Truncate(time.Second)%(4*time.Second)/40
}

func TestSharedQueuesOrALongerRouteDegradeNoGateway(t *testing.T) {
	for name, test := range map[string]struct {
		gatewayCount int
		getDelay     func(now time.Duration) time.Duration
	}{
		"shared queues":    {3, getLosslessQueueDelay},
		"one longer route": {1, func(time.Duration) time.Duration { return 140 * time.Millisecond }},
	} {
		isDegraded, _ := simulateQueues(3, func(index int, now time.Duration) time.Duration {
			if index >= test.gatewayCount || now < 10*time.Second {
				return time.Millisecond
			}
			return test.getDelay(now)
		})
		if slices.Contains(isDegraded, true) {
			t.Errorf("%s: isDegraded is %v, expected no degraded gateway", name, isDegraded)
		}
	}
}

func TestKnownBugQueueWithoutLossDegradesNoGateway(t *testing.T) {
	isDegraded, _ := simulateQueues(3, func(index int, now time.Duration) time.Duration {
		if index > 0 || now < 10*time.Second {
			return time.Millisecond
		}
		return getLosslessQueueDelay(now)
	})
	if isDegraded[0] {
		t.Error("the gateway with the queue is degraded, so the bug is fixed")
	}
}
