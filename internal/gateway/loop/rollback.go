package loop

import (
	"fmt"
	"net/netip"
	"slices"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// A QEMU migration leaves a stopped copy of the guest on its source. If that continues after the destination's has run, the
// guest's TCP state has gone back, and it sends other bytes under sequence numbers that the gateway has used. So a connection
// that has advanced on the destination takes no segment of the source until the VM is there again, and ends if that is a rollback.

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

// recordDeparture precedes the change of r.location to next.
func (r *route) recordDeparture(next model.Location) {
	if next.Generation != r.location.Generation {
		// A placement does not tell a rollback from a migration back that this gateway has missed, unless the stopped copy has exited.
		mayBeRollback := next.State != model.StateDeleted && r.exitedEpochs[next.Host.Endpoint] < r.getLastEpoch(next.Host.Endpoint)
		for _, leg := range slices.Clone(r.legs) {
			if mayBeRollback && leg.isRelaying() && leg.isAheadOf(next.Host.Endpoint) {
				leg.failRolledBackSession()
			}
		}
		// The epochs of two generations have no order.
		r.formerRun, r.forkedEpochs, r.exitedEpochs = guestRun{}, nil, nil
		for _, leg := range r.legs {
			leg.lastProgress = guestRun{}
		}
	} else if next.Host != r.location.Host && r.location.GetOwner() == r.location.Host.Name {
		run := newGuestRun(r.location)
		if r.formerRun.host.IsValid() && run.isForkOf(r.formerRun) {
			if r.forkedEpochs == nil {
				r.forkedEpochs = map[netip.AddrPort]model.Epoch{}
			}
			r.forkedEpochs[r.formerRun.host] = r.formerRun.epoch
		}
		delete(r.forkedEpochs, run.host)
		r.formerRun = run
	}
}

// NotifyExit records that the process has exited which ran vm on host up to epoch.
func (loop *Loop) NotifyExit(vm model.VMID, host netip.AddrPort, generation model.Generation, epoch model.Epoch) {
	loop.postTask(func() {
		if r := loop.routes[vm]; r != nil {
			r.recordExit(host, generation, epoch)
		}
	})
}

func (r *route) recordExit(host netip.AddrPort, generation model.Generation, epoch model.Epoch) {
	if generation != r.location.Generation || epoch <= r.exitedEpochs[host] {
		return
	}
	if r.exitedEpochs == nil {
		r.exitedEpochs = map[netip.AddrPort]model.Epoch{}
	}
	r.exitedEpochs[host] = epoch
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

// admitSegment reports whether the connection may take a segment of run, which differs from lastProgress, and updates that.
func (leg *guestLeg) admitSegment(run guestRun, segment header.TCP) bool {
	// The packet's own epoch does not tell a rollback from a later migration.
	if leg.isAheadOf(run.host) {
		return false
	}
	isNewAck := segment.Flags().Contains(header.TCPFlagAck) && int32(segment.AckNumber()-leg.conn.GetProgress(leg.loop.now).Unacknowledged) > 0
	if isProgress := isNewAck || len(segment.Payload()) > 0 || segment.Flags().Contains(header.TCPFlagFin); isProgress && run.epoch >= leg.lastProgress.epoch {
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
		fmt.Sprintf("VM %s was rolled back to its state before a migration, and has lost data of this session", leg.session.getTarget().Name))
	// The guest would ignore a tickle that acknowledges the discarded copy's data.
	leg.hasTickleNumbers = false
}
