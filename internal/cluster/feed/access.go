package feed

import (
	"errors"
	"maps"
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

// accessSet holds a subscriber's access records. The zero value is ready for concurrent use.
type accessSet struct {
	mutex sync.Mutex
	// streamNumbers holds the last stream that had each record.
	streamNumbers map[AccessDigest]uint64
}

func (set *accessSet) applyRecord(record *ovgatev1.AccessRecord, streamNumber uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.streamNumbers == nil {
		set.streamNumbers = map[AccessDigest]uint64{}
	}
	switch {
	case len(record.Digest) != len(AccessDigest{}):
	case record.Deleted:
		delete(set.streamNumbers, AccessDigest(record.Digest))
	default:
		set.streamNumbers[AccessDigest(record.Digest)] = streamNumber
	}
}

func (set *accessSet) removeAbsentRecords(streamNumber uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	maps.DeleteFunc(set.streamNumbers, func(_ AccessDigest, number uint64) bool { return number != streamNumber })
}

func (set *accessSet) containsDigest(digest []byte) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(digest) == len(AccessDigest{}) && set.streamNumbers[AccessDigest(digest)] != 0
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
