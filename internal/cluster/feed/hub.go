package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	// maxResponseRecordCount keeps a response near 100 KiB, so that encoding overlaps decoding.
	maxResponseRecordCount = 1024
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
	// Key identifies the record that this change replaces in later snapshots.
	Key string
	// Record is sent to the current subscribers, unless it is nil. It must not be modified afterwards.
	Record *ovgatev1.FeedRecord
	// Deleted leaves Key out of later snapshots.
	Deleted bool
}

// Hub is the control node's side of the feed. Publishing never waits for a subscriber.
type Hub struct {
	mutex sync.Mutex // guards both audiences and their subscribers
	// The audiences are separate so that a host's snapshot does not scan the VMs.
	gateways, hosts audience
	// publicationsChangedAt is the time of the last listing, or of the last change to a publication since.
	publicationsChangedAt time.Time
	// historyMark is nil from a listing until the next PublishHistoryMark.
	historyMark        atomic.Pointer[ovgatev1.Signed]
	reportsSinceUnixUs int64
}

type audience struct {
	records     map[string]*ovgatev1.FeedRecord
	subscribers map[*subscriber]struct{}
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
		return audience{records: map[string]*ovgatev1.FeedRecord{}, subscribers: map[*subscriber]struct{}{}}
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
	hub.reportsSinceUnixUs = 0
	hub.publicationsChangedAt = time.Now()
	hub.applyChangesLocked(changes)
}

func (hub *Hub) applyChangesLocked(changes []Change) {
	for _, change := range changes {
		hub.gateways.applyChange(change)
		if change.Record.GetPublication() != nil {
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
	if change.Deleted || change.Record == nil {
		delete(group.records, change.Key)
	} else {
		group.records[change.Key] = change.Record
	}
	if change.Record == nil {
		return
	}
	for member := range group.subscribers {
		if len(member.records) < member.maxRecordCount {
			member.records = append(member.records, change.Record)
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
	member := hub.addSubscriber(group)
	defer hub.removeSubscriber(group, member)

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
	for isSnapshot, open := true, true; open; isSnapshot = false {
		last := &ovgatev1.FeedResponse{SnapshotComplete: isSnapshot}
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
		if last.Records, err = hub.takeRecords(group, member, request); err != nil {
			return connect.NewError(connect.CodeAborted, err)
		}
		if err := sendInParts(stream, last); err != nil {
			return err
		}
		select {
		case request, open = <-requests:
		case <-member.wake:
			request = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// sendInParts splits the records of last. Its other fields follow all of them.
func sendInParts(stream *connect.BidiStream[ovgatev1.FeedRequest, ovgatev1.FeedResponse], last *ovgatev1.FeedResponse) error {
	for ; len(last.Records) > maxResponseRecordCount; last.Records = last.Records[maxResponseRecordCount:] {
		if err := stream.Send(&ovgatev1.FeedResponse{Records: last.Records[:maxResponseRecordCount]}); err != nil {
			return err
		}
	}
	return stream.Send(last)
}

func (hub *Hub) addSubscriber(group *audience) *subscriber {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	member := &subscriber{
		wake:           wait.NewSignal(),
		records:        slices.AppendSeq(make([]*ovgatev1.FeedRecord, 0, len(group.records)), maps.Values(group.records)),
		maxRecordCount: len(group.records) + maxBacklogCount,
	}
	group.subscribers[member] = struct{}{}
	return member
}

func (hub *Hub) removeSubscriber(group *audience, member *subscriber) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	delete(group.subscribers, member)
}

// takeRecords returns the retransmissions that request asks for, and then the unsent records.
// request may be nil.
func (hub *Hub) takeRecords(group *audience, member *subscriber, request *ovgatev1.FeedRequest) ([]*ovgatev1.NumberedRecord, error) {
	hub.mutex.Lock()
	_, subscribed := group.subscribers[member]
	if applied := request.GetAppliedSequence(); applied > member.appliedSequence && applied <= member.sentSequence {
		member.records, member.appliedSequence = member.records[applied-member.appliedSequence:], applied
	}
	records := member.records // Publish only appends, so these elements stay constant.
	hub.mutex.Unlock()
	if !subscribed {
		return nil, errBacklog
	}

	var numbered []*ovgatev1.NumberedRecord
	addRecord := func(sequence uint64) {
		numbered = append(numbered, &ovgatev1.NumberedRecord{Sequence: sequence, Record: records[sequence-member.appliedSequence-1]})
	}
	for _, sequence := range request.GetMissingSequences() {
		if sequence <= member.appliedSequence || sequence > member.sentSequence {
			return nil, fmt.Errorf("missing sequence %d is outside (%d, %d]", sequence, member.appliedSequence, member.sentSequence)
		}
		addRecord(sequence)
	}
	for member.sentSequence < member.appliedSequence+uint64(len(records)) {
		member.sentSequence++
		addRecord(member.sentSequence)
	}
	return numbered, nil
}
