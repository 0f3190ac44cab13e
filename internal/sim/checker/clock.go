package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/ovgate/ovgate/internal/sim/record"
)

const (
	// maxClockError is the error bound above which a sample uses the client's round-trip time.
	maxClockError = 2 * time.Millisecond
	// maxClockAllowance keeps a large error bound from excusing a false EOF or an early close.
	maxClockAllowance = 10 * time.Millisecond
)

// getErrorBound returns the largest error of the machine's clock in span. The reference has none.
func (machine *Machine) getErrorBound(span interval) (bound int64) {
	first := sort.Search(len(machine.Clock), func(index int) bool { return machine.Clock[index].Time > span.start })
	for index, estimate := range machine.Clock[max(first-1, 0):] {
		if index > 0 && estimate.Time > span.end {
			break
		}
		bound = max(bound, int64(estimate.ErrorBound))
	}
	return bound
}

// isTooEarly reports whether an event that follows from source's FIN preceded earliestTime at
// destination by more than their clocks can differ. It counts the events that the clocks excuse.
func (checker *checker) isTooEarly(eventTime, earliestTime int64, source, destination *sessionSide) bool {
	if eventTime >= earliestTime {
		return false
	}
	if source.finMachine == nil || destination.eofMachine == nil || source.finMachine == destination.eofMachine {
		return true
	}
	span := interval{destination.finReceivedTime, destination.finReceivedTime}
	errorBound := source.finMachine.getErrorBound(span) + destination.eofMachine.getErrorBound(span)
	if earliestTime-eventTime > min(errorBound, int64(maxClockAllowance)) {
		return true
	}
	checker.report.ClockExcusedEventCount++
	return false
}

// addClockError corrects a sample whose client and guest are on different machines.
func (checker *checker) addClockError(next *sample, window window, excluded intervalSet) {
	index := slices.IndexFunc(checker.Machines, func(machine Machine) bool { return machine.Name == window.pause.Machine })
	if index < 0 || &checker.Machines[index] == next.session.machine || next.frameIndex < 0 || next.stall == never {
		return
	}
	span := interval{window.pause.ResumeTime, window.end}
	bound := checker.Machines[index].getErrorBound(span) + next.session.machine.getErrorBound(span)
	checker.clockErrors = append(checker.clockErrors, bound)
	if bound > int64(maxClockError) {
		if roundTrip, found := measureRoundTrip(next.session, next.sender, window, excluded); found {
			checker.report.RoundTripSampleCount++
			next.stall = roundTrip
			return
		}
	}
	next.stall += bound
}

// measureRoundTrip returns the longest time from a request to its answer, without blackouts, which
// the client's clock alone measures. It finds none unless each frame of sender in the window
// belongs to a request with an answer, or to an answer.
func measureRoundTrip(session *session, sender record.Side, window window, excluded intervalSet) (roundTrip int64, found bool) {
	requests, answers := session.sides[record.Client].frames, session.sides[record.Guest].frames
	// An answer is scheduled at the very time at which the guest has read its request.
	requestTimes, answerTimes := map[int64]int64{}, map[int64]int64{}
	for _, request := range requests {
		requestTimes[request.deliveryTime] = request.scheduledTime
	}
	for _, answer := range answers {
		answerTimes[answer.scheduledTime] = answer.deliveryTime
	}
	for _, frame := range session.sides[sender].frames {
		if !window.contains(&frame) || !frame.endsMessage {
			continue
		}
		readTime := frame.deliveryTime
		if sender == record.Guest {
			readTime = frame.scheduledTime
		}
		requestTime, hasRequest := requestTimes[readTime]
		answerTime, hasAnswer := answerTimes[readTime]
		if !hasRequest || !hasAnswer || answerTime == never {
			return 0, false
		}
		roundTrip, found = max(roundTrip, excluded.measureOutside(requestTime, answerTime)), true
	}
	return roundTrip, found
}

func (checker *checker) summarizeClocks() {
	var roundTrips []int64
	for _, machine := range checker.Machines {
		for _, estimate := range machine.Clock {
			roundTrips = append(roundTrips, int64(estimate.RoundTrip))
		}
	}
	checker.report.NetworkRoundTrip, checker.report.ClockErrorBound = summarizeDurations(roundTrips), summarizeDurations(checker.clockErrors)
}
