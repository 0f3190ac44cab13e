package controlplane

import (
	"fmt"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

// Both gateways and both hosts outlive the rollback.
func TestOldDiskRevivesNoTokenAndNoFormerTenantOfADomain(t *testing.T) {
	test := startWebTest(t)
	const formerVNI, laterVNI = 76, 77
	importDomain := func(tenant string, vni int) {
		test.RunOvgate("tenant", "create", tenant)
		test.RunOvgate("overlay", "create", tenant, "--tenant", tenant, "--cidr=10.8.0.0/24", fmt.Sprint("--vni=", vni))
		test.RunOvgate("vm", "import", writeFile(t, fmt.Appendf(nil, "provider_id,name,tenant,overlay,address,host\n%s,db,%s,%[2]s,10.8.0.5,host-1\n", domainUUID, tenant)))
	}
	reportRun := func() (vni uint32) {
		vm, err := test.reportRun("host-1", 1, nil)
		requireSuccess(t, err)
		return vm.GetVni()
	}
	importDomain("former", formerVNI)
	deleted := test.createHolder(test.NewClient(client.Options{}), &ovgatev1.CreateTokenRequest{Tenant: "demo", User: "alice"})
	rollBack := test.copyUnconfirmedDisk()
	test.RunOvgate("token", "delete", deleted.name)
	test.RunOvgate("gateway", "drain", "gateway-1") // This waits for the gateway's feed.
	test.RunOvgate("vm", "delete", "db", "--tenant=former")
	importDomain("later", laterVNI)
	if vni := reportRun(); vni != laterVNI {
		t.Fatalf("the run has VNI %d before the rollback, expected %d", vni, laterVNI)
	}

	rollBack()
	if vm, err := test.reportRun("host-1", 1, nil); err == nil || !strings.Contains(err.Error(), "confirm-restore") {
		t.Errorf("the run has VNI %d with error %v, expected a refusal until the confirmation", vm.GetVni(), err)
	}
	if _, err := deleted.Admin().GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{}); err == nil || !strings.Contains(err.Error(), "confirm-restore") {
		t.Errorf("a call with the deleted token ended with %v, expected a refusal until the confirmation", err)
	}
}

const fenceNotice = "restored from a backup or an old disk"

func TestOneSurvivingNodeFencesAnOldDisk(t *testing.T) {
	t.Parallel()
	t.Run("host", func(t *testing.T) {
		test := startWebTest(t)
		restartOnCopy := test.copyUnconfirmedDisk()
		test.RunSim("node", "kill", "gateways")
		restartOnCopy()
		test.waitForStatus(fenceNotice, true)
	})
	t.Run("gateway's file", func(t *testing.T) {
		test := startWebTest(t)
		test.RunSim("node", "kill", "controls")
		restoreDisk := saveDisk(t, test.GetNode("control-0").DataDirectory, false)
		test.RunSim("node", "start", "controls")
		test.RunOvgate("gateway", "drain", "gateway-1")
		test.RunSim("node", "stop", "gateways")
		test.RunSim("node", "kill", "hosts", "controls")
		restoreDisk()
		test.RunSim("node", "start", "controls")
		_, _ = harness.Run(test.NewSimCommand("node", "start", "gateway-1", "--timeout=1s")) // It gets no lease.
		test.waitForStatus(fenceNotice, true)
	})
}

func TestNodeThatMissedAConfirmationFencesNothing(t *testing.T) {
	test := startWebTest(t)
	restartOnCopy := test.copyUnconfirmedDisk()
	test.RunSim("node", "freeze", "host-1")
	restartOnCopy()
	test.waitForStatus(fenceNotice, true)
	test.RunOvgate("confirm-restore", "--force")
	test.RunSim("node", "unfreeze", "host-1")
	test.waitForStatus("have not reported", false)
	test.RunOvgate("overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
	test.waitForEcho("web")
}
