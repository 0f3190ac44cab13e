package directory

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

const usageIncarnation = 7

func newUsageState(t *testing.T) *Transaction {
	transaction := newTenantTransaction(t, "10.0.0.0/24")
	transaction.setGateway(&ovgatev1.StoredGateway{Registration: &ovgatev1.Registration{Incarnation: usageIncarnation}})
	return transaction
}

func newUsageBatch(sequence int, rows ...*ovgatev1.Usage) []*ovgatev1.UsageBatch {
	return []*ovgatev1.UsageBatch{{Incarnation: usageIncarnation, Sequence: uint64(sequence), Rows: rows}}
}

func queryUsage(t *testing.T, state *State, tenant string, request *ovgatev1.GetUsageRequest, unstored []*ovgatev1.UsageBatch, now time.Time) *ovgatev1.GetUsageResponse {
	t.Helper()
	query, err := state.NewUsageQuery(tenant, request, unstored, now)
	requireCode(t, "the query", err, success)
	response, err := query.Evaluate()
	requireCode(t, "the evaluation", err, success)
	return response
}

func TestUsageLevelsOffAndCoversTheStatedPeriod(t *testing.T) {
	transaction := newUsageState(t)
	start := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	const hourCount = 500 * 24
	isIdle := func(hour int) bool { return hour%50 > 44 }
	for hour := range hourCount {
		if !isIdle(hour) {
			batch := newUsageBatch(hour+1, &ovgatev1.Usage{Tenant: "red", SessionCount: 1})
			for range 2 {
				requireCode(t, "a batch", transaction.AddUsage(batch, true, start.Add(time.Duration(hour)*time.Hour+time.Minute)), success)
			}
			transaction = transaction.Begin()
		}
		recordCount := 0
		for key := range transaction.entries {
			if strings.HasPrefix(key, usageTotalsKey) {
				recordCount++
			}
		}
		if recordCount > 78 {
			t.Fatalf("the store has %d totals after %d hours, expected at most 78", recordCount, hour)
		}
	}
	now := start.Add(hourCount * time.Hour)
	for _, test := range []struct{ age, maxRounding time.Duration }{
		{time.Minute, time.Hour}, {1430 * time.Minute, time.Hour}, {100 * time.Hour, 24 * time.Hour}, {35 * 24 * time.Hour, 24 * time.Hour}, {365 * 24 * time.Hour, 31 * 24 * time.Hour},
	} {
		requested := now.Add(-test.age)
		response := queryUsage(t, transaction.State, "red", &ovgatev1.GetUsageRequest{Since: timestamppb.New(requested)}, nil, now)
		since, expected := response.Since.AsTime(), uint64(0)
		for hour := int(since.Sub(start) / time.Hour); hour < hourCount; hour++ {
			if !isIdle(hour) {
				expected++
			}
		}
		if rounding := requested.Sub(since); rounding < 0 || rounding >= test.maxRounding || response.Rows[0].SessionCount != expected {
			t.Errorf("for the last %s: %d sessions since %s, expected %d since about %s", test.age, response.Rows[0].SessionCount, since, expected, requested)
		}
	}
	month := &ovgatev1.GetUsageRequest{Since: timestamppb.New(time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC)), Until: timestamppb.New(time.Date(2027, 7, 1, 0, 0, 0, 0, time.UTC))}
	if response := queryUsage(t, transaction.State, "red", month, nil, now); !proto.Equal(response.Since, month.Since) || !proto.Equal(response.Until, month.Until) {
		t.Errorf("the period is %s to %s, expected all of June", response.Since.AsTime(), response.Until.AsTime())
	}
	_, err := transaction.NewUsageQuery("red", &ovgatev1.GetUsageRequest{Until: timestamppb.New(start)}, nil, now)
	requireCode(t, "a period before all totals", err, connect.CodeInvalidArgument)
}

func TestUsageBeforeTheFirstTotalsIsZero(t *testing.T) {
	getTime := func(month time.Month, day, hour int) time.Time {
		return time.Date(2027, month, day, hour, 0, 0, 0, time.UTC)
	}
	start := getTime(time.January, 10, 6)
	for name, test := range map[string]struct{ now, until, expected time.Time }{
		"in the first hour":    {start.Add(40 * time.Minute), start.Add(30 * time.Minute), start},
		"before that hour":     {start.Add(40 * time.Minute), start.Add(-90 * time.Minute), getTime(time.January, 10, 4)},
		"deleted hourly total": {getTime(time.January, 20, 0), start.Add(5 * time.Hour), getTime(time.January, 10, 0)},
		"deleted daily total":  {getTime(time.March, 20, 0), getTime(time.January, 20, 5), getTime(time.January, 1, 0)},
	} {
		transaction := newUsageState(t)
		for sequence, at := 1, start; at.Before(test.now); sequence, at = sequence+1, at.Add(time.Hour) {
			requireCode(t, "a batch", transaction.AddUsage(newUsageBatch(sequence, &ovgatev1.Usage{Tenant: "red", SessionCount: 1}), true, at), success)
			transaction = transaction.Begin()
		}
		response := queryUsage(t, transaction.State, "red", &ovgatev1.GetUsageRequest{Until: timestamppb.New(test.until)}, nil, test.now)
		if until := response.Until.AsTime(); !until.Equal(test.expected) || response.Rows[0].SessionCount != 0 {
			t.Errorf("%s: %d sessions until %s, expected 0 until %s", name, response.Rows[0].SessionCount, until, test.expected)
		}
	}
}

func TestUsageOfADeletedTenantStaysApart(t *testing.T) {
	transaction, now := newUsageState(t), time.Now()
	requireCode(t, "the tenant", transaction.CreateTenant("blue"), success)
	deletedID := transaction.GetTenantID("blue")
	_, err := transaction.DeleteTenant("blue", 10)
	requireCode(t, "its deletion", err, success)
	requireCode(t, "its successor", transaction.CreateTenant("blue"), success)
	stored := newUsageBatch(1, &ovgatev1.Usage{Tenant: "blue", TenantId: deletedID, SessionCount: 5})
	requireCode(t, "a late batch", transaction.AddUsage(stored, true, now), success)
	unstored := slices.Concat(stored, newUsageBatch(2, &ovgatev1.Usage{Tenant: "blue", SessionCount: 1}))
	if rows := queryUsage(t, transaction.State, "blue", &ovgatev1.GetUsageRequest{}, unstored, now).Rows; len(rows) != 1 || rows[0].SessionCount != 1 {
		t.Errorf("the successor's usage is %v, expected 1 session", rows)
	}
	if rows := queryUsage(t, transaction.State, "", &ovgatev1.GetUsageRequest{}, unstored, now).Rows; len(rows) != 3 || rows[0].SessionCount+rows[1].SessionCount != 6 {
		t.Errorf("the fleet's usage is %v, expected 6 sessions of two tenants named blue, and red", rows)
	}
	// A gateway sends no further batch until the store has acknowledged this one.
	now = now.Add((monthlyRetention + 1) * time.Hour)
	requireCode(t, "a batch of an unknown tenant", transaction.AddUsage(newUsageBatch(3, &ovgatev1.Usage{Tenant: "unknown", SessionCount: 1}), true, now), success)
	if rows := queryUsage(t, transaction.State, "", &ovgatev1.GetUsageRequest{}, nil, now).Rows; len(rows) != 2 || transaction.GetUsageIndex().Sequences[usageIncarnation] != 3 {
		t.Errorf("after the retention, the usage is %v with the index %v, expected the 2 existing tenants and sequence 3", rows, transaction.GetUsageIndex())
	}
}

func TestUsageOfManyTenantsFitsOneTransaction(t *testing.T) {
	transaction := newUsageState(t)
	var rows []*ovgatev1.Usage
	for index := range 6000 {
		name := fmt.Sprintf("customer-%054d", index)
		transaction.setRecord(tenantKey+name, &ovgatev1.Record{Body: &ovgatev1.Record_Tenant{Tenant: &ovgatev1.Tenant{Name: name}}})
		rows = append(rows, &ovgatev1.Usage{Tenant: name, SessionCount: 1 << 27, SessionMs: 1 << 48, BytesToGuests: 1 << 55, BytesToClients: 1 << 55})
	}
	transaction = transaction.Begin()
	requireCode(t, "the batch", transaction.AddUsage(newUsageBatch(1, rows...), true, time.Now()), success)
	if writeCount, byteCount := transaction.Size(); writeCount != 2 || byteCount > 1<<20 {
		t.Errorf("the transaction has %d writes with %d bytes, expected 2 with at most 1 MiB", writeCount, byteCount)
	}
}
