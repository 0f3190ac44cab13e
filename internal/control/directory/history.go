package directory

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

// A store that has gone back to an old disk repeats revisions with other content, so a revision does
// not identify a write. A term and a revision do: a control node begins a term with a random ID
// before it makes any other write to a store that it has listed. See journal/store-history.md.

const (
	// VersionKey is compared and written by every transaction of the catalog, also by 19bcf43.
	VersionKey = "version"
	historyKey = "history"

	maxTermCount = 128
)

func (state *State) getHistory() *ovgatev1.History {
	return state.GetEntry(historyKey).Record.GetHistory()
}

// GetHistoryMark returns the mark of the last catalog write, or nil before the store's first term.
func (state *State) GetHistoryMark() *ovgatev1.HistoryMark {
	history := state.getHistory()
	if len(history.GetTerms()) == 0 {
		return nil
	}
	term := history.Terms[len(history.Terms)-1]
	return &ovgatev1.HistoryMark{
		TermId: term.Id, TermStartedUnixUs: term.StartedUnixUs, Revision: state.GetEntry(VersionKey).Revision, ReportsSinceUnixUs: history.ReportsSinceUnixUs,
	}
}

// LacksWrite reports whether state lacks the write that mark names. A fence or a confirmation accounts for
// the writes of all earlier terms. The result proves a rollback only if state was synchronized after mark was received.
func (state *State) LacksWrite(mark *ovgatev1.HistoryMark) bool {
	history := state.getHistory()
	if mark.TermStartedUnixUs < history.GetSinceUnixUs() {
		return false
	}
	switch index := slices.IndexFunc(history.GetTerms(), func(term *ovgatev1.Term) bool { return term.Id == mark.TermId }); index {
	case -1:
		return true
	case len(history.Terms) - 1:
		return mark.Revision > state.GetEntry(VersionKey).Revision
	default:
		return mark.Revision > history.Terms[index].EndRevision
	}
}

// ContainsPositions reports true only if state has every write up to each of positions. It must have been
// synchronized after they were received. A control node of 19bcf43 begins no term, so it could hide a rollback.
func (state *State) ContainsPositions(positions []*ovgatev1.StorePosition) bool {
	for _, control := range state.Controls {
		if !control.Registration.GetKnowsHistory() {
			return false
		}
	}
	terms := state.getHistory().GetTerms()
	return !slices.ContainsFunc(positions, func(position *ovgatev1.StorePosition) bool {
		index := slices.IndexFunc(terms, func(term *ovgatev1.Term) bool { return term.Id == position.TermId })
		return index < 0 || (index < len(terms)-1 && position.Revision > terms[index].EndRecordRevision)
	})
}

// BeginTerm ends the current term. With needsHostReports, every host will confirm its reports. It makes one write.
func (transaction *Transaction) BeginTerm(now time.Time, needsHostReports bool) {
	history := &ovgatev1.History{}
	if proto.Merge(history, transaction.getHistory()); len(history.Terms) == 0 {
		history.TenantTagSalt = rand.Uint64()
	}
	version := transaction.GetEntry(VersionKey)
	term := &ovgatev1.Term{Id: rand.Uint64(), StartedUnixUs: now.UnixMicro()}
	if count := len(history.Terms); count > 0 {
		last := history.Terms[count-1]
		last.EndRevision = version.Revision
		for _, entry := range transaction.entries {
			last.EndRecordRevision = max(last.EndRecordRevision, entry.Revision)
		}
		term.StartedUnixUs = max(term.StartedUnixUs, last.StartedUnixUs+1)
	}
	// A restore by 19bcf43 leaves the history as it is, and accounts for all earlier marks too.
	if restoredUnixUs := transaction.GetEntry(restoreKey).Record.GetRestoredUnixUs(); restoredUnixUs > history.SinceUnixUs {
		history.Terms, history.SinceUnixUs = nil, restoredUnixUs
		term.StartedUnixUs = max(term.StartedUnixUs, restoredUnixUs)
	}
	history.Terms = append(history.Terms, term)
	// A new store continues no history. One that an earlier version wrote may be an old disk of any.
	if version.Record == nil || len(history.Terms) > maxTermCount {
		history.Terms = history.Terms[max(0, len(history.Terms)-maxTermCount):]
		history.SinceUnixUs = history.Terms[0].StartedUnixUs
	}
	if needsHostReports || (history.ReportsSinceUnixUs == 0 && transaction.AwaitsHostReports()) {
		history.ReportsSinceUnixUs = term.StartedUnixUs
	}
	transaction.setRecord(historyKey, &ovgatev1.Record{Body: &ovgatev1.Record_History{History: history}})
}

// restartHistory is BeginTerm, after which the marks of all earlier terms are ignored. It writes one key.
func (transaction *Transaction) restartHistory(now time.Time, needsHostReports bool) {
	transaction.BeginTerm(now, needsHostReports)
	history := transaction.getHistory() // No other reader has this record yet.
	history.Terms = history.Terms[len(history.Terms)-1:]
	history.SinceUnixUs = history.Terms[0].StartedUnixUs
}

// FenceRollback fences the store as a restore does if it lacks the write of mark, and reports whether it does.
// It makes at most three writes.
func (transaction *Transaction) FenceRollback(mark *ovgatev1.HistoryMark, now time.Time) bool {
	if !transaction.LacksWrite(mark) {
		return false
	}
	transaction.raiseFence(time.UnixMicro(max(now.UnixMicro(), mark.TermStartedUnixUs+1)))
	return true
}

// RecordReportsOfHost notes that the named host has reported its VMs since reportedUnixUs, unless a later term needs that again.
// An agent of 19bcf43 cannot state that. It reports right after its registration, so after a rollback that is noted instead.
func (transaction *Transaction) RecordReportsOfHost(name string, reportedUnixUs int64) {
	host := transaction.Hosts[name]
	if transaction.AwaitsHostReports() && !host.GetRegistration().GetKnowsHistory() {
		reportedUnixUs = transaction.getHistory().GetReportsSinceUnixUs()
	}
	if host != nil && host.ReportedUnixUs != reportedUnixUs && reportedUnixUs == transaction.getHistory().GetReportsSinceUnixUs() {
		transaction.setRecord(hostKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Node{
			Node: &ovgatev1.StoredNode{Registration: host.Registration, Signed: host.Signed, ReportedUnixUs: reportedUnixUs},
		}})
	}
}

// IsCatalogWrite reports whether change is the one that each catalog transaction makes.
func (change Change) IsCatalogWrite() bool { return change.Key == VersionKey }

// StartsHostReports reports whether change starts the wait of AwaitsHostReports.
func (change Change) StartsHostReports() bool {
	return change.Key == hostReportsKey && change.Current.Record != nil
}
