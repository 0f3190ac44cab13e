package store_test

import (
	"crypto/x509"
	"errors"
	"maps"
	"sync/atomic"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestMemberThatWasAssumedLostStopsAndRejoins(t *testing.T) {
	t.Parallel()
	c := newStoppedCluster(t, storetest.NewConfigs(t, 3))
	var isPartitioned atomic.Bool
	for index := range c.configs {
		c.configs[index].CheckPeer = func(certificate *x509.Certificate) error {
			if isPartitioned.Load() && (index == 2 || certificate.Subject.CommonName == "control-2") {
				return errors.New("the members are partitioned")
			}
			return nil
		}
	}
	c.startAndWait(0, 1, 2)
	c.writeRecords(0, 5)
	// Member 2 keeps running, and is the only one left with the later writes.
	c.stop(1)
	c.writeRecords(2, 5)
	c.stop(0)
	c.eraseDisk(0)
	isPartitioned.Store(true)
	c.configs[0].AssumeLost, c.configs[1].AssumeLost = []string{"control-2"}, []string{"control-2"}
	c.startAndWait(0, 1)
	c.writeRecords(0, 20)
	expected := readRecords(t, c.store(0))

	isPartitioned.Store(false)
	waitUntil(t, "member 2 stops", func() bool {
		if c.store(2).Err() == nil && c.tryWrite(2) {
			t.Fatalf("member 2 confirms a write with %d records, and member 0 has %d", len(readRecords(t, c.store(2))), len(readRecords(t, c.store(0))))
		}
		return c.store(2).Err() != nil
	})
	requireErrorText(t, c.store(2).Err(), "--assume-lost")
	c.stop(2)
	c.startAndWait(2)
	if records := readRecords(t, c.store(2)); len(records) < len(expected) || !maps.Equal(records, readRecords(t, c.store(0))) {
		t.Errorf("member 2 has the records %v, expected those of member 0", records)
	}
}
