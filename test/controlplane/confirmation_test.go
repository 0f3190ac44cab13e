package controlplane

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/api/ovgate/v1/ovgatev1connect"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cluster/pki"
	"github.com/ovgate/ovgate/test/harness"
)

func (test webTest) waitForStatus(text string, isExpected bool) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		if status := test.RunOvgate("status"); strings.Contains(status, text) != isExpected {
			return fmt.Errorf("expected %q in the status: %t; found:\n%s", text, isExpected, status)
		}
		return nil
	})
}

func (test webTest) writeInventory(rows string) (path string) {
	return writeFile(test.t, []byte("provider_id,name,tenant,overlay,host,state\n"+rows))
}

// dialPublicPort returns a connection to the first gateway on which the echo service has answered.
func (test webTest) dialPublicPort(port string) (net.Conn, error) {
	listed, err := test.NewClient(client.Options{}).Admin().ListGateways(test.t.Context(), &ovgatev1.ListGatewaysRequest{})
	requireSuccess(test.t, err)
	conn, err := net.DialTimeout("tcp", net.JoinHostPort(listed.Gateways[0].PublicAddress, port), harness.IOTimeout)
	if err != nil {
		return nil, err
	}
	test.t.Cleanup(func() { conn.Close() })
	return conn, exchangeByte(conn)
}

func exchangeByte(conn net.Conn) error {
	err := conn.SetDeadline(time.Now().Add(harness.IOTimeout))
	if err == nil {
		_, err = conn.Write([]byte{1})
	}
	if err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	return err
}

func (test webTest) waitForPublicPort(port string) (conn net.Conn) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() (err error) {
		conn, err = test.dialPublicPort(port)
		return err
	})
	return conn
}

func TestRestoreRevivesNoAccessAndEndsNoSession(t *testing.T) {
	test := startWebTest(t, "--publish")
	operator := test.NewClient(client.Options{}).Admin()
	ports, tokens := map[string]string{"kept": "20001", "revoked": "20002"}, map[string]*ovgatev1.CreateTokenResponse{}
	for name, port := range ports {
		token, err := operator.CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{Tenant: "demo", User: name, Role: "admin"})
		requireSuccess(t, err)
		tokens[name] = token
		test.RunOvgate("service", "create", name, "--overlay=default", "--port=7", "--backend=web")
		test.RunOvgate("service", "publish", name, "--public-port", port)
	}
	session, published := test.OpenEchoSession("web", "gateway-0"), test.waitForPublicPort(ports["kept"])
	revokeAccess := func() {
		test.RunOvgate("token", "delete", tokens["revoked"].Token.Name)
		test.RunOvgate("service", "unpublish", "revoked")
	}
	requireNoAccess := func(name string, expected connect.Code) {
		t.Helper()
		control := test.NewControlClient("control-0", tokens[name].Secret)
		_, ticketError := control.RequestOffers(t.Context(), "web")
		_, writeError := control.CreateToken(t.Context(), &ovgatev1.CreateTokenRequest{User: "next"})
		if _, err := test.dialPublicPort(ports[name]); err == nil || connect.CodeOf(ticketError) != expected || connect.CodeOf(writeError) != expected {
			t.Fatalf("%s: the port returned %v, a ticket %v and a write %v; expected a failure and the code %s twice", name, err, ticketError, writeError, expected)
		}
	}
	restoreBackup := test.takeUnconfirmedBackup()
	revokeAccess()
	restoreBackup()
	test.waitForStatus("ovgate confirm-restore", true)
	// The feed is ordered, so a gateway that confirms this has the restored records.
	test.RunOvgate("gateway", "drain", "gateway-0")
	test.RunOvgate("gateway", "undrain", "gateway-0")
	test.waitForState("gateway-0", "ready")
	requireNoAccess("kept", connect.CodeUnavailable)
	requireNoAccess("revoked", connect.CodeUnavailable)
	test.requireRefusal("until an operator runs 'ovgate confirm-restore'; its publication on port 20001 is stored", "service", "publish", "kept")
	if listed := test.RunOvgate("service", "list"); strings.Count(listed, "ovgate confirm-restore") != len(ports) {
		t.Errorf("the listing is %q, expected the restore as the reason of each unserved service", listed)
	}
	test.requireRefusal("ovgate confirm-restore", "connect", "web", "7", "--connect-timeout=2s")
	test.RequireMigration("web", 0)
	harness.RequireEcho(t, session)
	requireSuccess(t, exchangeByte(published))

	revokeAccess()
	test.RunOvgate("confirm-restore", test.writeInventory(""))
	test.waitForEcho("web")
	test.waitForPublicPort(ports["kept"])
	requireNoAccess("revoked", connect.CodeUnauthenticated)
	harness.RequireEcho(t, session)
	requireSuccess(t, exchangeByte(published))
}

func TestConfirmationTakesTheStatesOfALargeInventoryOnce(t *testing.T) {
	test := startWebTest(t)
	const vmCount = 1100 // Their stops exceed two transactions.
	var rows strings.Builder
	for index := range vmCount {
		fmt.Fprintf(&rows, "%032x,vm-%d,demo,large,host-0,stopped\n", index, index)
	}
	path := test.writeInventory(rows.String())
	test.RunOvgate("overlay", "create", "large", "--tenant=demo", "--cidr=10.8.0.0/16")
	test.RunOvgate("vm", "import", path, "--ignore-column=state")
	test.takeUnconfirmedBackup()()
	test.requireRefusal("needs an inventory", "confirm-restore", "--ports")
	test.requireRefusal("differ in 1100 VMs", "confirm-restore", test.writeInventory(""))
	test.requireRefusal("expected running, paused or stopped", "confirm-restore", test.writeInventory("p-0,vm-0,demo,large,host-0,off\n"))
	test.waitForStatus("admits nothing new", true)
	test.RunOvgate("confirm-restore", path)
	test.waitForStatus("admits nothing new", false)
	if output := test.RunOvgate("confirm-restore", test.writeInventory(strings.ReplaceAll(rows.String(), "stopped", "running"))); !strings.Contains(output, "no restore awaits") {
		t.Errorf("a second confirmation printed %q, expected no effect", output)
	}
	if count := strings.Count(test.RunOvgate("vm", "list"), "stopped"); count != vmCount {
		t.Errorf("%d VMs are stopped, expected %d", count, vmCount)
	}
}

const domainUUID = "6f0b1f0e-5c1d-4a53-9d57-0d2f6a4b7c11"

// reportRun reports a run of the domain with domainUUID as the agent of host does. usedID may be nil.
func (test webTest) reportRun(host string, runNumber byte, usedID []byte) (*ovgatev1.VMIdentity, error) {
	node := ovgatev1connect.NewNodeServiceClient(newNodeClient(test.loadCredentials(host, ovgatev1.Role_ROLE_HOST)), "https://"+test.GetNodeFlag("control-0", "cluster-listen"))
	response, err := node.ReportDomain(test.t.Context(), &ovgatev1.ReportDomainRequest{ProviderId: domainUUID, RunId: bytes.Repeat([]byte{runNumber}, 16), VmId: usedID})
	return response.GetVm(), err
}

func TestOutdatedInventoryGivesTheFormerHostNoRunAfterTheOwnersReport(t *testing.T) {
	test := startWebTest(t, "--gateways=1")
	test.RunOvgate("vm", "import", test.writeInventory(domainUUID+",db,demo,default,host-1,running\n"), "--ignore-column=state")
	vm, err := test.reportRun("host-1", 1, nil)
	requireSuccess(t, err)
	id, err := hex.DecodeString(vm.Id)
	requireSuccess(t, err)
	test.takeUnconfirmedBackup()()
	test.RunOvgate("confirm-restore", test.writeInventory(domainUUID+",db,demo,default,host-0,running\n"))
	_, err = test.reportRun("host-1", 1, id)
	requireSuccess(t, err)
	if vm, err := test.reportRun("host-0", 2, nil); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a second run on the inventory's host returned %v, %v, expected failed_precondition", vm, err)
	}
}

func TestRestoreQuarantinesPortsThatNoGatewayRemembers(t *testing.T) {
	test := startWebTest(t, "--publish")
	test.RunOvgate("service", "create", "other", "--overlay=default", "--port=7", "--backend=web")
	test.takeBackup()()
	test.waitForLog("control-0", "force=true")
	test.waitForStatus("every free public port is in quarantine", true)
	test.requireRefusal("in quarantine", "service", "publish", "other", "--public-port=20007")
	test.requireRefusal("in quarantine", "service", "publish", "other")
	test.RunOvgate("confirm-restore", "--ports")
	test.waitForStatus("quarantine", false)
	test.RunOvgate("service", "publish", "other", "--public-port=20007")
	test.waitForPublicPort("20007")
}

func TestRestoreLeasesNothingToARemovedGatewayThatNoNodeRemembers(t *testing.T) {
	test := startWebTest(t)
	restoreBackup := test.takeUnconfirmedBackup()
	test.RunSim("node", "kill", "gateways", "hosts")
	test.RunOvgate("node", "remove", "gateway-0", "--force")
	revocationPath := filepath.Join(test.GetNodeFlag("control-0", "credentials"), pki.RevocationFile)
	harness.WaitUntil(t, harness.IOTimeout, func() error { _, err := os.Stat(revocationPath); return err })
	test.RunSim("node", "kill", "controls")
	requireSuccess(t, os.Remove(revocationPath))
	restoreBackup()
	test.RunSim("node", "start", "gateways", "--timeout=1ms")
	test.waitForLog("gateway-0", "ovgate confirm-restore")
	test.RunOvgate("node", "remove", "gateway-0", "--force")
	test.RunOvgate("confirm-restore", "--force")
	test.RunSim("node", "start", "hosts")
	test.waitForState("gateway-1", "ready")
	if listed := test.RunOvgate("gateway", "list"); strings.Contains(listed, "gateway-0") {
		t.Errorf("the listing is %q, expected no gateway-0", listed)
	}
}

func TestRestoredStoreAwaitsItsHostsOnlyOnce(t *testing.T) {
	test := startWebTest(t, "--controls=3")
	restoreBackup := test.takeBackup()
	test.RunSim("node", "kill", "host-1")
	restoreBackup()
	test.requireRefusal("host-1; start their agents", "overlay", "create", "first", "--tenant=demo", "--cidr=10.8.0.0/24")
	if !test.hasRecord("restore-host-reports") {
		t.Fatal("the store has no record that it awaits a host")
	}
	test.RunSim("node", "start", "host-1")
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if test.hasRecord("restore-host-reports") {
			return errors.New("the store still awaits a host")
		}
		return nil
	})
	test.RunSim("node", "kill", "controls", "host-1")
	test.RunSim("node", "start", "controls")
	test.RunOvgate("overlay", "create", "second", "--tenant=demo", "--cidr=10.8.0.0/24")
}

// hasRecord searches a new backup for key.
func (test webTest) hasRecord(key string) bool {
	path := filepath.Join(test.t.TempDir(), "ovgate.backup")
	test.RunOvgate("backup", path)
	file, err := os.Open(path)
	requireSuccess(test.t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	requireSuccess(test.t, err)
	content, err := io.ReadAll(decompressor)
	requireSuccess(test.t, err)
	return bytes.Contains(content, base64.StdEncoding.AppendEncode(nil, []byte("records/"+key)))
}
