package feed

import (
	"fmt"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestSnapshotStartsWithTheSessionRevocations(t *testing.T) {
	const count = 20
	hub := NewHub()
	for index := range count {
		hub.Publish(
			Change{Key: fmt.Sprint("tenant", index), Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_Tenant{Tenant: &ovgatev1.TenantRecord{}}}},
			Change{Key: fmt.Sprint("revocation", index), Record: &ovgatev1.FeedRecord{Body: &ovgatev1.FeedRecord_SessionRevocation{SessionRevocation: &ovgatev1.SessionRevocation{}}}},
		)
	}
	member, _ := hub.addSubscriber(&hub.gateways, 0, true)
	for index := range 2 * count {
		if isRevocation := member.records[index].GetSessionRevocation() != nil; isRevocation != (index < count) {
			t.Fatalf("record %d is %v, expected the %d revocations first", index, member.records[index], count)
		}
	}
}
