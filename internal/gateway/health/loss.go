package health

import "slices"

const (
	// minLossyTenantCount keeps one tenant, whose clients can feign loss, and another's bad link from making a majority.
	minLossyTenantCount = 3
	// minSegmentCount segments of all tenants together tell 5% from 20%.
	minSegmentCount = 40
	// maxTenantSegmentCount bounds a tenant's weight.
	maxTenantSegmentCount = minSegmentCount
)

// LossCount counts packets, and those of them that were lost.
type LossCount struct{ SentCount, LostCount int }

// Add adds other to count.
func (count *LossCount) Add(other LossCount) {
	count.SentCount += other.SentCount
	count.LostCount += other.LostCount
}

func (count LossCount) getPercent() int { return 100 * count.LostCount / count.SentCount }

// ComputeClientLoss returns the percentage of retransmissions to the clients, from the segments of each tenant.
// It leaves out the tenants with the most, so that any minLossyTenantCount-1 of them cannot raise the result.
// It is 0 without enough segments.
func ComputeClientLoss(tenants map[string]LossCount) int {
	const scale = 100
	var counts []LossCount
	for _, count := range tenants {
		if weight := scale * min(count.SentCount, maxTenantSegmentCount); weight > 0 {
			counts = append(counts, LossCount{weight, weight * count.LostCount / count.SentCount})
		}
	}
	slices.SortFunc(counts, func(a, b LossCount) int { return b.LostCount - a.LostCount })
	var total LossCount
	for _, count := range counts[min(len(counts), minLossyTenantCount-1):] {
		total.Add(count)
	}
	if total.SentCount < scale*minSegmentCount {
		return 0
	}
	return total.getPercent()
}
