package controlplane

import (
	"fmt"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

// Both gateways and both hosts outlive the rollback. A fix fences the old disk. Remove the known issue then.
func TestKnownBugOldDiskRevivesATokenAndADomainsFormerTenant(t *testing.T) {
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
	rollBack := test.copyDisk()
	test.RunOvgate("token", "delete", deleted.name)
	test.RunOvgate("vm", "delete", "db", "--tenant=former")
	importDomain("later", laterVNI)
	if vni := reportRun(); vni != laterVNI {
		t.Fatalf("the run has VNI %d before the rollback, expected %d", vni, laterVNI)
	}

	rollBack()
	time.Sleep(4 * time.Second) // The nodes report what they know.
	if vni := reportRun(); vni != formerVNI {
		t.Errorf("the run has VNI %d, expected %d of its former tenant", vni, formerVNI)
	}
	_, err := deleted.Admin().GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{})
	requireSuccess(t, err)
}
