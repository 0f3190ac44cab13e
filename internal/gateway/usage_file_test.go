package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/gateway/tenancy"
)

func TestUsageIsSavedOnlyWhileItIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, table := &usageFile{path: filepath.Join(t.TempDir(), "usage")}, tenancy.NewTable()
		account, _ := table.AddSession("red", true)
		listBatches := func() []*ovgatev1.UsageBatch { return table.CollectUsage(&ovgatev1.CollectUsageRequest{}) }
		go file.saveOverdueBatches(t.Context(), listBatches)
		expectSavedBytes := func(step string, delay time.Duration, expected uint64) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			content, _ := os.ReadFile(file.path)
			saved, actual := &ovgatev1.ReportUsageRequest{}, uint64(0)
			err := proto.Unmarshal(content, saved)
			for _, batch := range saved.Batches {
				for _, row := range batch.Rows {
					actual += row.BytesToGuests
				}
			}
			if err != nil || actual != expected {
				t.Fatalf("%s: the file has %d bytes of usage and the error %v, expected %d", step, actual, err, expected)
			}
		}
		expectSavedBytes("without usage", time.Minute, 0)
		for storedSequence := range uint64(5) {
			account.AddUsage(0, 1, 0)
			table.CollectUsage(&ovgatev1.CollectUsageRequest{Seals: true, StoredSequence: storedSequence})
			expectSavedBytes("between two collections", 30*time.Second, 0)
		}
		account.AddUsage(0, 10, 0)
		expectSavedBytes("in an outage", 15*time.Second, 11)
		account.AddUsage(0, 100, 0)
		expectSavedBytes("later in it", usageSaveInterval, 111)
		table.CollectUsage(&ovgatev1.CollectUsageRequest{Seals: true, StoredSequence: 5})
		expectSavedBytes("after a collection that is not confirmed", usageSaveInterval, 110)
		account.AddUsage(0, 1000, 0)
		table.CollectUsage(&ovgatev1.CollectUsageRequest{Seals: true, StoredSequence: 6})
		expectSavedBytes("after its confirmation", usageSaveInterval, 0)
		file.replaceBatches(listBatches(), true)
		expectSavedBytes("after the incarnation's end", usageSaveInterval, 1000)
	})
}
