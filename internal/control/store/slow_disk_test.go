package store_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestMemberWithASlowDiskYieldsOnlyToFasterOnes(t *testing.T) {
	t.Parallel()
	const probeDelay = 2 * time.Second
	configs := storetest.NewConfigs(t, 3)
	var isSlow [3]atomic.Bool
	for index := range configs {
		isSlow[index].Store(true)
		configs[index].SetDiskProbeDelay(func() {
			for startTime := time.Now(); isSlow[index].Load() && time.Since(startTime) < probeDelay; {
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	c := newStoppedCluster(t, configs)
	c.startAndWait(c.allIndexes()...)
	c.writeRecords(0, 1)
	for endTime := time.Now().Add(3 * probeDelay); time.Now().Before(endTime); time.Sleep(50 * time.Millisecond) {
		for index := range configs {
			requireSuccess(t, c.store(index).CheckDisk())
		}
	}

	leaderIndex := -1
	waitUntil(t, "a member leads", func() bool {
		leaderIndex = slices.IndexFunc(c.allIndexes(), func(index int) bool { return c.store(index).IsLeader() })
		return leaderIndex >= 0
	})
	for index := range isSlow {
		isSlow[index].Store(index == leaderIndex)
	}
	slow := c.store(leaderIndex)
	waitUntil(t, "the slow member has yielded", func() bool { return !slow.IsLeader() && errors.Is(slow.CheckDisk(), store.ErrSlowDisk) })
	isSlow[leaderIndex].Store(false)
	waitUntil(t, "the repaired member takes requests", func() bool { return slow.CheckDisk() == nil })
}
