package client

import (
	"cmp"
	"time"
)

const (
	// A round asks from one to maxRoundSize witnesses. The rounds rotate through all of them.
	maxRoundSize    = 8
	outageRoundSize = 2
	// A witness with at least minWitnessSilence has missed a heartbeat of the gateway, and at
	// verdictSilence it normally has the verdict.
	minWitnessSilence = 400 * time.Millisecond
	verdictSilence    = 3300 * time.Millisecond
	// Once all witnesses have been asked, pollInterval separates the rounds, except in the verdictMargin
	// that follows the expected time of a verdict.
	pollInterval  = time.Second
	verdictMargin = 2 * time.Second
	// maxVerdictWait is the wait for an expected verdict after which another witness is asked. One that
	// was frozen counts the gateway's silence from its own resume.
	maxVerdictWait = 1500 * time.Millisecond
	// After outageDelay without any answer, the client's own network is down, and outageInterval separates the rounds.
	outageDelay    = 3 * time.Second
	outageInterval = 2 * queryInterval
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
	transportCount
)

// round is the queries to start at one time.
type round struct {
	// queryCounts has the number of witnesses to ask over each transport. One call covers all brokers.
	queryCounts [transportCount]int
	// repeatsWitness starts with the witness that answered last, instead of the next one.
	repeatsWitness bool
	// asksGateway includes the silent gateway itself.
	asksGateway bool
}

// querySchedule decides, without I/O, when a watch asks how many witnesses. All times are values of readClock.
//
// Only the results of queries make a round larger or add TCP. The passing of time does not, so a process
// that is short of CPU time sends no more queries than any other (journal/verdict-queries.md).
type querySchedule struct {
	isProxied bool
	roundAt   time.Duration
	// roundSize is the number of witnesses in the round at roundAt.
	roundSize int
	// askedCount is the sum of all rounds' sizes.
	askedCount int
	// verdictAt is 0, or the earliest time at which a witness that does not hear the gateway expects the verdict.
	verdictAt time.Duration
	hasAnswer bool
	// isGatewayHeard is set once any answer shows that the gateway ran during the silence. It may then
	// be on the losing side of a partition, and only some witnesses learn its verdict.
	isGatewayHeard bool
	// unansweredCount is the number of datagrams to witnesses in the rounds since the last answer to one.
	unansweredCount int
	// streamedAt is 0, or the time of the first query over TCP since the last answer that needed no broker.
	streamedAt time.Duration
}

// recordAnswer takes an answer without a verdict, from a witness that has not heard the gateway for
// witnessSilence. That counts from the query's start, since the answer may have waited in the socket.
func (schedule *querySchedule) recordAnswer(startedAt time.Duration, transport queryTransport, witnessSilence time.Duration) {
	schedule.hasAnswer = true
	if transport == transportDatagram {
		schedule.unansweredCount = 0
	}
	if transport != transportBroker {
		schedule.streamedAt = 0
	}
	if witnessSilence < minWitnessSilence {
		schedule.isGatewayHeard = true
		return
	}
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

// planRound returns the queries that are due. answeredAt is the time of the last answer, or the watch's
// start. The caller has read the answer to each datagram of the previous round, or found its socket empty.
func (schedule *querySchedule) planRound(now, answeredAt time.Duration, witnessCount int, hasPendingStream bool) (next round) {
	if now >= schedule.verdictAt+verdictMargin {
		schedule.verdictAt = 0
	}
	isVerdictDue := schedule.verdictAt != 0 && now >= schedule.verdictAt
	isPolling := schedule.hasAnswer && schedule.askedCount >= max(witnessCount, maxRoundSize) && !isVerdictDue
	isOutage := now-answeredAt >= outageDelay && schedule.streamedAt != 0
	switch {
	case isOutage && now-schedule.roundAt < outageInterval-timerSlack:
		return round{}
	case isOutage:
		schedule.roundSize = outageRoundSize
	case isPolling && now-schedule.roundAt < pollInterval-timerSlack:
		return round{}
	case schedule.isGatewayHeard:
		schedule.roundSize = maxRoundSize
	case now < schedule.verdictAt && now-answeredAt < maxVerdictWait-timerSlack:
		return round{}
	case now < schedule.verdictAt:
		schedule.roundSize = 1
	case schedule.roundAt < schedule.verdictAt:
		schedule.roundSize = 1
		next.repeatsWitness = true
	default:
		schedule.roundSize = min(max(2*schedule.roundSize, 1), maxRoundSize)
	}
	schedule.roundAt = now
	schedule.askedCount += schedule.roundSize
	next.asksGateway = isOutage || schedule.roundSize == maxRoundSize
	if schedule.isProxied {
		next.queryCounts[transportStream] = schedule.roundSize
	} else {
		next.queryCounts[transportDatagram] = schedule.roundSize
		next.queryCounts[transportStream] = min(schedule.unansweredCount, schedule.roundSize)
		schedule.unansweredCount += schedule.roundSize
	}
	if schedule.streamedAt != 0 && (!hasPendingStream || now-schedule.streamedAt >= brokerDelay) {
		next.queryCounts[transportBroker] = 1
	}
	if next.queryCounts[transportStream] > 0 {
		schedule.streamedAt = cmp.Or(schedule.streamedAt, now)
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
