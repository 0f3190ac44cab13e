package mirror

import (
	"context"
	"math"
	"strings"
	"time"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store"
)

// A short catalog transaction always beats a long one. So a writer that loses stores a reservation,
// and the others wait until it has deleted that. Reservations are served in the order of their
// revisions. They affect only progress, never the outcome of a transaction.
const (
	reservationPrefix = "reservations/"
	// reservationTimeout is the wait for a reservation's holder, which may have stopped.
	reservationTimeout = 2 * time.Second
)

// applyReservations updates the Mirror's reservations with the changes of one store.Update.
func (mirror *Mirror) applyReservations(changes []directory.Change, isListing bool) {
	mirror.progressMutex.Lock()
	defer mirror.progressMutex.Unlock()
	if isListing {
		clear(mirror.reservations)
	}
	for _, change := range changes {
		switch {
		case !strings.HasPrefix(change.Key, reservationPrefix):
		case change.Current.Record == nil:
			delete(mirror.reservations, change.Key)
		default:
			mirror.reservations[change.Key] = change.Current.Revision
		}
	}
}

// findFirstReservation returns the key of the oldest reservation, or "", and a channel that is closed before that changes.
func (mirror *Mirror) findFirstReservation() (firstKey string, changed <-chan struct{}) {
	mirror.progressMutex.Lock()
	defer mirror.progressMutex.Unlock()
	firstRevision := int64(math.MaxInt64)
	for key, revision := range mirror.reservations {
		if revision < firstRevision {
			firstKey, firstRevision = key, revision
		}
	}
	return firstKey, mirror.revisionAdvanced
}

func (mirror *Mirror) hasReservation() bool {
	mirror.progressMutex.Lock()
	defer mirror.progressMutex.Unlock()
	return mirror.reservations[mirror.reservationKey] != 0
}

// waitForReservations returns when no other writer has an earlier reservation, or the store fails.
func (mirror *Mirror) waitForReservations(ctx context.Context, source *store.Store) {
	var awaitedKey string
	var timeout <-chan time.Time
	for {
		key, changed := mirror.findFirstReservation()
		if key == "" || key == mirror.reservationKey {
			return
		}
		if key != awaitedKey {
			awaitedKey, timeout = key, time.After(reservationTimeout)
		}
		select {
		case <-changed:
		case <-timeout:
			if awaitedKey = ""; !mirror.deleteReservation(ctx, source, key) {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// deleteReservation reports whether the Mirror includes the deletion.
func (mirror *Mirror) deleteReservation(ctx context.Context, source *store.Store, key string) bool {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	response, err := source.Client().Delete(ctx, keyPrefix+key)
	return err == nil && mirror.waitForRevision(ctx, response.Header.Revision) == nil
}
