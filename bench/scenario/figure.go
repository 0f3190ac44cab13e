package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ovgate/ovgate/bench/testbed"
	"github.com/ovgate/ovgate/internal/sim/monotime"
)

const (
	// promisedStallMs is the bound of promise P1.
	promisedStallMs = 2000
	// otherTenantGoalMs is the goal for the latency of a tenant that does not cause the load.
	otherTenantGoalMs = 50
)

// Figure is one measured value. Its Value is NaN if it has no sample, which meets no bound.
type Figure struct {
	Name, Unit string
	Value      float64
	// Limit must hold, and Goal should. Either may be nil.
	Limit, Goal    *float64
	IsHigherBetter bool
}

// Meets reports whether the value is within bound, which may be nil.
func (figure Figure) Meets(bound *float64) bool {
	switch {
	case bound == nil:
		return true
	case figure.IsHigherBetter:
		return figure.Value >= *bound
	}
	return figure.Value <= *bound
}

func (figure Figure) withLimit(limit float64) Figure {
	figure.Limit = &limit
	return figure
}

func (figure Figure) withGoal(goal float64) Figure {
	figure.Goal = &goal
	return figure
}

// ComputePercentile returns the nearest rank in milliseconds, or NaN without a sample.
func ComputePercentile(samples []time.Duration, percent int) float64 {
	if len(samples) == 0 {
		return math.NaN()
	}
	rank := (len(samples)*percent + 99) / 100
	return convertToMilliseconds(slices.Sorted(slices.Values(samples))[rank-1])
}

func newPercentile(name string, samples []time.Duration, percent int) Figure {
	return Figure{Name: fmt.Sprintf("%s_p%d", name, percent), Unit: "ms", Value: ComputePercentile(samples, percent)}
}

// newMaximum returns a figure with the promised stall as its limit.
func newMaximum(name string, samples []time.Duration) Figure {
	return Figure{Name: name + "_max", Unit: "ms", Value: ComputePercentile(samples, 100)}.withLimit(promisedStallMs)
}

// newFailureCount returns a figure that must be 0.
func newFailureCount(name string, count int) Figure {
	return Figure{Name: name, Unit: "count", Value: float64(count)}.withLimit(0)
}

// measureStalls returns the samples of a load for all resumes of its VM.
func (observed *observation) measureStalls(loadName, vmName string) []time.Duration {
	return slices.Concat(measureStalls(observed.recordings[loadName], observed.resumes[vmName])...)
}

func (observed *observation) countFailedDials(loadName string) Figure {
	return newFailureCount(loadName+"_failed", len(observed.recordings[loadName].Failures))
}

// computeOtherTenantFigures describes the loads of addOtherTenant, with the latency in span.
func (observed *observation) computeOtherTenantFigures(span window) []Figure {
	latencies := measureLatencies(observed.recordings[otherShells], span, observed.resumes[otherVM])
	return []Figure{
		newPercentile(otherShells, latencies, 99).withLimit(promisedStallMs).withGoal(otherTenantGoalMs),
		newMaximum(otherShells, latencies),
		observed.countFailedDials(otherDials),
	}
}

// measureCPUTimes returns the time of each role's busiest CPU, in the layout of newScenario, from
// startTime until a stall ended. The largest is the stall's floor for the same work.
func (observed *observation) measureCPUTimes(startTime int64, stall Figure) (figures []Figure) {
	findSnapshot := func(instant int64) testbed.CPUSnapshot {
		index, _ := slices.BinarySearchFunc(observed.cpuSnapshots, time.Now().Add(monotime.Until(instant)),
			func(snapshot testbed.CPUSnapshot, target time.Time) int { return snapshot.Time.Compare(target) })
		return observed.cpuSnapshots[max(index-1, 0)]
	}
	first := findSnapshot(startTime)
	last := findSnapshot(startTime + int64(stall.Value*float64(time.Millisecond)))
	roles := map[string]cpuIndexes{"gateway": gatewayCPUs, "host": hostCPUs, "guest": guestCPUs, "client": clientCPUs}
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		figure := Figure{Name: role + "_cpu_in_stall", Unit: "ms"}
		for _, cpu := range observed.config.selectCPUs(roles[role]) {
			figure.Value = max(figure.Value, 1e3*last.ComputeBusySeconds(first, testbed.CPUSet{cpu}))
		}
		figures = append(figures, figure)
	}
	return figures
}

func (observed *observation) computeCommonFigures() []Figure {
	missingCount, maxLag := 0, time.Duration(0)
	for _, recording := range observed.recordings {
		maxLag = max(maxLag, recording.MaxLag)
		for _, log := range recording.Sessions {
			// A session without scheduled messages must have an arrival too.
			missingCount += max(max(len(log.ScheduledTimes), 1)-len(log.ArrivalTimes), 0)
		}
	}
	return []Figure{newFailureCount("missing_messages", missingCount), {Name: "generator_lag_max", Unit: "ms", Value: convertToMilliseconds(maxLag)}}
}

func (observed *observation) describeFailures() (notes []string) {
	for _, name := range slices.Sorted(maps.Keys(observed.recordings)) {
		if recording := observed.recordings[name]; len(recording.Failures) > 0 {
			failureCount := len(recording.Failures)
			notes = append(notes, fmt.Sprintf("%d of %d connections of the load %q failed, first with: %s", failureCount, failureCount+len(recording.Sessions), name, recording.Failures[0]))
		}
	}
	return notes
}
