package feed

import (
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestRevocationClockFollowsItsRevocation(t *testing.T) {
	t.Parallel()
	control := startControl(t, ovgatev1.Role_ROLE_GATEWAY)
	// The handlers run in one goroutine, and the test reads events after the last of them.
	var events []string
	hasSnapshot, hasClock := make(chan struct{}), make(chan struct{})
	subscription := NewSubscription(newTestClient(t, control), Handler{
		SnapshotApplied:   func() { close(hasSnapshot) },
		SessionRevocation: func(*ovgatev1.SessionRevocation) { events = append(events, "revocation") },
		RevocationClock: func(unixUs int64) {
			if unixUs == 7 && !slices.Contains(events, "clock") {
				events = append(events, "clock")
				close(hasClock)
			}
		},
	}, nil)
	runUntilCleanup(t, subscription.Run)
	<-hasSnapshot
	control.hub.Publish(
		Change{Key: "clock", Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_LastRevocationUnixUs{LastRevocationUnixUs: 7}}},
		Change{Key: "revocation", Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_SessionRevocation{SessionRevocation: &ovgatev1.SessionRevocation{RevokedUnixUs: 7}}}})
	<-hasClock
	if expected := []string{"revocation", "clock"}; !slices.Equal(events, expected) {
		t.Errorf("the events are %q, expected %q", events, expected)
	}
}
