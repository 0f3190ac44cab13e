package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ovgate/ovgate/bench/scenario"
	"github.com/ovgate/ovgate/bench/testbed"
)

func TestReportHasMediansAndAdvantages(t *testing.T) {
	var r report
	w := window{seconds: 1, gatewayCPUCount: 1}
	for _, isLowerBetter := range []bool{false, true} {
		added := r.addRow(row{isLowerBetter: isLowerBetter, cpuUnit: busyCores})
		for _, value := range []float64{100, 1, 2} {
			added.addSample(testbed.Ovgate, value, w)
			added.addSample(testbed.HAProxy, 4*value, w)
		}
	}
	r.addRow(row{name: "incomplete", cpuUnit: busyCores}).addSample(testbed.Ovgate, 1, w)
	path := filepath.Join(t.TempDir(), "report.json")
	if err := r.writeJSON(path); err != nil {
		t.Fatal(err)
	}
	var rows []jsonRow
	content, _ := os.ReadFile(path)
	if err := json.Unmarshal(content, &rows); err != nil {
		t.Fatal(err)
	}
	if len(rows) != 2 || rows[0].Ovgate != 2 || rows[0].HAProxy != 8 || rows[0].Advantage != 0.25 || rows[1].Advantage != 4 {
		t.Errorf("rows are %+v, expected two with medians 2 and 8 and advantages 0.25 and 4", rows)
	}
}

func TestPercentileIsNearestRank(t *testing.T) {
	var latencies []time.Duration
	for value := 200; value > 0; value-- {
		latencies = append(latencies, time.Duration(value)*time.Second)
	}
	if p99 := scenario.ComputePercentile(latencies, 99); p99 != 198e3 {
		t.Errorf("p99 is %g ms, expected 198000", p99)
	}
}
