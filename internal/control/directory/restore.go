package directory

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/feed"
)

// A restored store cannot know the writes that followed its backup or old disk. So it is fenced: it grants
// nothing until an operator has repeated them and confirmed the result. Open sessions, locations
// and verdicts are not affected. See journal/restore-confirmation.md.

const (
	// restoreKey holds the time of the last restore.
	restoreKey = "restore"
	// fenceKey exists from a restore until its confirmation. docs/control-store.md names it.
	fenceKey = "restore-fence"
	// hostReportsKey exists from a restore until every host has reported its VMs.
	hostReportsKey = "restore-host-reports"
	// portQuarantineKey holds the start of the quarantine of every free public port.
	portQuarantineKey = "restore-port-quarantine"

	// maxListedCount bounds the hosts or VMs that one error names.
	maxListedCount = 10
)

func (transaction *Transaction) setTime(key string, value time.Time) {
	transaction.setRecord(key, &ovgatev1.Record{Body: &ovgatev1.Record_RestoredUnixUs{RestoredUnixUs: value.UnixMicro()}})
}

func (transaction *Transaction) deleteIfPresent(key string) {
	if transaction.GetEntry(key).Record != nil {
		transaction.setRecord(key, nil)
	}
}

// RecordRestore prepares the records of a backup for use at now. A drain loses its deadline, which
// was meant for the sessions of an earlier time.
func (transaction *Transaction) RecordRestore(now time.Time) error {
	transaction.setTime(restoreKey, now)
	transaction.raiseFence(now)
	for name, drain := range maps.Clone(transaction.Drains) {
		if err := transaction.SetDrain(&ovgatev1.Drain{Gateway: name, Draining: drain.Draining, Transfer: drain.Transfer, DecidedUnixUs: now.UnixMicro()}); err != nil {
			return err
		}
	}
	return nil
}

func (transaction *Transaction) raiseFence(now time.Time) {
	transaction.setTime(fenceKey, now)
	transaction.setTime(hostReportsKey, now)
	transaction.restartHistory(now, true)
}

// IsFenced reports whether a restore awaits its confirmation.
func (state *State) IsFenced() bool { return state.GetEntry(fenceKey).Record != nil }

// CheckFence returns an error with the given code while IsFenced holds.
func (state *State) CheckFence(code connect.Code) error {
	if !state.IsFenced() {
		return nil
	}
	return NewError(code, "the control plane's store was restored from a backup or an old disk, and admits nothing new until an operator runs 'ovgate confirm-restore'")
}

// ConfirmRestore ends the fence, and starts the quarantine of the free public ports. It makes at most three writes.
func (transaction *Transaction) ConfirmRestore(now time.Time) {
	if transaction.IsFenced() {
		transaction.setRecord(fenceKey, nil)
		transaction.setTime(portQuarantineKey, now)
		transaction.restartHistory(now, false)
	}
}

// EndPortQuarantine ends the quarantine that ConfirmRestore has started.
func (transaction *Transaction) EndPortQuarantine() { transaction.deleteIfPresent(portQuarantineKey) }

// CheckPortQuarantine fails while a free public port may have had a use that a restore has lost, less than quarantine ago.
func (state *State) CheckPortQuarantine(quarantine time.Duration) error {
	end := time.UnixMicro(state.GetEntry(portQuarantineKey).Record.GetRestoredUnixUs()).Add(quarantine)
	if !time.Now().Before(end) {
		return nil
	}
	return NewError(connect.CodeFailedPrecondition, "after a restore of the store, every free public port is in quarantine until %s, or until an operator runs 'ovgate confirm-restore --ports'",
		end.UTC().Format(time.RFC3339))
}

// AwaitsHostReports reports whether a host may not have reported its VMs since a restore.
func (state *State) AwaitsHostReports() bool { return state.GetEntry(hostReportsKey).Record != nil }

// RecordFormerControls follows RecordRestore, with the control nodes that the restore has left out.
func (transaction *Transaction) RecordFormerControls(names []string) {
	record := proto.CloneOf(transaction.GetEntry(hostReportsKey).Record)
	record.FormerControls = names
	transaction.setRecord(hostReportsKey, record)
}

// CheckFormerControlRemoval fails while a host's only proof of a migration since the backup may be a placement that the named node has signed.
func (state *State) CheckFormerControlRemoval(name string, unreportedHosts []string) error {
	if len(unreportedHosts) == 0 || !slices.Contains(state.GetEntry(hostReportsKey).Record.GetFormerControls(), name) {
		return nil
	}
	return NewError(connect.CodeFailedPrecondition, "the signatures of the former control node %q prove where VMs have moved since the backup, and these hosts have not reported since the restore: %s; "+
		"give their agents the new 'controls', or remove those hosts first", name, joinFirst(unreportedHosts, ", "))
}

// RecordHostReports ends AwaitsHostReports.
func (transaction *Transaction) RecordHostReports() { transaction.deleteIfPresent(hostReportsKey) }

// CheckHostReports fails unless unreportedHosts is empty. Each of them may run a VM that a rollback has lost.
func CheckHostReports(unreportedHosts []string) error {
	if len(unreportedHosts) == 0 {
		return nil
	}
	return NewError(connect.CodeUnavailable, "no address or VNI is allocated, because the store may have rolled back and these hosts have not reported their VMs since: %s; "+
		"start their agents, remove them with 'ovgate node remove', or name the address or VNI", joinFirst(unreportedHosts, ", "))
}

// checkAllocation fails unless every address and VNI that the store has as free is unused.
func (transaction *Transaction) checkAllocation() error {
	if transaction.IsFenced() {
		return NewError(connect.CodeUnavailable, "no address or VNI is allocated between a restore of the store and 'ovgate confirm-restore': name the address or VNI")
	}
	return CheckHostReports(transaction.UnreportedHosts)
}

func joinFirst(items []string, separator string) string {
	if len(items) > maxListedCount {
		items = append(items[:maxListedCount:maxListedCount], "and more")
	}
	return strings.Join(items, separator)
}

// ApplyFence modifies and returns described, the results of DescribeForFeed for changes, which state includes. A fenced store
// ends no session by a suspension or drain that a lost write may have undone. A new suspension ends them by its SessionRevocation.
func (state *State) ApplyFence(changes []Change, described []feed.Change) []feed.Change {
	if slices.ContainsFunc(changes, func(change Change) bool { return change.Key == fenceKey }) {
		for key, entry := range state.entries {
			if entry.Record.GetTenant().GetSuspended() || entry.Record.GetDrain().GetDraining() {
				described = append(described, feed.Change{Key: key, Record: newFeedRecord(entry)})
			}
		}
	}
	fence := state.GetEntry(fenceKey)
	if fence.Record == nil {
		return described
	}
	for _, change := range described {
		if tenant := change.Record.GetTenant(); tenant != nil {
			tenant.Suspended = false
		}
		if drain := change.Record.GetDrain(); drain.GetDraining() {
			decidedUnixUs := drain.DecidedUnixUs
			if drain.DeadlineUnixMs != 0 {
				decidedUnixUs = cmp.Or(drain.DeadlineDecidedUnixUs, decidedUnixUs)
			}
			// ReconcileDrain writes an earlier decision again, with a time of up to 1 µs after the restore.
			drain.IsUnconfirmed = drain.Revision <= fence.Revision || decidedUnixUs <= fence.Record.GetRestoredUnixUs()+1
		}
	}
	return described
}

// DescribeAdmissions returns what changes, which state includes, mean for the sessions that gateways
// admit without a broker: those of published services and of conditional tickets.
func (state *State) DescribeAdmissions(changes []Change) []feed.Change {
	if slices.ContainsFunc(changes, func(change Change) bool { return change.Key == fenceKey }) {
		changes = slices.Clone(changes)
		for key, entry := range state.entries {
			changes = append(changes, Change{Key: key, Current: entry})
		}
	}
	described, isFenced := make([]feed.Change, 0, len(changes)), state.IsFenced()
	for _, change := range changes {
		// Every conditional ticket depends on the digest of a VM.
		if isFenced && change.Current.Record.GetVm() != nil {
			described = Change{Previous: change.Current}.appendAccess(described)
			change.Current = Entry{}
		}
		described = change.appendAccess(described)
	}
	return append(described, state.DescribePublications(changes)...)
}
