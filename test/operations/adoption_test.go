// Package operations tests an operator's workflows: the adoption of a fleet, and a patch wave.
package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ovgate/ovgate/test/harness"
)

const (
	fleetVMCount      = 40000
	fleetOverlayCount = 20
	waitTimeout       = time.Minute
)

func requireText(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("got %q, expected %q in it", text, expected)
	}
}

// requireFailure runs command, which must fail with expected in its standard error.
func requireFailure(t *testing.T, command *exec.Cmd, expected string) {
	t.Helper()
	output, err := harness.Run(command)
	if err == nil {
		t.Fatalf("%s succeeded with %q, expected a failure with %q", command, output, expected)
	}
	requireText(t, strings.TrimPrefix(err.Error(), command.String()), expected)
}

func findVM(t *testing.T, cluster *harness.Cluster, name string) harness.VM {
	t.Helper()
	vms := harness.DecodeRows[harness.VM](t, cluster.RunOvgate("vm", "list", "--name", name, "--output", "json"))
	if len(vms) != 1 {
		t.Fatalf("%d VMs have the name %q, expected 1", len(vms), name)
	}
	return vms[0]
}

func newFleetVM(index int) harness.VM {
	position := index / fleetOverlayCount
	return harness.VM{
		Name: fmt.Sprintf("vm-%05d", index), Tenant: "acme", Overlay: fmt.Sprint("net-", index%fleetOverlayCount),
		Address: fmt.Sprintf("10.1.%d.%d", position/250, 2+position%250), Host: fmt.Sprint("host-", index%2), Epoch: 1,
	}
}

// writeFleetFile writes the first vmCount VMs of the fleet, and then extraRows.
func writeFleetFile(t *testing.T, vmCount int, extraRows string) string {
	var content strings.Builder
	content.WriteString("provider_id,name,tenant,overlay,address,host\n")
	for index := range vmCount {
		vm := newFleetVM(index)
		fmt.Fprintf(&content, "i-%08x,%s,%s,%s,%s,%s\n", index, vm.Name, vm.Tenant, vm.Overlay, vm.Address, vm.Host)
	}
	path := filepath.Join(t.TempDir(), "vms.csv")
	if err := os.WriteFile(path, []byte(content.String()+extraRows), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestImportFleet(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--gateways", "1", "--hosts", "2")
	cluster.RunOvgate("tenant", "create", "acme")
	for index := range fleetOverlayCount {
		vni := fmt.Sprint(5000 + index)
		requireText(t, cluster.RunOvgate("overlay", "create", fmt.Sprint("net-", index), "--tenant", "acme", "--cidr", "10.1.0.0/16", "--vni", vni), "VNI "+vni)
	}
	requireFailure(t, cluster.NewOvgateCommand("overlay", "create", "other", "--tenant", "demo", "--cidr", "10.1.0.0/16", "--vni", "5000"), "vni 5000 is in use")
	runImport := func(expected string, arguments ...string) {
		t.Helper()
		start := time.Now()
		requireText(t, cluster.RunOvgate(append([]string{"vm", "import"}, arguments...)...), expected)
		t.Logf("%s: %s", expected, time.Since(start).Round(time.Millisecond))
	}
	file := writeFleetFile(t, fleetVMCount, "")
	runImport("would register 40000 VMs; 0 were", file, "--dry-run")
	requireFailure(t, cluster.NewOvgateCommand("vm", "import", writeFleetFile(t, fleetVMCount, "i-last,last,acme,net-0,10.1.0.2,host-0\n")), `belongs to VM "vm-00000"`)
	if vms := cluster.ListVMs(); len(vms) != 0 {
		t.Fatalf("a dry run and a refused file have registered %d VMs", len(vms))
	}

	// An interrupted import leaves a part of the file registered.
	runImport("registered 100 VMs; 0 were", writeFleetFile(t, 100, ""))
	runImport("registered 39900 VMs; 100 were", file)
	vms := cluster.ListVMs()
	if len(vms) != fleetVMCount {
		t.Fatalf("the directory has %d VMs, expected %d", len(vms), fleetVMCount)
	}
	for index, vm := range vms {
		expected := newFleetVM(index)
		if expected.ID = vm.ID; vm != expected {
			t.Fatalf("VM %d is %+v, expected %+v", index, vm, expected)
		}
	}
	runImport("registered 0 VMs; 40000 were", file)
	if !slices.Equal(cluster.ListVMs(), vms) {
		t.Fatal("the repeated import has changed the directory")
	}
	requireText(t, cluster.RunOvgate("host", "list", "--output", "json"), `"vm_count": 20000`)
	requireFailure(t, cluster.NewOvgateCommand("vm", "import", writeFleetFile(t, 0, "i-00000007,renamed,acme,net-7,,\n")), `conflicts with VM "vm-00007"`)

	requireText(t, cluster.RunOvgate("vm", "delete", "vm-00007"), "deleted 1 of 1")
	runImport("registered 1 VMs; 39999 were", file)
	if id := findVM(t, cluster, "vm-00007").ID; id == vms[7].ID {
		t.Fatalf("the ID %s of a deleted VM was used again", id)
	}
	cluster.RunSim("vm", "create", "new")
	if output, err := cluster.Connect("new", 7, "echo"); err != nil || output != "echo" {
		t.Fatalf("a session after the import returned %q and error %v", output, err)
	}
}

func TestServiceKeepsColdStartedBackend(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2")
	cluster.RunSim("vm", "create", "web", "--host", "host-0")
	cluster.RunOvgate("service", "create", "site", "--overlay", "default", "--port", "79", "--backend", "web")
	var ids []string
	requireNewBackend := func() {
		t.Helper()
		id := findVM(t, cluster, "web").ID
		if greeting, err := cluster.Connect("service/site", 79, ""); err != nil || !strings.HasPrefix(greeting, "web demo ") || slices.Contains(ids, id) {
			t.Fatalf("the service sent %q with error %v from VM %s, expected the greeting of a VM that is not one of %v", greeting, err, id, ids)
		}
		ids = append(ids, id)
	}
	requireNewBackend()
	cluster.RunSim("vm", "delete", "web")
	cluster.RunSim("vm", "create", "web", "--host", "host-0")
	requireNewBackend()

	cluster.RunSim("node", "kill", "host-0")
	requireText(t, cluster.RunOvgate("vm", "report-lost", ids[1]), "deleted 1 of 1")
	cluster.RunSim("vm", "create", "web", "--host", "host-1")
	// A repeated report must not remove the replacement.
	requireText(t, cluster.RunOvgate("vm", "report-lost", ids[1]), "deleted 0 of 1")
	requireNewBackend()
}
