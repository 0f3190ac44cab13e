package traffic

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/sim/alarm"
	"github.com/ovgate/ovgate/internal/sim/monotime"
	"github.com/ovgate/ovgate/internal/sim/record"
	"github.com/ovgate/ovgate/internal/sim/workload"
)

// minLifetime keeps a slot's schedule advancing when a workload draws a lifetime of zero.
const minLifetime = time.Millisecond

// slot is a sequence of lifetimes, each of which starts at the scheduled end of the previous one.
// Failures do not change that sequence.
type slot struct {
	Slot
	worker    *worker
	number    uint32
	purpose   record.Purpose
	lifetimeS workload.Distribution

	attemptCount atomic.Uint32
	fallbacks    client.FallbackCache
	generator    generator // Used by one call of startLifetime at a time.
}

// lifetime is one scheduled session, together with the reconnects that stand in for it until its
// close time. It has one attempt or session at a time.
type lifetime struct {
	slot       *slot
	vm         int
	closeTime  int64
	closeMode  closeMode
	generator  generator
	retryCount int // Since the last session that was open.
	isRetry    bool
}

// startSlot schedules the first session of a slot.
func (worker *worker) startSlot(slot *slot, openTime int64) {
	slot.worker = worker
	slot.generator = generator(deriveKey(worker.Seed, record.SessionID{Slot: slot.number}, record.Client, usageLifetimes))
	slot.scheduleLifetime(openTime, true)
}

func (slot *slot) scheduleLifetime(openTime int64, isFirst bool) {
	slot.worker.pendingCount.Add(1)
	alarm.New(func() { slot.startLifetime(openTime, isFirst) }).Set(openTime)
}

func (slot *slot) startLifetime(openTime int64, isFirst bool) {
	timeline, random := slot.worker.timeline, slot.generator.getRandom()
	current := &lifetime{slot: slot, vm: noVM, closeTime: never, generator: generator(random.Uint64())}
	if isFirst || slot.Pinned {
		current.vm = slot.VM
	}
	switch {
	case !slot.lifetimeS.IsSet():
	case isFirst && slot.purpose == record.PurposeConcurrent:
		current.closeTime = openTime + int64(max(workload.Seconds(slot.lifetimeS.SampleResidual(random)), minLifetime))
	default:
		current.closeTime = openTime + int64(max(slot.lifetimeS.SampleSeconds(random), minLifetime))
	}
	switch {
	case slot.purpose == record.PurposeVerification:
		current.closeTime, current.closeMode = openTime, closeVerification
	case current.closeTime >= timeline.Stop:
		current.closeTime, current.closeMode = timeline.drawVerificationTime(random), closeVerification
	default:
		current.closeMode = drawCloseMode(slot.worker.Sessions.CloseModes, random)
		if slot.purpose == record.PurposeConcurrent {
			slot.scheduleLifetime(current.closeTime, false)
		}
	}
	current.attemptConnection(openTime)
}

// drawVerificationTime spreads the last frames and the new sessions over the first third of
// verification. At one instant they would be a stampede inside the last pauses' stall windows.
func (timeline Timeline) drawVerificationTime(random *rand.Rand) int64 {
	return timeline.Stop + random.Int64N((timeline.End-timeline.Stop)/3+1)
}

func drawCloseMode(fractions workload.CloseModes, random *rand.Rand) closeMode {
	switch draw := random.Float64(); {
	case draw < fractions.GuestFIN:
		return closeGuestFIN
	case draw < fractions.GuestFIN+fractions.HalfClose:
		return closeHalf
	case draw < fractions.GuestFIN+fractions.HalfClose+fractions.ClientReset:
		return closeClientReset
	}
	return closeClientFIN
}

func (current *lifetime) attemptConnection(scheduledTime int64) {
	slot, worker := current.slot, current.slot.worker
	ingressType := worker.getKind(slot.Kind).IngressType
	destination, vm, isAvailable := worker.directory.resolveTarget(current.vm, ingressType.NamesService(), current.generator.getRandom())
	destination.isPublished = ingressType == workload.IngressPublished
	destination.fallbacks = &slot.fallbacks
	if current.vm = vm; !isAvailable {
		current.scheduleRetry()
		return
	}
	attempts := &attemptSeries{lifetime: current, destination: destination}
	connection := attempts.dialSession(scheduledTime)
	if connection == nil {
		current.scheduleRetry()
		return
	}
	current.retryCount = 0
	end := newClientEndpoint(worker.environment, opening{
		Version: wireVersion, Session: attempts.id, Kind: int32(slot.Kind), CloseMode: current.closeMode,
		CloseTime: current.closeTime, StopTime: worker.timeline.Stop, Identity: newIdentity(destination.tenant, attempts.attempt.VM),
	})
	worker.runSession(connection, end, func(ending record.EventType) {
		if ending == record.EventReset {
			current.scheduleRetry()
		} else {
			worker.pendingCount.Add(-1)
		}
	})
}

// scheduleRetry applies the reconnect policy after a reset or a refusal.
func (current *lifetime) scheduleRetry() {
	worker := current.slot.worker
	policy := worker.Sessions.Reconnect
	retryTime := monotime.Now() + int64(drawRetryDelay(policy, &current.retryCount, current.generator.getRandom()))
	if !current.mayRetry(retryTime) {
		worker.pendingCount.Add(-1)
		return
	}
	current.isRetry = true
	alarm.New(func() { current.attemptConnection(retryTime) }).Set(retryTime)
}

func (current *lifetime) mayRetry(retryTime int64) bool {
	worker, lastTime := current.slot.worker, current.closeTime
	if current.closeMode == closeVerification {
		lastTime = worker.timeline.End
	}
	return worker.Sessions.Reconnect != (workload.Reconnect{}) && retryTime < lastTime
}

// drawRetryDelay advances retryCount. Step 0 is the immediate retry, which a client may skip,
// and each later step doubles the bound of the jitter.
func drawRetryDelay(policy workload.Reconnect, retryCount *int, random *rand.Rand) time.Duration {
	if *retryCount == 0 {
		*retryCount = 1
		if random.Float64() < policy.ImmediateFraction {
			return 0
		}
	}
	boundMs := min(policy.InitialBackoffMs*float64(uint64(1)<<min(*retryCount-1, 63)), policy.MaxBackoffMs)
	*retryCount++
	return workload.Milliseconds(boundMs * random.Float64())
}
