package public

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/cluster/mesh"
	"github.com/ovgate/ovgate/internal/model"
)

func newBackupServer(id uint64) *Server {
	return &Server{
		config: Config{
			Mesh: &mesh.Mesh{}, Registration: &ovgatev1.Registration{Incarnation: id, PublicAddress: "192.0.2.1"},
			ClientTimeout: time.Hour, GetTime: func() time.Duration { return time.Hour },
		},
		protected: map[model.IncarnationID]*protectedGateway{},
	}
}

// The old process confirms a connection after the first export, and sees the verdict before the last one.
func TestSuccessorGetsEveryConfirmedConnection(t *testing.T) {
	for _, isSuperseded := range []bool{false, true} {
		const previousID, nextID = 1, 2
		previous, next, address := newBackupServer(previousID), newBackupServer(nextID), netip.MustParseAddr("192.0.2.2")
		peer := &mesh.Peer{Incarnation: 3, Registration: &ovgatev1.Registration{PublicAddress: address.String()}}
		expected := map[tuple]struct{}{}
		addConnection := func(port uint16) (isConfirmed bool) {
			added := newTuple([4]byte{}, port, 80)
			update := &ovgatev1.ConnectionUpdate{Stream: 1, Offset: uint64(port), Backups: []uint64{previousID}, Operations: append([]byte{1}, added[:]...)}
			if isConfirmed = previous.applyUpdate(peer, update) != nil; isConfirmed {
				expected[added] = struct{}{}
			}
			return isConfirmed
		}
		passReplicas := func(isFinal bool) {
			for _, exported := range previous.ExportReplicas(nextID, isFinal) {
				if err := next.ImportReplica(exported); err != nil {
					t.Fatal(err)
				}
			}
		}
		addConnection(0)
		passReplicas(false)
		addConnection(1)
		if passReplicas(true); addConnection(2) || len(expected) != 2 {
			t.Fatalf("the old process has confirmed %d connections, expected the 2 before its final export", len(expected))
		}
		protected := previous.protected[peer.Incarnation]
		protected.hasVerdict, protected.isSuperseded, protected.updatedAt = true, isSuperseded, time.Hour-time.Minute
		previous.reviewProtected(nil, time.Hour)
		// The second import replaces a resetter.
		for range 2 {
			passReplicas(true)
			addresses, resetters := next.reviewProtected(nil, time.Hour)
			if len(resetters) != 1 || !maps.Equal(resetters[0].connections, expected) {
				t.Fatalf("the new process has the resetters %v, expected one for %v", resetters, expected)
			}
			if age := time.Since(resetters[0].verdictTime); age < time.Minute {
				t.Errorf("the verdict's age is %s, expected at least 1m", age)
			}
			if addresses[address] == isSuperseded || resetters[0].hasSuccessor.Load() != isSuperseded {
				t.Errorf("isSuperseded is %t, and the new process holds %v", isSuperseded, addresses)
			}
		}
	}
}
