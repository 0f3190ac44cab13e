package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

// docs/known-issues.md has this bug, so the test expects the wrong result.

// The gateway closes its public ports while CheckPublications fails. The last confirmation precedes the election by a second.
func TestKnownBugSlowElectionEndsTheConfirmationOfPublications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		control, subscription := &fakeControl{hub: NewHub()}, NewSubscription(&Client{}, Handler{}, nil)
		time.Sleep(time.Minute)
		subscription.confirmedAt.Store(int64(subscription.readClock()))
		time.Sleep(time.Second)
		control.lacksQuorum.Store(true)
		for start := time.Now(); time.Since(start) < 2500*time.Millisecond; time.Sleep(reportInterval) {
			subscription.ConfirmPublications("control", control.hub.GetPublicationStatus(control), time.Now())
		}
		if subscription.CheckPublications() == nil {
			t.Error("the publications are current after an election of 2.5 s, expected an error; if the bug is fixed, update the known issues")
		}
		control.lacksQuorum.Store(false)
		subscription.ConfirmPublications("control", control.hub.GetPublicationStatus(control), time.Now())
		if err := subscription.CheckPublications(); err != nil {
			t.Errorf("CheckPublications returned %v after the election, expected nil", err)
		}
	})
}
