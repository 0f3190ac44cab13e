package client

import (
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An answer's latency counts up to maxLatency, and decays to zero within latencyDecayFactor times its value.
	maxLatency         = 4 * time.Second
	latencyDecayFactor = 4
	// A poll's answer counts up to maxPollLatency for its own gateway. It separates the polls by at most maxPollInterval,
	// at which a silent client sends less than an idle one.
	maxPollLatency  = 128 * time.Second
	maxPollInterval = 2 * maxLatency
	// The last answer's latency also counts for latencyLifetime plus its value, which spans a TLS handshake and the silence before a retry.
	latencyLifetime = 2 * silenceThreshold
	// From a timeout of congestionTimeout on, the network counts as congested.
	congestionTimeout = time.Second

	// After witnessBurst witnesses, a further one is asked in each pollInterval.
	witnessBurst = 8
	// After its burst, each kind of TCP query may stay without a prompt result once in streamInterval.
	streamInterval     = 2 * attemptTimeout
	pollStreamBurst    = 2
	witnessStreamBurst = 4
	brokerCallBurst    = 1
	// singleSYNTimeout ends a dial before the kernel repeats its SYN.
	singleSYNTimeout = time.Second - timerSlack
	// budgetLifetime is the time after which every bucket of an unused budget is full.
	budgetLifetime = witnessStreamBurst * streamInterval
)

// pacer is a Client's congestion control (journal/client-congestion-control.md). Every loop that repeats a query or a
// handshake takes its interval and its budget from here, so none sends more as answers get later. An outage yields
// no late answer, and so stretches no interval. The pacer outlasts watches and dials, and is safe for concurrent use.
type pacer struct {
	// passesDatagrams is set from the answer to a datagram until a change of the route, a subscription's retry without
	// an answer, or a prompt answer over TCP that follows datagramAnsweredAt by attemptTimeout.
	passesDatagrams atomic.Bool
	getJitter       func(limit time.Duration) time.Duration

	// mutex also guards the budgets. All times are values of readClock.
	mutex sync.Mutex
	// newestSample is from any node, and samples has that of each endpoint.
	newestSample       latencySample
	samples            map[string]latencySample
	datagramAnsweredAt time.Duration
	// lagDecayedAt is the time at which the lag of every timer has decayed to zero.
	lagDecayedAt  time.Duration
	budgets       map[uint64]*queryBudget // by incarnation
	brokerBackoff brokerBackoff
}

// latencySample is the latency of the newest request that has an answer. Its times are values of readClock.
type latencySample struct{ latency, startedAt, answeredAt time.Duration }

// update ignores an older request. A queue delays later requests too. A node that was frozen or starting answers the newest promptly.
func (sample *latencySample) update(latency, limit, now time.Duration) {
	if startedAt := now - latency; startedAt >= sample.startedAt {
		*sample = latencySample{min(latency, limit), startedAt, now}
	}
}

// getTimeout is twice the decayed latency, and during the sample's lifetime at least a quarter more than the latency.
func (sample latencySample) getTimeout(now time.Duration) time.Duration {
	age := now - sample.answeredAt
	timeout := 2 * max(sample.latency-age/latencyDecayFactor, 0)
	if age < latencyLifetime+sample.latency {
		return max(timeout, sample.latency*5/4)
	}
	return timeout
}

// recordLatency takes the time that an answer from endpoint or a TCP handshake with it has needed.
func (pacer *pacer) recordLatency(endpoint string, latency time.Duration) {
	pacer.recordLatencyWithLimit(endpoint, latency, maxLatency)
}

// recordLatencyWithLimit counts latency up to limit for endpoint, and up to maxLatency for the other nodes.
func (pacer *pacer) recordLatencyWithLimit(endpoint string, latency, limit time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := readClock()
	pacer.newestSample.update(latency, maxLatency, now)
	sample, isKnown := pacer.samples[endpoint]
	if !isKnown {
		maps.DeleteFunc(pacer.samples, func(_ string, other latencySample) bool {
			return now-other.answeredAt >= latencyDecayFactor*max(other.latency, maxLatency)
		})
	}
	sample.update(latency, limit, now)
	pacer.samples[endpoint] = sample
}

// recordHandshake takes the duration of socket's dial. If its SYN may have been repeated and no earlier sample explains
// the duration, only the kernel knows which one was answered. A kernel's round trip below queryInterval may be that to a proxy.
func (pacer *pacer) recordHandshake(endpoint string, socket net.Conn, duration time.Duration) {
	if duration >= singleSYNTimeout {
		pacer.markSlowHandshake()
	}
	if duration < max(singleSYNTimeout, pacer.getTimeout()) {
		pacer.recordLatency(endpoint, duration)
	} else if roundTrip := getRoundTrip(socket); roundTrip >= queryInterval {
		pacer.recordSlowHandshake(roundTrip)
	}
}

// recordSlowHandshake takes a roundTrip that includes either a queue or an outage, since a repeated SYN-ACK echoes the
// timestamp of the first SYN. So it counts only until a newer request is answered, and does not delay the next poll.
func (pacer *pacer) recordSlowHandshake(roundTrip time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.newestSample.update(roundTrip, maxLatency, readClock())
	for _, budget := range pacer.budgets {
		budget.polledAt = 0
	}
}

// getTimeout returns the time within which an answer from any node is expected.
func (pacer *pacer) getTimeout() time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.newestSample.getTimeout(readClock())
}

// recordLag takes the time by which a timer was late. A process that is short of CPU time knows that before any answer
// shows it. The lag makes the queries fewer, extends handshakes and spreads failovers. It postpones no round, reattachment or reset.
func (pacer *pacer) recordLag(lag time.Duration) {
	if lag > maxLatency {
		return // The process was stopped. One that lacks CPU time has shorter lags too.
	}
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.lagDecayedAt = max(pacer.lagDecayedAt, readClock()+latencyDecayFactor*lag)
}

// getLag returns the highest decayed lag.
func (pacer *pacer) getLag() time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return max(pacer.lagDecayedAt-readClock(), 0) / latencyDecayFactor
}

// getRetryTimeout is the time after which a search repeats a query that the network or this process may have delayed.
func (pacer *pacer) getRetryTimeout() time.Duration {
	return max(pacer.getTimeout(), 2*pacer.getLag())
}

// isCongested reports whether a missing answer is more likely late than lost.
func (pacer *pacer) isCongested() bool { return pacer.getRetryTimeout() >= congestionTimeout }

// getLastTimeout is getTimeout without the decay. It suits a loop whose backoff outlasts a sample, and for which no user waits.
func (pacer *pacer) getLastTimeout() time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return 2 * pacer.newestSample.latency
}

// getGatewayTimeout is at least getTimeout. It applies to the silent gateway at endpoint, whose own link may be
// the only one with a queue, and delays no reset.
func (pacer *pacer) getGatewayTimeout(endpoint string) time.Duration {
	return max(pacer.getTimeout(), min(pacer.getEndpointTimeout(endpoint), maxPollInterval))
}

// getEndpointTimeout follows only the answers from endpoint, and may exceed maxPollInterval.
func (pacer *pacer) getEndpointTimeout(endpoint string) time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.samples[endpoint].getTimeout(readClock())
}

// recordAnswer takes the answer to a query that started at startedAt. A slow one over TCP may be the result of
// retransmissions through an outage, so it shows neither the latency nor that UDP is blocked.
func (pacer *pacer) recordAnswer(query query, startedAt time.Duration) {
	now := readClock()
	if query.transport == transportDatagram {
		pacer.recordDatagramAnswer(query.endpoint, now-startedAt, maxLatency)
	} else if now-startedAt < queryTimeout {
		pacer.mutex.Lock()
		defer pacer.mutex.Unlock()
		pacer.passesDatagrams.Store(pacer.datagramAnsweredAt != 0 && now-pacer.datagramAnsweredAt < attemptTimeout)
	}
}

// recordDatagramAnswer takes the arguments of recordLatencyWithLimit.
func (pacer *pacer) recordDatagramAnswer(endpoint string, latency, limit time.Duration) {
	pacer.recordLatencyWithLimit(endpoint, latency, limit)
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.datagramAnsweredAt = readClock()
	pacer.passesDatagrams.Store(true)
}

// resetNetwork discards what is known of the previous network.
func (pacer *pacer) resetNetwork() {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.passesDatagrams.Store(false)
	pacer.newestSample.latency, pacer.datagramAnsweredAt, pacer.brokerBackoff = 0, 0, brokerBackoff{}
	pacer.lagDecayedAt = 0
	clear(pacer.samples)
	for _, budget := range pacer.budgets {
		budget.polledAt, budget.buckets = 0, [bucketCount]time.Duration{}
	}
}

// bucket names one of a budget's token buckets.
type bucket uint8

const (
	bucketWitnesses bucket = iota
	bucketPollStreams
	bucketWitnessStreams
	bucketBrokerCalls
	bucketCount
)

var streamBursts = [bucketCount]int{bucketPollStreams: pollStreamBurst, bucketWitnessStreams: witnessStreamBurst, bucketBrokerCalls: brokerCallBurst}

// queryBudget limits a Client's queries about one incarnation.
type queryBudget struct {
	*pacer
	// usedAt is the time of the last request for the budget or a token. polledAt is 0, or that of the last query to the gateway itself.
	usedAt, polledAt time.Duration
	// buckets has the time at which each is full, and slowDialEndsAt that from which its next dial may repeat its SYN.
	buckets, slowDialEndsAt [bucketCount]time.Duration
}

func (pacer *pacer) getBudget(incarnation uint64) *queryBudget {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := readClock()
	maps.DeleteFunc(pacer.budgets, func(_ uint64, budget *queryBudget) bool { return now-budget.usedAt >= budgetLifetime })
	if pacer.budgets[incarnation] == nil {
		pacer.budgets[incarnation] = &queryBudget{pacer: pacer}
	}
	pacer.budgets[incarnation].usedAt = now
	return pacer.budgets[incarnation]
}

// allowPoll separates the queries to the gateway itself by minInterval, and by the timeout if that exceeds queryInterval.
func (budget *queryBudget) allowPoll(endpoint string, minInterval time.Duration) bool {
	interval, now := max(minInterval, budget.getGatewayTimeout(endpoint), budget.getLag()), readClock()
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if interval > queryInterval && budget.polledAt != 0 && now-budget.polledAt < interval {
		return false
	}
	budget.usedAt, budget.polledAt = now, now
	return true
}

// takeTokens returns the number of tokens that it has taken, which is at most count.
func (budget *queryBudget) takeTokens(name bucket, count, burst int, interval time.Duration) int {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	now, capacity := readClock(), time.Duration(burst)*interval
	spent := min(max(budget.buckets[name]-now, 0), capacity)
	count = min(count, int((capacity-spent)/interval))
	budget.usedAt, budget.buckets[name] = now, now+spent+time.Duration(count)*interval
	return count
}

// allowWitnesses returns how many of count witnesses may be asked.
func (budget *queryBudget) allowWitnesses(count, burst int) int {
	if budget.isCongested() {
		count = min(count, 1)
	}
	return budget.takeTokens(bucketWitnesses, count, burst, pollInterval)
}

func (budget *queryBudget) refillWitnesses() {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.buckets[bucketWitnesses] = 0
}

// streamPermit allows one TCP query.
type streamPermit struct {
	// budget is nil unless refundToken returns a token to its bucket. Where datagrams pass, even an answered TCP query is a waste.
	budget      *queryBudget
	bucket      bucket
	dialTimeout time.Duration
}

// unlimitedStream is for the queries whose number something else limits.
var unlimitedStream = streamPermit{dialTimeout: attemptTimeout}

// allowStream reports whether a TCP query may start. It costs six packets, and behind a proxy one of its slots. Without
// a token, only a network that may block UDP allows it, since its SYN then takes the place of a datagram.
func (budget *queryBudget) allowStream(name bucket, isProxied bool) (permit streamPermit, ok bool) {
	timeout, passesDatagrams := budget.getTimeout(), budget.passesDatagrams.Load() && !isProxied
	switch {
	case passesDatagrams && budget.isCongested():
		return streamPermit{}, false
	case budget.takeTokens(name, 1, streamBursts[name], streamInterval) > 0:
		if !passesDatagrams {
			permit = streamPermit{budget: budget, bucket: name}
		}
	case passesDatagrams || isProxied || name == bucketBrokerCalls:
		return streamPermit{}, false
	}
	// One dial at a time waits for a slow network. The SYNs that the kernel would repeat for the others are outside every budget.
	permit.dialTimeout = max(singleSYNTimeout, timeout)
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if now := readClock(); isProxied || now >= budget.slowDialEndsAt[name] {
		permit.dialTimeout = max(attemptTimeout, timeout)
		if name == bucketPollStreams && passesDatagrams {
			// Until the next token, the repeated SYNs find a network that returns without UDP.
			permit.dialTimeout = streamInterval - timerSlack
		}
		budget.slowDialEndsAt[name] = now + permit.dialTimeout
	}
	return permit, true
}

// refundToken follows a query that has shown no congestion and holds no slot of a proxy.
func (permit streamPermit) refundToken() {
	if budget := permit.budget; budget != nil {
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		budget.buckets[permit.bucket] -= streamInterval
	}
}
