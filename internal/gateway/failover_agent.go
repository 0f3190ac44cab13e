package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/recovery"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// The ranks of a recovery's queries. That of a burst is the number of answers that its record lacks. So the
// sessions finish one after the other, and a small record does not wait for a large one.
const (
	rankCommit = iota
	rankRepair
	rankProbe
)

// The interval between two queries that make no progress doubles within these bounds.
const (
	minQueryInterval = 20 * time.Millisecond
	maxQueryInterval = 160 * time.Millisecond
)

var (
	errNoRecord = finalError{errors.New("the VM's host has no record of the session")}
	errDataLost = finalError{errors.New("the VM's host lacks bytes that the gateway had not delivered")}
	errOutdated = errors.New("the record of the VM's host has changed")
	errNoAnswer = errors.New("the VM is paused, or its host does not answer or has no verdict")
)

// openAgentExchange is agentExchanges.openExchange for the VM that was at known.
func (inc *incarnation) openAgentExchange(known model.Location) *agentExchange {
	return inc.recoveries.exchanges.openExchange(func() (model.Location, error) {
		switch location := inc.locations.applyLocation(known); {
		case location.State == model.StateDeleted:
			return location, finalError{errors.New("the VM was stopped, deleted or lost")}
		case location.State == model.StateRunning && inc.LacksFencing(location.Host.Name):
			return location, finalError{fmt.Errorf("the agent of host %s is too old", location.Host.Name)}
		default:
			return location, nil
		}
	}, inc.SendToHost)
}

// repeatQuery sends the results of buildMessage, one at a time, until isDone reports true. It returns errNoAnswer at the end of ctx.
func (exchange *agentExchange) repeatQuery(ctx context.Context, buildMessage func() *ovgatev1.FailoverQuery, rank int, handle func(*ovgatev1.FailoverAnswer), isDone func() bool) error {
	for interval := minQueryInterval; !isDone(); interval = min(2*interval, maxQueryInterval) {
		if ctx.Err() != nil {
			return errNoAnswer
		}
		retryAt := time.Now().Add(interval)
		query, err := exchange.sendQuery(ctx, buildMessage(), rank, handle)
		if err != nil {
			return err
		}
		if query != nil {
			exchange.all.waitForAnswers(query, 2*interval)
		}
		// A timer that is already due can crash the race detector in a test with testing/synctest.
		if delay := time.Until(retryAt); delay > 0 && !isDone() {
			wait.Sleep(ctx, delay)
		}
	}
	return nil
}

// explainOutcome returns nil for an outcome after which the same query may succeed.
func explainOutcome(result model.FailoverResult, query model.FailoverQuery) error {
	switch {
	case result.Outcome == model.FailoverHeld && result.Holder != query.LostHolder:
		return heldError{result}
	case result.Outcome == model.FailoverNoRecord:
		return errNoRecord
	case result.Outcome == model.FailoverDataLost:
		return errDataLost
	case result.Outcome == model.FailoverOutdated:
		return errOutdated
	}
	return nil
}

// recordReader is the state of one readRecord.
type recordReader struct {
	exchange *agentExchange
	assembly *recovery.Assembly
	// refusal is nil, or the error of the first answer that ends the read.
	refusal atomic.Pointer[error]
	// progressAt is nil, or the time of the last new chunk.
	progressAt atomic.Pointer[time.Time]
}

// readRecord gives plan all that the agent has of the session. It fails after recoveryTimeout without a new byte,
// which excludes the wait for other sessions' bursts.
func (exchange *agentExchange) readRecord(ctx context.Context, plan *recovery.Plan) (err error) {
	reader := &recordReader{exchange: exchange, assembly: recovery.NewAssembly(plan)}
	for isStalled := true; err == nil; {
		missingCount := reader.assembly.CountMissing()
		switch refusal := reader.refusal.Load(); {
		case reader.assembly.UpdatePlan():
			return nil
		case refusal != nil:
			return *refusal
		case missingCount == 0:
			return errOutdated // The answers contradict each other.
		case isStalled:
			isStalled, err = false, reader.probeAgent(ctx)
		default:
			isStalled, err = reader.requestMissing(ctx)
		}
	}
	return err
}

func (reader *recordReader) buildMessage(index, count int) *ovgatev1.FailoverQuery {
	message := wire.EncodeFailoverQuery(reader.assembly.GetQuery(index), nil)
	message.AnswerCount = uint32(count)
	return message
}

func (reader *recordReader) newAnswerHandler(index int) func(*ovgatev1.FailoverAnswer) {
	return func(answer *ovgatev1.FailoverAnswer) {
		result := wire.DecodeFailoverResult(answer)
		if result.Outcome == model.FailoverAvailable && reader.assembly.AddAnswer(index, answer) {
			reader.progressAt.Store(new(time.Now()))
		} else if err := explainOutcome(result, reader.assembly.GetQuery(index)); err != nil {
			reader.refusal.CompareAndSwap(nil, &err)
		}
	}
}

// hasProgressSince reports whether a new chunk has arrived at start or later.
func (reader *recordReader) hasProgressSince(start time.Time) bool {
	progressAt := reader.progressAt.Load()
	return progressAt != nil && !progressAt.Before(start)
}

// probeAgent asks for one missing chunk until any has arrived, or a refusal. The first answer states the record's size.
func (reader *recordReader) probeAgent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	startedAt := time.Now()
	index, count := reader.assembly.FindMissing(0, 1)
	return reader.exchange.repeatQuery(ctx, func() *ovgatev1.FailoverQuery { return reader.buildMessage(index, 1) }, rankProbe, reader.newAnswerHandler(index),
		func() bool { return count == 0 || reader.hasProgressSince(startedAt) || reader.refusal.Load() != nil })
}

// requestMissing asks once for each missing chunk, as fast as the windows allow. It stops when no new chunk has arrived
// during a whole query, so that a silent host or a paused VM leaves the shared window to the others.
func (reader *recordReader) requestMissing(ctx context.Context) (isStalled bool, err error) {
	var pending sync.WaitGroup
	defer pending.Wait()
	// The queries that have been sent are awaited after this ends.
	sendContext, stopSending := context.WithCancel(ctx)
	defer stopSending()
	for nextIndex := 0; sendContext.Err() == nil; {
		index, count := reader.assembly.FindMissing(nextIndex, burstAnswerCount)
		if nextIndex = index + count; count == 0 {
			pending.Wait()
			return sendContext.Err() != nil, nil
		}
		rank := rankRepair
		if count > 1 {
			rank = reader.assembly.CountMissing()
		}
		query, err := reader.exchange.sendQuery(sendContext, reader.buildMessage(index, count), rank, reader.newAnswerHandler(index))
		if query == nil {
			return true, err
		}
		pending.Go(func() {
			if reader.exchange.all.waitForAnswers(query, 2*minQueryInterval); !reader.hasProgressSince(query.sentAt) {
				stopSending()
			}
		})
	}
	return true, nil
}

// commitRecovery returns zero and an error if the agent's decision is unknown.
func (exchange *agentExchange) commitRecovery(ctx context.Context, plan *recovery.Plan, term model.Term) (model.FailoverOutcome, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	query, commit := plan.GetQuery(), &model.FailoverCommit{PreviousTerm: plan.Record.Term, Term: term, Progress: plan.Record.Progress}
	var decision atomic.Pointer[model.FailoverResult]
	err := exchange.repeatQuery(ctx, func() *ovgatev1.FailoverQuery { return wire.EncodeFailoverQuery(query, commit) }, rankCommit, func(answer *ovgatev1.FailoverAnswer) {
		if result := wire.DecodeFailoverResult(answer); result.Outcome == model.FailoverGranted || explainOutcome(result, query) != nil {
			decision.CompareAndSwap(nil, &result)
		}
	}, func() bool { return decision.Load() != nil })
	if err != nil {
		return 0, fmt.Errorf("the VM's host has not answered the claim: %w", err)
	}
	result := *decision.Load()
	return result.Outcome, explainOutcome(result, query)
}
