package controlplane

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

func TestWriteOfAKilledControlNodeIsAudited(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls=1", "--gateways=1", "--hosts=1", "--gateway-cores=1", "--control-flag=--log-level=info")
	admin := cluster.NewClient(client.Options{}).Admin()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	var requestCount, confirmedCount atomic.Int64
	for range 16 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := admin.CreateTenant(ctx, &ovgatev1.CreateTenantRequest{Name: fmt.Sprintf("tenant-%07d", requestCount.Add(1))}); err == nil {
					confirmedCount.Add(1)
				}
			}
		})
	}
	waitForWrites := func() {
		expectedCount := confirmedCount.Load() + 50
		harness.WaitUntil(t, harness.IOTimeout, func() error {
			if count := confirmedCount.Load(); count < expectedCount {
				return fmt.Errorf("%d writes are confirmed, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	for range 8 {
		waitForWrites()
		cluster.RunSim("node", "kill", "controls")
		cluster.RunSim("node", "start", "controls")
	}
	waitForWrites()
	cancel()
	writers.Wait()
	listed, err := admin.ListTenants(t.Context(), &ovgatev1.ListTenantsRequest{})
	requireSuccess(t, err)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		content, err := os.ReadFile(filepath.Join(cluster.Directory, "logs", "control-0.log"))
		words := map[string]bool{}
		for word := range strings.FieldsSeq(string(content)) {
			words[word] = true
		}
		for _, tenant := range listed.Tenants {
			if !words["name="+tenant.Name] {
				return fmt.Errorf("the creation of %s has no audit record", tenant.Name)
			}
		}
		return err
	})
}
