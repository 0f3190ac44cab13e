package feed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// MaxAccessAge is the time after a quorum's confirmation for which the access records count as current.
const MaxAccessAge = 3 * time.Second

// The errors of Subscription.CheckAccess.
var (
	ErrAccessUnconfirmed = errors.New("no control node with quorum has confirmed the gateway's records recently")
	ErrAccessChanged     = errors.New("the ticket's token, VM or service has been changed or deleted")
)

// AccessDigest is the content of an AccessRecord.
type AccessDigest [16]byte

// NewAccessRecord returns the record that adds or deletes digest.
func NewAccessRecord(digest AccessDigest, isDeleted bool) *ovgatev1.FeedRecord {
	return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Access{Access: &ovgatev1.AccessRecord{Digest: digest[:], Deleted: isDeleted}}}
}

// digestSet holds access records. Two nodes find their differences by the buckets' hashes. Each bucket
// is an AccessBucket's digests. The zero value is empty.
type digestSet [accessBucketCount][]byte

const (
	accessBucketBits  = 10
	accessBucketCount = 1 << accessBucketBits
	digestBytes       = len(AccessDigest{})
)

// findDigest returns the bucket of digest, and the offset at which it is or belongs.
func (set *digestSet) findDigest(digest AccessDigest) (bucket *[]byte, offset int, isFound bool) {
	bucket = &set[binary.BigEndian.Uint16(digest[:])>>(16-accessBucketBits)]
	index, isFound := sort.Find(len(*bucket)/digestBytes, func(index int) int { return bytes.Compare(digest[:], (*bucket)[index*digestBytes:][:digestBytes]) })
	return bucket, index * digestBytes, isFound
}

func (set *digestSet) applyRecord(record *ovgatev1.AccessRecord) {
	if len(record.Digest) != digestBytes {
		return
	}
	switch bucket, offset, isFound := set.findDigest(AccessDigest(record.Digest)); {
	case isFound && record.Deleted:
		*bucket = slices.Delete(*bucket, offset, offset+digestBytes)
	case !isFound && !record.Deleted:
		*bucket = slices.Insert(*bucket, offset, record.Digest...)
	}
}

// computeHashes returns FeedResumption.AccessHashes.
func (set *digestSet) computeHashes() []byte {
	hashes := make([]byte, 0, accessBucketCount*digestBytes)
	for _, bucket := range set {
		hash := sha256.Sum256(bucket)
		hashes = append(hashes, hash[:digestBytes]...)
	}
	return hashes
}

func (set *digestSet) clone() *digestSet {
	var cloned digestSet
	for index, bucket := range set {
		cloned[index] = slices.Clone(bucket)
	}
	return &cloned
}

// listDifferentBuckets compares with a valid result of computeHashes. The result refers to the buckets of set.
func (set *digestSet) listDifferentBuckets(hashes []byte) (buckets []*ovgatev1.AccessBucket) {
	ownHashes := set.computeHashes()
	for index, bucket := range set {
		if offset := index * digestBytes; !bytes.Equal(hashes[offset:][:digestBytes], ownHashes[offset:][:digestBytes]) {
			buckets = append(buckets, &ovgatev1.AccessBucket{Index: uint32(index), Digests: bucket})
		}
	}
	return buckets
}

// accessSet holds a subscriber's access records. The zero value is ready for concurrent use.
type accessSet struct {
	mutex   sync.Mutex
	digests digestSet
	// hashes is nil after a change. Without it, each attempt to subscribe during an outage would hash all digests.
	hashes []byte
}

func (set *accessSet) computeHashes() []byte {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.hashes == nil {
		set.hashes = set.digests.computeHashes()
	}
	return set.hashes
}

func (set *accessSet) cloneDigests() *digestSet {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.digests.clone()
}

func (set *accessSet) replaceDigests(digests *digestSet) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.digests, set.hashes = *digests, nil
}

func (set *accessSet) applyRecord(record *ovgatev1.AccessRecord) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.digests.applyRecord(record)
	set.hashes = nil
}

func (set *accessSet) containsDigest(digest []byte) bool {
	if len(digest) != digestBytes {
		return false
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	_, _, isFound := set.digests.findDigest(AccessDigest(digest))
	return isFound
}

// applyAccessBuckets precedes the records of each response of a snapshot.
func (receiver *streamReceiver) applyAccessBuckets(response *ovgatev1.FeedResponse) error {
	if response.HasAccessBuckets {
		receiver.snapshotDigests = receiver.access.cloneDigests()
	} else if receiver.snapshotDigests == nil {
		receiver.snapshotDigests = &digestSet{}
	}
	for _, bucket := range response.AccessBuckets {
		if bucket.Index >= accessBucketCount || len(bucket.Digests)%digestBytes != 0 {
			return fmt.Errorf("access bucket %d has %d bytes, expected an index below %d and a multiple of %d", bucket.Index, len(bucket.Digests), accessBucketCount, digestBytes)
		}
		receiver.snapshotDigests[bucket.Index] = bucket.Digests
	}
	return nil
}

// CheckAccess returns nil if the store had all of digests at most MaxAccessAge ago. The handler has
// then also received every drain that is older.
func (subscription *Subscription) CheckAccess(digests [][]byte) error {
	if subscription.readClock()-time.Duration(subscription.confirmedAt.Load()) > MaxAccessAge {
		return ErrAccessUnconfirmed
	}
	for _, digest := range digests {
		if !subscription.access.containsDigest(digest) {
			return ErrAccessChanged
		}
	}
	return nil
}

// GetLatestRevocation returns the highest Revocation.IssuedBeforeUnix of a gateway or control node, or 0.
func (subscription *Subscription) GetLatestRevocation() int64 {
	return subscription.latestRevocation.Load()
}
