package directory

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/model"
)

// The store has each tenant's usage as running totals, in one record for each hour. A period's usage is the
// difference of two records. So old ones are thinned out by deletion alone. See journal/usage.md.

const (
	usageIndexKey  = "usage/index"
	usageTotalsKey = "usage/totals/"

	// The totals at the start of each hour, day and month in UTC are kept for these numbers of hours.
	hourlyRetention  = 25
	dailyRetention   = 36 * 24
	monthlyRetention = 400 * 24
	// maxThinningCount keeps a transaction within an external store's limit on operations.
	maxThinningCount = 32
	secondsPerHour   = 3600
)

func getHour(value time.Time) int64 { return value.Unix() / secondsPerHour }

func getHourStart(hour int64) time.Time { return time.Unix(hour*secondsPerHour, 0).UTC() }

func formatTotalsKey(hour int64) string { return usageTotalsKey + strconv.FormatInt(hour, 10) }

// GetUsageIndex returns nil before the first usage.
func (state *State) GetUsageIndex() *ovgatev1.UsageIndex {
	return state.GetEntry(usageIndexKey).Record.GetUsageIndex()
}

// usageTable holds rows by tenant ID.
type usageTable map[string]*ovgatev1.Usage

// decodeTotals takes nil for no totals.
func decodeTotals(encoded []byte) (table usageTable, deletionHours map[string]int64, err error) {
	totals := &ovgatev1.UsageTotals{}
	if err := proto.Unmarshal(encoded, totals); err != nil {
		return nil, nil, NewError(connect.CodeDataLoss, "the stored usage is damaged: %v", err)
	}
	table = make(usageTable, len(totals.Rows))
	for _, row := range totals.Rows {
		table[row.TenantId] = row
	}
	return table, totals.DeletionHours, nil
}

// addRows retains none of rows.
func (table usageTable) addRows(rows []*ovgatev1.Usage) {
	for _, row := range rows {
		if table[row.TenantId] == nil {
			table[row.TenantId] = &ovgatev1.Usage{Tenant: row.Tenant, TenantId: row.TenantId}
		}
		total := table[row.TenantId]
		total.SessionCount += row.SessionCount
		total.SessionMs += row.SessionMs
		total.BytesToGuests += row.BytesToGuests
		total.BytesToClients += row.BytesToClients
	}
}

func (table usageTable) listRows() []*ovgatev1.Usage {
	return slices.SortedFunc(maps.Values(table), func(a, b *ovgatev1.Usage) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.TenantId, b.TenantId))
	})
}

// selectNewRows returns the rows that the store lacks, and its sequences once it has them. The batches of one incarnation are in order.
func (state *State) selectNewRows(batches []*ovgatev1.UsageBatch) (rows []*ovgatev1.Usage, sequences map[uint64]uint64) {
	isKnown := func(incarnation uint64) bool { return state.Gateways[model.IncarnationID(incarnation)] != nil }
	sequences = map[uint64]uint64{}
	for incarnation, sequence := range state.GetUsageIndex().GetSequences() {
		if isKnown(incarnation) {
			sequences[incarnation] = sequence
		}
	}
	for _, batch := range batches {
		if !isKnown(batch.Incarnation) || batch.Sequence <= sequences[batch.Incarnation] {
			continue
		}
		sequences[batch.Incarnation] = batch.Sequence
		for _, row := range batch.Rows {
			// The feed of a control node of 19bcf43 has no tenant's ID.
			if row.TenantId == "" {
				row = proto.CloneOf(row)
				row.TenantId = state.GetTenantID(row.Tenant)
			}
			if row.TenantId != "" {
				rows = append(rows, row)
			}
		}
	}
	return rows, sequences
}

// getEncodedTotals returns the last of checkpoints, or nil.
func (state *State) getEncodedTotals(checkpoints []*ovgatev1.UsageCheckpoint) []byte {
	if len(checkpoints) == 0 {
		return nil
	}
	return state.GetEntry(formatTotalsKey(checkpoints[len(checkpoints)-1].Hour)).Record.GetUsageTotals()
}

// AddUsage adds the batches that the store lacks. isCollection means that they are those of all gateways.
// All its writes conflict on the index, so it may run as a report.
func (transaction *Transaction) AddUsage(batches []*ovgatev1.UsageBatch, isCollection bool, now time.Time) error {
	rows, sequences := transaction.selectNewRows(batches)
	if maps.Equal(sequences, transaction.GetUsageIndex().GetSequences()) {
		return nil
	}
	checkpoints := slices.Clone(transaction.GetUsageIndex().GetCheckpoints())
	table, previousDeletions, err := decodeTotals(transaction.getEncodedTotals(checkpoints))
	if err != nil {
		return err
	}
	table.addRows(rows)
	hour := getHour(now)
	if count := len(checkpoints); count > 0 && hour <= checkpoints[count-1].Hour {
		hour = checkpoints[count-1].Hour // Another control node's clock may be ahead.
	} else {
		if count > 0 {
			checkpoints[count-1] = &ovgatev1.UsageCheckpoint{Hour: checkpoints[count-1].Hour, NextHour: hour}
		}
		checkpoints = append(checkpoints, &ovgatev1.UsageCheckpoint{Hour: hour})
	}
	deletionHours := map[string]int64{}
	for id, row := range table {
		if transaction.GetTenantID(row.Tenant) == id {
			continue
		}
		if deletionHour := cmp.Or(previousDeletions[id], hour); hour-deletionHour > monthlyRetention {
			delete(table, id)
		} else {
			deletionHours[id] = deletionHour
		}
	}
	encoded, err := proto.Marshal(&ovgatev1.UsageTotals{Rows: slices.Collect(maps.Values(table)), DeletionHours: deletionHours})
	if err != nil {
		return err
	}
	transaction.setRecord(formatTotalsKey(hour), &ovgatev1.Record{Body: &ovgatev1.Record_UsageTotals{UsageTotals: encoded}})
	index := &ovgatev1.UsageIndex{Sequences: sequences, Checkpoints: transaction.thinCheckpoints(checkpoints, hour)}
	if index.CollectedUnix = transaction.GetUsageIndex().GetCollectedUnix(); isCollection {
		index.CollectedUnix = now.Unix()
	}
	transaction.setRecord(usageIndexKey, &ovgatev1.Record{Body: &ovgatev1.Record_UsageIndex{UsageIndex: index}})
	return nil
}

// thinCheckpoints deletes the totals that are not those of any retained start of an hour, a day or a month.
func (transaction *Transaction) thinCheckpoints(checkpoints []*ovgatev1.UsageCheckpoint, hour int64) []*ovgatev1.UsageCheckpoint {
	deletedCount := 0
	return slices.DeleteFunc(checkpoints, func(checkpoint *ovgatev1.UsageCheckpoint) bool {
		first, last, age := getHourStart(checkpoint.Hour), getHourStart(checkpoint.NextHour), hour-checkpoint.NextHour
		hasMonthStart := first.Month() != last.Month() || first.Year() != last.Year()
		hasDayStart := hasMonthStart || first.Day() != last.Day()
		if checkpoint.NextHour == 0 || deletedCount == maxThinningCount ||
			age <= hourlyRetention || hasDayStart && age <= dailyRetention || hasMonthStart && age <= monthlyRetention {
			return false
		}
		deletedCount++
		transaction.setRecord(formatTotalsKey(checkpoint.Hour), nil)
		return true
	})
}

// findTotals returns the latest totals that the store has for at or an earlier time, and that time. Both are nil if it has none.
func (state *State) findTotals(at time.Time) (encoded []byte, actual *timestamppb.Timestamp) {
	checkpoints, hour := state.GetUsageIndex().GetCheckpoints(), getHour(at)
	for len(checkpoints) > 0 && checkpoints[len(checkpoints)-1].Hour >= hour {
		checkpoints = checkpoints[:len(checkpoints)-1]
	}
	if len(checkpoints) == 0 {
		return nil, nil
	}
	hour = min(hour, cmp.Or(checkpoints[len(checkpoints)-1].NextHour, hour))
	return state.getEncodedTotals(checkpoints), timestamppb.New(getHourStart(hour))
}

// findEmptyTotals takes a time for which findTotals has none. It returns the latest earlier one whose totals would not
// have been deleted by now, so that nothing was counted before it, or nil.
func findEmptyTotals(at, now time.Time) *timestamppb.Timestamp {
	year, month, day := at.UTC().Date()
	for _, period := range []struct{ startHour, retention int64 }{
		{getHour(at), hourlyRetention},
		{getHour(time.Date(year, month, day, 0, 0, 0, 0, time.UTC)), dailyRetention},
		{getHour(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)), monthlyRetention},
	} {
		if getHour(now)-period.startHour <= period.retention {
			return timestamppb.New(getHourStart(period.startHour))
		}
	}
	return nil
}

// UsageQuery has what a GetUsageResponse needs of a State, so that Evaluate holds no lock while it decodes.
type UsageQuery struct {
	since, until           *timestamppb.Timestamp
	startTotals, endTotals []byte
	// addedRows has the usage that the store lacks, and an empty row for each selected tenant.
	addedRows []*ovgatev1.Usage
	// tenantIDs has those of the selected tenants that exist.
	tenantIDs       map[string]bool
	includesDeleted bool
}

// NewUsageQuery selects tenant, or all tenants if that is empty. unstored has the gateways' latest batches.
func (state *State) NewUsageQuery(tenant string, request *ovgatev1.GetUsageRequest, unstored []*ovgatev1.UsageBatch, now time.Time) (*UsageQuery, error) {
	query := &UsageQuery{until: timestamppb.New(now), tenantIDs: map[string]bool{}, includesDeleted: tenant == ""}
	end := now
	if request.Until != nil && request.Until.AsTime().Before(now) {
		end = request.Until.AsTime()
		query.endTotals, query.until = state.findTotals(end)
		if query.until = cmp.Or(query.until, findEmptyTotals(end, now)); query.until == nil {
			return nil, NewError(connect.CodeInvalidArgument, "until is %s, but the store keeps totals only for %d days", end.Format(time.RFC3339), monthlyRetention/24)
		}
	} else {
		query.endTotals = state.getEncodedTotals(state.GetUsageIndex().GetCheckpoints())
		query.addedRows, _ = state.selectNewRows(unstored)
	}
	if start := request.Since.AsTime(); start.After(end) {
		return nil, NewError(connect.CodeInvalidArgument, "since is %s, expected at most %s", start.Format(time.RFC3339), end.UTC().Format(time.RFC3339))
	} else if request.Since != nil {
		query.startTotals, query.since = state.findTotals(start)
	}
	for name := range state.Tenants {
		if MatchesFilter(tenant, name) {
			id := state.GetTenantID(name)
			query.tenantIDs[id], query.addedRows = true, append(query.addedRows, &ovgatev1.Usage{Tenant: name, TenantId: id})
		}
	}
	return query, nil
}

// Evaluate returns the usage in the query's period.
func (query *UsageQuery) Evaluate() (*ovgatev1.GetUsageResponse, error) {
	start, _, startErr := decodeTotals(query.startTotals)
	table, _, endErr := decodeTotals(query.endTotals)
	if err := cmp.Or(startErr, endErr); err != nil {
		return nil, err
	}
	table.addRows(query.addedRows)
	for id, row := range table {
		row.SessionCount -= start[id].GetSessionCount()
		row.SessionMs -= start[id].GetSessionMs()
		row.BytesToGuests -= start[id].GetBytesToGuests()
		row.BytesToClients -= start[id].GetBytesToClients()
		isUsed := row.SessionCount|row.SessionMs|row.BytesToGuests|row.BytesToClients != 0
		if !query.tenantIDs[id] && (!query.includesDeleted || !isUsed) {
			delete(table, id)
		}
	}
	return &ovgatev1.GetUsageResponse{Rows: table.listRows(), Since: query.since, Until: query.until}, nil
}
