// Package locator keeps a gateway's view of where each VM is, and decides, without I/O, when to
// probe a host, when to ask the directory and when to give up.
package locator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ovgate/ovgate/internal/model"
)

// Protocol constants.
const (
	// ProbeInterval is also the period at which the owner must call Tick.
	ProbeInterval = 100 * time.Millisecond
	// lookupInterval is the wait before the first directory lookup for a VM, and between lookups.
	lookupInterval = time.Second
	// tombstoneLifetime outlasts every ticket and every delayed location of a deleted VM.
	tombstoneLifetime = time.Hour
)

// UserSet has one bit for each event loop that has connections to a VM.
type UserSet uint64

// EventKind says what the users of a VM must do.
type EventKind uint8

// The kinds of event.
const (
	// Moved carries a newer location.
	Moved EventKind = iota + 1
	// Attached means that the host of a running VM knows it again after it did not.
	Attached
	// HostHeard means that the host of a running VM answers heartbeats again after it did not.
	HostHeard
	// TimedOut means that the VM was paused or unreachable for the host timeout.
	TimedOut
)

// Effects receives the decisions of a Table. No method may call back into it.
type Effects interface {
	Notify(users UserSet, kind EventKind, location model.Location)
	Probe(host model.Host, vm model.VMID)
	Lookup(vm model.VMID)
}

type entry struct {
	location model.Location
	// previousHost runs the VM again if the migration is aborted.
	previousHost model.Host
	users        UserSet

	isHostSilent    bool
	isUnknownToHost bool
	// isSuspect is set while a guest does not answer and its host has not confirmed the location.
	isSuspect bool
	// unavailableSince and nextLookup are meaningful while the entry is watched.
	unavailableSince time.Duration
	nextLookup       time.Duration
}

func (e *entry) isUnavailable() bool {
	return e.location.State == model.StatePaused || e.isHostSilent || e.isUnknownToHost
}

type tombstone struct {
	vm        model.VMID
	deletedAt time.Duration
}

type deletion struct {
	deletedAt time.Duration
	// isFromHost means that the VM has ended, whatever the store says later.
	isFromHost bool
}

// Table is not safe for concurrent use. Every time is monotonic.
type Table struct {
	effects     Effects
	hostTimeout time.Duration

	entries   map[model.VMID]*entry
	chains    map[model.VMID]model.Chain
	fallbacks map[model.VMID]*fallback
	// used holds the entries with users. watched holds those among them that need probes.
	used, watched map[model.VMID]*entry
	tombstones    []tombstone
	// deletions describes the deleted entries. UndoDeletion leaves outdated elements in tombstones.
	deletions map[model.VMID]deletion
	// heardHosts is the argument of SetHeardHosts. isSilenceStale means that an isHostSilent may differ from it.
	heardHosts     map[string]bool
	isSilenceStale bool
}

// NewTable returns an empty Table.
func NewTable(effects Effects, hostTimeout time.Duration) *Table {
	return &Table{
		effects:     effects,
		hostTimeout: hostTimeout,
		entries:     map[model.VMID]*entry{},
		deletions:   map[model.VMID]deletion{},
		chains:      map[model.VMID]model.Chain{},
		fallbacks:   map[model.VMID]*fallback{},
		used:        map[model.VMID]*entry{},
		watched:     map[model.VMID]*entry{},
	}
}

// Len returns the number of known VMs, deleted ones included.
func (table *Table) Len() int { return len(table.entries) }

// CountRoutes returns the number of VMs that are on the named host, or return to it if their migration is aborted.
func (table *Table) CountRoutes(host string) (count int) {
	for _, e := range table.entries {
		if state := e.location.State; state != model.StateDeleted && e.location.Host.Name == host || state == model.StatePaused && cmp.Or(e.location.Source, e.previousHost.Name) == host {
			count++
		}
	}
	return count
}

// ListWatched returns the VMs with users that are paused, do not answer, or are on an unheard host.
func (table *Table) ListWatched() []model.VMID { return slices.Collect(maps.Keys(table.watched)) }

// HasUsers reports whether an event loop has connections to the VM.
func (table *Table) HasUsers(vm model.VMID) bool { return table.used[vm] != nil }

// GetLocation returns the newest known location, which is zero for an unknown VM.
func (table *Table) GetLocation(vm model.VMID) (location model.Location) {
	if e := table.entries[vm]; e != nil {
		location = e.location
	}
	return location
}

// Apply merges a location from the control plane and returns the newest known one.
func (table *Table) Apply(location model.Location, now time.Duration) model.Location {
	e := table.entries[location.VM]
	if e == nil {
		e = &entry{}
		table.entries[location.VM] = e
	}
	if !location.Supersedes(e.location) {
		return e.location
	}
	if location.Host != e.location.Host {
		e.previousHost = e.location.Host
	}
	*e = entry{location: location, previousHost: e.previousHost, users: e.users}
	if location.State == model.StateDeleted {
		table.tombstones = append(table.tombstones, tombstone{location.VM, now})
		table.deletions[location.VM] = deletion{deletedAt: now}
	}
	if e.users != 0 {
		delete(table.watched, location.VM)
		table.updateWatch(e, now)
		table.effects.Notify(e.users, Moved, location)
		if location.State == model.StatePaused {
			// The probe subscribes to the resume. The destination may not know this gateway's connections.
			table.effects.Probe(location.Host, location.VM)
		}
	}
	return location
}

// UndoDeletion applies location in place of a deletion that the control plane stated before existedAt.
func (table *Table) UndoDeletion(location model.Location, existedAt, now time.Duration) {
	if deleted, isDeleted := table.deletions[location.VM]; isDeleted && !deleted.isFromHost && deleted.deletedAt < existedAt {
		delete(table.deletions, location.VM)
		table.entries[location.VM].location = model.Location{}
		table.Apply(location, now)
	}
}

// applyFromHost is Apply for an accepted claim of the named host.
func (table *Table) applyFromHost(host string, location model.Location, now time.Duration) model.Location {
	if e := table.watched[location.VM]; e != nil && location == e.location && host == location.Host.Name {
		wasUnknown := e.isUnknownToHost
		e.isUnknownToHost, e.isSuspect = false, false
		table.updateWatch(e, now)
		if wasUnknown && location.State == model.StateRunning {
			table.effects.Notify(e.users, Attached, location)
		}
	}
	_, wasDeleted := table.deletions[location.VM]
	newest := table.Apply(location, now)
	if !wasDeleted && newest.State == model.StateDeleted {
		table.deletions[location.VM] = deletion{deletedAt: now, isFromHost: true}
	}
	return newest
}

// Acquire adds user to the VM of location, after Apply, and returns the newest known location.
func (table *Table) Acquire(user UserSet, location model.Location, now time.Duration) model.Location {
	location = table.Apply(location, now)
	e := table.entries[location.VM]
	e.users |= user
	table.used[location.VM] = e
	table.updateWatch(e, now)
	return location
}

// Release undoes Acquire.
func (table *Table) Release(user UserSet, vm model.VMID) {
	if e := table.used[vm]; e != nil {
		if e.users &^= user; e.users == 0 {
			*e = entry{location: e.location, previousHost: e.previousHost}
			delete(table.used, vm)
			delete(table.watched, vm)
		}
	}
}

// ReportUnknown records that the named host does not know the VM.
func (table *Table) ReportUnknown(host string, vm model.VMID, now time.Duration) {
	if e := table.used[vm]; e != nil && host == e.location.Host.Name && !e.isUnknownToHost {
		e.isUnknownToHost = true
		table.updateWatch(e, now)
		table.effects.Lookup(vm)
	}
}

// IsUnknownToHost reports whether the host of a VM with users has denied knowing it, and has not confirmed it since.
func (table *Table) IsUnknownToHost(vm model.VMID) bool {
	e := table.used[vm]
	return e != nil && e.isUnknownToHost
}

// ReportTimeout records that a guest does not acknowledge packets.
func (table *Table) ReportTimeout(vm model.VMID, now time.Duration) {
	if e := table.used[vm]; e != nil && !e.isSuspect {
		e.isSuspect = true
		table.updateWatch(e, now)
		table.sendProbes(e)
	}
}

// SetHeardHosts takes, and retains, the names of the hosts that answer heartbeats. The next Tick applies them.
func (table *Table) SetHeardHosts(names map[string]bool) {
	table.heardHosts, table.isSilenceStale = names, true
}

func (table *Table) applyHeardHosts(now time.Duration) {
	for _, e := range table.used {
		if isSilent := !table.heardHosts[e.location.Host.Name]; isSilent != e.isHostSilent {
			e.isHostSilent = isSilent
			table.updateWatch(e, now)
			if !isSilent && e.location.State == model.StateRunning {
				table.effects.Notify(e.users, HostHeard, e.location)
			}
		}
	}
}

func (table *Table) updateWatch(e *entry, now time.Duration) {
	vm := e.location.VM
	if !e.isHostSilent && e.location.State != model.StateDeleted && !table.heardHosts[e.location.Host.Name] {
		table.isSilenceStale = true
	}
	switch {
	case e.location.State == model.StateDeleted || !e.isUnavailable() && !e.isSuspect:
		delete(table.watched, vm)
	case table.watched[vm] == nil:
		table.watched[vm] = e
		e.unavailableSince, e.nextLookup = now, now+lookupInterval
	}
}

func (table *Table) sendProbes(e *entry) {
	table.effects.Probe(e.location.Host, e.location.VM)
	if e.location.State == model.StatePaused && e.previousHost.Endpoint.IsValid() {
		table.effects.Probe(e.previousHost, e.location.VM)
	}
}

// Tick sends the probes and lookups that are due, and expires tombstones.
func (table *Table) Tick(now time.Duration) {
	if table.isSilenceStale {
		table.applyHeardHosts(now)
		table.isSilenceStale = false
	}
	for vm, e := range table.watched {
		// The packets of a running VM also provoke a redirect, and on a congested network every VM is suspect.
		if e.location.State == model.StatePaused || e.isUnknownToHost || (now >= e.nextLookup && !e.isHostSilent) {
			table.sendProbes(e)
		}
		if now >= e.nextLookup {
			e.nextLookup = now + lookupInterval
			table.effects.Lookup(vm)
		}
		if !e.isUnavailable() {
			e.unavailableSince = now
		} else if now-e.unavailableSince >= table.hostTimeout {
			e.unavailableSince = now
			table.effects.Notify(e.users, TimedOut, e.location)
		}
	}
	for len(table.tombstones) > 0 && now-table.tombstones[0].deletedAt >= tombstoneLifetime {
		expired := table.tombstones[0]
		if deleted, isDeleted := table.deletions[expired.vm]; isDeleted && deleted.deletedAt == expired.deletedAt {
			delete(table.entries, expired.vm)
			delete(table.chains, expired.vm)
			delete(table.fallbacks, expired.vm)
			delete(table.deletions, expired.vm)
		}
		table.tombstones = table.tombstones[1:]
	}
}

// GetUnavailableTime returns the part of the host timeout that has passed for the sessions of vm.
func (table *Table) GetUnavailableTime(vm model.VMID, now time.Duration) time.Duration {
	if e := table.watched[vm]; e != nil && e.isUnavailable() {
		return now - e.unavailableSince
	}
	return 0
}
