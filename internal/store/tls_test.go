package store_test

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/pki"
	"github.com/ovgate/ovgate/internal/store"
)

func TestChangedCAFileEndsTheStoreOnlyIfItCanRestart(t *testing.T) {
	c := newCluster(t, 3)
	path := c.configs[0].TLS.CAFile
	original, readErr := os.ReadFile(path)
	next, err := pki.NewAuthority()
	requireSuccess(t, errors.Join(readErr, err))
	requireRunning := func(description string, duration time.Duration) {
		t.Helper()
		select {
		case <-c.store(0).Done():
			t.Fatalf("the store ended with %s: %v", description, c.store(0).Err())
		case <-time.After(duration):
		}
	}
	requireSuccess(t, os.WriteFile(path, original[:len(original)/2], 0o600))
	requireRunning("an incomplete CA file", 1500*time.Millisecond)

	c.stop(2)
	requireSuccess(t, os.WriteFile(path, append(original, next.CertificatePEM()...), 0o600))
	requireRunning("a member down", 1500*time.Millisecond)
	frozen, err := net.Listen("tcp", c.configs[2].Members[2].Address)
	requireSuccess(t, err)
	requireRunning("a frozen member", 2*time.Second)
	requireSuccess(t, frozen.Close())

	c.start(2)
	waitUntil(t, "the store ends", func() bool { return errors.Is(c.store(0).Err(), store.ErrAuthoritiesChanged) })
	c.stop(0)
	c.startAndWait(0)
	c.waitUntilReady(2)
	c.verifyRecords(c.allIndexes()...)
}
