package client

import (
	"slices"
	"testing"
	"time"
)

// scheduleScenario is a gateway that fails at time 0, and a client that misses it at silenceTime.
type scheduleScenario struct {
	isProxied bool
	// firstTransport is the cheapest one that gets answers. Streams fail at once unless hasPendingStream is set.
	firstTransport   queryTransport
	hasPendingStream bool
	// losingCount witnesses, which the client asks first, still hear the gateway and never get the verdict.
	losingCount              int
	silenceTime, verdictTime time.Duration
	// firstWitnessDelay shortens the silence in the first answer, as a freeze of its witness does.
	firstWitnessDelay time.Duration
	// clientDelay is added to the wait before each round, as in a process that is short of CPU time.
	clientDelay time.Duration
}

// noTransport is the firstTransport of a client that gets no answer.
const noTransport = transportBroker + 1

// runUntilVerdict returns the time at which the client has the verdict, and its queries of each transport.
func (scenario scheduleScenario) runUntilVerdict() (now time.Duration, counts [noTransport]int) {
	const witnessCount = 8
	schedule := querySchedule{isProxied: scenario.isProxied}
	answeredAt, askedCount, grantedCount := scenario.silenceTime, 0, 0
	allowWitnesses := func(count int) int {
		count = min(count, witnessBurst+int((now-scenario.silenceTime)/pollInterval)-grantedCount)
		grantedCount += count
		return count
	}
	for now = scenario.silenceTime; now < time.Minute; now += schedule.getRoundDelay(now) + scenario.clientDelay {
		next := schedule.planRound(now, roundInput{answeredAt: answeredAt, isSuspected: scenario.losingCount > 0, hasPendingStream: scenario.hasPendingStream, allowWitnesses: allowWitnesses})
		roundCounts := [noTransport + 1]int{transportStream: next.streamCount}
		if !scenario.isProxied {
			roundCounts[transportDatagram] = next.witnessCount
		}
		if next.asksBrokers {
			roundCounts[transportBroker] = 1
		}
		rotatingCount := roundCounts[scenario.firstTransport]
		if next.repeatsWitness {
			roundCounts[scenario.firstTransport]++
		}
		for transport := range counts {
			counts[transport] += roundCounts[transport]
		}
		if next.asksGateway && !scenario.isProxied {
			counts[transportDatagram]++
		}
		for index := range roundCounts[scenario.firstTransport] {
			isLosing := index < rotatingCount && askedCount%witnessCount < scenario.losingCount
			if index < rotatingCount {
				askedCount++
			}
			switch {
			case isLosing:
				schedule.recordAnswer(now, scenario.firstTransport, 0)
			case now >= scenario.verdictTime:
				return now, counts
			case askedCount == 1 && index < rotatingCount:
				schedule.recordAnswer(now, scenario.firstTransport, now-scenario.firstWitnessDelay)
			default:
				schedule.recordAnswer(now, scenario.firstTransport, now)
			}
			answeredAt = now
		}
	}
	return now, counts
}

func TestQuerySchedule(t *testing.T) {
	const millisecond, usualTime = time.Millisecond, 3200 * time.Millisecond
	for name, test := range map[string]struct {
		scenario       scheduleScenario
		expectedTime   time.Duration
		expectedCounts [noTransport]int
	}{
		"early silence":          {scheduleScenario{silenceTime: 500 * millisecond, verdictTime: usualTime}, 3300 * millisecond, [...]int{3, 0, 0}},
		"late silence":           {scheduleScenario{silenceTime: 2500 * millisecond, verdictTime: usualTime}, 3300 * millisecond, [...]int{2, 0, 0}},
		"late verdict":           {scheduleScenario{silenceTime: time.Second, verdictTime: 4250 * millisecond}, 4300 * millisecond, [...]int{11, 0, 0}},
		"resumed witness":        {scheduleScenario{silenceTime: 2500 * millisecond, verdictTime: usualTime, firstWitnessDelay: 2 * time.Second}, 4000 * millisecond, [...]int{2, 0, 0}},
		"late client":            {scheduleScenario{silenceTime: time.Second, verdictTime: usualTime, clientDelay: 4 * time.Second}, 5250 * millisecond, [...]int{2, 0, 0}},
		"losing side":            {scheduleScenario{silenceTime: 4 * time.Second, verdictTime: usualTime, losingCount: 7}, 4250 * millisecond, [...]int{9, 0, 0}},
		"proxy":                  {scheduleScenario{isProxied: true, firstTransport: transportStream, silenceTime: time.Second, verdictTime: usualTime}, 3300 * millisecond, [...]int{0, 3, 0}},
		"no UDP":                 {scheduleScenario{firstTransport: transportStream, silenceTime: time.Second, verdictTime: usualTime}, 3300 * millisecond, [...]int{4, 3, 0}},
		"no UDP and older nodes": {scheduleScenario{firstTransport: transportBroker, silenceTime: 4 * time.Second, verdictTime: usualTime}, 4500 * millisecond, [...]int{7, 4, 1}},
		"proxy that drops plain TCP": {
			scheduleScenario{isProxied: true, firstTransport: transportBroker, hasPendingStream: true, silenceTime: 4 * time.Second, verdictTime: usualTime},
			4500 * millisecond, [...]int{0, 7, 1},
		},
	} {
		if actualTime, counts := test.scenario.runUntilVerdict(); actualTime != test.expectedTime || counts != test.expectedCounts {
			t.Errorf("%s: the verdict came at %v after the queries %v, expected %v and %v", name, actualTime, counts, test.expectedTime, test.expectedCounts)
		}
	}
}

func TestQueriesSlowDownDuringAnOutage(t *testing.T) {
	duration, counts := scheduleScenario{firstTransport: noTransport, silenceTime: time.Second}.runUntilVerdict()
	if rate := float64(counts[transportDatagram]) / duration.Seconds(); rate < 1 || rate > 2.5 {
		t.Errorf("the client sent %.1f datagrams a second, expected 1 to 2.5", rate)
	}
}

func TestQueriesSlowDownWhileNoVerdictIsDue(t *testing.T) {
	for name, scenario := range map[string]scheduleScenario{
		"all witnesses hear the gateway": {silenceTime: time.Second, losingCount: 8},
		"no quorum":                      {silenceTime: time.Second, verdictTime: time.Hour},
	} {
		duration, counts := scenario.runUntilVerdict()
		rate := float64(counts[transportDatagram]) / duration.Seconds()
		if rate < 1 || rate > 3.5 || counts[transportStream]+counts[transportBroker] > 0 {
			t.Errorf("%s: the queries in %v are %v, expected only 1 to 3.5 datagrams a second", name, duration, counts)
		}
	}
}

func TestStrideReachesEveryWitness(t *testing.T) {
	for witnessCount := 1; witnessCount <= 200; witnessCount++ {
		indexes := map[int]bool{}
		for choice := range witnessCount {
			indexes[choice*computeStride(witnessCount)%witnessCount] = true
		}
		if len(indexes) != witnessCount {
			t.Errorf("the stride reaches %d witnesses, expected %d", len(indexes), witnessCount)
		}
	}
}

// The timeout may be that of a congestion that has ended, and the first witnesses may have failed with the gateway.
func TestOnlyTheFirstRetriesIgnoreALongTimeout(t *testing.T) {
	const start, timeout = verdictSilence, maxLatency
	var (
		schedule   querySchedule
		roundTimes []time.Duration
	)
	input := roundInput{answeredAt: silenceThreshold, timeout: timeout, allowWitnesses: func(int) int { return 1 }}
	for now := start; now < start+2*timeout; now += queryInterval {
		if schedule.planRound(now, input).witnessCount > 0 {
			roundTimes = append(roundTimes, now-start)
		}
	}
	if expected := []time.Duration{0, retryInterval, 2 * retryInterval, 3 * retryInterval, 3*retryInterval + timeout}; !slices.Equal(roundTimes, expected) {
		t.Errorf("the rounds started after %v, expected %v", roundTimes, expected)
	}
}
