package feed

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// maxFeedDelay is how much later than the feed's confirmation that of another control node can be without a
// fault: a request interval, a quorum round's interval, and some slack.
const maxFeedDelay = 1250 * time.Millisecond

// maxStreamAge leaves the time for a report and a new stream before MaxAccessAge, beyond which the gateway refuses failovers.
const maxStreamAge = MaxAccessAge - 2*reportInterval

// staleStreamError ends a stream in favor of the control node at endpoint.
type staleStreamError struct{ endpoint string }

func (err staleStreamError) Error() string {
	return "control node " + err.endpoint + " has a later confirmation of the quorum than this stream"
}

// GetPublicationStatus returns nil without a quorum.
func (hub *Hub) GetPublicationStatus(quorum Quorum) *ovgatev1.PublicationStatus {
	// In this order, publicationsChangedAt includes every change that staleness covers.
	staleness, err := quorum.CheckQuorum()
	if err != nil {
		return nil
	}
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	return &ovgatev1.PublicationStatus{StalenessNs: int64(staleness), UnchangedNs: int64(time.Since(hub.publicationsChangedAt))}
}

// ConfirmPublications takes the response of the control node at endpoint to a request that was sent at sentAt. status may
// be nil. The handler's publications stay current if the last change precedes their previous confirmation. Otherwise only
// the feed can confirm them, so a stale one moves to endpoint: its own timeouts exceed MaxAccessAge.
// After maxStreamAge it moves without a change too, since only the feed confirms the access records.
func (subscription *Subscription) ConfirmPublications(endpoint string, status *ovgatev1.PublicationStatus, sentAt time.Time) {
	subscription.publicationsMutex.Lock()
	defer subscription.publicationsMutex.Unlock()
	feedConfirmedAt := time.Duration(subscription.confirmedAt.Load())
	// Before the first snapshot, the handler has no publications.
	if status == nil || feedConfirmedAt <= 0 {
		return
	}
	confirmedAt := max(subscription.publicationsConfirmedAt, feedConfirmedAt)
	nodeConfirmedAt := sentAt.Sub(subscription.origin) - time.Duration(status.StalenessNs)
	isUnchanged := subscription.readClock()-time.Duration(status.UnchangedNs) <= confirmedAt
	if isUnchanged {
		subscription.publicationsConfirmedAt = max(confirmedAt, nodeConfirmedAt)
	}
	needsFeed := !isUnchanged || subscription.GetContactAge() >= maxStreamAge
	if needsFeed && nodeConfirmedAt-feedConfirmedAt > maxFeedDelay && subscription.moveStream != nil {
		subscription.moveStream(endpoint)
	}
}

func (subscription *Subscription) setStreamMover(moveStream func(endpoint string)) {
	subscription.publicationsMutex.Lock()
	defer subscription.publicationsMutex.Unlock()
	subscription.moveStream = moveStream
}

// CheckPublications returns nil if the handler has every change to a publication that is older than MaxAccessAge.
func (subscription *Subscription) CheckPublications() error {
	subscription.publicationsMutex.Lock()
	defer subscription.publicationsMutex.Unlock()
	if min(subscription.GetContactAge(), subscription.readClock()-subscription.publicationsConfirmedAt) > MaxAccessAge {
		return ErrAccessUnconfirmed
	}
	return nil
}
