package mirror

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// MaxQuorumAge is how long after a quorum confirmation a control node may answer from memory.
	MaxQuorumAge = 5 * time.Second

	roundInterval   = 500 * time.Millisecond
	roundTimeout    = 2 * time.Second
	roundRetryDelay = 50 * time.Millisecond
	// pacedRoundInterval is the minimum time between the starts of two rounds for SynchronizePaced.
	pacedRoundInterval = 10 * time.Millisecond
	// synchronizeTimeout covers one leader election.
	synchronizeTimeout = 3 * time.Second
)

// CheckQuorum returns the age of the last quorum confirmation, and an error if it exceeds
// MaxQuorumAge. The State holds every change that was committed before that confirmation.
// It also fails while the Mirror is held.
func (mirror *Mirror) CheckQuorum() (time.Duration, error) {
	age, err := mirror.getQuorumAge()
	if err == nil && mirror.isHeld() {
		return 0, newHoldError()
	}
	return age, err
}

func (mirror *Mirror) getQuorumAge() (time.Duration, error) {
	if damage := mirror.damage.Load(); damage != nil {
		return 0, connect.NewError(connect.CodeUnavailable, *damage)
	}
	if confirmedAt := mirror.confirmedAt.Load(); confirmedAt != nil {
		if age := time.Since(*confirmedAt); age <= MaxQuorumAge {
			return age, nil
		}
	}
	return 0, newNoQuorumError()
}

// Synchronize returns once the State holds every change that was committed before the call.
// It fails at once if CheckQuorum does.
func (mirror *Mirror) Synchronize(ctx context.Context) error {
	return mirror.synchronize(ctx, mirror.roundTrigger)
}

// SynchronizePaced is Synchronize for requests that anybody can send. Together they cause at most
// one read of the store in each pacedRoundInterval, and they never delay a call of Synchronize by
// more than the round in progress.
func (mirror *Mirror) SynchronizePaced(ctx context.Context) error {
	return mirror.synchronize(ctx, mirror.pacedRoundTrigger)
}

func (mirror *Mirror) synchronize(ctx context.Context, trigger wait.Signal) error {
	err := mirror.waitForRound(ctx, trigger)
	if err == nil && mirror.isHeld() {
		return newHoldError()
	}
	return err
}

func (mirror *Mirror) waitForRound(ctx context.Context, trigger wait.Signal) error {
	if _, err := mirror.getQuorumAge(); err != nil {
		return err
	}
	mirror.progressMutex.Lock()
	round := mirror.nextRound
	mirror.progressMutex.Unlock()
	trigger.Notify()
	select {
	case <-round:
		return nil
	case <-ctx.Done():
	case <-time.After(synchronizeTimeout):
	}
	return newNoQuorumError()
}

// runQuorumRounds confirms quorum periodically and on demand. The callers of a failed round wait
// for the next one.
func (mirror *Mirror) runQuorumRounds(ctx context.Context, source *store.Store) {
	for ctx.Err() == nil {
		round, startTime := mirror.startRound(), time.Now()
		for mirror.confirmQuorum(ctx, source) != nil {
			if !wait.Sleep(ctx, roundRetryDelay) {
				return
			}
		}
		close(round)
		select {
		case <-ctx.Done():
		// A confirmation is as old as its round's start, so one that has waited for an election is renewed at once.
		case <-time.After(roundInterval - time.Since(startTime)):
		case <-mirror.roundTrigger:
		case <-mirror.pacedRoundTrigger:
			mirror.roundTrigger.WaitUntil(ctx, startTime.Add(pacedRoundInterval))
		}
	}
}

// startRound returns the channel of the callers so far. Later callers wait for the next round.
func (mirror *Mirror) startRound() chan struct{} {
	mirror.progressMutex.Lock()
	defer mirror.progressMutex.Unlock()
	round := mirror.nextRound
	mirror.nextRound = make(chan struct{})
	return round
}

func (mirror *Mirror) confirmQuorum(ctx context.Context, source *store.Store) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	revision, err := source.ConfirmQuorum(ctx)
	if err != nil {
		return err
	}
	if err := mirror.waitForRevision(ctx, revision); err != nil {
		return err
	}
	mirror.confirmedAt.Store(&startTime)
	return nil
}
