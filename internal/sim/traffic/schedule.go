package traffic

import (
	"math"
	"time"

	"github.com/ovgate/ovgate/internal/sim/workload"
)

// never is later than every scheduled time.
const never = math.MaxInt64

// minPeriod keeps the schedule advancing when a workload draws an interval or a period of zero.
const minPeriod = time.Microsecond

// schedule yields the open-loop send times of a session. It depends only on its generator, never
// on when messages are really sent. Intervals elapse during active periods only.
type schedule struct {
	Generator generator
	NextTime  int64 // never after the last message
	ActiveEnd int64 // End of the active period that contains NextTime.
	EndTime   int64 // No message is scheduled from this time on.
}

// startSchedule begins at startTime in the stationary state.
func startSchedule(kind *workload.Kind, key uint64, startTime, endTime int64) schedule {
	schedule := schedule{Generator: generator(key), NextTime: startTime, ActiveEnd: never, EndTime: endTime}
	random := schedule.Generator.getRandom()
	if kind.ActiveS.IsSet() {
		activeMean, idleMean := kind.ActiveS.Expectation(), kind.IdleS.Expectation()
		if random.Float64()*(activeMean+idleMean) < activeMean {
			schedule.ActiveEnd = startTime + int64(workload.Seconds(kind.ActiveS.SampleResidual(random)))
		} else {
			schedule.NextTime += int64(workload.Seconds(kind.IdleS.SampleResidual(random)))
			schedule.ActiveEnd = schedule.NextTime + int64(kind.ActiveS.SampleSeconds(random))
		}
	}
	schedule.advanceTime(kind, workload.Milliseconds(kind.IntervalMs.SampleResidual(random)))
	return schedule
}

func (schedule *schedule) advanceTime(kind *workload.Kind, interval time.Duration) {
	random := schedule.Generator.getRandom()
	schedule.NextTime += int64(max(interval, minPeriod))
	for schedule.NextTime >= schedule.ActiveEnd && schedule.NextTime < schedule.EndTime {
		idle := int64(max(kind.IdleS.SampleSeconds(random), minPeriod))
		schedule.NextTime += idle
		schedule.ActiveEnd += idle + int64(kind.ActiveS.SampleSeconds(random))
	}
	if schedule.NextTime >= schedule.EndTime {
		schedule.NextTime = never
	}
}

// takeMessage returns the message that is due at NextTime.
func (schedule *schedule) takeMessage(kind *workload.Kind) message {
	random := schedule.Generator.getRandom()
	next := message{DueTime: schedule.NextTime, Type: frameData, ByteCount: uint32(kind.MessageBytes.SampleCount(random))}
	if kind.ResponseBytes.IsSet() {
		next.Type, next.Argument = frameRequest, uint32(kind.ResponseBytes.SampleCount(random))
	}
	schedule.advanceTime(kind, kind.IntervalMs.SampleMilliseconds(random))
	return next
}
