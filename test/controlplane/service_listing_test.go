package controlplane

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

func TestServiceListingMatchesRulesOnlyForItsPage(t *testing.T) {
	const serviceCount, backendCount, ruleCount = 60, 1000, 63
	test := startWebTest(t)
	test.RunOvgate("overlay", "create", "large", "--tenant=demo", "--cidr=10.60.0.0/16")
	var backends []string
	rows := "provider_id,name,overlay\n"
	for index := range backendCount {
		backends = append(backends, fmt.Sprint("w", index))
		rows += fmt.Sprintf("w%d,w%[1]d,large\n", index)
	}
	path := filepath.Join(t.TempDir(), "vms.csv")
	requireSuccess(t, os.WriteFile(path, []byte(rows), 0o600))
	test.RunOvgate("vm", "import", path, "--tenant=demo")
	operator, ctx := test.NewClient(client.Options{}), t.Context()
	for index := range serviceCount {
		service := &ovgatev1.Service{Tenant: "demo", Name: fmt.Sprint("s", index), Overlay: "large", Port: 80, Backends: backends}
		_, err := operator.Admin().CreateService(ctx, &ovgatev1.CreateServiceRequest{Service: service})
		requireSuccess(t, err)
	}
	arguments := []string{"token", "create", "--tenant=demo", "--user=alice", "--allow=w7:80"}
	for index := range ruleCount {
		arguments = append(arguments, fmt.Sprintf("--allow=Team%d-*:22", index))
	}
	member := operator.WithToken(strings.TrimSpace(test.RunOvgate(arguments...))).Admin()
	timeListing := func(pageSize uint32) time.Duration {
		startTime := time.Now()
		response, err := member.ListServices(ctx, &ovgatev1.ListServicesRequest{PageSize: pageSize})
		duration := time.Since(startTime)
		requireSuccess(t, err)
		if visible := response.Services[0].Backends; !slices.Equal(visible, []string{"w7"}) {
			t.Fatalf("the member sees %d backends, expected only w7", len(visible))
		}
		return duration
	}
	wholeDuration, pageDuration := timeListing(serviceCount), timeListing(1)
	// The minimum excludes delays from other load.
	for attemptCount := 1; pageDuration > wholeDuration/4 && attemptCount < 10; attemptCount++ {
		pageDuration = min(pageDuration, timeListing(1))
	}
	if pageDuration > wholeDuration/4 {
		t.Errorf("one service took %s and all %d took %s, expected at most a quarter", pageDuration, serviceCount, wholeDuration)
	}
}
