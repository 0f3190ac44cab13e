package broker

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const (
	// The retry delay for an unreachable VM equals its host's silence, within this range.
	minUnreachableDelay = 250 * time.Millisecond
	maxUnreachableDelay = 2500 * time.Millisecond
	// maxCrowdedDelay replaces maxUnreachableDelay while the broker holds its limit of waiters.
	maxCrowdedDelay = 10 * time.Second
	// silenceRetention exceeds the time between one client's requests to the same broker.
	silenceRetention = 30 * time.Second
)

// isUnreachable reports that no gateway which takes sessions hears the hosts of any of vms. That holds
// for every broker, so it is false if this one lacks a gateway's report.
func isUnreachable(vms []*ovgatev1.StoredVM, gateways []Gateway, now time.Time) bool {
	for index := range gateways {
		if gateways[index].CheckAvailability(now) == ReasonNoReport {
			return false
		}
	}
	serving := listServingGateways(gateways, now)
	return !slices.ContainsFunc(vms, func(vm *ovgatev1.StoredVM) bool { return isHeardByAny(serving, vm.Location) })
}

// listServingGateways returns the gateways that take sessions, or may do so soon or for another broker.
func listServingGateways(gateways []Gateway, now time.Time) (serving []*Gateway) {
	for index := range gateways {
		switch gateways[index].CheckAvailability(now) {
		case ReasonNoLease, ReasonNoReport, ReasonNotReady, ReasonDraining:
		default:
			serving = append(serving, &gateways[index])
		}
	}
	return serving
}

func isHeardByAny(gateways []*Gateway, location *ovgatev1.Location) bool {
	return slices.ContainsFunc(gateways, func(gateway *Gateway) bool { return gateway.hearsHosts(location) })
}

// silenceTable knows since when requests have found each host unreachable. The zero value is ready for concurrent use.
type silenceTable struct {
	mutex sync.Mutex
	// silences is keyed by the host's name, or by "/" and the ID of a VM without a host. The VM's tenant and "/" precede
	// that, so that a delay does not show another tenant's requests.
	silences map[string]silence
	sweptAt  time.Time
}

type silence struct{ firstRefusalAt, lastRefusalAt time.Time }

// recordRefusal returns the retry delay for a request that has found vm unreachable.
func (table *silenceTable) recordRefusal(vm *ovgatev1.StoredVM, now time.Time, isCrowded bool) time.Duration {
	hasEnded := func(_ string, known silence) bool { return now.Sub(known.lastRefusalAt) > silenceRetention }
	key := vm.Tenant + "/" + cmp.Or(vm.Location.Host, "/"+string(vm.Location.VmId))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.silences == nil {
		table.silences = map[string]silence{}
	}
	if now.Sub(table.sweptAt) > silenceRetention {
		table.sweptAt = now
		maps.DeleteFunc(table.silences, hasEnded)
	}
	current := table.silences[key]
	if hasEnded(key, current) {
		current.firstRefusalAt = now
	}
	current.lastRefusalAt = now
	table.silences[key] = current
	maxDelay := maxUnreachableDelay
	if isCrowded {
		maxDelay = maxCrowdedDelay
	}
	return min(max(now.Sub(current.firstRefusalAt), minUnreachableDelay), maxDelay)
}
