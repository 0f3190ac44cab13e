package scenario

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ovgate/ovgate/bench/load"
)

const (
	// windowDuration is for how long after a resume the scheduled messages count as its stall.
	windowDuration = 5 * time.Second
	// A load has recovered when each recoveryInterval has a p99 latency of at most recoveredLatency.
	recoveryInterval = 250 * time.Millisecond
	recoveredLatency = 100 * time.Millisecond
)

// window is an interval of CLOCK_MONOTONIC that excludes its end.
type window struct{ start, end int64 }

var wholeRun = window{0, math.MaxInt64}

func (span window) contains(instant int64) bool { return span.start <= instant && instant < span.end }

// resume is the end of a blackout.
type resume struct{ pauseTime, time int64 }

// listStallWindows returns the window of each resume, which ends early at the next pause.
func listStallWindows(resumes []resume) (windows []window) {
	for index, current := range resumes {
		span := window{current.time, current.time + int64(windowDuration)}
		if index+1 < len(resumes) {
			span.end = min(span.end, resumes[index+1].pauseTime)
		}
		windows = append(windows, span)
	}
	return windows
}

// listMessages yields the scheduled time and the arrival of each message. One that did not arrive
// counts until the end of the recording.
func listMessages(recording load.Recording, log load.SessionLog) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for index, scheduledTime := range log.ScheduledTimes {
			arrivalTime := recording.EndTime
			if index < len(log.ArrivalTimes) {
				arrivalTime = log.ArrivalTimes[index]
			}
			if !yield(scheduledTime, arrivalTime) {
				return
			}
		}
	}
}

// subtractBlackouts returns the time from start to end in which the VM ran.
func subtractBlackouts(start, end int64, resumes []resume) time.Duration {
	duration := max(end-start, 0)
	for _, blackout := range resumes {
		duration -= max(min(blackout.time, end)-max(blackout.pauseTime, start), 0)
	}
	return time.Duration(duration)
}

// measureStalls returns one sample for each resume and session: the longest wait, after the resume, of
// any message that was outstanding at the resume or scheduled in its window. Without one there is no sample.
func measureStalls(recording load.Recording, resumes []resume) (stalls [][]time.Duration) {
	for _, span := range listStallWindows(resumes) {
		var samples []time.Duration
		for _, log := range recording.Sessions {
			stall := time.Duration(-1)
			for scheduledTime, arrivalTime := range listMessages(recording, log) {
				if scheduledTime < span.end && arrivalTime > span.start {
					stall = max(stall, subtractBlackouts(max(scheduledTime, span.start), arrivalTime, resumes))
				}
			}
			if stall >= 0 {
				samples = append(samples, stall)
			}
		}
		stalls = append(stalls, samples)
	}
	return stalls
}

// removeBacklog returns a recording in which no message is due before the previous one has arrived. Its
// stalls are the times without progress, apart from the time that the backlog of a pause needs.
func removeBacklog(recording load.Recording) load.Recording {
	result := load.Recording{EndTime: recording.EndTime}
	for _, log := range recording.Sessions {
		var dueTimes []int64
		var previousArrival int64
		for scheduledTime, arrivalTime := range listMessages(recording, log) {
			dueTimes = append(dueTimes, max(scheduledTime, previousArrival))
			previousArrival = arrivalTime
		}
		result.Sessions = append(result.Sessions, load.SessionLog{ScheduledTimes: dueTimes, ArrivalTimes: log.ArrivalTimes})
	}
	return result
}

// measureLatencies returns the latency of each message that was scheduled in span, without blackouts.
func measureLatencies(recording load.Recording, span window, resumes []resume) (latencies []time.Duration) {
	for _, log := range recording.Sessions {
		for scheduledTime, arrivalTime := range listMessages(recording, log) {
			if span.contains(scheduledTime) {
				latencies = append(latencies, subtractBlackouts(scheduledTime, arrivalTime, resumes))
			}
		}
	}
	return latencies
}

// measureGaps returns each download's longest time without a byte after startTime, without blackouts.
func measureGaps(recording load.Recording, startTime int64, resumes []resume) (gaps []time.Duration) {
	for _, log := range recording.Sessions {
		previousTime, longestGap := startTime, time.Duration(0)
		for _, arrivalTime := range slices.Concat(log.ArrivalTimes, []int64{recording.EndTime}) {
			longestGap = max(longestGap, subtractBlackouts(previousTime, arrivalTime, resumes))
			previousTime = max(previousTime, arrivalTime)
		}
		gaps = append(gaps, longestGap)
	}
	return gaps
}

// measureGoodput returns the messages that arrived in span, as a fraction of those scheduled in it.
func measureGoodput(recording load.Recording, span window) float64 {
	scheduledCount, arrivalCount := 0, 0
	for _, log := range recording.Sessions {
		for scheduledTime, arrivalTime := range listMessages(recording, log) {
			if span.contains(scheduledTime) {
				scheduledCount++
			}
			if span.contains(arrivalTime) {
				arrivalCount++
			}
		}
	}
	return float64(arrivalCount) / float64(scheduledCount)
}

// measureRecovery returns the time from startTime to the end of the last recoveryInterval whose messages were slow.
func measureRecovery(recording load.Recording, startTime int64) (recovery time.Duration) {
	latencies := map[time.Duration][]time.Duration{} // By the end of the interval.
	for _, log := range recording.Sessions {
		for scheduledTime, arrivalTime := range listMessages(recording, log) {
			if offset := time.Duration(scheduledTime - startTime); offset >= 0 {
				end := offset.Truncate(recoveryInterval) + recoveryInterval
				latencies[end] = append(latencies[end], time.Duration(arrivalTime-scheduledTime))
			}
		}
	}
	for end, samples := range latencies {
		if ComputePercentile(samples, 99) > convertToMilliseconds(recoveredLatency) {
			recovery = max(recovery, end)
		}
	}
	return recovery
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
