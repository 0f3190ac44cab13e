package feed

import (
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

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

// ConfirmPublications takes any control node's response to a request that was sent at sentAt. status may be nil.
// The handler's publications stay current if the last change precedes their previous confirmation.
func (subscription *Subscription) ConfirmPublications(status *ovgatev1.PublicationStatus, sentAt time.Time) {
	subscription.publicationsMutex.Lock()
	defer subscription.publicationsMutex.Unlock()
	confirmedAt := max(subscription.publicationsConfirmedAt, time.Duration(subscription.confirmedAt.Load()))
	// Before the first snapshot, confirmedAt is 0 and the handler has no publications.
	if status != nil && confirmedAt > 0 && subscription.readClock()-time.Duration(status.UnchangedNs) <= confirmedAt {
		subscription.publicationsConfirmedAt = max(confirmedAt, sentAt.Sub(subscription.origin)-time.Duration(status.StalenessNs))
	}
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
