package feed

import (
	"maps"
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestSnapshotReplacesServerNamesAndTheirSequence(t *testing.T) {
	served := map[string]bool{}
	subscription := NewSubscription(&Client{}, Handler{Publication: func(record *ovgatev1.PublicationRecord) {
		if served[record.Publication.DnsName] = true; record.Deleted {
			delete(served, record.Publication.DnsName)
		}
	}}, nil)
	var receiver *streamReceiver
	for index, step := range []struct {
		stream           uint64
		name             string
		sequence         int64
		isComplete       bool
		expectedNames    []string
		expectedSequence int64
	}{
		{1, "b", 20, false, []string{"b"}, 0},
		{1, "a", 10, true, []string{"a", "b"}, 20},
		{1, "c", 30, false, []string{"a", "b", "c"}, 30},
		{2, "a", 10, true, []string{"a"}, 10},
	} {
		if receiver == nil || receiver.number != step.stream {
			receiver = &streamReceiver{Subscription: subscription, number: step.stream, gaps: newGapTracker()}
		}
		record := &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_NamedPublication{NamedPublication: &ovgatev1.PublicationRecord{
			Publication: &ovgatev1.Publication{DnsName: step.name, NameSequence: step.sequence},
		}}}
		err := receiver.applyResponse(&ovgatev1.FeedResponse{SnapshotComplete: step.isComplete, Records: []*ovgatev1.NumberedRecord{{Sequence: uint64(index + 1), Record: record}}})
		if names := slices.Sorted(maps.Keys(served)); err != nil || !slices.Equal(names, step.expectedNames) || subscription.GetNameSequence() != step.expectedSequence {
			t.Fatalf("step %+v gave names %v, sequence %d and error %v", step, names, subscription.GetNameSequence(), err)
		}
	}
}
