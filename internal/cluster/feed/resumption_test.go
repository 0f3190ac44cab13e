package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

func TestDifferentBucketsMakeTwoDigestSetsEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Few values put several digests into each bucket.
		digests := rapid.Custom(func(t *rapid.T) (digest AccessDigest) {
			binary.BigEndian.PutUint16(digest[:], rapid.Uint16Range(0, 255).Draw(t, "prefix"))
			return digest
		})
		var source, copied digestSet
		expected := map[AccessDigest]bool{}
		for _, digest := range rapid.SliceOf(digests).Draw(t, "changes") {
			record := NewAccessRecord(digest, rapid.Bool().Draw(t, "is deleted")).GetAccess()
			source.applyRecord(record)
			expected[digest] = !record.Deleted
			if rapid.Bool().Draw(t, "is received") {
				copied.applyRecord(record)
			}
		}
		for _, bucket := range source.listDifferentBuckets(copied.computeHashes()) {
			if bytes.Equal(copied[bucket.Index], bucket.Digests) {
				t.Fatalf("bucket %d is sent although it is equal", bucket.Index)
			}
			copied[bucket.Index] = bucket.Digests
		}
		for digest := range maps.Keys(expected) {
			if _, _, isFound := copied.findDigest(digest); isFound != expected[digest] {
				t.Fatalf("digest %x is present: %t, expected %t", digest, isFound, expected[digest])
			}
		}
	})
}

func TestSubscriberWithoutBucketsGetsAccessRecords(t *testing.T) {
	hub := NewHub()
	hub.Publish(Change{Record: NewAccessRecord(AccessDigest{1}, false)}, Change{Record: NewAccessRecord(AccessDigest{2}, false)}, Change{Record: NewAccessRecord(AccessDigest{1}, true)})
	member, digests := hub.addSubscriber(&hub.gateways, 0, false)
	if digests != nil || len(member.records) != 1 || AccessDigest(member.records[0].GetAccess().GetDigest()) != (AccessDigest{2}) {
		t.Fatalf("the snapshot is %v, expected the record of the second digest and no buckets", member.records)
	}
}

func TestSnapshotWithoutBucketsReplacesAllAccessRecords(t *testing.T) {
	subscription := NewSubscription(NewClient(ClientConfig{Controls: []string{"127.0.0.1:1"}}), Handler{}, nil)
	former, current := AccessDigest{1}, AccessDigest{2}
	for _, digest := range []AccessDigest{former, current} {
		receiver := &streamReceiver{Subscription: subscription, gaps: newGapTracker()}
		if err := receiver.applyResponse(&ovgatev1.FeedResponse{SnapshotComplete: true, Records: []*ovgatev1.NumberedRecord{{Sequence: 1, Record: NewAccessRecord(digest, false)}}}); err != nil {
			t.Fatal(err)
		}
	}
	if found := []bool{subscription.access.containsDigest(former[:]), subscription.access.containsDigest(current[:])}; !slices.Equal(found, []bool{false, true}) {
		t.Fatalf("the former and the current digest are present: %v, expected only the current one", found)
	}
}

func TestPositionStaysBehindAGap(t *testing.T) {
	subscription := NewSubscription(NewClient(ClientConfig{Controls: []string{"127.0.0.1:1"}}), Handler{}, func(model.Location, func()) {})
	receiver := &streamReceiver{Subscription: subscription, gaps: newGapTracker()}
	for _, response := range []*ovgatev1.FeedResponse{
		{SnapshotComplete: true, Position: &ovgatev1.StorePosition{TermId: 1, Revision: 5}},
		{Records: []*ovgatev1.NumberedRecord{{Sequence: 1, Record: newLocationChange(1, 1).Record}}, Position: &ovgatev1.StorePosition{TermId: 1, Revision: 6}},
	} {
		if err := receiver.applyResponse(response); err != nil {
			t.Fatal(err)
		}
	}
	if revision := subscription.buildResumption().LocationRevision; revision != 5 {
		t.Fatalf("the next stream resumes from revision %d, expected 5", revision)
	}
}

func FuzzParsePosition(f *testing.F) {
	f.Add("d9f7cc0cdf5b96c6-11")
	f.Add("")
	f.Fuzz(func(t *testing.T, text string) {
		position := parsePosition(text)
		again := parsePosition(fmt.Sprintf(positionFormat, position.TermId, position.Revision))
		if again.TermId != position.TermId || again.Revision != position.Revision || (text == "" && position.Revision != math.MaxInt64) {
			t.Fatalf("the position of %q is %v, and %v after its encoding", text, position, again)
		}
	})
}
