package feed

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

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

func TestRevocationClockIncludesTheStartOfTheTerm(t *testing.T) {
	const termStartedUnixUs = 100
	var clockUnixUs int64
	handler := Handler{RevocationClock: func(unixUs int64) { clockUnixUs = max(clockUnixUs, unixUs) }}
	receiver := &streamReceiver{Subscription: NewSubscription(NewClient(ClientConfig{Controls: []string{"127.0.0.1:1"}}), handler, nil), gaps: newGapTracker()}
	payload, err := proto.Marshal(&ovgatev1.HistoryMark{TermId: 1, TermStartedUnixUs: termStartedUnixUs})
	if err != nil {
		t.Fatal(err)
	}
	// A snapshot of version 0.2.0 has no LastRevocationUnixUs.
	err = receiver.applyResponse(&ovgatev1.FeedResponse{SnapshotComplete: true, HistoryMark: &ovgatev1.Signed{Payload: payload}})
	if err != nil || clockUnixUs != termStartedUnixUs {
		t.Errorf("the clock is %d with the error %v, expected %d", clockUnixUs, err, termStartedUnixUs)
	}
}
