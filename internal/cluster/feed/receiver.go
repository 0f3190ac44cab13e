package feed

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

// streamReceiver applies the responses of one stream to its Subscription.
type streamReceiver struct {
	*Subscription
	number               uint64
	startTime            time.Time
	gaps                 *gapTracker
	snapshotApplied      bool
	maxOverlayRevision   int64
	maxNameSequence      int64
	reportsSinceUnixUs   int64
	lastRevocationUnixUs int64
	// snapshotDigests replaces the Subscription's access records at the end of the snapshot.
	snapshotDigests *digestSet
	// revocations holds Revocation.IssuedBeforeUnix by node name.
	revocations  map[string]int64
	controlNames map[string]bool
}

func (receiver *streamReceiver) buildRequest() *ovgatev1.FeedRequest {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	now := receiver.readClock()
	status := receiver.gaps.collectGaps(now)
	receiver.gapAge.Store(int64(now - status.oldestGapAt))
	return &ovgatev1.FeedRequest{SentAtNs: int64(now), AppliedSequence: status.appliedSequence, MissingSequences: status.missing}
}

func (receiver *streamReceiver) applyResponse(response *ovgatev1.FeedResponse) error {
	now := receiver.readClock()
	if !receiver.snapshotApplied {
		if err := receiver.applyAccessBuckets(response); err != nil {
			return err
		}
	}
	for _, numbered := range response.Records {
		receiver.mutex.Lock()
		receiver.gaps.expectRecord(numbered.Sequence, now)
		message := numbered.Record.GetLocation()
		if message == nil {
			receiver.applyRecord(numbered.Record)
			receiver.gaps.markApplied(numbered.Sequence)
		}
		receiver.mutex.Unlock()
		if message != nil {
			location, err := wire.DecodeLocation(message)
			if err != nil {
				return err
			}
			receiver.reportExistence(location)
			receiver.deliverLocation(location, func() { receiver.gaps.markApplied(numbered.Sequence) })
		}
	}

	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	if response.SnapshotComplete {
		receiver.snapshotApplied = true
		receiver.removeAbsentRecords()
	}
	if receiver.snapshotApplied {
		receiver.applyPosition(response)
		receiver.ports.publishLostPorts()
		receiver.publishNameSequence()
		// Only the last response of a batch has a heartbeat or ends the snapshot, and no batch ends within a transaction.
		if response.Heartbeat != nil || response.SnapshotComplete {
			callHandler(receiver.handler.RevocationClock, receiver.lastRevocationUnixUs)
		}
		if response.Heartbeat != nil {
			receiver.checkRevocations()
			callHandler(receiver.handler.ControlNames, receiver.controlNames)
		}
	}
	// A snapshot is not in revision order, so its revisions count only once it is complete.
	hasNewRevision := receiver.snapshotApplied && receiver.maxOverlayRevision != receiver.overlayRevision.Load()
	if hasNewRevision {
		receiver.overlayRevision.Store(receiver.maxOverlayRevision)
	}
	if heartbeat := response.Heartbeat; heartbeat != nil {
		receiver.confirmedAt.Store(max(receiver.confirmedAt.Load(), heartbeat.SentAtNs-heartbeat.StalenessNs))
		receiver.controlOrigin.Store(heartbeat.ControlTimeUnixNs - int64(now))
	}
	if receiver.snapshotApplied {
		receiver.savePortUses(now)
	}
	if hasNewRevision && receiver.handler.OverlayRevisionChanged != nil {
		receiver.handler.OverlayRevisionChanged()
	}
	if response.SnapshotComplete && receiver.handler.SnapshotApplied != nil {
		receiver.handler.SnapshotApplied()
	}
	return receiver.applyHistoryMark(response.HistoryMark)
}

// applyHistoryMark takes nil too. No mark precedes the end of the snapshot.
func (receiver *streamReceiver) applyHistoryMark(signed *ovgatev1.Signed) error {
	if signed == nil {
		return nil
	}
	receiver.client.keepHistoryMark(signed)
	mark := &ovgatev1.HistoryMark{}
	if err := proto.Unmarshal(signed.Payload, mark); err != nil {
		return fmt.Errorf("decode the history mark: %w", err)
	}
	// A control node of version 0.2.0 sends no revocation clock, but its store can have revocations from earlier terms.
	callHandler(receiver.handler.RevocationClock, mark.TermStartedUnixUs)
	if mark.ReportsSinceUnixUs != receiver.reportsSinceUnixUs {
		receiver.reportsSinceUnixUs = mark.ReportsSinceUnixUs
		callHandler(receiver.handler.ReportsSince, mark.ReportsSinceUnixUs)
	}
	return nil
}

func (receiver *streamReceiver) reportExistence(location model.Location) {
	receiver.mutex.Lock()
	defer receiver.mutex.Unlock()
	if !receiver.snapshotApplied && location.State != model.StateDeleted && receiver.handler.Existence != nil {
		receiver.handler.Existence(location, receiver.startTime)
	}
}

// applyRecord handles every record but a location. It ignores the types of later versions.
func (receiver *streamReceiver) applyRecord(record *ovgatev1.FeedRecord) {
	switch body := record.GetBody().(type) {
	case *ovgatev1.FeedRecord_Node:
		if body.Node.Role == ovgatev1.Role_ROLE_HOST {
			receiver.hosts[body.Node.Name] = receiver.number
		}
		if body.Node.Role == ovgatev1.Role_ROLE_CONTROL {
			receiver.controlNames[body.Node.Name] = true
		}
		callHandler(receiver.handler.Registration, body.Node.Registration)
	case *ovgatev1.FeedRecord_Verdict:
		callHandler(receiver.handler.Verdict, body.Verdict)
	case *ovgatev1.FeedRecord_Revocation:
		receiver.revocations[body.Revocation.Name] = body.Revocation.IssuedBeforeUnix
		if !body.Revocation.HostOnly {
			receiver.latestRevocation.Store(max(receiver.latestRevocation.Load(), body.Revocation.IssuedBeforeUnix))
		}
		callHandler(receiver.handler.Revocation, body.Revocation)
	case *ovgatev1.FeedRecord_Access:
		if receiver.snapshotApplied {
			receiver.access.applyRecord(body.Access)
		} else {
			receiver.snapshotDigests.applyRecord(body.Access)
		}
	case *ovgatev1.FeedRecord_TokenRevocation:
		callHandler(receiver.handler.TokenRevocation, body.TokenRevocation)
	case *ovgatev1.FeedRecord_SessionRevocation:
		callHandler(receiver.handler.SessionRevocation, body.SessionRevocation)
	case *ovgatev1.FeedRecord_LastRevocationUnixUs:
		receiver.lastRevocationUnixUs = body.LastRevocationUnixUs
	case *ovgatev1.FeedRecord_Rotation:
		callHandler(receiver.handler.Rotation, body.Rotation)
	case *ovgatev1.FeedRecord_Tenant:
		callHandler(receiver.handler.Tenant, body.Tenant)
	case *ovgatev1.FeedRecord_HostRemoval:
		delete(receiver.hosts, body.HostRemoval)
		callHandler(receiver.handler.HostRemoval, body.HostRemoval)
	case *ovgatev1.FeedRecord_Overlay:
		receiver.overlays[body.Overlay.Vni] = receiver.number
		if body.Overlay.Deleted {
			delete(receiver.overlays, body.Overlay.Vni)
		}
		receiver.maxOverlayRevision = max(receiver.maxOverlayRevision, body.Overlay.Revision)
		callHandler(receiver.handler.Overlay, body.Overlay)
	case *ovgatev1.FeedRecord_Publication:
		if !receiver.ports.applyPublication(body.Publication) {
			record = NewPublicationDeletion(body.Publication.Publication.GetPublicPort())
		}
		callHandler(receiver.handler.Publication, record.GetPublication())
	case *ovgatev1.FeedRecord_NamedPublication:
		receiver.applyNamedPublication(body.NamedPublication)
	case *ovgatev1.FeedRecord_ReleasedPort:
		if receiver.ports.applyRelease(body.ReleasedPort) {
			callHandler(receiver.handler.Publication, NewPublicationDeletion(body.ReleasedPort.Port).GetPublication())
		}
	case *ovgatev1.FeedRecord_QuarantineEnd:
		receiver.ports.removeHolder(body.QuarantineEnd, false)
	case *ovgatev1.FeedRecord_ExpiredPortUseUnixMs:
		receiver.ports.expiredUseUnixMs = body.ExpiredPortUseUnixMs
	case *ovgatev1.FeedRecord_RevocationList:
		if credentials := receiver.client.config.Credentials; credentials != nil {
			credentials.KeepRevocationList(body.RevocationList)
		}
	case *ovgatev1.FeedRecord_Drain:
		receiver.drains[body.Drain.Gateway] = receiver.number
		callHandler(receiver.handler.Drain, body.Drain)
	}
}

// removeAbsentRecords reports the hosts, publications and overlays that were deleted between two streams.
func (receiver *streamReceiver) removeAbsentRecords() {
	receiver.access.replaceDigests(receiver.snapshotDigests)
	for name, number := range receiver.hosts {
		if number != receiver.number {
			receiver.applyRecord(NewHostRemoval(name))
		}
	}
	receiver.removeAbsentNames()
	for port := range receiver.ports.unconfirmed {
		callHandler(receiver.handler.Publication, NewPublicationDeletion(port).GetPublication())
	}
	for name, number := range receiver.drains {
		if number != receiver.number {
			delete(receiver.drains, name)
			callHandler(receiver.handler.DrainAbsence, name)
		}
	}
	for vni, number := range receiver.overlays {
		if number != receiver.number {
			receiver.applyRecord(NewOverlayDeletion(vni))
		}
	}
}

// NewHostRemoval returns the record that removes the host with the given name.
func NewHostRemoval(name string) *ovgatev1.FeedRecord {
	return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_HostRemoval{HostRemoval: name}}
}

// NewOverlayDeletion returns the record that deletes the overlay with the given VNI.
func NewOverlayDeletion(vni uint32) *ovgatev1.FeedRecord {
	return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Overlay{Overlay: &ovgatev1.OverlayRecord{Vni: vni, Deleted: true}}}
}

// NewPublicationDeletion returns the record that deletes the publication with the given public port.
func NewPublicationDeletion(port uint32) *ovgatev1.FeedRecord {
	record := &ovgatev1.PublicationRecord{Publication: &ovgatev1.Publication{PublicPort: port}, Deleted: true}
	return &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Publication{Publication: record}}
}
