// Package tenancy holds a gateway's state for each tenant: its policy, its part of the tenant's limits in
// the fleet, and its usage. It does no I/O and reads no clock. See journal/tenant-limits.md and journal/usage.md.
package tenancy

import (
	"errors"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const bytesPerMbit = 1_000_000 / 8

// The refusals of a Table.
var (
	ErrSuspended    = errors.New("the tenant is suspended")
	ErrSessionLimit = errors.New("the tenant has reached its limit of open sessions")
)

// Account is what the sessions of one tenant share. It is safe for concurrent use.
type Account struct {
	Upload, Download Pacer

	sessionCount, sessionMs, bytesToGuests, bytesToClients atomic.Uint64
}

// Table is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	tenants map[string]*tenant
	// suspended and paced have the elements of tenants that are suspended, and that have a bandwidth limit.
	suspended, paced map[string]*tenant
	links            []*Link
	usage            usageLog
}

// tenant is the state for one name, which a deleted tenant passes to its successor.
type tenant struct {
	record       *ovgatev1.TenantRecord
	account      *Account
	sessionCount int
	// otherCount is the last known number of the tenant's sessions at other gateways.
	otherCount int
	// waiters get the decisions on new sessions that no Link is requesting yet. Each has capacity for one.
	waiters                      []chan<- error
	uploadDemand, downloadDemand float64
}

func (state *tenant) isLimited() bool {
	return state.record.MaxSessions > 0 || state.record.MaxMbit > 0
}

func (state *tenant) hasDemand() bool {
	return max(state.uploadDemand, state.downloadDemand) > minDemand
}

// NewTable returns a Table without tenants.
func NewTable() *Table {
	return &Table{tenants: map[string]*tenant{}, suspended: map[string]*tenant{}, paced: map[string]*tenant{}}
}

// getTenantLocked adds a tenant without limits if the feed has had no record with name.
func (table *Table) getTenantLocked(name string) *tenant {
	if table.tenants[name] == nil {
		table.tenants[name] = &tenant{record: &ovgatev1.TenantRecord{Name: name}, account: &Account{}, uploadDemand: minDemand, downloadDemand: minDemand}
	}
	return table.tenants[name]
}

// ApplyRecord retains record.
func (table *Table) ApplyRecord(record *ovgatev1.TenantRecord) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state := table.getTenantLocked(record.Name)
	previous, wasLimited := state.record, state.isLimited()
	if record.Deleted {
		record = &ovgatev1.TenantRecord{Name: record.Name, Id: previous.Id, Deleted: true}
	} else if previous.Id != "" && previous.Id != record.Id {
		retired := retiredAccount{tenant: &tenant{record: previous, account: state.account}}
		switch {
		case state.sessionCount == 0:
			state.account = &Account{}
		case previous.Deleted || record.CreatedUnixUs <= previous.CreatedUnixUs:
			// The sessions are ending, or a restore has revived an earlier tenant. They still count for their own.
			state.account, retired.successor = &Account{}, state
		default:
			// A restore has lost the tenant, and its sessions continue with the one that replaces it.
			retired.account = state.account.takeCounts()
		}
		table.usage.retired = append(table.usage.retired, retired)
	}
	state.record = record
	state.account.Upload.setLimit(int64(record.MaxMbit) * bytesPerMbit)
	state.account.Download.setLimit(int64(record.MaxMbit) * bytesPerMbit)
	if delete(table.suspended, record.Name); record.Suspended {
		table.suspended[record.Name] = state
	}
	if delete(table.paced, record.Name); record.MaxMbit > 0 {
		table.paced[record.Name] = state
	}
	if state.sessionCount > 0 && (wasLimited || state.isLimited()) || state.hasDemand() {
		table.markChangedLocked(state, nil)
	}
	if record.MaxMbit == 0 {
		state.uploadDemand, state.downloadDemand = minDemand, minDemand
	}
}

// MarkReplaced precedes the ApplyRecord of successor, if the sessions of an earlier tenant with its name are revoked. A snapshot has no record of a deletion.
func (table *Table) MarkReplaced(successor *ovgatev1.TenantRecord) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if state := table.tenants[successor.Name]; state != nil && state.record.Id != successor.Id {
		state.record = proto.CloneOf(state.record)
		state.record.Deleted = true
	}
}

// CheckActive returns ErrSuspended or nil.
func (table *Table) CheckActive(name string) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.suspended[name] != nil {
		return ErrSuspended
	}
	return nil
}

// HasSuspendedSessions reports whether a suspended tenant has a session.
func (table *Table) HasSuspendedSessions() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, state := range table.suspended {
		if state.sessionCount > 0 {
			return true
		}
	}
	return false
}

// AddSession counts a session until ReleaseSession, unless it fails. Only if isNew does the tenant's limit apply,
// and the call may then wait for a Link.
func (table *Table) AddSession(name string, isNew bool) (*Account, error) {
	table.mutex.Lock()
	state := table.getTenantLocked(name)
	account := state.account
	if !isNew || state.record.MaxSessions == 0 {
		table.countSessionsLocked(state, 1)
		table.mutex.Unlock()
		return account, nil
	}
	decision := make(chan error, 1)
	state.waiters = append(state.waiters, decision)
	table.submitWaitersLocked(state)
	table.mutex.Unlock()
	return account, <-decision
}

// HasSessionLimit reports whether AddSession waits for a control node for a new session of the named tenant.
func (table *Table) HasSessionLimit(name string) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return table.getTenantLocked(name).record.MaxSessions != 0
}

// ReleaseSession ends a session of the named tenant.
func (table *Table) ReleaseSession(name string) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.countSessionsLocked(table.getTenantLocked(name), -1)
}

func (table *Table) countSessionsLocked(state *tenant, delta int) {
	if state.sessionCount += delta; state.sessionCount == 0 && state.record.MaxMbit > 0 {
		state.uploadDemand, state.downloadDemand = state.account.Upload.getDebtDemand(0), state.account.Download.getDebtDemand(0)
	}
	if state.isLimited() {
		table.markChangedLocked(state, nil)
	}
}
