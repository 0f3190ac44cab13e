package feed

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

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
