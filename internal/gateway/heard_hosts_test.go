package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func TestReportHasOnlyTheChangedHosts(t *testing.T) {
	const hostCount, maxReportBytes = 12000, 100
	var names []string
	for index := range hostCount {
		names = append(names, fmt.Sprint("host-", index))
	}
	hosts := (&heardHosts{version: 1, names: map[string]bool{}}).toggleNames(names)
	for _, heldVersion := range []uint64{0, 1, hosts.version + 1} {
		report := &ovgatev1.ReportGatewayRequest{}
		if hosts.fillReport(report, heldVersion); len(report.HeardHosts.GetNames()) != hostCount {
			t.Errorf("a control node with version %d gets %d names, expected %d", heldVersion, len(report.HeardHosts.GetNames()), hostCount)
		}
	}
	random, held := rand.New(rand.NewPCG(1, 0)), maps.Clone(hosts.names)
	for range 50 {
		heldVersion, report := hosts.version, &ovgatev1.ReportGatewayRequest{}
		for range 1 + random.IntN(4) {
			hosts = hosts.toggleNames([]string{names[random.IntN(5)]})
		}
		hosts.fillReport(report, heldVersion)
		for _, name := range report.HeardHostChanges.GetHeard() {
			held[name] = true
		}
		for _, name := range report.HeardHostChanges.GetUnheard() {
			delete(held, name)
		}
		if proto.Size(report) > maxReportBytes || !maps.Equal(held, hosts.names) {
			t.Fatalf("a report of %d bytes leaves %d names, expected at most %d bytes and %d names", proto.Size(report), len(held), maxReportBytes, len(hosts.names))
		}
	}
}
