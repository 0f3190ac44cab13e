package client

import (
	"cmp"
	"time"
)

const (
	// A round asks from minRoundSize to maxRoundSize witnesses. The rounds rotate through all of them.
	minRoundSize = 2
	maxRoundSize = 6
	// A witness with at least minWitnessSilence has missed a heartbeat of the gateway, and at
	// verdictSilence it normally has the verdict.
	minWitnessSilence = 400 * time.Millisecond
	verdictSilence    = 3300 * time.Millisecond
	// After outageDelay without any answer, the client's own network is down, and outageInterval separates the rounds.
	outageDelay    = 3 * time.Second
	outageInterval = 2 * queryInterval
	// The times without an answer after which the next transport is used too. Rounds are not exactly periodic.
	streamDelay = queryInterval - timerSlack
	brokerDelay = 2*queryInterval - timerSlack
	timerSlack  = 20 * time.Millisecond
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
	witnessCount int
	// asksGateway includes the silent gateway itself, which reports the client's address.
	asksGateway bool
	transports  [transportCount]bool
}

// querySchedule decides, without I/O, when a watch asks how many witnesses. All times are values of readClock.
type querySchedule struct {
	isProxied bool
	roundAt   time.Duration
	// verdictAt is 0, or the earliest time at which a witness that does not hear the gateway expects the verdict.
	verdictAt time.Duration
	// isGatewayHeard is set once any answer shows that the gateway ran during the silence. It may then
	// be on the losing side of a partition, and only some witnesses learn its verdict.
	isGatewayHeard bool
	// overdueRoundSize grows with each round for which an answer or the verdict is overdue.
	overdueRoundSize int
	// unansweredSince is 0, or the time of a transport's first query since its last answer.
	unansweredSince [transportCount]time.Duration
}

// recordAnswer takes an answer without a verdict, from a witness that has not heard the gateway for witnessSilence.
func (schedule *querySchedule) recordAnswer(now time.Duration, transport queryTransport, witnessSilence time.Duration) {
	clear(schedule.unansweredSince[transport:])
	if witnessSilence < minWitnessSilence {
		schedule.isGatewayHeard = true
		return
	}
	expectedAt := now + max(0, verdictSilence-witnessSilence)
	schedule.verdictAt = min(cmp.Or(schedule.verdictAt, expectedAt), expectedAt)
}

// getRoundDelay returns the time from now until the next call of planRound.
func (schedule *querySchedule) getRoundDelay(now time.Duration) time.Duration {
	if now < schedule.verdictAt {
		return min(schedule.verdictAt-now, queryInterval)
	}
	return queryInterval
}

// planRound returns the queries that are due. answeredAt is the time of the last answer, or the watch's start.
func (schedule *querySchedule) planRound(now, answeredAt time.Duration, hasPendingStream bool) (next round) {
	switch isOutage := now-answeredAt >= outageDelay; {
	case isOutage && now-schedule.roundAt < outageInterval-timerSlack:
		return round{}
	case isOutage || schedule.roundAt == 0:
		next = round{witnessCount: minRoundSize, asksGateway: true}
	case schedule.isGatewayHeard:
		next = round{witnessCount: maxRoundSize, asksGateway: true}
	case now < schedule.verdictAt:
		schedule.overdueRoundSize = 0
		return round{}
	default:
		schedule.overdueRoundSize = min(schedule.overdueRoundSize+minRoundSize, maxRoundSize)
		next = round{witnessCount: schedule.overdueRoundSize, asksGateway: schedule.overdueRoundSize == maxRoundSize}
	}
	schedule.roundAt = now
	isUnanswered := func(transport queryTransport, delay time.Duration) bool {
		since := schedule.unansweredSince[transport]
		return since != 0 && now-since >= delay
	}
	streamTimeout := time.Duration(0)
	if hasPendingStream {
		streamTimeout = brokerDelay
	}
	next.transports[transportDatagram] = !schedule.isProxied
	next.transports[transportStream] = schedule.isProxied || isUnanswered(transportDatagram, streamDelay)
	next.transports[transportBroker] = isUnanswered(transportStream, streamTimeout)
	for transport, isUsed := range next.transports {
		if isUsed {
			schedule.unansweredSince[transport] = cmp.Or(schedule.unansweredSince[transport], now)
		}
	}
	return next
}
