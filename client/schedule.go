package client

import (
	"cmp"
	"time"
)

const (
	// A round asks from one to maxRoundSize witnesses. The rounds rotate through all of them.
	maxRoundSize = 8
	// A witness with at least minWitnessSilence has missed a heartbeat of the gateway, and at
	// verdictSilence it normally has the verdict.
	minWitnessSilence = 400 * time.Millisecond
	verdictSilence    = 3300 * time.Millisecond
	// A witness that misses the gateway is asked once in pollInterval, and in each round of the verdictMargin
	// that follows the expected time of a verdict.
	pollInterval  = time.Second
	verdictMargin = 2 * time.Second
	// maxVerdictWait is the wait for an expected verdict after which another witness is asked. One that
	// was frozen counts the gateway's silence from its own resume.
	maxVerdictWait = 1500 * time.Millisecond
	// retryInterval follows a round without an answer from a witness that has answered before. All clients of a gateway ask for
	// its verdict at the same time, so that is more often a queue than a further failure.
	retryInterval = 2 * queryInterval
	// Until the first answer, promptRoundCount rounds are at most retryInterval apart. The last starts within 5 s of a crash.
	promptRoundCount = 4
	// brokerDelay is the time for which a TCP connection may be pending before a broker is asked too.
	brokerDelay = 2*queryInterval - timerSlack
	// timerSlack allows for rounds that are not exactly periodic.
	timerSlack = 20 * time.Millisecond
)

// queryTransport is a way to ask for a verdict. The values are in the order of their cost for the witness.
type queryTransport uint8

const (
	transportDatagram queryTransport = iota
	// transportStream is TCP without TLS.
	transportStream
	// transportBroker is for older nodes, and for proxies that pass only TLS.
	transportBroker
)

// round is the queries to start at one time.
type round struct {
	// witnessCount is the number of further witnesses to ask. The first streamCount of them are also asked over TCP.
	witnessCount, streamCount int
	// repeatsWitness includes the witness that has last missed the gateway, and asksGateway the silent gateway itself.
	repeatsWitness, asksGateway, asksBrokers bool
}

// roundInput is what a round depends on besides the earlier answers.
type roundInput struct {
	// answeredAt is the time of the last answer, or the watch's start. timeout is the pacer's.
	answeredAt, timeout time.Duration
	// isSuspected is set while the gateway sends Suspected frames.
	isSuspected, hasPendingStream bool
	// passesDatagrams is the pacer's.
	passesDatagrams bool
	// allowWitnesses returns how many of count witnesses the budget allows, and charges them to it.
	allowWitnesses func(count int) int
}

// querySchedule decides, without I/O, when a watch asks how many witnesses. All times are values of readClock.
//
// Only the results of queries make a round larger or add TCP. The passing of time does not, so a process
// that is short of CPU time sends no more queries than any other (journal/verdict-queries.md).
type querySchedule struct {
	isProxied bool
	// roundAt is the time of the last round, and repeatedAt that of the last one with repeatsWitness.
	roundAt, repeatedAt time.Duration
	// roundCount is the number of changes of roundAt, the first of which was to firstRoundAt.
	roundCount   int
	firstRoundAt time.Duration
	// roundSize is the number of witnesses that the round at roundAt would have asked without a budget.
	roundSize int
	// verdictAt is 0, or the earliest time at which a witness that does not hear the gateway expects the verdict.
	verdictAt         time.Duration
	hasMissingWitness bool
	// isGatewayHeard is set once any answer shows that the gateway ran during the silence. It may then
	// be on the losing side of a partition, and only some witnesses learn its verdict.
	isGatewayHeard bool
	// heardAt is 0, or the start of the last query whose witness has received the gateway's heartbeats. A restarted node states no silence.
	heardAt time.Duration
	// unansweredCount is the number of datagrams to witnesses in the rounds since the last answer to one.
	unansweredCount int
	// streamedAt is 0, or the time of the first query over TCP since the last answer that needed no broker.
	streamedAt time.Duration
}

// recordAnswer takes an answer without a verdict, from a witness that has not heard the gateway for
// witnessSilence. That counts from the query's start, since the answer may have waited in the socket.
func (schedule *querySchedule) recordAnswer(startedAt time.Duration, transport queryTransport, witnessSilence time.Duration) {
	if transport == transportDatagram {
		schedule.unansweredCount = 0
	}
	if transport != transportBroker {
		schedule.streamedAt = 0
	}
	if witnessSilence < minWitnessSilence {
		if schedule.isGatewayHeard = true; witnessSilence > 0 {
			schedule.heardAt = max(schedule.heardAt, startedAt)
		}
		return
	}
	schedule.hasMissingWitness = true
	expectedAt := startedAt + verdictSilence - witnessSilence
	if startedAt < expectedAt+verdictMargin {
		schedule.verdictAt = min(cmp.Or(schedule.verdictAt, expectedAt), expectedAt)
	}
}

// getRoundDelay returns the time from now until the next call of planRound.
func (schedule *querySchedule) getRoundDelay(now time.Duration) time.Duration {
	if now < schedule.verdictAt {
		return min(schedule.verdictAt-now, queryInterval)
	}
	return queryInterval
}

// planRound returns the queries that are due. The caller has read the answer to each datagram of the previous round, or found its socket empty.
func (schedule *querySchedule) planRound(now time.Duration, input roundInput) (next round) {
	if now >= schedule.verdictAt+verdictMargin {
		schedule.verdictAt = 0
	}
	interval := input.timeout
	if schedule.roundCount < promptRoundCount && input.answeredAt < schedule.firstRoundAt {
		// The timeout may be that of a congestion that has ended, and the first witnesses may have failed with the gateway.
		interval = min(interval, retryInterval)
	}
	isRetry := schedule.hasMissingWitness && input.answeredAt < schedule.roundAt
	if isRetry {
		interval = max(interval, retryInterval)
	}
	isStillHeard := !schedule.hasMissingWitness && schedule.heardAt != 0 && schedule.heardAt >= schedule.roundAt
	isVerdictDue := schedule.verdictAt != 0 && now >= schedule.verdictAt
	next.repeatsWitness = schedule.hasMissingWitness && (isVerdictDue || schedule.verdictAt == 0 && now-schedule.repeatedAt >= pollInterval-timerSlack)
	switch {
	case next.repeatsWitness && schedule.repeatedAt < schedule.verdictAt:
		schedule.roundSize = 0 // Neither congestion nor the budget delays the query at the verdict's expected time.
	case interval > queryInterval && schedule.roundAt != 0 && now-schedule.roundAt < interval-timerSlack:
		return round{}
	case schedule.isGatewayHeard && input.isSuspected:
		schedule.roundSize = maxRoundSize
	case isStillHeard && now-schedule.heardAt < pollInterval-timerSlack:
		return round{}
	case isStillHeard:
		schedule.roundSize = 1
	case now < schedule.verdictAt && now-input.answeredAt < maxVerdictWait-timerSlack:
		return round{}
	case isRetry && schedule.roundSize == 0:
		schedule.roundSize, next.repeatsWitness = 1, false
	case schedule.hasMissingWitness && !isRetry:
		schedule.roundSize = 1
	default:
		schedule.roundSize = min(max(2*schedule.roundSize, 1), maxRoundSize)
	}
	next.witnessCount = input.allowWitnesses(schedule.roundSize)
	next.asksGateway = next.witnessCount > 0 && (schedule.roundSize == maxRoundSize || schedule.hasMissingWitness && schedule.verdictAt == 0)
	next.asksBrokers = schedule.streamedAt != 0 && (!input.hasPendingStream || now-schedule.streamedAt >= brokerDelay)
	next.streamCount = next.witnessCount
	// On a slow route that may block UDP, the wait for a datagram's answer would make the reset late.
	if isSlowWithoutUDP := input.timeout > retryInterval && !input.passesDatagrams; !schedule.isProxied && !isSlowWithoutUDP {
		next.streamCount = min(schedule.unansweredCount, next.witnessCount)
		if now-schedule.roundAt < input.timeout-timerSlack {
			next.streamCount = 0 // The answers to the last round are not yet overdue.
		}
		schedule.unansweredCount += next.witnessCount
	}
	if next.streamCount > 0 {
		schedule.streamedAt = cmp.Or(schedule.streamedAt, now)
	}
	if next.repeatsWitness {
		schedule.repeatedAt = now
	}
	if next != (round{}) || isRetry {
		schedule.roundAt, schedule.roundCount = now, schedule.roundCount+1
		schedule.firstRoundAt = cmp.Or(schedule.firstRoundAt, now)
	}
	return next
}

// computeStride returns the distance between consecutive choices in a sorted list of witnessCount endpoints.
// Adjacent ones often fail together, as the processes of a machine do. The choices reach every endpoint.
func computeStride(witnessCount int) int {
	// The golden section spreads any number of choices evenly.
	for stride := max(witnessCount*382/1000, 1); ; stride++ {
		divisor, remainder := witnessCount, stride
		for remainder != 0 {
			divisor, remainder = remainder, divisor%remainder
		}
		if divisor == 1 {
			return stride
		}
	}
}
