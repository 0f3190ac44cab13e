package loop

import (
	"fmt"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/locator"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/tunnel"
)

// A loop resumes at most resumeBatchSize connections in each resumeInterval, so that a VM with
// thousands of sessions does not overflow its host's socket buffer. A batch must keep the host busy
// while the loop relays the first answers. The host starts on it at the connection with index resumeFlushIndex.
const (
	resumeBatchSize  = 256
	resumeInterval   = 2 * time.Millisecond
	resumeFlushIndex = 32
)

// A resumed guest is assumed to be busy for backlogPerLeg for each connection of one loop, which
// stands for those of all other loops and gateways, and for maxBacklog at most.
const (
	backlogPerLeg = 2 * time.Millisecond
	maxBacklog    = 100 * time.Millisecond
)

// recoveryInterval limits the resumes without a migration. On a congested path every late answer to a
// probe looks like a recovery, and each resume retransmits for all connections. Their timers serve meanwhile.
const recoveryInterval = 2 * time.Second

// route is one loop's copy of a VM's location, with the loop's connections to that VM.
type route struct {
	location model.Location
	vni      model.VNI
	// header is the encoded tunnel header for location.
	header [tunnel.HeaderSize]byte
	legs   []*guestLeg
	// lastHost is the name of the host on which the VM last ran.
	lastHost        string
	nextProbe       time.Duration
	nextRecovery    time.Duration
	retransmissions retransmissionBudget
}

func (r *route) isPaused() bool  { return r.location.State == model.StatePaused }
func (r *route) isDeleted() bool { return r.location.State == model.StateDeleted }

func (loop *Loop) getUser() locator.UserSet { return 1 << loop.config.Index }

func (loop *Loop) setLocation(r *route, location model.Location) {
	r.location = location
	header := tunnel.Header{VNI: r.vni, VM: location.VM, Epoch: location.Epoch, Incarnation: loop.config.Incarnation}
	header.Encode(r.header[:])
	if location.State == model.StateRunning {
		r.lastHost = location.Host.Name
	}
}

func (loop *Loop) joinRoute(leg *guestLeg, target *Target) {
	r := loop.routes[target.Location.VM]
	if r == nil {
		r = &route{vni: target.VNI}
		loop.setLocation(r, loop.config.Gateway.AcquireRoute(loop.getUser(), target.Location))
		loop.routes[target.Location.VM] = r
	}
	leg.route, leg.routeIndex = r, len(r.legs)
	r.legs = append(r.legs, leg)
}

func (loop *Loop) leaveRoute(leg *guestLeg) {
	r := leg.route
	lastIndex := len(r.legs) - 1
	last := r.legs[lastIndex]
	r.legs[leg.routeIndex], last.routeIndex = last, leg.routeIndex
	r.legs[lastIndex] = nil
	if r.legs = r.legs[:lastIndex]; lastIndex == 0 {
		delete(loop.routes, r.location.VM)
		loop.config.Gateway.ReleaseRoute(loop.getUser(), r.location.VM)
	}
}

// NotifyRoute applies an event of the gateway's locator.Table.
func (loop *Loop) NotifyRoute(kind locator.EventKind, location model.Location) {
	loop.postTask(func() {
		r := loop.routes[location.VM]
		switch {
		case r == nil:
		case kind == locator.Moved && location.Supersedes(r.location):
			loop.moveRoute(r, location)
		case kind == locator.Recovered && location == r.location && loop.now >= r.nextRecovery:
			r.nextRecovery = loop.now + recoveryInterval
			loop.queueResumes(r)
		case kind == locator.TimedOut && location == r.location:
			message := fmt.Sprintf("the VM was paused, or its host %s unreachable, for %s", location.Host.Name, loop.config.HostTimeout)
			failRoute(r, func(*relay) *ovgatev1.Failure {
				return &ovgatev1.Failure{Code: ovgatev1.ErrorCode_ERROR_CODE_HOST_TIMEOUT, Message: message}
			})
		}
	})
}

func (loop *Loop) moveRoute(r *route, location model.Location) {
	previousHost := r.lastHost
	loop.setLocation(r, location)
	for _, leg := range r.legs {
		if leg.conn != nil {
			leg.conn.Pause()
		}
		if leg.isRelaying() && r.lastHost != previousHost {
			leg.session.migrationCount++
		}
	}
	switch location.State {
	case model.StateRunning:
		loop.queueResumes(r)
	case model.StateDeleted:
		failRoute(r, func(s *relay) *ovgatev1.Failure { return newVMGoneFailure(s.getTarget().Name) })
	}
}

// failRoute fails the sessions of r. The legs without one stay unless the VM is deleted, because
// its guest may still have their connections when it returns.
func failRoute(r *route, newFailure func(*relay) *ovgatev1.Failure) {
	for _, leg := range slices.Clone(r.legs) {
		if leg.isRelaying() {
			failure := newFailure(leg.session)
			leg.session.failAttempt(failure)
		} else if r.isDeleted() {
			leg.release()
		}
	}
}

// queueResumes puts the connections for which a client waits before those that only repeat an ACK.
func (loop *Loop) queueResumes(r *route) {
	r.retransmissions = retransmissionBudget{}
	for _, isUrgent := range []bool{true, false} {
		for _, leg := range r.legs {
			hasData := leg.isRelaying() && leg.session.hasQueuedData()
			if !leg.isResumeQueued && hasData == isUrgent {
				leg.isResumeQueued = true
				loop.resumeQueue = append(loop.resumeQueue, leg)
			}
			if hasData {
				leg.resumedAt = loop.now
			}
		}
	}
}

// resumeLegs returns the time at which it has more work, or zero.
func (loop *Loop) resumeLegs() time.Duration {
	if len(loop.resumeQueue) > 0 && loop.now >= loop.nextResume {
		batch := loop.resumeQueue[:min(len(loop.resumeQueue), resumeBatchSize)]
		for index, leg := range batch {
			if leg.resumeConnection(); index == resumeFlushIndex {
				loop.stack.Flush()
				loop.sender.Flush()
			}
		}
		clear(batch)
		loop.resumeQueue = loop.resumeQueue[len(batch):]
		loop.nextResume = loop.now + resumeInterval*time.Duration(len(batch))/resumeBatchSize
	}
	if len(loop.resumeQueue) == 0 {
		return 0
	}
	return loop.nextResume
}

// estimateBacklog spreads the legs of a route over up to twice its backlog, so that their postponed packets form no new burst.
func (leg *guestLeg) estimateBacklog() time.Duration {
	legCount := time.Duration(len(leg.route.legs))
	backlog := min((legCount-1)*backlogPerLeg, maxBacklog)
	return backlog + backlog*time.Duration(leg.routeIndex)/legCount
}

func (leg *guestLeg) resumeConnection() {
	leg.isResumeQueued, leg.unansweredSince = false, 0
	switch {
	case leg.route == nil || leg.route.isPaused():
	case leg.conn != nil:
		leg.conn.Resume(leg.estimateBacklog())
	default:
		leg.sendTickle()
	}
}
