package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/model"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const (
	guestSearchTimeout  = 500 * time.Millisecond
	guestSearchInterval = 100 * time.Millisecond
)

// IsGuestAbsent reports whether every host other than reporter denies having the guest of the VM id. Silence is no denial.
func (inventory *Inventory) IsGuestAbsent(ctx context.Context, id model.VMID, reporter string) bool {
	ctx, cancel := context.WithTimeout(ctx, guestSearchTimeout)
	defer cancel()
	query, awaited := &ovgatev1.GuestQuery{VmId: id[:], Nonce: rand.Uint64()}, map[string]bool{}
	inventory.mirror.Read(func(state *directory.State) {
		for name := range state.Hosts {
			awaited[name] = true
		}
	})
	delete(awaited, reporter)
	inventory.mutex.Lock()
	defer inventory.mutex.Unlock()
	inventory.searches[query.Nonce] = awaited
	defer delete(inventory.searches, query.Nonce)
	for len(awaited) > 0 && ctx.Err() == nil {
		names := maps.Clone(awaited)
		inventory.mutex.Unlock()
		for name := range names {
			if host := inventory.mesh.GetHost(name); host != nil {
				inventory.mesh.Send(host, &ovgatev1.MeshMessage{Body: &ovgatev1.MeshMessage_GuestQuery{GuestQuery: query}})
			}
		}
		wait.Sleep(ctx, guestSearchInterval)
		inventory.mutex.Lock()
	}
	return len(awaited) == 0
}

func (inventory *Inventory) recordDenial(host string, nonce uint64) {
	inventory.mutex.Lock()
	defer inventory.mutex.Unlock()
	delete(inventory.searches[nonce], host)
}
