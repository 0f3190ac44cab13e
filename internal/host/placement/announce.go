package placement

import (
	"bytes"
	"maps"
	"slices"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// An announcement is repeated after minRepeatInterval, and then after twice the time that has passed since
// the first one, until that exceeds maxRepeatInterval. Later repeats answer the gateway's heartbeats.
// A gateway whose sessions wait for the VM does not depend on late repeats, since it probes.
const (
	minRepeatInterval = 5 * time.Millisecond
	maxRepeatInterval = time.Second
)

// Update is a LocationUpdate to send to a gateway.
type Update struct {
	Gateway model.IncarnationID
	// Claim has at most one grant, which keeps the datagram below any path's MTU.
	Claim          model.Claim
	Cause          ovgatev1.LocationCause
	RequestsGrants bool
	// IsOptional lets a gateway without a session to the VM ignore the update.
	IsOptional bool
}

// TakeUpdates returns and clears the updates that the events since the last call produced.
func (table *Table) TakeUpdates() []Update {
	updates := table.outbox
	table.outbox = nil
	return updates
}

// issueLocation announces a new location.
func (table *Table) issueLocation(now time.Time, record *record, role Role, epoch model.Epoch, host model.Host) {
	table.setLocation(now, record, role, epoch, host)
	table.startAnnouncing(now, record, table.listNewGrants(record))
}

// listNewGrants returns the end of the chain if this host has just granted the VM: that grant, and the
// placement or grant that it rests on. A resume thus carries no new grant, and costs a gateway
// only comparisons. Any gateway that needs more gets the whole chain with the first repeat.
func (table *Table) listNewGrants(record *record) []model.Grant {
	if record.chain.GetGrantFrom(table.self.Name).Epoch >= record.location.Epoch {
		return record.chain[max(len(record.chain)-2, 0):]
	}
	return nil
}

// statesByRole holds the state of the location that a host states in each role.
var statesByRole = [...]model.State{
	RoleRunning: model.StateRunning, RolePaused: model.StatePaused, RoleForwarding: model.StatePaused, RoleDeleted: model.StateDeleted,
}

func (table *Table) setLocation(now time.Time, record *record, role Role, epoch model.Epoch, host model.Host) {
	record.role = role
	record.location = model.Location{VM: record.id, Generation: record.generation, Epoch: epoch, State: statesByRole[role], Host: host}
	if role == RoleRunning {
		record.location.WithdrawnEpoch, record.location.RestoredEpoch = record.withdrawnEpoch, record.restoredEpoch
	}
	record.preparedEpoch = 0
	record.refusedEpoch = 0
	record.isStop = false
	record.isOutcomeOpen = false
	record.foreignLocation = model.Location{}
	record.isAccepted = false
	record.hasDirectoryAnswer = false
	record.grantsRequestedAt = now
	record.redirectedAt = nil
	record.awaited, record.addressed = nil, nil
	record.recordedAt, record.repeatAt = time.Time{}, time.Time{}
	record.expiresAt = now.Add(retentionPeriod)
	table.records[record.id] = record
	table.unreported[record.id] = record
	table.issuedCount++
	table.issuedVMs = append(table.issuedVMs, record.id)
}

// startAnnouncing awaits all gateways, and sends the location to those that need it at once.
func (table *Table) startAnnouncing(now time.Time, record *record, grants []model.Grant) {
	record.awaited, record.addressed = slices.Clone(table.gateways), nil
	table.announceLocation(now, record, table.listRecipients(now, record), grants)
	if record.lacksSubscribers {
		table.notifyAll(record)
	}
}

// announceToAll follows startAnnouncing for a rare event, or one after which the subscribers are unknown.
func (table *Table) announceToAll(record *record, grants []model.Grant) {
	remaining := table.listUnaddressed(record)
	record.addressed = append(record.addressed, remaining...)
	table.sendAnnouncements(record, remaining, grants)
}

// notifyAll is announceToAll for a frequent event. Only the gateways with sessions verify the location and answer.
func (table *Table) notifyAll(record *record) {
	for _, gateway := range table.listUnaddressed(record) {
		table.sendUpdates(record, Update{Gateway: gateway, Cause: ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT, IsOptional: true}, nil)
	}
}

func (table *Table) listUnaddressed(record *record) []model.IncarnationID {
	return slices.DeleteFunc(slices.Clone(record.awaited), func(gateway model.IncarnationID) bool { return slices.Contains(record.addressed, gateway) })
}

// announceLocation sends the location to gateways, and restarts the timer of its repeats.
func (table *Table) announceLocation(now time.Time, record *record, gateways []model.IncarnationID, grants []model.Grant) {
	table.awaitGateways(record, gateways...)
	record.addressed = addGateways(record.addressed, gateways)
	record.announcedAt, record.repeatAt = now, now.Add(minRepeatInterval)
	table.sendAnnouncements(record, gateways, grants)
}

func (table *Table) awaitGateways(record *record, gateways ...model.IncarnationID) {
	record.awaited = addGateways(record.awaited, gateways)
	if !record.scheduled {
		record.scheduled = true
		table.announcing = append(table.announcing, record)
	}
}

func (table *Table) sendAnnouncements(record *record, gateways []model.IncarnationID, grants []model.Grant) {
	for _, gateway := range gateways {
		table.sendUpdates(record, Update{Gateway: gateway, Cause: ovgatev1.LocationCause_LOCATION_CAUSE_ANNOUNCEMENT, RequestsGrants: len(record.chain) == 0}, grants)
	}
}

// answerGateway sends the location to gateway, with the chain unless the gateway has acknowledged it.
func (table *Table) answerGateway(record *record, gateway model.IncarnationID, cause ovgatev1.LocationCause) {
	var grants []model.Grant
	if slices.Contains(record.awaited, gateway) {
		grants = record.chain
	}
	table.sendUpdates(record, Update{Gateway: gateway, Cause: cause}, grants)
}

// sendUpdates sends update with the record's claim: once with each of grants, or else once without a grant.
func (table *Table) sendUpdates(record *record, update Update, grants []model.Grant) {
	update.Claim = table.newClaim(record, nil)
	// Without its grant, the previous owner's resume counts as an abort, after which the source could not abort.
	isArrival := func(grant model.Grant) bool {
		return !grant.IsPlacement() && grant.To == table.self.Name && grant.Epoch == record.location.Epoch
	}
	if index := slices.IndexFunc(record.chain, isArrival); index >= 0 && slices.Contains(record.awaited, update.Gateway) && slices.IndexFunc(grants, isArrival) != 0 {
		grants = append([]model.Grant{record.chain[index]}, grants...)
	}
	if len(grants) == 0 {
		table.outbox = append(table.outbox, update)
	}
	for index := range grants {
		update.Claim.Grants = grants[index : index+1]
		table.outbox = append(table.outbox, update)
	}
}

func (table *Table) newClaim(record *record, grants []model.Grant) model.Claim {
	return model.Claim{Sender: table.self.Name, Location: record.location, IsUnconfirmed: record.isUnconfirmed, IsStop: record.isStop, Grants: grants}
}

// RepeatAnnouncements sends the repeats that are due, and returns the time of the next one, or
// the zero time. Any other event may make that time earlier.
func (table *Table) RepeatAnnouncements(now time.Time) (next time.Time) {
	table.announcing = slices.DeleteFunc(table.announcing, func(record *record) bool {
		record.scheduled = len(record.awaited) > 0
		return !record.scheduled
	})
	for _, record := range table.announcing {
		if !record.repeatAt.IsZero() && !now.Before(record.repeatAt) {
			recipients, interval := table.listRepeatRecipients(now, record), 2*now.Sub(record.announcedAt)
			table.sendAnnouncements(record, recipients, record.chain)
			record.repeatAt = time.Time{}
			if len(recipients) > 0 && interval <= maxRepeatInterval {
				record.repeatAt = now.Add(interval)
			}
		}
		if !record.repeatAt.IsZero() && (next.IsZero() || record.repeatAt.Before(next)) {
			next = record.repeatAt
		}
	}
	return next
}

// ListReports returns the claims that the directory has not confirmed, each with its whole chain.
func (table *Table) ListReports() []model.Claim {
	var reports []model.Claim
	for _, id := range sortIDs(table.unreported) {
		reports = append(reports, table.GetReport(id))
	}
	return reports
}

// GetReport returns the element of ListReports for the VM id, or the zero Claim.
func (table *Table) GetReport(id model.VMID) model.Claim {
	record := table.unreported[id]
	if record == nil {
		return model.Claim{}
	}
	return table.newClaim(record, record.chain)
}

// GetClaim returns the location of the VM id with its whole chain. The location is zero for RoleNone.
func (table *Table) GetClaim(id model.VMID) model.Claim {
	record := table.getRecord(id)
	return table.newClaim(record, record.chain)
}

// RepeatReports makes the location of every running VM a report again.
func (table *Table) RepeatReports() {
	for id, record := range table.records {
		if record.role == RoleRunning {
			table.unreported[id], record.recordedAt = record, time.Time{}
		}
	}
}

// GetIssuedCount returns the number of locations that the Table has issued. When it changes, there is a new report.
func (table *Table) GetIssuedCount() uint64 { return table.issuedCount }

// TakeIssuedVMs returns and clears the VMs for which the Table has issued a location since the last call.
func (table *Table) TakeIssuedVMs() (ids []model.VMID) {
	ids, table.issuedVMs = table.issuedVMs, nil
	return ids
}

// sortIDs returns the keys of entries in order, which keeps the Table deterministic.
func sortIDs(entries map[model.VMID]*record) []model.VMID {
	return slices.SortedFunc(maps.Keys(entries), compareIDs)
}

func compareIDs(left, right model.VMID) int { return bytes.Compare(left[:], right[:]) }
