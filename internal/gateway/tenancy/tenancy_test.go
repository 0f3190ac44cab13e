package tenancy

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestPacerDividesItsRateEvenly(t *testing.T) {
	const rate, duration, tick = 1_000_000, 20 * time.Second, 8 * time.Millisecond
	for _, sessionCount := range []int{1, 10, 500} {
		var pacer Pacer
		pacer.setLimit(2 * rate)
		pacer.setShare(0.5, 0)
		positions, sizes, totalSize := make([]Position, sessionCount), make([]int, sessionCount), 0
		// The sessions ask in a fixed order, as those of event loops on one thread do.
		for now := tick; now <= duration; now += tick {
			for index := range positions {
				for size, _ := pacer.GetTurn(positions[index], now); size > 0; size, _ = pacer.GetTurn(positions[index], now) {
					positions[index], sizes[index], totalSize = pacer.Charge(size, now), sizes[index]+size, totalSize+size
				}
			}
		}
		if actual := float64(totalSize) / duration.Seconds() / rate; actual < 0.99 || actual > 1.04 {
			t.Errorf("%d sessions got %.3f of the rate, expected all of it", sessionCount, actual)
		}
		if least := slices.Min(sizes); least < totalSize/sessionCount*3/4 {
			t.Errorf("one of %d sessions got %d of %d bytes, expected an even part", sessionCount, least, totalSize)
		}
		if size, delay := pacer.GetTurn(0, duration); size == 0 {
			t.Errorf("beside %d busy sessions, an idle one waits for %s", sessionCount, delay)
		}
		if demand, next := pacer.sampleDemand(duration), pacer.sampleDemand(duration); demand != 1 || next != minDemand {
			t.Errorf("the demand is %v and then %v, expected 1 and %v", demand, next, minDemand)
		}
	}
}

func TestPacerHoldsEachSessionForMaxDelayBeyondItsCapacity(t *testing.T) {
	// One turn of every session takes 8 s at the rate.
	const rate, sessionCount, duration = 128 << 10, 1024, time.Minute
	var pacer Pacer
	pacer.setLimit(rate)
	positions, sentAt, totalSize := make([]Position, sessionCount), make([]time.Duration, sessionCount), 0
	for now := recheckInterval; now <= duration; now += recheckInterval {
		for index := range positions {
			if size, _ := pacer.GetTurn(positions[index], now); size > 0 {
				positions[index], sentAt[index], totalSize = pacer.Charge(size, now), now, totalSize+size
			} else if wait := now - sentAt[index]; wait > maxDelay {
				t.Fatalf("session %d has waited for %s, expected at most %s", index, wait, maxDelay)
			}
		}
	}
	if limit := sessionCount * minTurnSize * int(duration/maxDelay+2); totalSize > limit {
		t.Errorf("the sessions sent %d bytes, expected at most %d, which is about one turn of each in %s", totalSize, limit, maxDelay)
	}
}

func TestSessionsWaitForOneArbiterAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		table.ApplyRecord(&ovgatev1.TenantRecord{Name: "a", MaxSessions: 4})
		links := map[string]*Link{"first": table.NewLink(), "second": table.NewLink()}
		// exchange returns the requested count. A nil share fails the call.
		exchange := func(name string, share *ovgatev1.TenantShare) (requestedCount uint32) {
			response := &ovgatev1.ShareLimitsResponse{ControlName: name, IsReady: true}
			for _, load := range links[name].BuildRequest(1).Loads {
				requestedCount, response.Shares = load.RequestedCount, append(response.Shares, share)
			}
			if share == nil {
				response = nil
			}
			links[name].ApplyResponse(response, 0)
			return requestedCount
		}
		results := make(chan error, 10)
		requestSessions := func(count int) {
			for range count {
				go func() {
					_, err := table.AddSession("a", true)
					results <- err
				}()
			}
			synctest.Wait()
		}
		expectResults := func(step string, expectedAdmissions, expectedRefusals int) {
			t.Helper()
			synctest.Wait()
			admissionCount, refusalCount := 0, 0
			for len(results) > 0 {
				if err := <-results; err == nil {
					admissionCount++
				} else if errors.Is(err, ErrSessionLimit) {
					refusalCount++
				}
			}
			if admissionCount != expectedAdmissions || refusalCount != expectedRefusals {
				t.Fatalf("%s: %d admissions and %d refusals, expected %d and %d", step, admissionCount, refusalCount, expectedAdmissions, expectedRefusals)
			}
		}
		exchange("second", &ovgatev1.TenantShare{})
		exchange("first", &ovgatev1.TenantShare{})
		requestSessions(3)
		if standbyCount, arbiterCount := exchange("second", &ovgatev1.TenantShare{}), exchange("first", nil); standbyCount != 0 || arbiterCount != 3 {
			t.Fatalf("the standby was asked for %d sessions and the arbiter for %d, expected 0 and 3", standbyCount, arbiterCount)
		}
		expectResults("after the arbiter's failure", 0, 0)
		exchange("second", &ovgatev1.TenantShare{GrantedCount: 2, OtherSessionCount: 2})
		expectResults("after its successor's answer", 2, 1)

		table.ReleaseSession("a")
		requestSessions(2)
		exchange("second", nil)
		expectResults("without an arbiter", 1, 1)
		if _, err := table.AddSession("a", false); err != nil {
			t.Errorf("a moved session at the limit: %v", err)
		}
		if request := links["first"].BuildRequest(1); !request.IsComplete || request.Loads[0].SessionCount != 3 {
			t.Errorf("the request after a failure is %v, expected a complete one with 3 sessions", request)
		}
	})
}

func TestSealedBatchRepeatsUntilTheStoreHasIt(t *testing.T) {
	table := NewTable()
	countSession := func(id string) {
		table.ApplyRecord(&ovgatev1.TenantRecord{Name: "a", Id: id})
		account, _ := table.AddSession("a", true)
		account.CountSession()
		table.ReleaseSession("a")
	}
	// Each element of expected is a batch's sequence and its number of rows.
	expectBatches := func(request *ovgatev1.CollectUsageRequest, expected ...[2]int) {
		t.Helper()
		var actual [][2]int
		for _, batch := range table.CollectUsage(request) {
			actual = append(actual, [2]int{int(batch.Sequence), len(batch.Rows)})
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("%v: the batches are %v, expected %v", request, actual, expected)
		}
	}
	countSession("1")
	expectBatches(&ovgatev1.CollectUsageRequest{Seals: true}, [2]int{1, 1})
	countSession("1")
	countSession("2")
	expectBatches(&ovgatev1.CollectUsageRequest{Seals: true}, [2]int{1, 1})
	expectBatches(&ovgatev1.CollectUsageRequest{Tenant: "b"}, [2]int{1, 0}, [2]int{2, 0})
	expectBatches(&ovgatev1.CollectUsageRequest{}, [2]int{1, 1}, [2]int{2, 2})
	table.ApplyRecord(&ovgatev1.TenantRecord{Name: "a", Deleted: true})
	expectBatches(&ovgatev1.CollectUsageRequest{Seals: true, StoredSequence: 1}, [2]int{2, 2})
	if expectBatches(&ovgatev1.CollectUsageRequest{Seals: true, StoredSequence: 2}); len(table.tenants) != 0 {
		t.Errorf("the deleted tenant is kept: %v", table.tenants)
	}
}

func TestRepaymentShareEndsWithTheNextTurn(t *testing.T) {
	const rate = 1_000_000
	var pacer Pacer
	pacer.setLimit(rate)
	pacer.Charge(rate/100, 0)
	pacer.applyShare(2*minDemand, 2*minDemand, false, 0)
	if size, delay := pacer.GetTurn(pacer.GetPosition(), 0); size != int(rate*turnDuration.Seconds()) {
		t.Errorf("without a further answer of the arbiter, a new session gets %d bytes after %s, expected a turn of the last share at once", size, delay)
	}
}
