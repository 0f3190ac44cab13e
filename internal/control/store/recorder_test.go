package store_test

import (
	"sync"
	"syscall"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// The test is not parallel, because the limit applies to the whole process.
func TestStoreOutlastsAShortageOfDescriptors(t *testing.T) {
	c := newStoppedCluster(t, storetest.NewConfigs(t, 1))
	c.startAndWait(0)
	c.writeRecords(0, 10)
	opened := c.store(0)
	isFileCurrent := func() bool {
		current, _, saved, err := opened.GetChecksumRevisions()
		return err == nil && saved == current
	}
	waitUntil(t, "the checksum file", isFileCurrent)

	var original syscall.Rlimit
	requireSuccess(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max}))
	endShortage := sync.OnceFunc(func() { requireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })
	defer endShortage()
	// The second checksum shows that the recorder has continued after its failure to save the first.
	for range 2 {
		c.writeRecords(0, 1)
		waitUntil(t, "the checksum in memory", func() bool {
			current, recorded, _, _ := opened.GetChecksumRevisions()
			return recorded == current
		})
	}
	endShortage()

	waitUntil(t, "the checksum file after the shortage", isFileCurrent)
	c.stop(0)
	c.startAndWait(0)
	c.verifyRecords(0)
}
