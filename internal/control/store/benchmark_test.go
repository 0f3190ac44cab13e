package store_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ovgate/ovgate/internal/control/store/storetest"
)

// BenchmarkRestart times restarts from the start of the store until a confirmed quorum. Run it with -benchtime 15x.
func BenchmarkRestart(b *testing.B) {
	const recordSize, batchSize = 250, 1000
	for _, recordCount := range []int{0, 40000, 130000} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			c := newStoppedCluster(b, storetest.NewConfigs(b, 3))
			c.startAndWait(c.allIndexes()...)
			for first := 0; first < recordCount; first += batchSize {
				writes := make([]clientv3.Op, batchSize)
				for index := range writes {
					writes[index] = clientv3.OpPut(fmt.Sprint(recordPrefix, first+index), strings.Repeat("x", recordSize))
				}
				_, err := c.store(0).Client().Txn(b.Context()).Then(writes...).Commit()
				requireSuccess(b, err)
			}
			durations := map[string][]time.Duration{}
			measureRestart := func(name string, indexes ...int) {
				c.stop(indexes...)
				startTime := time.Now()
				c.startAndWait(indexes...)
				durations[name] = append(durations[name], time.Since(startTime))
			}
			for iteration := 0; b.Loop(); iteration++ {
				measureRestart("all", c.allIndexes()...)
				measureRestart("one", iteration%len(c.configs))
			}
			for name, samples := range durations {
				slices.Sort(samples)
				b.ReportMetric(samples[len(samples)/2].Seconds(), name+"-median-s")
				b.ReportMetric(slices.Max(samples).Seconds(), name+"-max-s")
			}
		})
	}
}
