package controlplane

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/test/harness"
)

func TestRemovalOutlastsARestoreOnNewMachines(t *testing.T) {
	t.Parallel()
	for survivor, others := range map[string][]string{"gateway-1": {"hosts"}, "host-0": {"gateways"}} {
		t.Run(survivor, func(t *testing.T) {
			test := startWebTest(t)
			rollBack := test.takeBackup()
			removed := map[string]ovgatev1.Role{"gateway-0": ovgatev1.Role_ROLE_GATEWAY, "host-1": ovgatev1.Role_ROLE_HOST}
			for name := range removed {
				test.RunOvgate("node", "remove", name, "--force")
			}
			test.waitForSavedRemovals("control-0", pki.RevocationFile, "gateway-0", "host-1")
			test.waitForSavedRemovals(survivor, "revocations.signed", "gateway-0", "host-1")
			test.RunSim(append([]string{"node", "kill", "controls", survivor}, others...)...)
			requireSuccess(t, os.Remove(filepath.Join(test.GetNodeFlag("control-0", "credentials"), pki.RevocationFile)))
			rollBack()
			test.RunSim("node", "start", survivor, "--timeout=1ms")
			for name, role := range removed {
				node := ovgatev1connect.NewNodeServiceClient(newNodeClient(test.loadCredentials(name, role)), "https://"+test.GetNodeFlag("control-0", "cluster-listen"))
				harness.WaitUntil(t, harness.IOTimeout, func() error {
					if _, err := node.LookupLocations(t.Context(), &ovgatev1.LookupLocationsRequest{}); err == nil {
						return fmt.Errorf("the request of %s was served, expected a refusal", name)
					}
					if listed := test.RunOvgate("gateway", "list") + test.RunOvgate("host", "list"); strings.Contains(listed, name) {
						return fmt.Errorf("the listings are %q, expected no %s", listed, name)
					}
					return nil
				})
			}
		})
	}
}
