package feed

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// The store may have rolled back between two streams. So a gateway remembers the service that last
// had each public port, published or in quarantine, until a record of the next stream accounts for that
// use. Meanwhile it reports the port as lost, and serves no other service on it. A file passes
// the uses to the node's next incarnation.

// portSaveInterval bounds the age of a published port's saved time of use.
const portSaveInterval = 30 * time.Second

// ViolatesQuarantine reports whether the named service got the port of publication without regard to another service's use.
func ViolatesQuarantine(tenant, service string, publication *ovgatev1.Publication, use *ovgatev1.ReleasedPort) bool {
	return (use.Tenant != tenant || use.Service != service) && use.LastUseUnixMs > publication.GetPreviousUseUnixMs()
}

type portHolder struct {
	use         *ovgatev1.ReleasedPort
	isPublished bool
}

func (holder portHolder) getUse(confirmedAt time.Time) *ovgatev1.ReleasedPort {
	if !holder.isPublished {
		return holder.use
	}
	// Each new publication copies every use, and proto.Clone took a tenth of a gateway's time during bulk publishing.
	use := holder.use
	return &ovgatev1.ReleasedPort{Port: use.Port, Tenant: use.Tenant, Service: use.Service, Lost: use.Lost, LastUseUnixMs: confirmedAt.UnixMilli()}
}

// portTracker is owned by Subscription.Run, except for lost.
type portTracker struct {
	// holders has the records of the current stream, and unconfirmed those of earlier ones that it has not accounted for.
	holders     map[uint32]portHolder
	unconfirmed map[uint32]*ovgatev1.ReleasedPort
	lost        atomic.Pointer[[]*ovgatev1.ReleasedPort]

	expiredUseUnixMs int64
	// hasUnsavedUse and savedAt, an offset from Subscription.origin, decide when the file is written.
	hasUnsavedUse bool
	savedAt       time.Duration
}

// endStream takes the time, on the control plane's clock, at which the stream's records were last confirmed.
func (tracker *portTracker) endStream(confirmedAt time.Time) {
	for port, holder := range tracker.holders {
		tracker.unconfirmed[port] = holder.getUse(confirmedAt)
	}
	clear(tracker.holders)
}

// applyPublication reports whether the gateway may serve record.
func (tracker *portTracker) applyPublication(record *ovgatev1.PublicationRecord) bool {
	port := record.Publication.GetPublicPort()
	if record.Deleted {
		tracker.removeHolder(port, true)
		return false
	}
	if use := tracker.unconfirmed[port]; use != nil && ViolatesQuarantine(record.Tenant, record.Service, record.Publication, use) {
		return false
	}
	delete(tracker.unconfirmed, port)
	tracker.holders[port] = portHolder{use: &ovgatev1.ReleasedPort{Port: port, Tenant: record.Tenant, Service: record.Service, Lost: true}, isPublished: true}
	tracker.hasUnsavedUse = true
	return true
}

// applyRelease reports whether an earlier stream may have had a publication on the port.
func (tracker *portTracker) applyRelease(released *ovgatev1.ReleasedPort) bool {
	use := tracker.unconfirmed[released.Port]
	if released.LastUseUnixMs >= use.GetLastUseUnixMs() {
		delete(tracker.unconfirmed, released.Port)
		tracker.holders[released.Port] = portHolder{use: released}
		tracker.hasUnsavedUse = true
	}
	return use.GetLost()
}

// removeHolder ignores a holder of the other kind, which the same store transaction has added.
func (tracker *portTracker) removeHolder(port uint32, isPublished bool) {
	if tracker.holders[port].isPublished == isPublished {
		delete(tracker.holders, port)
	}
}

// publishLostPorts needs a complete snapshot.
func (tracker *portTracker) publishLostPorts() {
	tracker.lost.Store(new(slices.Collect(maps.Values(tracker.unconfirmed))))
}

// listUses returns the uses whose quarantine has not ended. It takes the time as endStream does.
func (tracker *portTracker) listUses(confirmedAt time.Time) (uses []*ovgatev1.ReleasedPort) {
	for _, use := range tracker.unconfirmed {
		if use.LastUseUnixMs > tracker.expiredUseUnixMs {
			uses = append(uses, use)
		}
	}
	for _, holder := range tracker.holders {
		uses = append(uses, holder.getUse(confirmedAt))
	}
	return uses
}

// savePortUses needs a complete snapshot. It waits for the first heartbeat, which gives the time of the uses.
func (subscription *Subscription) savePortUses(now time.Duration) {
	tracker := &subscription.ports
	isDue := tracker.hasUnsavedUse || now-tracker.savedAt >= portSaveInterval
	if !isDue || subscription.client.portFile == nil || subscription.controlOrigin.Load() == 0 {
		return
	}
	tracker.hasUnsavedUse, tracker.savedAt = false, now
	if uses := tracker.listUses(subscription.getConfirmedTime()); len(uses) > 0 {
		subscription.client.portFile.queueUses(uses)
	}
}

// ListLostPorts returns the uses of public ports that the store does not account for. The caller must not modify them.
func (subscription *Subscription) ListLostPorts() []*ovgatev1.ReleasedPort {
	if lost := subscription.ports.lost.Load(); lost != nil {
		return (*lost)[:min(len(*lost), maxLostPortCount)]
	}
	return nil
}

// maxLostPortCount bounds one report. The other ports follow as the store accounts for these.
const maxLostPortCount = 4096
