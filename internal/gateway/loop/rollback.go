package loop

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/tcp"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/protocol/packet"
)

// A QEMU migration leaves a stopped copy of the guest on its source. If that continues after the destination's has run, the
// guest's TCP state has gone back, and it sends other bytes under sequence numbers that the gateway has used. So a connection
// that has advanced on the destination takes no segment of the source until the VM is there again, and ends if that is a rollback.
// The source states a rollback that it knows of. After any move that no pause has announced,
// and in a new process on the same host, the guest's own TCP state decides.

// minRestoreDuration is the silence below which a placement on a guest's own host is hardly for a new process.
const minRestoreDuration = time.Second

// guestRun is a guest as it runs on one host at one epoch.
type guestRun struct {
	host  netip.AddrPort
	epoch model.Epoch
}

func newGuestRun(location model.Location) guestRun {
	return guestRun{location.Host.Endpoint, location.Epoch}
}

// isForkOf reports whether run may have begun as a copy of earlier that has left the original able to continue.
// That needs a reserved epoch. A handoff gives its destination the next one, and its source never continues after that has run.
func (run guestRun) isForkOf(earlier guestRun) bool {
	return run.host != earlier.host && run.epoch > earlier.epoch+1
}

// checkLineages precedes recordDeparture. It makes the guest show that it continues each connection, unless the locations do.
func (r *route) checkLineages(next model.Location, now time.Duration) {
	isPlacement, owner := next.Generation != r.location.Generation, next.GetOwner()
	isAnnounced := owner == "" || owner == r.location.GetOwner() || owner == r.location.Host.Name
	mayBeRestored := isPlacement || next.RestoredEpoch > r.location.Epoch
	if next.State == model.StateDeleted || isAnnounced && !mayBeRestored {
		return
	}
	isHeardThere := next.Host.Endpoint == r.location.Host.Endpoint && now-r.heardAt < minRestoreDuration
	for _, leg := range slices.Clone(r.legs) {
		host, progress := next.Host.Endpoint, leg.lastProgress
		switch {
		case !leg.isRelaying():
		case isPlacement && !leg.conn.HasTimestamps() && leg.isAheadOf(host):
			leg.failRolledBackSession()
		case mayBeRestored && (isHeardThere || progress.host == host && host != r.location.Host.Endpoint):
			// Usually that guest still runs, with segments and ACKs in transit.
			leg.conn.CheckLineage(ovgatev1.LineageCheck_LINEAGE_CHECK_LENIENT)
		case mayBeRestored:
			leg.conn.CheckLineage(ovgatev1.LineageCheck_LINEAGE_CHECK_STRICT)
		case !progress.host.IsValid() || progress.host == host || leg.admittedEpoch >= next.Epoch:
		case leg.isAheadOf(host):
			leg.conn.CheckLineage(ovgatev1.LineageCheck_LINEAGE_CHECK_FIRST_ACK)
		case next.Epoch > r.location.Epoch+1:
			// Usually the gateway has only missed a pause, perhaps with the last ACKs and during a repair.
			leg.conn.CheckLineage(ovgatev1.LineageCheck_LINEAGE_CHECK_LENIENT)
		}
	}
}

// recordSuspension precedes the change of r.location to next. A pause on the guest's own host is all that an agent sees of loadvm.
func (r *route) recordSuspension(next model.Location) {
	isSameRun := next.Host == r.location.Host && next.Generation == r.location.Generation
	if isSameRun && next.Epoch == r.location.Epoch {
		return // The pause has ended.
	}
	isSuspension := isSameRun && next.State == model.StatePaused && r.location.GetOwner() == next.Host.Name
	for _, leg := range r.legs {
		if isSuspension && leg.isRelaying() && leg.admittedEpoch < next.Epoch && leg.lastProgress.epoch < next.Epoch {
			leg.setSuspendedEpoch(next.Epoch)
		} else if leg.suspendedEpoch != 0 {
			leg.setSuspendedEpoch(0)
		}
	}
}

func (leg *guestLeg) setSuspendedEpoch(epoch model.Epoch) {
	if leg.suspendedEpoch = epoch; leg.conn != nil {
		leg.conn.SetRestoreProbe(epoch)
	}
}

// passesRestoreCheck takes each segment while suspendedEpoch is set. The agent has read one with that
// epoch after all those with earlier epochs, however late the network delivers it.
func (leg *guestLeg) passesRestoreCheck(run guestRun, inner *packet.Packet) bool {
	isAtLocation, evidence := run.host == leg.route.location.Host.Endpoint, tcp.RestoreUnprovable
	switch {
	case run.epoch < leg.suspendedEpoch && leg.route.isPaused():
		// After the probe, such a segment could be newer than the answer, from a fast path that lacks the epoch.
		evidence = tcp.RestoreUndecided
	case isAtLocation && run.epoch == leg.suspendedEpoch && leg.isRelaying() && !leg.isSuspended:
		evidence = leg.conn.InspectResumedSegment(inner.Data, leg.loop.now)
	}
	if evidence != tcp.RestoreUndecided {
		leg.setSuspendedEpoch(0)
	}
	return evidence != tcp.RestoreProven
}

// recordDeparture precedes the change of r.location to next.
func (r *route) recordDeparture(next model.Location) {
	switch {
	case next.Generation != r.location.Generation:
		// The epochs of two generations have no order.
		r.formerRun, r.forkedEpochs = guestRun{}, nil
		for _, leg := range r.legs {
			leg.lastProgress, leg.admittedEpoch = guestRun{}, 0
		}
	case next.Host != r.location.Host && r.location.GetOwner() == r.location.Host.Name:
		run := newGuestRun(r.location)
		if r.formerRun.host.IsValid() && run.isForkOf(r.formerRun) {
			if r.forkedEpochs == nil {
				r.forkedEpochs = map[netip.AddrPort]model.Epoch{}
			}
			r.forkedEpochs[r.formerRun.host] = r.formerRun.epoch
		}
		delete(r.forkedEpochs, run.host)
		r.formerRun = run
	case r.isPaused() && next.GetOwner() == r.location.Host.Name:
		// The destination's queued packets have had the pause's epoch, which is below a reserved one.
		for _, leg := range r.legs {
			if leg.lastProgress == newGuestRun(r.location) {
				leg.lastProgress.epoch = next.Epoch
			}
		}
	}
}

// getLastEpoch returns the epoch of the guest's last known run on host, or 0.
func (r *route) getLastEpoch(host netip.AddrPort) model.Epoch {
	switch host {
	case r.location.Host.Endpoint:
		return r.location.Epoch
	case r.formerRun.host:
		return r.formerRun.epoch
	}
	return r.forkedEpochs[host]
}

// isAheadOf reports whether the connection has advanced in a fork of the guest's last known run on host.
func (leg *guestLeg) isAheadOf(host netip.AddrPort) bool {
	epoch := leg.route.getLastEpoch(host)
	return epoch != 0 && leg.lastProgress.isForkOf(guestRun{host, epoch})
}

// admitSegment reports whether the connection may take inner, a segment of run, and updates lastProgress.
// It is needed only if run differs from that, after a suspension, or during a check of the lineage.
func (leg *guestLeg) admitSegment(run guestRun, inner *packet.Packet) bool {
	progress, segment := leg.lastProgress, inner.TCP
	isAtLocation, precedesLocation := run.host == leg.route.location.Host.Endpoint, run.epoch < leg.route.location.Epoch
	if isAtLocation && run.epoch == 0 {
		run.epoch = leg.route.location.Epoch // An agent sends a guest's queued packets before it has the epoch.
		leg.setSuspendedEpoch(0)             // Such a packet has no order with those from before a pause.
	}
	// A host's own segments may be reordered, and so may those of a handoff's source.
	mayBeReordered := run.host == progress.host || run.epoch != 0 && run.epoch <= progress.epoch && run.epoch+1 >= progress.epoch
	switch {
	case leg.isAheadOf(run.host): // The packet's own epoch does not tell a rollback from a later migration.
		return false
	case leg.conn.IsCheckingLineage() && (!isAtLocation || run.epoch < progress.epoch):
		return false
	case leg.conn.IsCheckingLineage() && precedesLocation && run.epoch < leg.route.location.RestoredEpoch:
		return false // The previous process has sent it.
	case leg.conn.IsCheckingLineage() && precedesLocation && leg.conn.IsSegmentOutdated(inner.Data, leg.loop.now):
		return false // It may have left the guest long before the check. An earlier copy is still behind once its agent has the epoch.
	case !isAtLocation && !mayBeReordered && leg.conn.IsSegmentOutdated(inner.Data, leg.loop.now):
		return false
	case leg.suspendedEpoch != 0 && !leg.passesRestoreCheck(run, inner):
		leg.failRolledBackSession()
		return false
	}
	leg.admittedEpoch = max(leg.admittedEpoch, run.epoch)
	isNewAck := segment.Flags().Contains(header.TCPFlagAck) && int32(segment.AckNumber()-leg.conn.GetProgress(leg.loop.now).Unacknowledged) > 0
	if isProgress := isNewAck || len(segment.Payload()) > 0 || segment.Flags().Contains(header.TCPFlagFin); isProgress && run.epoch >= progress.epoch {
		if progress.host.IsValid() && progress.host != run.host {
			leg.conn.BeginCopy()
		}
		leg.lastProgress = run
	}
	return true
}

// failRolledBackSessions resets the sessions that have advanced in a copy of the guest which r.location states to be discarded.
func (r *route) failRolledBackSessions() {
	if r.location.WithdrawnEpoch == 0 {
		return
	}
	for _, leg := range slices.Clone(r.legs) {
		progress := leg.lastProgress
		if leg.isRelaying() && progress.host != r.location.Host.Endpoint && progress.epoch >= r.location.WithdrawnEpoch && progress.epoch <= r.location.Epoch {
			leg.failRolledBackSession()
		}
	}
}

func (leg *guestLeg) failRolledBackSession() {
	leg.session.resetLegs(ovgatev1.ErrorCode_ERROR_CODE_CONNECTION_RESET,
		fmt.Sprintf("VM %s was rolled back to an earlier state, and has lost data of this session", leg.session.getTarget().Name))
	// The guest would ignore a tickle that acknowledges the discarded copy's data.
	leg.hasTickleNumbers = false
}
