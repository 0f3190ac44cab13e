package feed

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnyControlNodeConfirmsUnchangedPublications(t *testing.T) {
	deletion := Change{Key: "port", Record: NewPublicationDeletion(20001), Deleted: true}
	for name, test := range map[string]struct {
		change    func(*fakeControl)
		isCurrent bool
	}{
		"no change":             {func(*fakeControl) {}, true},
		"another record":        {func(control *fakeControl) { control.hub.Publish(Change{Key: "host", Record: NewHostRemoval("host")}) }, true},
		"a changed publication": {func(control *fakeControl) { control.hub.Publish(deletion) }, false},
		"a new listing":         {func(control *fakeControl) { control.hub.PublishListing() }, false},
		"a restarted node":      {func(control *fakeControl) { control.hub = NewHub() }, false},
		"no quorum":             {func(control *fakeControl) { control.lacksQuorum.Store(true) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			control, subscription := &fakeControl{hub: NewHub()}, NewSubscription(&Client{}, Handler{}, nil)
			control.hub.Publish(deletion)
			time.Sleep(time.Minute)
			subscription.confirmedAt.Store(int64(subscription.readClock())) // The feed's last heartbeat.
			time.Sleep(time.Millisecond)
			test.change(control)
			for range MaxAccessAge / reportInterval {
				time.Sleep(reportInterval)
				subscription.ConfirmPublications("control", control.hub.GetPublicationStatus(control), time.Now())
			}
			if err := subscription.CheckPublications(); (err == nil) != test.isCurrent {
				t.Errorf("%s: CheckPublications returned %v, expected success to be %t", name, err, test.isCurrent)
			}
			time.Sleep(MaxAccessAge + time.Millisecond)
			if subscription.CheckPublications() == nil {
				t.Errorf("%s: the publications are current after %s without a response", name, MaxAccessAge)
			}
		})
	}
}

// The stream's control node has lost its peers, and would end the stream only after MaxAccessAge.
func TestStreamWithoutConfirmationsMovesBeforeItsAccessRecordsExpire(t *testing.T) {
	for _, hasQuorum := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			control, subscription := &fakeControl{hub: NewHub()}, NewSubscription(&Client{}, Handler{}, nil)
			control.lacksQuorum.Store(!hasQuorum)
			time.Sleep(time.Minute)
			subscription.confirmedAt.Store(int64(subscription.readClock()))
			var movedAt time.Duration
			subscription.setStreamMover(func(string) { movedAt = subscription.GetContactAge() })
			for movedAt == 0 && subscription.CheckAccess(nil) == nil {
				time.Sleep(reportInterval)
				subscription.ConfirmPublications("control", control.hub.GetPublicationStatus(control), time.Now())
			}
			if isTimely := movedAt >= maxStreamAge && movedAt <= MaxAccessAge-reportInterval; isTimely != hasQuorum {
				t.Errorf("the stream moves after %s (0 for never), and the other node has a quorum: %t", movedAt, hasQuorum)
			}
		})
	}
}
