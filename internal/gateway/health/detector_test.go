package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

const testHostCount = 100

// testGateway runs one Detector on a manual clock.
type testGateway struct {
	Detector
	now time.Duration
}

// runFor returns the last status.
func (gateway *testGateway) runFor(duration time.Duration, input Input) (status Status) {
	input.HostCount = testHostCount
	for end := gateway.now + duration; gateway.now < end; {
		gateway.now += Interval
		status = gateway.Update(input, gateway.now)
	}
	return status
}

func newPeers(count int, sample Sample) []Peer { return slices.Repeat([]Peer{{Sample: sample}}, count) }

var (
	lossySample     = Sample{UnderlayLossPercent: 36}
	unreachedSample = Sample{IsListenerUnreached: true}
	healthyInput    = Input{Peers: newPeers(3, Sample{})}
	lossyInput      = Input{Sample: lossySample, Peers: healthyInput.Peers}
)

func TestDecision(t *testing.T) {
	const heavy = 100 * minSaturatingTraffic
	degradedPeer, healthyPeer := Peer{IsDegraded: true}, Peer{}
	for name, test := range map[string]struct {
		earlierTraffic int
		input          Input
		expected       Status
	}{
		"healthy":                   {input: healthyInput},
		"loss":                      {input: lossyInput, expected: Status{Reason: ReasonUnderlayLoss}},
		"slight loss":               {input: Input{Sample: Sample{UnderlayLossPercent: 9}, Peers: healthyInput.Peers}},
		"loss of the whole fleet":   {input: Input{Sample: lossySample, Peers: newPeers(3, Sample{UnderlayLossPercent: 20})}},
		"loss of most gateways":     {input: Input{Sample: lossySample, Peers: append(newPeers(2, lossySample), healthyPeer)}},
		"loss without a peer":       {input: Input{Sample: lossySample}},
		"loss with one peer":        {input: Input{Sample: lossySample, Peers: []Peer{healthyPeer}}, expected: Status{Reason: ReasonUnderlayLoss}},
		"second of three":           {input: Input{Sample: lossySample, Peers: []Peer{healthyPeer, degradedPeer}}},
		"second of four":            {input: Input{Sample: lossySample, Peers: []Peer{healthyPeer, healthyPeer, degradedPeer}}, expected: Status{Reason: ReasonUnderlayLoss}},
		"one unreachable host":      {input: Input{Sample: Sample{SilentHostCount: 1}, Peers: healthyInput.Peers}},
		"one more than the peers":   {input: Input{Sample: Sample{SilentHostCount: 34}, Peers: newPeers(3, Sample{SilentHostCount: 33})}},
		"a few unreachable hosts":   {input: Input{Sample: Sample{SilentHostCount: 3}, Peers: healthyInput.Peers}, expected: Status{HasUnreachableHosts: true}},
		"half of the hosts":         {input: Input{Sample: Sample{SilentHostCount: 50}, Peers: healthyInput.Peers}, expected: Status{ReasonHostsUnreachable, true}},
		"peers have loss instead":   {input: Input{Sample: Sample{SilentHostCount: 50}, Peers: newPeers(3, lossySample)}},
		"peers lack hosts instead":  {input: Input{Sample: lossySample, Peers: newPeers(3, Sample{SilentHostCount: 50})}},
		"client loss":               {input: Input{Sample: Sample{ClientLossPercent: 20}, Peers: newPeers(3, Sample{ClientLossPercent: 2})}, expected: Status{Reason: ReasonClientLoss}},
		"client loss of the fleet":  {input: Input{Sample: Sample{ClientLossPercent: 20}, Peers: newPeers(3, Sample{ClientLossPercent: 15})}},
		"no clients":                {input: Input{Sample: unreachedSample, LacksClients: true, Peers: healthyInput.Peers}, expected: Status{Reason: ReasonClientsUnreachable}},
		"no clients at any gateway": {input: Input{Sample: unreachedSample, LacksClients: true, Peers: newPeers(3, unreachedSample)}},
		"only the brokers are cut":  {input: Input{Sample: unreachedSample, Peers: healthyInput.Peers}},
		"only a client is cut":      {input: Input{LacksClients: true, Peers: healthyInput.Peers}},
		"one tenant saturates the link": {
			input: Input{Sample: Sample{UnderlayLossPercent: 36, SilentHostCount: 50, Traffic: heavy}, TenantTraffic: heavy / 2, Peers: newPeers(3, Sample{Traffic: heavy / 2})},
		},
		"many tenants saturate the link": {
			input:    Input{Sample: Sample{UnderlayLossPercent: 36, Traffic: heavy}, TenantTraffic: heavy / 10, Peers: newPeers(3, Sample{Traffic: heavy / 2})},
			expected: Status{Reason: ReasonUnderlayLoss},
		},
		"loss in a busy fleet of one tenant": {
			input:    Input{Sample: Sample{UnderlayLossPercent: 36, Traffic: heavy * 5 / 4}, TenantTraffic: heavy * 5 / 4, Peers: newPeers(3, Sample{Traffic: heavy})},
			expected: Status{Reason: ReasonUnderlayLoss},
		},
		"a fault lowers the traffic of the only busy gateway": {
			earlierTraffic: heavy,
			input:          Input{Sample: Sample{UnderlayLossPercent: 36, Traffic: heavy / 4}, TenantTraffic: heavy / 4, Peers: healthyInput.Peers},
			expected:       Status{Reason: ReasonUnderlayLoss},
		},
	} {
		var gateway testGateway
		gateway.runFor(time.Minute, Input{Sample: Sample{Traffic: test.earlierTraffic}, Peers: healthyInput.Peers})
		if status := gateway.runFor(2*time.Second, test.input); status != (Status{}) {
			t.Errorf("%s: the status after 2 s is %+v, expected none", name, status)
		}
		for _, duration := range []time.Duration{time.Second, time.Hour} {
			if status := gateway.runFor(duration, test.input); status != test.expected {
				t.Errorf("%s: the status after a further %s is %+v, expected %+v", name, duration, status, test.expected)
			}
		}
	}
}

func TestHoldTimeDoublesWithEachRelapse(t *testing.T) {
	var gateway testGateway
	for index, expected := range []time.Duration{30, 60, 120, 240, 480, 960, 960, 30} {
		if index == 7 {
			gateway.runFor(relapseTime, healthyInput)
		}
		gateway.runFor(5*time.Second, lossyInput)
		if before, after := gateway.runFor(expected*time.Second-Interval, healthyInput), gateway.runFor(Interval, healthyInput); before.Reason == "" || after.Reason != "" {
			t.Fatalf("fault %d: the reason is %q and then %q, expected its end after %d s", index, before.Reason, after.Reason, expected)
		}
	}
}

func TestSymptomThatFollowsTheSessionsMovesThemNoFurther(t *testing.T) {
	var gateway testGateway
	gateway.runFor(Interval, Input{ArrivalCount: 100, Peers: healthyInput.Peers})
	gateway.runFor(Interval, Input{ArrivalCount: 100, Peers: append(newPeers(2, Sample{}), Peer{IsDegraded: true})})
	lossy, healthy := lossyInput, healthyInput
	lossy.ArrivalCount, healthy.ArrivalCount = 100, 100
	if status := gateway.runFor(time.Hour, lossy); status.Reason != "" {
		t.Errorf("the reason is %q, expected none", status.Reason)
	}
	gateway.runFor(arrivalTime, healthy)
	if status := gateway.runFor(3*time.Second, lossy); status.Reason == "" {
		t.Error("a later fault is ignored")
	}
}

func TestArrivalsFromADrainExcuseNothing(t *testing.T) {
	var gateway testGateway
	input := lossyInput
	input.ArrivalCount = 100
	if status := gateway.runFor(3*time.Second, input); status.Reason == "" {
		t.Error("the fault is ignored")
	}
}

func TestDegradationOutlastsEachExcuseForItsFault(t *testing.T) {
	for name, input := range map[string]Input{
		"unheard peers":     {Sample: lossySample, UnheardPeerCount: 3},
		"saturated peers":   {Sample: lossySample, IsSaturated: true, Peers: newPeers(3, Sample{WasRecentlySaturated: true})},
		"one tenant's load": {Sample: Sample{UnderlayLossPercent: 36, Traffic: 1 << 30}, TenantTraffic: 1 << 30, Peers: healthyInput.Peers},
	} {
		var gateway testGateway
		gateway.runFor(5*time.Second, lossyInput)
		if status := gateway.runFor(time.Hour, input); status.Reason == "" {
			t.Errorf("%s: the degradation has ended before the fault", name)
		}
		if status := gateway.runFor(minHoldTime, Input{Sample: lossySample, Peers: newPeers(3, lossySample)}); status.Reason != "" {
			t.Errorf("%s: the reason is %q while all peers have the same loss, expected none", name, status.Reason)
		}
	}
}

func TestLastGatewayIsNotDegraded(t *testing.T) {
	var gateway testGateway
	gateway.runFor(5*time.Second, lossyInput)
	if status := gateway.runFor(2*time.Second, Input{Sample: lossySample}); status.Reason == "" {
		t.Error("a few lost heartbeats end the state")
	}
	if status := gateway.runFor(time.Second, Input{Sample: lossySample}); status.Reason != "" {
		t.Errorf("the reason is %q without a peer, expected none", status.Reason)
	}
}

// simulateLoss returns each gateway's first time with a reason, or 0. lossRates is by gateway and target, for a round trip.
func simulateLoss(seed uint64, duration time.Duration, lossRates [][]float64) []time.Duration {
	random, count := rand.New(rand.NewPCG(seed, 0)), len(lossRates)
	probers, detectors, stated, degradedAt := make([]Prober, count), make([]Detector, count), make([]Peer, count), make([]time.Duration, count)
	for now := ProbeInterval; now < duration; now += ProbeInterval {
		for index, rates := range lossRates {
			prober := &probers[index]
			for range prober.StartRound(now) {
				target := model.IncarnationID(prober.lastNonce % uint64(len(rates)))
				if nonce := prober.AddProbe(target, now); random.Float64() >= rates[target] {
					prober.RecordAnswer(target, nonce, now)
				}
			}
			if now%Interval != 0 {
				continue
			}
			input := Input{Sample: Sample{UnderlayLossPercent: prober.GetLossPercent()}, Peers: slices.Delete(slices.Clone(stated), index, index+1)}
			prober.ReviewPeers(input.Peers, now)
			stated[index] = Peer{input.Sample, detectors[index].Update(input, now).Reason != ""}
			if stated[index].IsDegraded && degradedAt[index] == 0 {
				degradedAt[index] = now
			}
		}
	}
	return degradedAt
}

func TestRandomLossOfOneGatewayIsFoundInTime(t *testing.T) {
	for seed := range uint64(200) {
		for _, rate := range []float64{0.2, 0.36} {
			times := simulateLoss(seed, 7*time.Second, [][]float64{{rate, rate, rate}, {0, 0, 0}})
			if times[0] == 0 || times[1] != 0 {
				t.Fatalf("seed %d, loss %v: the gateways are degraded at %v, expected only the first", seed, rate, times)
			}
		}
	}
}

func TestSharedRandomLossDegradesNoGateway(t *testing.T) {
	for seed, rates := range [][]float64{{0.02, 0.02, 0.02}, {0.05, 0.05, 0.05}, {0.1, 0.1, 0.1}, {0.36, 0.36, 0.36}, {1, 0.3, 0}} {
		for _, gatewayCount := range []int{2, 6} {
			if times := simulateLoss(uint64(seed), time.Hour, slices.Repeat([][]float64{rates}, gatewayCount)); slices.Max(times) != 0 {
				t.Errorf("loss %v: the gateways are degraded at %v, expected never", rates, times)
			}
		}
	}
	if times := simulateLoss(0, time.Minute, [][]float64{{1, 0, 0}, {0, 0, 0}}); slices.Max(times) != 0 {
		t.Errorf("the loss to one target degrades the gateways at %v, expected never", times)
	}
}

func TestProberIgnoresItsOwnFreezeAndForeignAnswers(t *testing.T) {
	for gap, expected := range map[time.Duration]int{ProbeInterval: 100, probeTimeout: 0} {
		var prober Prober
		for target := range model.IncarnationID(3) {
			nonce := prober.AddProbe(target, 0)
			prober.RecordAnswer(target+1, nonce, 0)
			prober.RecordAnswer(target, nonce+1, 0)
			prober.RecordAnswer(target, nonce, probeTimeout)
		}
		for now := gap; now <= probeTimeout; now += gap {
			prober.StartRound(now)
		}
		if percent := prober.GetLossPercent(); percent != expected {
			t.Errorf("with rounds %s apart, the loss is %d%%, expected %d%%", gap, percent, expected)
		}
	}
}

func TestTwoTenantsCannotFeignClientLoss(t *testing.T) {
	feigned, clean, lossy := LossCount{1 << 20, 1 << 20}, LossCount{100, 0}, LossCount{100, 20}
	for name, test := range map[string]struct {
		tenants  map[string]LossCount
		expected int
	}{
		"alone":            {map[string]LossCount{"a": feigned, "b": feigned}, 0},
		"beside others":    {map[string]LossCount{"a": feigned, "b": feigned, "c": clean, "idle": {}}, 0},
		"all tenants":      {map[string]LossCount{"a": lossy, "b": lossy, "c": lossy}, 20},
		"one hides little": {map[string]LossCount{"a": lossy, "b": lossy, "c": lossy, "d": {1 << 20, 0}}, 10},
	} {
		if percent := ComputeClientLoss(test.tenants); percent != test.expected {
			t.Errorf("%s: the loss is %d%%, expected %d%%", name, percent, test.expected)
		}
	}
}

func TestLinkReliefIsRare(t *testing.T) {
	var gateway testGateway
	if gateway.TakeLinkRelief(100, 0, 0) {
		t.Error("a gateway that is not degraded holds its data")
	}
	gateway.runFor(3*time.Second, lossyInput)
	lastCommit := gateway.now + time.Second
	if gateway.TakeLinkRelief(36, 0, gateway.now) || !gateway.TakeLinkRelief(80, 0, gateway.now) ||
		gateway.TakeLinkRelief(80, lastCommit, gateway.now+ReliefTime) || !gateway.TakeLinkRelief(80, lastCommit, gateway.now+time.Minute) {
		t.Error("expected a relief only above the loss of 20% each way, and once a minute")
	}
}

func TestLinkReliefThatMovesNoSessionIsNotRepeated(t *testing.T) {
	var gateway testGateway
	for index := range 2 {
		gateway.runFor(3*time.Second, lossyInput)
		if !gateway.TakeLinkRelief(80, time.Second, gateway.now) {
			t.Errorf("degradation %d has no relief, expected one", index)
		}
		if gateway.runFor(time.Hour, lossyInput); gateway.TakeLinkRelief(80, time.Second, gateway.now) {
			t.Errorf("degradation %d has a second relief without a transfer, expected none", index)
		}
		gateway.runFor(time.Hour, healthyInput)
	}
}
