package controlplane

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/control/store/storetest"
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

func TestWriteOfAKilledNodeWithAnExternalStoreIsAudited(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls=1", "--gateways=1", "--hosts=1", "--gateway-cores=1", "--control-flag=--log-level=info")
	flags := slices.DeleteFunc(cluster.ListNodeFlags("control-0"), func(flag string) bool { return strings.HasPrefix(flag, "--members=") })
	flags = append(flags, "--etcd-endpoints="+storetest.StartExternalCluster(t, 1)[0].Endpoint)
	daemon, readinessURL := harness.GetBinary(t, "ovgated"), "http://"+cluster.GetNodeFlag("control-0", "metrics-listen")+"/readyz"
	cluster.RunSim("node", "kill", "controls", "gateways", "hosts")
	_, err := harness.Run(cluster.NewCommand(daemon, append([]string{"create-store"}, flags...)...))
	requireSuccess(t, err)
	startControl := func(output *os.File) (killControl func()) {
		control := cluster.NewCommand(daemon, append([]string{"control"}, flags...)...)
		control.Stderr = output
		requireSuccess(t, control.Start())
		waitForReadiness(t, readinessURL, "ok\n")
		return func() {
			requireSuccess(t, control.Process.Kill())
			_ = control.Wait() // It reports the signal.
		}
	}

	// A full pipe keeps every record in the log's queue.
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer reader.Close()
	defer writer.Close()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	requireSuccess(t, err)
	_, err = writer.Write(make([]byte, capacity))
	requireSuccess(t, err)
	killControl := startControl(writer)
	cluster.RunOvgate("tenant", "create", "audited")
	killControl()

	logFile, err := os.Create(filepath.Join(t.TempDir(), "control.log"))
	requireSuccess(t, err)
	defer logFile.Close()
	defer startControl(logFile)()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if content, _ := os.ReadFile(logFile.Name()); !strings.Contains(string(content), "name=audited") {
			return fmt.Errorf("the log is %q, expected the audit record of tenant audited", content)
		}
		return nil
	})
}
