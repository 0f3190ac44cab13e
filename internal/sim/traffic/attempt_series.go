package traffic

import (
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
)

// retryRecorder gives each attempt within a dial its own record, so that the client's retries hide no failure from the checks.
type retryRecorder interface {
	// recordAttempt takes the result of the current attempt, which is nil after a success. It ignores a second result.
	recordAttempt(err error)
	// startRetry replaces the current attempt with a new one, or reports false if the user has given up.
	startRetry() bool
}

// attemptSeries is the attempts of one dial. It belongs to the dial's goroutine.
type attemptSeries struct {
	lifetime    *lifetime
	destination target
	// These describe the current attempt.
	id         record.SessionID
	attempt    record.Attempt
	isRecorded bool
}

// dialSession returns nil if the last attempt has failed.
func (series *attemptSeries) dialSession(scheduledTime int64) clientConnection {
	worker := series.lifetime.slot.worker
	worker.dialMutex.RLock()
	defer worker.dialMutex.RUnlock()
	if worker.dialContext.Err() != nil {
		return nil
	}
	destination := series.destination
	if series.lifetime.mayRetry(scheduledTime) {
		destination.retries = series
	}
	series.startAttempt(scheduledTime, series.lifetime.isRetry)
	connection, err := worker.dial(worker.dialContext, destination, &series.attempt)
	if series.recordAttempt(err); err != nil {
		return nil
	}
	return connection
}

func (series *attemptSeries) startAttempt(scheduledTime int64, isRetry bool) {
	slot := series.lifetime.slot
	series.id, series.isRecorded = record.SessionID{Slot: slot.number, Generation: slot.attemptCount.Add(1)}, false
	series.attempt = record.Attempt{
		Purpose: slot.purpose, Kind: slot.Kind, IsRetry: isRetry,
		ScheduledTime: scheduledTime, CloseTime: series.lifetime.closeTime, Tenant: series.destination.tenant, Target: series.destination.name,
	}
}

func (series *attemptSeries) startRetry() bool {
	now := monotime.Now()
	isAllowed := series.lifetime.mayRetry(now)
	if isAllowed {
		series.startAttempt(now, true)
	}
	return isAllowed
}

func (series *attemptSeries) recordAttempt(err error) {
	if series.isRecorded {
		return
	}
	series.isRecorded = true
	worker := series.lifetime.slot.worker
	event := record.Event{Type: record.EventAttempt, Session: series.id, Side: record.Client, Attempt: &series.attempt, Time: monotime.Now()}
	if err != nil {
		worker.failedAttemptCount.Add(1)
		event.Detail = err.Error()
		if worker.dialContext.Err() != nil {
			series.attempt.Code = record.CodeUnfinished
		}
	}
	worker.records.WriteEvent(event)
}
