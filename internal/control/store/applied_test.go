package store_test

import (
	"context"
	"io"
	"testing"

	"github.com/ovgate/ovgate/internal/control/store"
)

func TestWatchThatIsBehindReturnsNoDamagedRecord(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]damageFunc{
		"value": flipValueBit,
		"key outside the prefix": func(content []byte) {
			for _, offset := range listOffsets(content, []byte(recordPrefix)) {
				content[offset] ^= 1
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var listedRevision int64
			err := c.store(0).Follow(ctx, recordPrefix, func(update store.Update) {
				if listedRevision == 0 {
					// The watch starts after these writes, and so reads them from the file.
					listedRevision = update.Revision
					c.writeRecords(0, 100)
					c.store(0).CommitDatabase()
					damageFile(t, c.findFile(0, databasePattern), damage)
				} else if update.Revision > listedRevision {
					t.Errorf("Follow advanced to the damaged revision %d with %d changes", update.Revision, len(update.Changes))
					cancel()
				}
			})
			requireErrorText(t, err, "store replica is damaged")
		})
	}
}

func TestRecorderThatIsBehindAcceptsNoDamagedRecord(t *testing.T) {
	c := newCluster(t, 1)
	unblock := c.store(0).BlockRecorder()
	defer unblock()
	for range 200 { // A watch of etcd buffers 128 revisions.
		putKey(t, c.store(0), "key", "")
	}
	c.writeRecords(0, 100)
	c.store(0).CommitDatabase()
	damageFile(t, c.findFile(0, databasePattern), flipValueBit)
	unblock()
	requireErrorText(t, c.store(0).Backup(t.Context(), io.Discard), "store replica is damaged")
}
