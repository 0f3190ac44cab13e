package broker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/protocol/wire"
)

const (
	// maxHostWait also bounds the time in which a client notices the loss of its broker, or a change of its token or service.
	maxHostWait         = 5 * time.Second
	waiterCheckInterval = 100 * time.Millisecond
)

// WaitForHost implements BrokerService. It issues nothing, so it writes no audit record.
func (broker *Broker) WaitForHost(ctx context.Context, request *ovgatev1.WaitForHostRequest) (*ovgatev1.WaitForHostResponse, error) {
	if request.Refused == nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("refused is absent, expected the request for tickets"))
	}
	if denied := broker.evaluateAttempt(newAttempt(ctx, request.Refused)); denied != nil && denied.unreachableVMs != nil {
		if hasChanged, err := broker.waiters.waitForChange(ctx, denied.unreachableVMs); !hasChanged {
			broker.requestCount.WithLabelValues(wire.FormatErrorCode(denied.code)).Inc()
			return &ovgatev1.WaitForHostResponse{TimedOut: true}, err
		}
	}
	broker.requestCount.WithLabelValues("wait_ended").Inc()
	return &ovgatev1.WaitForHostResponse{}, nil
}

// waiterSet holds requests for unreachable VMs. One goroutine checks them all, and runs only while there are any.
type waiterSet struct {
	directory Directory
	fleet     *Fleet
	limit     int

	mutex   sync.Mutex // taken after the directory's lock
	waiters map[*waiter]struct{}
	// tenantCounts has the number of waiters of each tenant that has any.
	tenantCounts map[string]int
	isChecking   bool
}

type waiter struct {
	vms []*ovgatev1.StoredVM
	// changed is closed when one of vms has a new record, or a gateway hears its hosts.
	changed chan struct{}
	// evicted is closed when another tenant's waiter replaces this one.
	evicted chan struct{}
}

func (current *waiter) getTenant() string { return current.vms[0].Tenant }

func (set *waiterSet) hasCapacity(tenant string) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return len(set.waiters) < set.limit || set.findLargerTenantLocked(tenant) != ""
}

// findLargerTenantLocked returns the tenant with the most waiters if it has at least two more than tenant, and otherwise "".
func (set *waiterSet) findLargerTenantLocked(tenant string) (largest string) {
	largestCount := set.tenantCounts[tenant] + 1
	for name, count := range set.tenantCounts {
		if count > largestCount {
			largest, largestCount = name, count
		}
	}
	return largest
}

// evictWaiterLocked reports whether it has made room for a waiter of tenant.
func (set *waiterSet) evictWaiterLocked(tenant string) bool {
	largest := set.findLargerTenantLocked(tenant)
	if largest == "" {
		return false
	}
	for current := range set.waiters {
		if current.getTenant() == largest {
			close(current.evicted)
			set.removeWaiterLocked(current)
			break
		}
	}
	return true
}

// waitForChange reports false after maxHostWait, and with an error.
func (set *waiterSet) waitForChange(ctx context.Context, vms []*ovgatev1.StoredVM) (bool, error) {
	added := &waiter{vms: vms, changed: make(chan struct{}), evicted: make(chan struct{})}
	if !set.addWaiter(added) {
		return false, set.newLimitError()
	}
	defer set.removeWaiter(added)
	select {
	case <-added.changed:
		return true, nil
	case <-added.evicted:
		return false, set.newLimitError()
	case <-time.After(maxHostWait):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (set *waiterSet) newLimitError() error {
	return directory.NewError(connect.CodeResourceExhausted, "this broker holds its limit of %d requests for unreachable VMs", set.limit)
}

func (set *waiterSet) addWaiter(added *waiter) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.waiters) >= set.limit && !set.evictWaiterLocked(added.getTenant()) {
		return false
	}
	set.waiters[added] = struct{}{}
	set.tenantCounts[added.getTenant()]++
	if !set.isChecking {
		set.isChecking = true
		go set.runChecks()
	}
	return true
}

func (set *waiterSet) removeWaiter(removed *waiter) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.removeWaiterLocked(removed)
}

func (set *waiterSet) removeWaiterLocked(removed *waiter) {
	if _, isWaiting := set.waiters[removed]; !isWaiting {
		return
	}
	delete(set.waiters, removed)
	tenant := removed.getTenant()
	if set.tenantCounts[tenant]--; set.tenantCounts[tenant] == 0 {
		delete(set.tenantCounts, tenant)
	}
}

func (set *waiterSet) runChecks() {
	for hasWaiters := true; hasWaiters; {
		time.Sleep(waiterCheckInterval)
		set.directory.Read(func(state *directory.State) { hasWaiters = set.releaseChangedWaiters(state, time.Now()) })
	}
}

// releaseChangedWaiters reports whether any waiter remains. It consults the gateways once for each host.
func (set *waiterSet) releaseChangedWaiters(state *directory.State, now time.Time) bool {
	type hostPair struct {
		host, source string
		state        ovgatev1.State
	}
	serving, isHeard := listServingGateways(set.fleet.ListGateways(state), now), map[hostPair]bool{}
	hasChanged := func(vm *ovgatev1.StoredVM) bool {
		hosts := hostPair{vm.Location.Host, vm.Location.Source, vm.Location.State}
		if _, isKnown := isHeard[hosts]; !isKnown {
			isHeard[hosts] = isHeardByAny(serving, vm.Location)
		}
		// Records are immutable, so a change replaces the pointer.
		return isHeard[hosts] || state.VMs[directory.GetVMID(vm.Location)] != vm
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for current := range set.waiters {
		if slices.ContainsFunc(current.vms, hasChanged) {
			close(current.changed)
			set.removeWaiterLocked(current)
		}
	}
	set.isChecking = len(set.waiters) > 0
	return set.isChecking
}
