package checker

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"
)

// never is the time of an event that did not happen, and the duration until it.
const never = math.MaxInt64

// Milliseconds is a duration in a report. Infinite is the largest float64, since JSON has no
// infinity and a comparison with a limit must still fail.
type Milliseconds float64

// Infinite is the duration until something that never happened.
const Infinite Milliseconds = math.MaxFloat64

func toMilliseconds(nanoseconds int64) Milliseconds {
	if nanoseconds == never {
		return Infinite
	}
	return Milliseconds(float64(nanoseconds) / float64(time.Millisecond))
}

func (value Milliseconds) String() string {
	if value == Infinite {
		return "inf"
	}
	return strconv.FormatFloat(float64(value), 'f', 3, 64)
}

// Distribution summarizes durations with exact nearest-rank percentiles. All are 0 if Count is.
type Distribution struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
	Max   Milliseconds `json:"max_ms"`
}

// summarizeDurations reorders durations.
func summarizeDurations(durations []int64) Distribution {
	count := len(durations)
	if count == 0 {
		return Distribution{}
	}
	p99Index := (count*99+99)/100 - 1
	p99 := selectByRank(durations, p99Index)
	maximum := slices.Max(durations[p99Index:])
	p50 := selectByRank(durations[:p99Index+1], (count+1)/2-1)
	return Distribution{Count: count, P50: toMilliseconds(p50), P99: toMilliseconds(p99), Max: toMilliseconds(maximum)}
}

// selectByRank returns the value that sorting would put at index, and partitions values around it.
// A run has up to hundreds of millions of values, for which a full sort takes too long.
func selectByRank(values []int64, index int) int64 {
	for low, high := 0, len(values)-1; low < high; {
		pivot, left, right := values[low+(high-low)/2], low, high
		for left <= right {
			for values[left] < pivot {
				left++
			}
			for values[right] > pivot {
				right--
			}
			if left <= right {
				values[left], values[right] = values[right], values[left]
				left, right = left+1, right-1
			}
		}
		switch {
		case index <= right:
			high = right
		case index >= left:
			low = left
		default:
			return values[index]
		}
	}
	return values[index]
}

type interval struct{ start, end int64 }

func (span interval) overlaps(other interval) bool {
	return span.start <= other.end && other.start <= span.end
}

// intervalSet is a sorted list of disjoint intervals.
type intervalSet []interval

func newIntervalSet(lists ...[]interval) intervalSet {
	spans := slices.Concat(lists...)
	slices.SortFunc(spans, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	set := spans[:0]
	for _, span := range spans {
		if last := len(set) - 1; last >= 0 && span.start <= set[last].end {
			set[last].end = max(set[last].end, span.end)
		} else {
			set = append(set, span)
		}
	}
	return set
}

// measureOutside returns the time from start to end that is outside the set; never if end is.
func (set intervalSet) measureOutside(start, end int64) int64 {
	if end == never {
		return never
	}
	duration := max(end-start, 0)
	for _, span := range set {
		duration -= max(min(span.end, end)-max(span.start, start), 0)
	}
	return duration
}

func (set intervalSet) overlaps(other interval) bool { return slices.ContainsFunc(set, other.overlaps) }
