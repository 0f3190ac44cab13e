package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/gateway/recovery"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// These limits keep the answers from overflowing the socket that also receives the heartbeats.
const (
	maxHostQueryCount = 32
	// Of all queries, maxBurstQueryCount may ask for burstAnswerCount answers. The others ask for one.
	maxBurstQueryCount = 8
	burstAnswerCount   = 32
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
)

// agentExchanges passes the agents' answers to the goroutines that wait for them. The zero value is ready for concurrent use.
type agentExchanges struct {
	mutex   sync.Mutex
	pending map[exchangeKey]chan *ovgatev1.FailoverAnswer
	// slots has a semaphore for each host, and one with an empty name for the bursts.
	slots map[string]chan struct{}
}

type exchangeKey struct {
	host string
	id   uint64
}

func (all *agentExchanges) getSlots(name string, count int) chan struct{} {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.slots == nil {
		all.slots, all.pending = map[string]chan struct{}{}, map[exchangeKey]chan *ovgatev1.FailoverAnswer{}
	}
	if all.slots[name] == nil {
		all.slots[name] = make(chan struct{}, count)
	}
	return all.slots[name]
}

// setReceiver follows getSlots, and takes nil at the end of an exchange.
func (all *agentExchanges) setReceiver(key exchangeKey, answers chan *ovgatev1.FailoverAnswer) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if answers == nil {
		delete(all.pending, key)
	} else {
		all.pending[key] = answers
	}
}

// handleAnswer drops a late or repeated answer.
func (all *agentExchanges) handleAnswer(host *mesh.Peer, answer *ovgatev1.FailoverAnswer) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	select {
	case all.pending[exchangeKey{host.Name, answer.GetId()}] <- answer:
	default:
	}
}

// askAgent sends query to the VM's host once, and calls handle for each answer until the last one or timeout.
// It fails only if no later query can succeed. Without a running VM, it sends nothing.
func (inc *incarnation) askAgent(ctx context.Context, known model.Location, query *ovgatev1.FailoverQuery, timeout time.Duration, handle func(*ovgatev1.FailoverAnswer)) error {
	all, location := &inc.recoveries.exchanges, inc.locations.applyLocation(known)
	switch {
	case location.State == model.StateDeleted:
		return finalError{errors.New("the VM was stopped, deleted or lost")}
	case location.State != model.StateRunning:
		return nil
	case inc.LacksFencing(location.Host.Name):
		return finalError{fmt.Errorf("the agent of host %s is too old", location.Host.Name)}
	}
	slots := all.getSlots(location.Host.Name, maxHostQueryCount)
	if query.AnswerCount > 1 {
		slots = all.getSlots("", maxBurstQueryCount)
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil
	}
	query.Id, query.VmId, query.Epoch = rand.Uint64(), location.VM[:], uint64(location.Epoch)
	key, answers := exchangeKey{location.Host.Name, query.Id}, make(chan *ovgatev1.FailoverAnswer, max(1, query.AnswerCount))
	all.setReceiver(key, answers)
	defer all.setReceiver(key, nil)
	inc.SendToHost(location.Host.Name, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_FailoverQuery{FailoverQuery: query}})
	for expiry := time.After(timeout); ; {
		select {
		case answer := <-answers:
			if handle(answer); answer.IsLast {
				return nil
			}
		case <-expiry:
			return nil
		}
	}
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

// readRecord gives plan all that the agent has of the session.
func (inc *incarnation) readRecord(ctx context.Context, plan *recovery.Plan, location model.Location) error {
	answerCount := uint32(1)
	for interval := minQueryInterval; ; {
		var (
			isComplete bool
			refusal    error
		)
		query, retryAt := plan.GetQuery(), time.Now().Add(interval)
		message := wire.EncodeFailoverQuery(query, nil)
		message.AnswerCount = answerCount
		err := inc.askAgent(ctx, location, message, 2*interval, func(answer *ovgatev1.FailoverAnswer) {
			if result := wire.DecodeFailoverResult(answer); result.Outcome != model.FailoverAvailable {
				refusal = explainOutcome(result, query)
			} else if !isComplete {
				isComplete = plan.AddAnswer(query, result, answer.Offset, answer.Data)
			}
		})
		if err = errors.Join(err, refusal); err != nil || isComplete {
			return err
		}
		if plan.GetQuery() != query {
			answerCount, interval = burstAnswerCount, minQueryInterval
			continue
		}
		if !wait.Sleep(ctx, time.Until(retryAt)) || ctx.Err() != nil {
			return errors.New("the VM is paused, or its host does not answer or has no verdict")
		}
		interval = min(2*interval, maxQueryInterval)
	}
}

// commitRecovery returns zero and an error if the agent's decision is unknown.
func (inc *incarnation) commitRecovery(plan *recovery.Plan, location model.Location, term model.Term) (model.FailoverOutcome, error) {
	ctx, cancel := context.WithTimeout(inc.streams.ctx, commitTimeout)
	defer cancel()
	query, commit := plan.GetQuery(), &model.FailoverCommit{PreviousTerm: plan.Record.Term, Term: term, Progress: plan.Record.Progress}
	for interval := minQueryInterval; ; interval = min(2*interval, maxQueryInterval) {
		var result model.FailoverResult
		retryAt := time.Now().Add(interval)
		err := inc.askAgent(ctx, location, wire.EncodeFailoverQuery(query, commit), 2*interval, func(answer *ovgatev1.FailoverAnswer) {
			result = wire.DecodeFailoverResult(answer)
		})
		if err = errors.Join(err, explainOutcome(result, query)); err != nil || result.Outcome == model.FailoverGranted {
			return result.Outcome, err
		}
		if !wait.Sleep(ctx, time.Until(retryAt)) || ctx.Err() != nil {
			return 0, fmt.Errorf("the VM's host has not answered the claim: %w", context.Cause(ctx))
		}
	}
}
