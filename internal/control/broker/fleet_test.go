package broker

import (
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/control/directory"
)

func TestFeedTimeIsThatOfTheSlowestGateway(t *testing.T) {
	f, now := newFixture(t, 1000), time.Now()
	f.addGateway("gateway-1", 2, 1000)
	expectFeedTime := func(expected time.Time) {
		t.Helper()
		f.Read(func(state *directory.State) {
			if actual := f.fleet.GetFeedTime(state, now); !actual.Equal(expected) {
				t.Errorf("the feed time is %s, expected %s", actual, expected)
			}
		})
	}
	f.fleet.incarnations[1].ReportedAt = now.Add(-time.Minute)
	lagging := f.fleet.incarnations[2]
	lagging.ReportedAt = now
	expectFeedTime(now.Add(-time.Minute))
	lagging.Report.FeedLagMs, lagging.reportDelay = uint64(time.Hour.Milliseconds()), time.Second
	expectFeedTime(now.Add(-time.Hour - time.Second))
	// A control node that has restarted has no report of a gateway that is cut off.
	delete(f.fleet.incarnations, 2)
	expectFeedTime(time.Time{})
}
