package controlplane

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

func TestFormerMembersCountInNoVerdictQuorum(t *testing.T) {
	t.Parallel()
	// The quorum needs a majority of the control nodes in both cases.
	for _, frozen := range [][]string{{"gateways"}, {"gateway-0", "hosts"}} {
		t.Run(strings.Join(frozen, ","), func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, "--gateways=3", "--hosts=2", "--gateway-cores=1")
			cluster.RunSim("vm", "create", "web")
			path := filepath.Join(t.TempDir(), "ovgate.backup")
			cluster.RunOvgate("backup", path)
			cluster.RunSim("node", "kill", "controls")
			flags := cluster.ListNodeFlags("control-0")
			index := slices.IndexFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, "--members=") })
			flags[index], _, _ = strings.Cut(flags[index], ",")
			flags = append(flags, "--data-dir="+filepath.Join(t.TempDir(), "restored"))
			_, err := harness.Run(cluster.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"restore", path}, flags...)...))
			requireSuccess(t, err)
			control := cluster.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"control"}, flags...)...)
			requireSuccess(t, control.Start())
			defer control.Wait()         //nolint:errcheck // It is killed.
			defer control.Process.Kill() //nolint:errcheck // It may have exited.
			harness.WaitUntil(t, harness.IOTimeout, func() error {
				_, err := harness.Run(cluster.NewOvgateCommand("confirm-restore", "--force"))
				return err
			})
			session := cluster.OpenEchoSession("web", "gateway-0")
			time.Sleep(6 * time.Second) // A host has a heartbeat of the feed every 5 s.
			cluster.RunSim(append([]string{"node", "freeze"}, frozen...)...)
			select {
			case <-session.Done():
			case <-time.After(15 * time.Second):
				t.Error("the session of a frozen gateway is still open")
			}
		})
	}
}
