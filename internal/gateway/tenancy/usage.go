package tenancy

import (
	"maps"
	"slices"
	"sync/atomic"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// usageLog has the counts that are no longer in a current Account, and not known to be in the store.
type usageLog struct {
	// sequence is that of the last sealed batch. sealed is nil once the store has that.
	sequence uint64
	sealed   *ovgatev1.UsageBatch
	// retired has the accounts of the tenants whose names another one has taken.
	retired []retiredAccount
}

// retiredAccount lasts until the next batch, and while successor, which may be nil, has sessions. Some of those may use the account.
type retiredAccount struct {
	*tenant
	successor *tenant
}

// CountSession counts a session that a guest has accepted.
func (account *Account) CountSession() { account.sessionCount.Add(1) }

// AddUsage adds what one session has used since its previous call.
func (account *Account) AddUsage(milliseconds, bytesToGuest, bytesToClient uint64) {
	account.sessionMs.Add(milliseconds)
	account.bytesToGuests.Add(bytesToGuest)
	account.bytesToClients.Add(bytesToClient)
}

// takeCounts moves the counts to a new Account.
func (account *Account) takeCounts() *Account {
	taken := &Account{}
	taken.sessionCount.Store(account.sessionCount.Swap(0))
	taken.AddUsage(account.sessionMs.Swap(0), account.bytesToGuests.Swap(0), account.bytesToClients.Swap(0))
	return taken
}

// CollectUsage implements the call of GatewayService. The result must not be modified.
func (table *Table) CollectUsage(request *ovgatev1.CollectUsageRequest) (batches []*ovgatev1.UsageBatch) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	log := &table.usage
	if log.sequence <= request.StoredSequence {
		log.sealed = nil
	}
	if request.Seals && log.sealed == nil {
		if batch := table.readCountsLocked(request.Incarnation, func(counter *atomic.Uint64) uint64 { return counter.Swap(0) }); len(batch.Rows) > 0 {
			log.sequence, log.sealed = batch.Sequence, batch
		}
		log.retired = slices.DeleteFunc(log.retired, func(retired retiredAccount) bool {
			return retired.successor == nil || retired.successor.sessionCount == 0
		})
		maps.DeleteFunc(table.tenants, func(_ string, state *tenant) bool {
			return state.record.Deleted && state.sessionCount+len(state.waiters) == 0
		})
	}
	if log.sealed != nil {
		batches = append(batches, log.sealed)
	}
	if request.Seals {
		return batches
	}
	batches = append(batches, table.readCountsLocked(request.Incarnation, (*atomic.Uint64).Load))
	for index, batch := range batches {
		rows := slices.DeleteFunc(slices.Clone(batch.Rows), func(row *ovgatev1.Usage) bool { return request.Tenant != "" && row.Tenant != request.Tenant })
		batches[index] = &ovgatev1.UsageBatch{Incarnation: batch.Incarnation, Sequence: batch.Sequence, Rows: rows}
	}
	return batches
}

// readCountsLocked returns the batch that follows the last sealed one.
func (table *Table) readCountsLocked(incarnation uint64, read func(*atomic.Uint64) uint64) *ovgatev1.UsageBatch {
	batch := &ovgatev1.UsageBatch{Incarnation: incarnation, Sequence: table.usage.sequence + 1}
	states := slices.Collect(maps.Values(table.tenants))
	for _, retired := range table.usage.retired {
		states = append(states, retired.tenant)
	}
	for _, state := range states {
		account := state.account
		sessionCount, sessionMs, toGuests, toClients := read(&account.sessionCount), read(&account.sessionMs), read(&account.bytesToGuests), read(&account.bytesToClients)
		if sessionCount|sessionMs|toGuests|toClients != 0 {
			batch.Rows = append(batch.Rows, &ovgatev1.Usage{
				Tenant: state.record.Name, TenantId: state.record.Id, SessionCount: sessionCount, SessionMs: sessionMs, BytesToGuests: toGuests, BytesToClients: toClients,
			})
		}
	}
	return batch
}
