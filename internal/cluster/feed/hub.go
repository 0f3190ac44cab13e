package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// After changeResponseBurst responses, a stream gets changeResponseRate a second, each with all changes since the last.
	// In a migration storm, one for each change would wake every gateway hundreds of times a second.
	changeResponseRate  = 20
	changeResponseBurst = 100
	// maxResponseRecordCount keeps a response near 100 KiB, so that encoding overlaps decoding.
	maxResponseRecordCount = 1024
	// maxResponseBucketCount does the same for the digests of 400,000 VMs.
	maxResponseBucketCount = 16
	// maxBacklogCount bounds the changes that a subscriber may leave unapplied. Beyond it, the
	// stream ends and the subscriber starts again from a snapshot.
	maxBacklogCount = 1 << 18
)

var errBacklog = errors.New("the subscriber's backlog exceeds its bound, or the control node has listed the store again")

// Quorum tells a Hub whether its records are current.
type Quorum interface {
	// Synchronize returns once the Hub has every change that was committed before the call.
	Synchronize(context.Context) error
	// CheckQuorum returns the age of the last confirmation, and an error if it is too old.
	CheckQuorum() (time.Duration, error)
}

// Change is one update of a Hub.
type Change struct {
	// Key identifies the record that this change replaces in later snapshots. An access record needs none.
	Key string
	// Record is sent to the current subscribers, unless it is nil. It must not be modified afterwards.
	Record *ovgatev1.FeedRecord
	// Deleted leaves Key out of later snapshots.
	Deleted bool
	// Revision is the store revision of a location. A location without one is in every snapshot.
	Revision int64
}

// Hub is the control node's side of the feed. Publishing never waits for a subscriber.
type Hub struct {
	// ContainsPositions, if set before Serve, reports whether the synchronized store has every write up to each position.
	ContainsPositions func([]*ovgatev1.StorePosition) bool

	mutex sync.Mutex // guards both audiences and their subscribers
	// The audiences are separate so that a host's snapshot does not scan the VMs.
	gateways, hosts audience
	// publicationsChangedAt is the time of the last listing, or of the last change to a publication since.
	publicationsChangedAt time.Time
	// historyMark is nil from a listing until the next PublishHistoryMark.
	historyMark        atomic.Pointer[ovgatev1.Signed]
	reportsSinceUnixUs int64
	termID             uint64
	revision           int64
	// digests holds the gateways' access records.
	digests digestSet
}

type audience struct {
	records     map[string]hubRecord
	subscribers map[*subscriber]struct{}
}

type hubRecord struct {
	*ovgatev1.FeedRecord
	// locationRevision is math.MaxInt64 for a record that is in every snapshot.
	locationRevision int64
}

// subscriber holds the records of one stream from the first unapplied one, for retransmission.
type subscriber struct {
	wake            wait.Signal
	records         []*ovgatev1.FeedRecord // records[0] has the number appliedSequence+1
	appliedSequence uint64
	sentSequence    uint64
	maxRecordCount  int
}

// NewHub returns an empty Hub.
func NewHub() *Hub {
	newAudience := func() audience {
		return audience{records: map[string]hubRecord{}, subscribers: map[*subscriber]struct{}{}}
	}
	return &Hub{gateways: newAudience(), hosts: newAudience(), publicationsChangedAt: time.Now()}
}

// Publish applies changes in order.
func (hub *Hub) Publish(changes ...Change) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	hub.applyChangesLocked(changes)
}

// PublishListing is Publish for changes that may stem from a rollback of the store. It ends every
// stream, because subscribers report what the store lacks only after a snapshot.
func (hub *Hub) PublishListing(changes ...Change) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	for _, group := range []*audience{&hub.gateways, &hub.hosts} {
		group.wakeSubscribers()
		clear(group.subscribers)
	}
	hub.historyMark.Store(nil)
	hub.reportsSinceUnixUs, hub.revision = 0, 0
	if len(hub.gateways.records) == 0 {
		hub.gateways.records = make(map[string]hubRecord, len(changes)/2) // Each VM also has an access record.
	}
	hub.publicationsChangedAt = time.Now()
	hub.applyChangesLocked(changes)
}

func (hub *Hub) applyChangesLocked(changes []Change) {
	for _, change := range changes {
		if access := change.Record.GetAccess(); access != nil {
			hub.digests.applyRecord(access)
			hub.gateways.sendRecord(change.Record)
			continue
		}
		hub.gateways.applyChange(change)
		if change.Record.GetPublication() != nil || change.Record.GetNamedPublication() != nil {
			hub.publicationsChangedAt = time.Now()
		}
		node := change.Record.GetNode()
		if change.Record == nil || change.Record.GetVerdict() != nil || change.Record.GetRevocation() != nil || change.Record.GetRevocationList() != nil ||
			(node != nil && node.Role != ovgatev1.Role_ROLE_HOST) {
			hub.hosts.applyChange(change)
		}
	}
}

func (group *audience) wakeSubscribers() {
	for member := range group.subscribers {
		member.wake.Notify()
	}
}

func (group *audience) applyChange(change Change) {
	switch {
	case change.Deleted || change.Record == nil:
		delete(group.records, change.Key)
	case change.Record.GetLocation() != nil && change.Revision != 0:
		group.records[change.Key] = hubRecord{change.Record, change.Revision}
	default:
		group.records[change.Key] = hubRecord{change.Record, math.MaxInt64}
	}
	if change.Record != nil {
		group.sendRecord(change.Record)
	}
}

func (group *audience) sendRecord(record *ovgatev1.FeedRecord) {
	for member := range group.subscribers {
		if len(member.records) < member.maxRecordCount {
			member.records = append(member.records, record)
		} else {
			delete(group.subscribers, member)
		}
		member.wake.Notify()
	}
}

// CountSubscribers returns the number of open streams.
func (hub *Hub) CountSubscribers() int {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	return len(hub.gateways.subscribers) + len(hub.hosts.subscribers)
}

// Serve implements FeedService.Subscribe for a peer with the given role.
func (hub *Hub) Serve(ctx context.Context, role ovgatev1.Role, quorum Quorum, stream *connect.BidiStream[ovgatev1.FeedRequest, ovgatev1.FeedResponse]) error {
	request, err := stream.Receive()
	if err != nil {
		return err
	}
	if err := quorum.Synchronize(ctx); err != nil {
		return err
	}
	group := &hub.hosts
	if role == ovgatev1.Role_ROLE_GATEWAY {
		group = &hub.gateways
	}
	resumption := request.Resumption
	isResumed := resumption != nil && hub.ContainsPositions != nil && hub.ContainsPositions(resumption.Positions)
	var locationRevision int64
	if isResumed {
		locationRevision = min(resumption.LocationRevision, math.MaxInt64-1)
	}
	acceptsBuckets := len(resumption.GetAccessHashes()) == accessBucketCount*digestBytes
	member, digests := hub.addSubscriber(group, locationRevision, acceptsBuckets)
	defer hub.removeSubscriber(group, member)
	if digests != nil {
		if err := sendBuckets(stream, digests.listDifferentBuckets(resumption.AccessHashes)); err != nil {
			return err
		}
	}

	// The reader ends with the stream, which the HTTP server closes when Serve returns.
	requests := make(chan *ovgatev1.FeedRequest)
	go func() {
		defer close(requests)
		for {
			next, err := stream.Receive()
			if err != nil {
				return
			}
			select {
			case requests <- next:
			case <-ctx.Done():
				return
			}
		}
	}()

	var sentMark *ovgatev1.Signed
	changeLimiter := rate.NewLimiter(changeResponseRate, changeResponseBurst)
	for isSnapshot, open := true, true; open; isSnapshot = false {
		last := &ovgatev1.FeedResponse{SnapshotComplete: isSnapshot, IsResumed: isSnapshot && isResumed}
		if request != nil {
			staleness, err := quorum.CheckQuorum()
			if err != nil {
				return err
			}
			last.Heartbeat = &ovgatev1.FeedHeartbeat{SentAtNs: request.SentAtNs, StalenessNs: int64(staleness), ControlTimeUnixNs: time.Now().UnixNano()}
		}
		// In this order, takeRecords fails if the mark belongs to a later listing than the stream.
		if mark := hub.historyMark.Load(); mark != sentMark {
			last.HistoryMark, sentMark = mark, mark
		}
		unsent, err := hub.takeRecords(group, member, request, last)
		if err != nil {
			return connect.NewError(connect.CodeAborted, err)
		}
		if err := sendInParts(stream, member, unsent, last); err != nil {
			return err
		}
		select {
		case request, open = <-requests:
		case <-member.wake:
			request = nil
			if !wait.Sleep(ctx, changeLimiter.Reserve().Delay()) {
				return ctx.Err()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func sendBuckets(stream *connect.BidiStream[ovgatev1.FeedRequest, ovgatev1.FeedResponse], buckets []*ovgatev1.AccessBucket) error {
	err := stream.Send(&ovgatev1.FeedResponse{HasAccessBuckets: true})
	for part := range slices.Chunk(buckets, maxResponseBucketCount) {
		if err == nil {
			err = stream.Send(&ovgatev1.FeedResponse{AccessBuckets: part})
		}
	}
	return err
}

// sendInParts sends the records of last, then unsent, and then the other fields of last. It numbers
// one part at a time, so that the first one leaves before the subscriber's silence timeout, however busy this node is.
func sendInParts(stream *connect.BidiStream[ovgatev1.FeedRequest, ovgatev1.FeedResponse], member *subscriber, unsent []*ovgatev1.FeedRecord, last *ovgatev1.FeedResponse) error {
	for {
		numbered := make([]ovgatev1.NumberedRecord, min(len(unsent), max(0, maxResponseRecordCount-len(last.Records))))
		for index := range numbered {
			member.sentSequence++
			numbered[index].Sequence, numbered[index].Record = member.sentSequence, unsent[index]
			last.Records = append(last.Records, &numbered[index])
		}
		if unsent = unsent[len(numbered):]; len(unsent) == 0 && len(last.Records) <= maxResponseRecordCount {
			return stream.Send(last)
		}
		if err := stream.Send(&ovgatev1.FeedResponse{Records: last.Records[:maxResponseRecordCount]}); err != nil {
			return err
		}
		last.Records = last.Records[maxResponseRecordCount:]
	}
}

// addSubscriber omits the locations up to locationRevision. For a gateway that accepts buckets, it returns the digests instead of adding their records.
func (hub *Hub) addSubscriber(group *audience, locationRevision int64, acceptsBuckets bool) (member *subscriber, digests *digestSet) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	member = &subscriber{wake: wait.NewSignal()}
	var revocations []*ovgatev1.FeedRecord
	for _, record := range group.records {
		if record.GetSessionRevocation() != nil {
			revocations = append(revocations, record.FeedRecord)
		} else if record.locationRevision > locationRevision {
			member.records = append(member.records, record.FeedRecord)
		}
	}
	// They tell a tenant that replaces a deleted one from one that replaces a tenant which a restore has lost.
	member.records = slices.Insert(member.records, 0, revocations...)
	if group == &hub.gateways && acceptsBuckets {
		digests = hub.digests.clone()
	} else if group == &hub.gateways {
		for _, bucket := range hub.digests {
			for digest := range slices.Chunk(bucket, digestBytes) {
				member.records = append(member.records, NewAccessRecord(AccessDigest(digest), false))
			}
		}
	}
	member.maxRecordCount = len(member.records) + maxBacklogCount
	group.subscribers[member] = struct{}{}
	return member, digests
}

func (hub *Hub) removeSubscriber(group *audience, member *subscriber) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	delete(group.subscribers, member)
}

// takeRecords returns the unsent records. It adds their position to response, and the retransmissions
// that request asks for. request may be nil.
func (hub *Hub) takeRecords(group *audience, member *subscriber, request *ovgatev1.FeedRequest, response *ovgatev1.FeedResponse) ([]*ovgatev1.FeedRecord, error) {
	hub.mutex.Lock()
	response.Position = hub.getPositionLocked()
	_, subscribed := group.subscribers[member]
	if applied := request.GetAppliedSequence(); applied > member.appliedSequence && applied <= member.sentSequence {
		member.records, member.appliedSequence = member.records[applied-member.appliedSequence:], applied
	}
	records := member.records // Publish only appends, so these elements stay constant.
	hub.mutex.Unlock()
	if !subscribed {
		return nil, errBacklog
	}

	for _, sequence := range request.GetMissingSequences() {
		if sequence <= member.appliedSequence || sequence > member.sentSequence {
			return nil, fmt.Errorf("missing sequence %d is outside (%d, %d]", sequence, member.appliedSequence, member.sentSequence)
		}
		response.Records = append(response.Records, &ovgatev1.NumberedRecord{Sequence: sequence, Record: records[sequence-member.appliedSequence-1]})
	}
	return records[member.sentSequence-member.appliedSequence:], nil
}
