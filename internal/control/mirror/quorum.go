package mirror

import (
	"context"
	"time"

	"github.com/ovgate/ovgate/internal/store"
	"github.com/ovgate/ovgate/internal/wait"
)

const (
	// MaxQuorumAge is how long after a quorum confirmation a control node may answer from memory.
	MaxQuorumAge = 5 * time.Second

	roundInterval   = 500 * time.Millisecond
	roundTimeout    = 2 * time.Second
	roundRetryDelay = 50 * time.Millisecond
	// synchronizeTimeout covers one leader election.
	synchronizeTimeout = 3 * time.Second
)

// CheckQuorum returns the age of the last quorum confirmation, and an error if it exceeds
// MaxQuorumAge. The State holds every change that was committed before that confirmation.
func (mirror *Mirror) CheckQuorum() (time.Duration, error) {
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
	if _, err := mirror.CheckQuorum(); err != nil {
		return err
	}
	mirror.progressMutex.Lock()
	round := mirror.nextRound
	mirror.progressMutex.Unlock()
	mirror.roundTrigger.Notify()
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
		mirror.progressMutex.Lock()
		round := mirror.nextRound
		mirror.nextRound = make(chan struct{})
		mirror.progressMutex.Unlock()
		for mirror.confirmQuorum(ctx, source) != nil {
			if !wait.Sleep(ctx, roundRetryDelay) {
				return
			}
		}
		close(round)
		mirror.roundTrigger.WaitUntil(ctx, time.Now().Add(roundInterval))
	}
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
