package gateway

import ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"

// maxReplayFilterSize is over twice the sessions of an incarnation, and takes about 2 MiB.
const maxReplayFilterSize = 1 << 17

// replayFilter makes conditional tickets single-use. They expire too late to keep all their IDs, so a
// full filter forgets those of the tenant with the most, and refuses that tenant's tickets of their age.
type replayFilter struct {
	capacity, size int
	byTenant       map[string]*usedTickets
}

type usedTickets struct {
	ids map[uint64]struct{}
	// Both are values of TicketConditions.IssuedUptimeMs.
	newestIssueMs, minIssueMs uint64
}

func newReplayFilter(capacity int) *replayFilter {
	return &replayFilter{capacity: capacity, byTenant: map[string]*usedTickets{}}
}

// mayContainTicket is true for every ticket that was given to addTicket.
func (filter *replayFilter) mayContainTicket(ticket *ovgatev1.Ticket) bool {
	used := filter.byTenant[ticket.Tenant]
	if used == nil {
		return false
	}
	_, isUsed := used.ids[ticket.Id]
	return isUsed || ticket.Conditions.IssuedUptimeMs < used.minIssueMs
}

func (filter *replayFilter) addTicket(ticket *ovgatev1.Ticket) {
	used := filter.byTenant[ticket.Tenant]
	if used == nil {
		used = &usedTickets{ids: map[uint64]struct{}{}}
		filter.byTenant[ticket.Tenant] = used
	}
	used.ids[ticket.Id] = struct{}{}
	used.newestIssueMs = max(used.newestIssueMs, ticket.Conditions.IssuedUptimeMs)
	filter.size++
	if filter.size <= filter.capacity {
		return
	}
	largest := used
	for _, other := range filter.byTenant {
		if len(other.ids) > len(largest.ids) {
			largest = other
		}
	}
	filter.size -= len(largest.ids)
	largest.ids = map[uint64]struct{}{}
	largest.minIssueMs = largest.newestIssueMs + 1
}
