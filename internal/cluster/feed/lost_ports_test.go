package feed

import (
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestPortChangesTenantsBetweenStreamsOnlyAfterItsQuarantine(t *testing.T) {
	const lastContactUnixMs = 5000
	for previousUseUnixMs, isServed := range map[int64]bool{0: false, lastContactUnixMs - 1: false, lastContactUnixMs: true} {
		tracker := portTracker{holders: map[uint32]portHolder{}, unconfirmed: map[uint32]*ovgatev1.ReleasedPort{}}
		tracker.applyPublication(&ovgatev1.PublicationRecord{Tenant: "red", Service: "web", Publication: &ovgatev1.Publication{PublicPort: 80}})
		tracker.endStream(time.UnixMilli(lastContactUnixMs))
		record := &ovgatev1.PublicationRecord{Tenant: "blue", Service: "web", Publication: &ovgatev1.Publication{PublicPort: 80, PreviousUseUnixMs: previousUseUnixMs}}
		if actual := tracker.applyPublication(record); actual != isServed || (len(tracker.unconfirmed) == 0) != isServed {
			t.Errorf("with a previous use at %d ms, the port is served: %t, and the lost ports are %v", previousUseUnixMs, actual, tracker.unconfirmed)
		}
	}
}

func TestUseIsSavedUntilItsQuarantineHasEnded(t *testing.T) {
	tracker := portTracker{unconfirmed: map[uint32]*ovgatev1.ReleasedPort{80: {Port: 80, LastUseUnixMs: 5000}, 81: {Port: 81, LastUseUnixMs: 5001}}, expiredUseUnixMs: 5000}
	if uses := tracker.listUses(time.Now()); len(uses) != 1 || uses[0].Port != 81 {
		t.Errorf("the saved uses are %v, expected that of port 81", uses)
	}
}
