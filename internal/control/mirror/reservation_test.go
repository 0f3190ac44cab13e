package mirror

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/control/directory"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestSlowTransactionCommitsBetweenQuickOnes(t *testing.T) {
	t.Parallel()
	source := storetest.Open(t)
	slow := startMirror(t, source)
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for mirrorIndex := range 2 {
		quick := startMirror(t, source)
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				_ = quick.Catalog.Write(ctx, func(transaction *directory.Transaction) error { // Only the conflicts matter.
					return transaction.CreateTenant(fmt.Sprint("quick-", mirrorIndex, "-", index))
				})
			}
		})
	}
	for index := range 3 {
		const maxAttemptCount = 10
		attemptCount := 0
		requireSuccess(t, slow.Catalog.Write(ctx, func(transaction *directory.Transaction) error {
			if attemptCount++; attemptCount > maxAttemptCount {
				return fmt.Errorf("the transaction had %d conflicts", maxAttemptCount)
			}
			time.Sleep(300 * time.Millisecond)
			return transaction.CreateTenant(fmt.Sprint("slow-", index))
		}))
	}
}

func TestReservationOfAStoppedWriterIsDeleted(t *testing.T) {
	t.Parallel()
	source := storetest.Open(t)
	_, err := source.Client().Put(t.Context(), keyPrefix+"reservations/stopped", "")
	requireSuccess(t, err)
	requireSuccess(t, startMirror(t, source).Catalog.Write(t.Context(), func(transaction *directory.Transaction) error { return transaction.CreateTenant("red") }))
	if response, err := source.Client().Get(t.Context(), keyPrefix+"reservations/stopped"); err != nil || response.Count != 0 {
		t.Errorf("reading the reservation returned %v and the error %v, expected no key", response, err)
	}
}
