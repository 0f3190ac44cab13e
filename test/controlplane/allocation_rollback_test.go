package controlplane

import (
	"slices"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

func TestRollbackAllocatesNothingThatARunningVMUses(t *testing.T) {
	t.Parallel()
	for source, saveStore := range map[string]func(webTest) func(){"backup": webTest.takeBackup, "disk": webTest.copyDisk} {
		t.Run(source, func(t *testing.T) {
			test := startWebTest(t)
			rollBack := saveStore(test)
			test.RunOvgate("overlay", "create", "later", "--tenant=demo", "--cidr=10.8.0.0/24")
			test.RunSim("vm", "create", "cache")
			test.RunSim("vm", "create", "db", "--overlay=later")
			listed, err := test.NewClient(client.Options{}).Admin().ListVMs(t.Context(), &ovgatev1.ListVMsRequest{})
			requireSuccess(t, err)
			lost := slices.DeleteFunc(listed.Vms, func(vm *ovgatev1.VM) bool { return vm.Name == "web" })

			rollBack()
			test.RunOvgate("overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
			test.RunSim("vm", "create", "new")
			admin := test.NewClient(client.Options{}).Admin()
			_, err = admin.CreateOverlay(t.Context(), &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Name: "later", Tenant: "demo", Cidr: "10.8.0.0/24", Vni: lost[1].Vni}})
			requireSuccess(t, err)
			// An import with the ID finds the address.
			lost[1].Address = ""
			_, err = admin.CreateVMs(t.Context(), &ovgatev1.CreateVMsRequest{Vms: lost})
			requireSuccess(t, err)
			test.waitForEcho("cache")
			test.waitForEcho("db")
		})
	}
}

func TestRestoreAllocatesNothingThatAVMOfACutOffHostUses(t *testing.T) {
	checkAllocationsWithACutOffHost(t, webTest.takeBackup)
}

func TestOldDiskAllocatesNothingThatAVMOfACutOffHostUses(t *testing.T) {
	checkAllocationsWithACutOffHost(t, webTest.copyDisk)
}

func checkAllocationsWithACutOffHost(t *testing.T, saveStore func(webTest) (rollBack func())) {
	test := startWebTest(t, "--hosts=3")
	rollBack := saveStore(test)
	test.RunOvgate("overlay", "create", "later", "--tenant=demo", "--cidr=10.8.0.0/24")
	test.RunSim("vm", "create", "cache", "--host=host-2")
	test.RunSim("vm", "create", "db", "--overlay=later", "--host=host-2")
	listed, err := test.NewClient(client.Options{}).Admin().ListVMs(t.Context(), &ovgatev1.ListVMsRequest{Host: "host-2"})
	requireSuccess(t, err)
	lost := listed.Vms

	test.RunSim("fault", "partition", "host-2", "controls,gateways")
	rollBack()
	const refusal = "have not reported their VMs since: host-2;"
	test.requireRefusal(refusal, "overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
	test.requireRefusal(refusal, "vm", "import", writeFile(t, []byte("provider_id,name,overlay\np-1,new,default\n")))
	test.waitForStatus(refusal, true)

	test.RunSim("fault", "heal")
	test.waitForStatus(refusal, false)
	test.RunOvgate("overlay", "create", "new", "--tenant=demo", "--cidr=10.8.0.0/24")
	test.RunSim("vm", "create", "new", "--host=host-0")
	admin := test.NewClient(client.Options{}).Admin()
	_, err = admin.CreateOverlay(t.Context(), &ovgatev1.CreateOverlayRequest{Overlay: &ovgatev1.Overlay{Name: "later", Tenant: "demo", Cidr: "10.8.0.0/24", Vni: lost[1].Vni}})
	requireSuccess(t, err)
	_, err = admin.CreateVMs(t.Context(), &ovgatev1.CreateVMsRequest{Vms: lost})
	requireSuccess(t, err)
}
