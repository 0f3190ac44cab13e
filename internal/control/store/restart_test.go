package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

func TestRestartOfAllMembersKeepsWrites(t *testing.T) {
	t.Parallel()
	for name, memberCount := range map[string]int{"one": 1, "three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, memberCount)
			c.startWriteLoad()
			for range 3 {
				c.stop(c.allIndexes()...)
				c.startAndWait(c.allIndexes()...)
				c.writeRecords(0, 5)
				c.verifyRecords(c.allIndexes()...)
			}
			replicas, err := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "replica-*"))
			requireSuccess(t, err)
			if len(replicas) != 2 {
				t.Errorf("replicas are %q, expected the current and the previous one", replicas)
			}
		})
	}
}

// diskFaults prepare a fault on a stopped member. The returned function
// applies it when the member is stopped again.
var diskFaults = map[string]func(c *testCluster, index int) func(){
	"current": func(*testCluster, int) func() { return func() {} },
	"old":     (*testCluster).saveDisk,
	"empty":   func(c *testCluster, index int) func() { return func() { c.eraseDisk(index) } },
	"truncated database": func(c *testCluster, index int) func() {
		return func() { truncateFiles(c, index, "snap/db", 8192) }
	},
	"truncated log": func(c *testCluster, index int) func() {
		return func() { truncateFiles(c, index, "wal/*.wal", 30) }
	},
}

func truncateFiles(c *testCluster, index int, pattern string, size int64) {
	paths, err := filepath.Glob(filepath.Join(c.configs[index].DataDirectory, "replica-*", "member", pattern))
	if err != nil || len(paths) == 0 {
		c.t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		requireSuccess(c.t, os.Truncate(path, size))
	}
}

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.startWriteLoad()
			for index := range 3 {
				c.stop(index)
				applyFault := prepareFault(c, index)
				c.startAndWait(index)
				c.writeRecords(index, 10)
				c.stop(index)
				applyFault()
				c.startAndWait(index)
				c.verifyRecords(index)
			}
			c.verifyRecords(0, 1, 2)
		})
	}
}

// Members 0 and 1 confirm writes that member 2 lacks. Without the comparison,
// member 1 with a stale disk and member 2 would form a quorum and lose them.
func TestStaleMemberWaitsForTheOnlyCurrentMember(t *testing.T) {
	t.Parallel()
	for name, prepareFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.stop(1)
			applyFault := prepareFault(c, 1)
			c.startAndWait(1)
			c.stop(2)
			c.writeRecords(0, 10)
			c.stop(0, 1)
			applyFault()
			c.start(1, 2)
			c.requireWaiting("waiting for control-0: there is no leader", 1, 2)
			c.start(0)
			c.waitUntilReady(0, 1, 2)
			c.verifyRecords(0, 1, 2)
		})
	}
}

// The remaining member considers itself the leader for at least one more
// election timeout, but cannot commit the barrier.
func TestRestartedMemberDoesNotCompleteAQuorum(t *testing.T) {
	c := newCluster(t, 3)
	var leader int
	waitUntil(t, "a member leads", func() bool {
		leader = slices.IndexFunc(c.allIndexes(), func(index int) bool { return c.store(index).IsLeader() })
		return leader >= 0
	})
	restarted, absent := (leader+1)%3, (leader+2)%3
	c.stop(restarted, absent)
	c.eraseDisk(restarted)
	c.start(restarted)
	c.requireWaiting("waiting for "+c.configs[absent].Name, restarted)
	if c.tryWrite(leader) {
		t.Fatalf("member %d confirmed a write, expected no quorum", leader)
	}
	c.start(absent)
	c.waitUntilReady(restarted, absent)
	c.verifyRecords(0, 1, 2)
}

func TestTwoMembersRejoinAtOnce(t *testing.T) {
	t.Parallel()
	for name, memberCount := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, memberCount)
			c.startWriteLoad()
			c.stop(0)
			revertDisk := c.saveDisk(0)
			c.startAndWait(0)
			// Writes that only members 0 and 1 hold would be lost with both disks.
			c.stop(0)
			c.writeRecords(2, 10)
			c.stop(1)
			revertDisk()
			c.eraseDisk(1)
			c.startAndWait(0, 1)
			c.writeRecords(1, 5)
			c.verifyRecords(c.allIndexes()...)
		})
	}
}

func TestLostDisksAreNotAFirstStart(t *testing.T) {
	c := newCluster(t, 3)
	c.verifyRecords(2)
	c.stop(0, 1, 2)
	c.eraseDisk(0, 1)
	c.configs[0].AssumeLost = []string{"control-2"}
	c.configs[1].AssumeLost = []string{"control-2"}
	c.start(0, 1)
	c.requireWaiting("waiting for control-2: a new cluster is created only when", 0, 1)
	c.start(2)
	c.waitUntilReady(0, 1, 2)
	c.verifyRecords(0, 1, 2)
}

func TestDamagedSingleMemberIsNotReplacedByAnEmptyStore(t *testing.T) {
	c := newCluster(t, 1)
	c.stop(0)
	truncateFiles(c, 0, "snap/db", 8192)
	c.start(0)
	c.requireWaiting("is damaged; restore a backup", 0)
}

func TestOverrideStartsWithoutLostMember(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(2)
	c.writeRecords(0, 10)
	c.stop(0, 1)
	c.configs[1].AssumeLost = []string{"control-0"}
	c.configs[2].AssumeLost = []string{"control-0"}
	c.startAndWait(1, 2)
	c.writeRecords(2, 5)
	c.verifyRecords(1, 2)

	// The member returns after all, in a cold start.
	c.stop(1, 2)
	c.configs[1].AssumeLost, c.configs[2].AssumeLost = nil, nil
	c.startAndWait(0, 1, 2)
	c.verifyRecords(0, 1, 2)
}

func TestReplaceMemberAtNewAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.startWriteLoad()
	c.stop(0)
	replacedMachine := newStoppedCluster(t, []store.Config{c.configs[0]})
	members := slices.Clone(c.configs[0].Members)
	members[0].Address = storetest.ReserveAddress(t)
	for index := range c.configs {
		c.configs[index].Members = members
	}
	c.configs[0].DataDirectory = t.TempDir()
	t.Cleanup(func() { c.stop(0) })

	c.start(0)
	for _, index := range []int{1, 2} {
		c.stop(index)
		c.startAndWait(index)
	}
	c.waitUntilReady(0)
	c.verifyRecords(0, 1, 2)

	replacedMachine.start(0)
	replacedMachine.requireWaiting("waiting for control-1, control-2", 0)

	// The replacement is a voter.
	c.stop(1)
	c.writeRecords(0, 5)
	c.verifyRecords(0, 2)
}

func TestDataOfAnotherClusterIsNeverOverwritten(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(0, 1, 2)
	revertDisk := c.saveDisk(2)
	c.eraseDisk(0, 1, 2)
	c.startAndWait(0, 1, 2)
	c.stop(2)
	revertDisk()
	c.start(2)
	c.requireWaiting("holds data of cluster", 2)
}

func TestOpenRejectsChangedMemberNames(t *testing.T) {
	c := newCluster(t, 3)
	c.stop(0, 1, 2)
	config := c.configs[0]
	config.Members = config.Members[:1]
	_, err := store.Open(t.Context(), config)
	requireErrorText(t, err, "use backup and restore to change the member names")
}
