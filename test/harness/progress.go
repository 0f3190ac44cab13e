package harness

import (
	"sync"
	"time"
)

// Progress records the times at which a transfer advanced, to measure its stalls. It is safe for concurrent use.
type Progress struct {
	mutex   sync.Mutex
	samples []progressSample
}

type progressSample struct {
	time  time.Time
	total int64
}

// Add records that the transfer has just advanced by count units.
func (progress *Progress) Add(count int64) {
	if count <= 0 {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if len(progress.samples) > 0 {
		count += progress.samples[len(progress.samples)-1].total
	}
	progress.samples = append(progress.samples, progressSample{time.Now(), count})
}

// GetTotal returns the sum of all counts.
func (progress *Progress) GetTotal() int64 {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if len(progress.samples) == 0 {
		return 0
	}
	return progress.samples[len(progress.samples)-1].total
}

// GetTotalAt returns the sum of the counts that were added before instant.
func (progress *Progress) GetTotalAt(instant time.Time) (total int64) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	for _, sample := range progress.samples {
		if sample.time.Before(instant) {
			total = sample.total
		}
	}
	return total
}

// GetLongestGap returns the longest time without progress between start and end.
func (progress *Progress) GetLongestGap(start, end time.Time) (longest time.Duration) {
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	previous := start
	for _, sample := range progress.samples {
		if sample.time.After(start) && sample.time.Before(end) {
			longest, previous = max(longest, sample.time.Sub(previous)), sample.time
		}
	}
	return max(longest, end.Sub(previous))
}
