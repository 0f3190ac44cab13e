package loop

import (
	"errors"
	"testing"

	"github.com/ovgate/ovgate/internal/gateway/session"
	"github.com/ovgate/ovgate/internal/model"
)

func TestOnlyAFailoverExceedsItsTenantsMemoryShare(t *testing.T) {
	const reservationSize = 100 << 10
	holder, _, _ := freezeSession(t)
	holder.store.Session.Streams.OutputReservation = reservationSize
	// A tenant's share is half of the budget.
	for name, test := range map[string]struct {
		holder        model.IncarnationID
		expectedCount int
	}{"transfer": {otherGateway, 16}, "failover": {0, 30}} {
		loop := newTransferLoop(t)
		loop.config.Limits.GrowthBudget = 32 * reservationSize
		count := 0
		for ; count <= 32; count++ {
			if _, err := loop.transfers.importSession(test.holder, holder.key, holder.store, nil); errors.Is(err, session.ErrNoMemory) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
		}
		if count != test.expectedCount {
			t.Errorf("%s: %d sessions are imported, expected %d", name, count, test.expectedCount)
		}
	}
}
