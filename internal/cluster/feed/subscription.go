package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

// streamTiming sets how quickly a subscriber notices a lost control node and finds another.
type streamTiming struct{ requestInterval, silenceTimeout, maxRetryDelay time.Duration }

var (
	// A gateway's coverage depends on its feed.
	gatewayTiming = streamTiming{requestInterval: 500 * time.Millisecond, silenceTimeout: 4 * time.Second, maxRetryDelay: 200 * time.Millisecond}
	// Hosts are far more numerous, and the mesh also gives them registrations and verdicts.
	hostTiming = streamTiming{requestInterval: 5 * time.Second, silenceTimeout: 15 * time.Second, maxRetryDelay: 2 * time.Second}
)

// MaxLag is the Subscription.Lag up to which a subscriber's records count as current. Beyond it, a
// gateway covers no VM.
const MaxLag = 20 * time.Second

const initialRetryDelay = 50 * time.Millisecond

var errSilentStream = errors.New("the control node sent no heartbeat")

// Interceptor is the simulator's hook on location records. It may call deliver any number of
// times, from any goroutine. While it blocks, the whole stream waits.
type Interceptor func(record model.Location, deliver func())

// Handler receives the feed. Calls are serialized, none follows the return of Subscription.Run, and
// nil functions are skipped. Every reconnection repeats the snapshot, without the locations that the handler has.
type Handler struct {
	// Registration receives live gateways and control nodes. A gateway also receives hosts.
	Registration func(*ovgatev1.Signed)
	Verdict      func(*ovgatev1.Signed)
	Revocation   func(*ovgatev1.Revocation)
	// ControlNames receives, at each heartbeat, the control nodes that the stream has had. It must not retain them.
	ControlNames func(map[string]bool)
	// SnapshotApplied does not wait for location records that the Interceptor holds.
	SnapshotApplied func()
	// ReportsLost precedes SnapshotApplied unless the store certainly has every report that it has answered.
	ReportsLost func()
	// ReportsSince receives HistoryMark.ReportsSinceUnixUs after each snapshot and each change, unless it is 0.
	ReportsSince func(unixUs int64)

	// Only gateways receive the following.

	HostRemoval func(name string)
	// TokenRevocation names a deleted token whose sessions must end.
	TokenRevocation   func(name string)
	SessionRevocation func(*ovgatev1.SessionRevocation)
	// Tenant receives no deletion for a tenant that a snapshot lacks, since a control node of 19bcf43 sends none of them.
	Tenant func(*ovgatev1.TenantRecord)
	// Location receives records in any order. A snapshot includes the deletions of the last hour.
	Location func(model.Location)
	// Existence precedes each location of a snapshot that is no deletion. The store has had the VM
	// at or after since, so a rollback has undone any earlier deletion.
	Existence func(location model.Location, since time.Time)
	Overlay   func(*ovgatev1.OverlayRecord)
	// OverlayRevisionChanged follows each change of Subscription.OverlayRevision.
	OverlayRevisionChanged func()
	// RevocationClock receives the time of the store's last SessionRevocation, after every record of that revocation,
	// and the start of the store's term. The clock is the maximum of both, as in a ticket.
	RevocationClock func(unixUs int64)
	// Rotation receives each signed Authorities.
	Rotation func(*ovgatev1.Signed)
	// Drain receives the state of every gateway node.
	Drain func(*ovgatev1.Drain)
	// DrainAbsence names a gateway node whose state a snapshot lacks, before that snapshot counts as contact.
	DrainAbsence func(name string)
	Publication  func(*ovgatev1.PublicationRecord)
	// NameSequenceChanged follows each change of Subscription.GetNameSequence.
	NameSequenceChanged func()
}

// Subscription follows the feed of one control node at a time.
type Subscription struct {
	client      *Client
	interceptor Interceptor
	timing      streamTiming
	origin      time.Time

	// confirmedAt is the offset from origin before which every committed change has been received.
	confirmedAt atomic.Int64
	// gapAge is the age of the oldest gap at the last FeedRequest.
	gapAge          atomic.Int64
	overlayRevision atomic.Int64
	nameSequence    atomic.Int64
	// controlOrigin is origin on the control plane's wall clock, in Unix nanoseconds.
	controlOrigin atomic.Int64

	// Owned by Run: what the handler holds, so that a snapshot can remove what it lacks.
	hosts    map[string]uint64 // value: the last stream that had the record
	overlays map[uint32]uint64
	drains   map[string]uint64
	// serverNames has the DNS names of the publications with a TLS mode.
	serverNames map[string]uint64
	// position is the last one up to which the handler has every record, or nil.
	position *ovgatev1.StorePosition

	ports portTracker
	// revocationsLost is notified while the store lacks a revocation that this node has saved.
	revocationsLost  wait.Signal
	access           accessSet
	latestRevocation atomic.Int64

	publicationsMutex sync.Mutex
	// publicationsConfirmedAt is confirmedAt for the publications alone, as far as ConfirmPublications has raised it.
	publicationsConfirmedAt time.Duration
	// moveStream is nil until the present stream has been current once, so that a slow snapshot is not repeated for ever.
	moveStream func(endpoint string)

	// mutex serializes the handler and guards each stream's gapTracker.
	mutex   sync.Mutex
	handler Handler // zero after Run
}

// NewSubscription returns a Subscription. interceptor may be nil.
func NewSubscription(client *Client, handler Handler, interceptor Interceptor) *Subscription {
	if interceptor == nil {
		interceptor = func(_ model.Location, deliver func()) { deliver() }
	}
	subscription := &Subscription{
		client: client, handler: handler, interceptor: interceptor, timing: hostTiming, origin: time.Now(),
		hosts: map[string]uint64{}, overlays: map[uint32]uint64{}, drains: map[string]uint64{}, serverNames: map[string]uint64{},
		ports: portTracker{holders: map[uint32]portHolder{}, unconfirmed: map[uint32]*ovgatev1.ReleasedPort{}}, revocationsLost: wait.NewSignal(),
	}
	if handler.Location != nil {
		subscription.timing = gatewayTiming
	}
	return subscription
}

// Lag returns the age of the oldest gap or backlog, or of the last contact with the store's quorum.
func (subscription *Subscription) Lag() time.Duration {
	return max(subscription.GetContactAge(), time.Duration(subscription.gapAge.Load()))
}

// GetContactAge returns the time since the last contact with the store's quorum.
func (subscription *Subscription) GetContactAge() time.Duration {
	return subscription.readClock() - time.Duration(subscription.confirmedAt.Load())
}

// GetControlTime returns the control plane's wall clock: that of the last heartbeat, advanced by the
// local monotonic clock. A heartbeat's delay makes it earlier, and before the first one it is in 1970.
func (subscription *Subscription) GetControlTime() time.Time {
	return time.Unix(0, subscription.controlOrigin.Load()).Add(subscription.readClock())
}

// getConfirmedTime returns the time of the last contact with the store's quorum, on the control plane's clock.
func (subscription *Subscription) getConfirmedTime() time.Time {
	return time.Unix(0, subscription.controlOrigin.Load()+subscription.confirmedAt.Load())
}

// OverlayRevision returns the store revision up to which the handler has applied every overlay.
// It belongs to the history of the last complete snapshot, so it decreases if the store has rolled back.
func (subscription *Subscription) OverlayRevision() int64 { return subscription.overlayRevision.Load() }

// RefreshLocations looks up ids in the directory and delivers the answers like records of the feed.
func (subscription *Subscription) RefreshLocations(ctx context.Context, ids []model.VMID) error {
	locations, err := subscription.client.LookupLocations(ctx, ids)
	for _, location := range locations {
		subscription.deliverLocation(location, func() {})
	}
	return err
}

// deliverLocation passes location through the interceptor. onDelivery runs under the mutex.
func (subscription *Subscription) deliverLocation(location model.Location, onDelivery func()) {
	subscription.interceptor(location, func() {
		subscription.mutex.Lock()
		defer subscription.mutex.Unlock()
		callHandler(subscription.handler.Location, location)
		onDelivery()
	})
}

func (subscription *Subscription) readClock() time.Duration { return time.Since(subscription.origin) }

// Run follows the feed until ctx ends, and moves to the next control node after each failure.
func (subscription *Subscription) Run(ctx context.Context) {
	connections := newConnections(subscription.client)
	defer func() {
		closeSockets(connections)
		subscription.mutex.Lock()
		defer subscription.mutex.Unlock()
		subscription.handler = Handler{}
	}()
	var reporter sync.WaitGroup
	defer reporter.Wait()
	reporter.Go(func() { subscription.reportLostRevocations(ctx) })
	if file := subscription.client.portFile; file != nil {
		for _, use := range file.newest.Load().GetUses() {
			subscription.ports.unconfirmed[use.Port] = use
		}
	}
	index, retryDelay := rand.IntN(len(connections)), initialRetryDelay
	for number := uint64(1); ctx.Err() == nil; number++ {
		conn := connections[index]
		receiver := &streamReceiver{Subscription: subscription, number: number, startTime: time.Now(), gaps: newGapTracker(), revocations: map[string]int64{}, controlNames: map[string]bool{}}
		err := receiver.followStream(ctx, conn)
		subscription.ports.endStream(subscription.getConfirmedTime())
		index = (index + 1) % len(connections)
		if stale, isStale := errors.AsType[staleStreamError](err); isStale {
			index = slices.Index(subscription.client.config.Controls, stale.endpoint)
		}
		if receiver.snapshotApplied {
			retryDelay = initialRetryDelay
		}
		if (receiver.snapshotApplied || number == 1) && ctx.Err() == nil {
			subscription.client.config.Logger.Warn("directory feed interrupted", "control", conn.endpoint, "error", err)
		}
		wait.Sleep(ctx, retryDelay/2+rand.N(retryDelay/2))
		retryDelay = min(2*retryDelay, subscription.timing.maxRetryDelay)
	}
}

// followStream applies one stream until it fails.
func (receiver *streamReceiver) followStream(ctx context.Context, conn *connection) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	abandonStream := func(cause error) {
		cancel(cause)
		conn.closeSocket()
	}
	silence := time.AfterFunc(receiver.timing.silenceTimeout, func() { abandonStream(errSilentStream) })
	defer silence.Stop()
	moveStream := func(endpoint string) {
		if endpoint != conn.endpoint {
			abandonStream(staleStreamError{endpoint})
		}
	}
	defer receiver.setStreamMover(nil)

	stream, err := conn.feed.Subscribe(ctx)
	if err != nil {
		return err
	}
	defer stream.CloseResponse() //nolint:errcheck // The stream has already failed.
	defer cancel(nil)
	resumption := receiver.buildResumption()
	sender.Go(func() { receiver.sendRequests(ctx, stream, resumption) })
	for {
		response, err := stream.Receive()
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		silence.Stop()
		if err := receiver.applyResponse(response); err != nil {
			return err
		}
		silence.Reset(receiver.timing.silenceTimeout)
		if response.Heartbeat != nil && receiver.GetContactAge() <= maxFeedDelay {
			receiver.setStreamMover(moveStream)
		}
	}
}

// sendRequests ends at the first error, which the receiving side of the stream reports.
func (receiver *streamReceiver) sendRequests(ctx context.Context, stream *connect.BidiStreamForClientSimple[ovgatev1.FeedRequest, ovgatev1.FeedResponse], resumption *ovgatev1.FeedResumption) {
	defer stream.CloseRequest() //nolint:errcheck // The stream has already failed.
	request := receiver.buildRequest()
	request.Resumption = resumption
	for stream.Send(request) == nil && wait.Sleep(ctx, receiver.timing.requestInterval) {
		request = receiver.buildRequest()
	}
}

func callHandler[Value any](handle func(Value), value Value) {
	if handle != nil {
		handle(value)
	}
}
