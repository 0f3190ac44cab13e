package controlplane

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// observationPeriod is several election timeouts: a node that would vote or answer does so within it.
const observationPeriod = 6 * time.Second

var controlNames = []string{"control-0", "control-1", "control-2"}

// diskTest has three control nodes, a session to the VM "web", and a record of confirmed writes.
type diskTest struct {
	*harness.Cluster
	t         *testing.T
	session   *client.Conn
	confirmed []string
}

func startDiskTest(t *testing.T) *diskTest {
	t.Parallel()
	c := harness.Start(t, "--gateways=2", "--hosts=2", "--gateway-cores=2")
	c.RunSim("vm", "create", "web", "--host", "host-0")
	return &diskTest{Cluster: c, t: t, session: c.OpenEchoSession("web", "gateway-0")}
}

// confirmWrite creates a tenant through the named control node.
func (test *diskTest) confirmWrite(name string) {
	test.t.Helper()
	control, attemptCount := test.NewControlClient(name, ""), 0
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		attemptCount++
		tenant := fmt.Sprintf("tenant-%d-%d", len(test.confirmed), attemptCount)
		_, err := control.CreateTenant(test.t.Context(), &ovgatev1.CreateTenantRequest{Name: tenant})
		if err == nil {
			test.confirmed = append(test.confirmed, tenant)
		}
		return err
	})
}

// listTenants fails the test if an answer lacks a confirmed write.
func (test *diskTest) listTenants(control harness.ControlClient) (names []string, err error) {
	test.t.Helper()
	response, err := control.ListTenants(test.t.Context(), &ovgatev1.ListTenantsRequest{})
	for _, tenant := range response.GetTenants() {
		names = append(names, tenant.Name)
	}
	for _, name := range test.confirmed {
		if err == nil && !slices.Contains(names, name) {
			test.t.Fatalf("the tenants are %v, expected the confirmed %s among them", names, name)
		}
	}
	return names, err
}

// waitForAnswers checks the first answer of each named node.
func (test *diskTest) waitForAnswers(names ...string) {
	test.t.Helper()
	for _, name := range names {
		control := test.NewControlClient(name, "")
		harness.WaitUntil(test.t, harness.IOTimeout, func() error {
			_, err := test.listTenants(control)
			return err
		})
	}
}

func (test *diskTest) requireNoAnswers(names ...string) {
	test.t.Helper()
	for end := time.Now().Add(observationPeriod); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, name := range names {
			control := test.NewControlClient(name, "")
			_, listErr := test.listTenants(control)
			_, offerErr := control.RequestOffers(test.t.Context(), "web")
			_, writeErr := control.CreateTenant(test.t.Context(), &ovgatev1.CreateTenantRequest{Name: "unexpected"})
			for _, err := range []error{listErr, offerErr, writeErr} {
				if connect.CodeOf(err) != connect.CodeUnavailable {
					test.t.Fatalf("%s answered with error %v, expected unavailable", name, err)
				}
			}
		}
	}
}

func (test *diskTest) requireWorkingSessions() {
	test.t.Helper()
	test.RunSim("vm", "migrate", "web")
	harness.RequireEcho(test.t, test.session)
	test.OpenEchoSession("web", "")
}

// saveDisk copies a data directory, and returns the function that puts the copy back. If isEmpty,
// that function leaves the directory empty.
func saveDisk(t *testing.T, directory string, isEmpty bool) (restore func()) {
	t.Helper()
	saved := t.TempDir()
	if !isEmpty {
		requireSuccess(t, os.CopyFS(saved, os.DirFS(directory)))
	}
	return func() {
		t.Helper()
		requireSuccess(t, os.RemoveAll(directory))
		requireSuccess(t, os.Rename(saved, directory))
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// saveControlDisk is saveDisk for a control node, which it stops for the copy.
func (test *diskTest) saveControlDisk(name string, isEmpty bool) (restore func()) {
	test.t.Helper()
	test.RunSim("node", "kill", name)
	restore = saveDisk(test.t, test.GetNode(name).DataDirectory, isEmpty)
	test.RunSim("node", "start", name)
	return restore
}

func runWithStaleDisks(t *testing.T, run func(test *diskTest, isEmpty bool)) {
	t.Parallel()
	t.Run("empty", func(t *testing.T) { run(startDiskTest(t), true) })
	t.Run("old", func(t *testing.T) { run(startDiskTest(t), false) })
}

func TestControlNodeCatchesUp(t *testing.T) {
	runWithStaleDisks(t, func(test *diskTest, isEmpty bool) {
		// In the end every copy of the first write descends from a node that caught up.
		for _, name := range controlNames {
			restoreDisk := test.saveControlDisk(name, isEmpty)
			test.confirmWrite(name)
			test.RunSim("node", "kill", name)
			restoreDisk()
			test.RunSim("node", "start", name, "--timeout=1ms")
			test.waitForAnswers(name)
		}
		test.waitForAnswers(controlNames...)
		test.requireWorkingSessions()
	})
}

// Only control-0 and control-1 have the write. Once control-1 has lost it, the two nodes that run
// would be a majority without it.
func TestStaleControlNodeWaits(t *testing.T) {
	runWithStaleDisks(t, func(test *diskTest, isEmpty bool) {
		restoreDisk := test.saveControlDisk("control-1", isEmpty)
		test.RunSim("node", "kill", "control-2")
		test.confirmWrite("control-0")
		test.RunSim("node", "kill", "control-0", "control-1")
		restoreDisk()
		test.RunSim("node", "start", "control-1", "control-2", "--timeout=1s")
		test.requireNoAnswers("control-1", "control-2")
		test.RunSim("vm", "migrate", "web")
		harness.RequireEcho(test.t, test.session)
		test.RunSim("node", "start", "control-0", "--timeout=1ms")
		test.waitForAnswers("control-1", "control-2", "control-0")
		test.requireWorkingSessions()
	})
}

func TestAssumeLost(t *testing.T) {
	test := startDiskTest(t)
	test.confirmWrite("control-0")
	test.RunSim("node", "kill", "controls")
	test.RunSim("node", "start", "control-1", "control-2", "--timeout=1s")
	test.requireNoAnswers("control-1", "control-2")
	test.RunSim("node", "kill", "controls")
	test.RunSim("node", "start", "control-1", "control-2", "--flag=--assume-lost=control-0")
	test.waitForAnswers("control-1", "control-2")
	test.confirmWrite("control-1")
	test.requireWorkingSessions()
	test.RunSim("node", "start", "control-0", "--timeout=1ms")
	test.waitForAnswers("control-0")
}

func TestBackupAndRestore(t *testing.T) {
	test := startDiskTest(t)
	test.confirmWrite("control-0")
	token := strings.TrimSpace(test.RunOvgate("token", "create", "--tenant=demo", "--user=alice"))
	backupPath := filepath.Join(t.TempDir(), "ovgate.backup")
	test.RunOvgate("backup", backupPath)

	// The backup has none of this: a location, a tenant, a VM, and an incarnation with its lease.
	test.RunSim("vm", "migrate", "web", "--to", "host-1")
	test.RunOvgate("tenant", "create", "undone")
	test.RunSim("vm", "create", "later", "--host", "host-0")
	test.RunSim("node", "kill", "gateway-1")
	test.RunSim("node", "start", "gateway-1")
	laterSession := test.OpenEchoSession("later", "gateway-1")
	vms := test.ListVMs()
	laterVM := vms[slices.IndexFunc(vms, func(vm harness.VM) bool { return vm.Name == "later" })]

	test.RunSim("node", "kill", "controls")
	restoreBackup := func(path string) error {
		_, err := harness.Run(test.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"restore", path}, test.ListNodeFlags("control-1")...)...))
		return err
	}
	if restoreBackup(backupPath) == nil {
		t.Fatal("restore accepted a data directory that holds data")
	}
	for _, name := range controlNames {
		requireSuccess(t, os.RemoveAll(test.GetNode(name).DataDirectory))
	}
	backup, err := os.ReadFile(backupPath)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(backupPath+".part", backup[:len(backup)-1], 0o600))
	if restoreBackup(backupPath+".part") == nil {
		t.Fatal("restore accepted an incomplete backup")
	}
	requireSuccess(t, restoreBackup(backupPath))
	test.RunSim("node", "start", "controls")
	test.RunOvgate("confirm-restore", "--force")
	// A new incarnation must not get the address that only the mesh knows to be in use.
	test.RunSim("node", "start", "gateway-0", "--process=1")

	test.waitForAnswers(controlNames...)
	if tenants, err := test.listTenants(test.NewControlClient("control-2", "")); err != nil || slices.Contains(tenants, "undone") {
		t.Errorf("the tenants are %v (%v), expected only those of the backup", tenants, err)
	}
	waitForLocation(t, test.Cluster, "web", "host-1", 2)
	member := test.NewControlClient("control-0", token)
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		offers, err := member.RequestOffers(t.Context(), "web")
		if err == nil && len(offers) != 3 {
			return fmt.Errorf("the broker offers %d incarnations, expected 3", len(offers))
		}
		return err
	})
	holders := map[string]string{}
	for _, gateway := range test.ListGateways() {
		if gateway.State == "ready" && holders[gateway.IngressAddress] != "" {
			t.Errorf("%s and %s both hold %s", holders[gateway.IngressAddress], gateway.Name, gateway.IngressAddress)
		} else if gateway.State == "ready" {
			holders[gateway.IngressAddress] = gateway.Name
		}
	}
	test.requireWorkingSessions()

	// A pause this long makes the gateway ask the directory, which does not know the VM.
	test.RunSim("vm", "migrate", "later", "--to", "host-1", "--blackout=2s")
	harness.RequireEcho(t, laterSession)
	importPath := filepath.Join(t.TempDir(), "vms.csv")
	requireSuccess(t, os.WriteFile(importPath, fmt.Appendf(nil, "provider_id,name,overlay,address,id\np-1,later,default,%s,%s\n", laterVM.Address, laterVM.ID), 0o600))
	test.RunOvgate("vm", "import", importPath, "--tenant=demo")
	waitForLocation(t, test.Cluster, "later", "host-1", 2)
	test.OpenEchoSession("later", "gateway-1")
}

// The restored store cannot learn the lease of a gateway that only the hosts hear.
func TestRestoreKeepsTheAddressOfAnUnreachableGateway(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--controls=1", "--gateways=2", "--hosts=2", "--gateway-cores=2")
	c.RunSim("vm", "create", "web")
	backupPath := filepath.Join(t.TempDir(), "ovgate.backup")
	c.RunOvgate("backup", backupPath)
	c.RunSim("node", "kill", "gateway-1")
	c.RunSim("node", "start", "gateway-1")
	session := c.OpenEchoSession("web", "gateway-1")
	heldAddress, _, _ := strings.Cut(session.Info().IngressEndpoint, ":")

	c.RunSim("fault", "partition", "gateway-1", "controls")
	c.RunSim("node", "kill", "controls")
	requireSuccess(t, os.RemoveAll(c.GetNode("control-0").DataDirectory))
	_, err := harness.Run(c.NewCommand(harness.GetBinary(t, "ovgated"), append([]string{"restore", backupPath}, c.ListNodeFlags("control-0")...)...))
	requireSuccess(t, err)
	c.RunSim("node", "start", "controls")
	c.RunOvgate("confirm-restore", "--force")
	c.RunSim("node", "kill", "gateway-0")
	c.RunSim("node", "start", "gateway-0")

	later := c.OpenEchoSession("web", "gateway-0")
	if strings.HasPrefix(later.Info().IngressEndpoint, heldAddress+":") {
		t.Errorf("a new session comes from %s, whose address has an open session at another gateway", later.Info().IngressEndpoint)
	}
	harness.RequireEcho(t, session)
}

func killAgent(t *testing.T, c *harness.Cluster, host string) {
	requireSuccess(t, syscall.Kill(c.GetNode(host).PID, syscall.SIGKILL))
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if pid := c.GetNode(host).PID; pid != 0 {
			return fmt.Errorf("the agent still has PID %d", pid)
		}
		return nil
	})
}

func TestHostAgentRestart(t *testing.T) {
	testenv.RequireRoot(t)
	for _, disk := range []string{"current", "old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, "--standalone-agents", "--controls=1", "--gateways=1", "--hosts=2", "--gateway-cores=2")
			sessions := map[string]*client.Conn{}
			for name, host := range map[string]string{"departed": "host-0", "staying": "host-0", "arrived": "host-1"} {
				c.RunSim("vm", "create", name, "--kind=linux", "--host", host)
				c.StartLinuxEchoServer(name)
				sessions[name] = c.OpenEchoSession(name, "")
			}
			directory := c.GetNode("host-0").DataDirectory
			restartAgent := func(whileDown func()) {
				killAgent(t, c, "host-0")
				whileDown()
				c.RunSim("node", "start", "host-0", "--timeout=1ms")
			}
			restoreDisk := func() {}
			restartAgent(func() {
				if disk != "current" {
					restoreDisk = saveDisk(t, directory, disk == "empty")
				}
			})
			harness.RequireEcho(t, sessions["departed"])
			c.RunSim("vm", "migrate", "departed", "--to", "host-1")
			c.RunSim("vm", "migrate", "arrived", "--to", "host-0")

			// Without the directory, nothing could correct a wrong announcement.
			c.RunSim("node", "kill", "controls")
			restartAgent(restoreDisk)
			for _, session := range sessions {
				harness.RequireEcho(t, session)
			}
			if count := harness.SumMetric(t, c.GetNode("host-0"), "ovgate_host_location_records"); count != 2 {
				t.Errorf("the agent holds %g locations, expected those of its 2 VMs", count)
			}
			c.RunSim("node", "start", "controls")
			waitForLocation(t, c, "departed", "host-1", 2)
			waitForLocation(t, c, "arrived", "host-0", 2)
			waitForLocation(t, c, "staying", "host-0", 1)
			c.OpenEchoSession("departed", "")
			for _, session := range c.ListSessions() {
				if session.MigrationCount > 1 || session.VM == "staying" && session.MigrationCount > 0 {
					t.Errorf("the gateway saw %d migrations of %s", session.MigrationCount, session.VM)
				}
			}
		})
	}
}
