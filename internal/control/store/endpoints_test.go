package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestFaultyExternalMemberDelaysNoWriteAndNoWatch(t *testing.T) {
	t.Parallel()
	members := storetest.StartExternalCluster(t, 3)
	for members[0].Server.Leader() == members[0].Server.MemberID() {
		members = append(members[1:], members[0])
	}
	faulty := members[0]
	c := newStoppedCluster(t, []store.Config{{ExternalEndpoints: []string{faulty.Endpoint, members[1].Endpoint, members[2].Endpoint}, SchemaVersion: 1}})
	c.startAndWait(0)
	cache := startFollower(t, c.store(0), nil)
	cache.verify(t, c.store(0), 1)

	// The member stays reachable for its clients.
	for _, other := range members[1:] {
		faulty.Server.CutPeer(other.Server.MemberID())
		other.Server.CutPeer(faulty.Server.MemberID())
	}
	for index := range 10 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err := c.store(0).ConfirmQuorum(ctx)
		if err == nil {
			_, err = c.store(0).Client().Put(ctx, recordPrefix+string(rune('a'+index)), "")
		}
		cancel()
		requireSuccess(t, err)
	}
	cache.verify(t, c.store(0), 1)
}
