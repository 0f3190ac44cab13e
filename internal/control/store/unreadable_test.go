package store_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// The test is not parallel, because the limit applies to the whole process.
func TestShortageOfDescriptorsIsNoDamage(t *testing.T) {
	c := newStoppedCluster(t, storetest.NewConfigs(t, 1))
	c.startAndWait(0)
	c.stop(0)
	var original syscall.Rlimit
	requireSuccess(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	failedStartCount := 0
	for limit := uint64(3); ; limit++ {
		requireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: original.Max}))
		description, err := store.DescribeReplica(c.configs[0])
		requireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
		if err != nil && !strings.HasSuffix(err.Error(), syscall.EMFILE.Error()) {
			t.Fatalf("with a limit of %d descriptors: %v", limit, err)
		}
		if strings.HasPrefix(description, "start fails") {
			failedStartCount++
		} else if err == nil {
			break
		}
	}
	if failedStartCount == 0 {
		t.Error("no limit interrupted the reading of the replica")
	}
}

// A symbolic link to itself makes each system call on the file fail.
func TestUnreadableMajorityLosesNoWrite(t *testing.T) {
	c := newFilledCluster(t, 3)
	c.stop(2)
	c.writeRecords(0, 1)
	c.stop(0, 1)
	paths := []string{c.findFile(0, databasePattern), c.findFile(1, databasePattern)}
	for index, path := range paths {
		requireSuccess(t, os.Rename(path, path+".intact"))
		requireSuccess(t, os.Symlink(path, path))
		c.start(index)
	}
	c.start(2)
	c.requireWaiting("could not be read", 0, 1, 2)
	c.stop(0, 1, 2)
	for _, path := range paths {
		requireSuccess(t, os.Rename(path+".intact", path))
	}
	c.startAndWait(0, 1, 2)
	c.verifyRecords(0, 1, 2)
}
