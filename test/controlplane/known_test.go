package controlplane

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/protocol/frame"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// docs/known-issues.md has these bugs, so each test expects the wrong result.

const fixNotice = "if the bug is fixed, update the known issues"

func TestKnownBugRestoreUndoesATokensDeletionAndASuspension(t *testing.T) {
	test := startWebTest(t, "--gateways=1")
	operator := test.createHolder(test.NewClient(client.Options{}), &ovgatev1.CreateTokenRequest{Role: "operator"})
	rollBack := test.takeBackup()
	test.RunOvgate("token", "delete", operator.name)
	test.RunOvgate("tenant", "update", "demo", "--suspend")
	if _, err := operator.Admin().ListTenants(t.Context(), &ovgatev1.ListTenantsRequest{}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Fatalf("the deleted token's request returned %v, expected unauthenticated", err)
	}
	test.requireRefusal("suspended", "connect", "web", "7")
	rollBack()
	if _, err := operator.Admin().ListTenants(t.Context(), &ovgatev1.ListTenantsRequest{}); err != nil {
		t.Errorf("the deleted token's request returned %v after the restore, expected success; %s", err, fixNotice)
	}
	test.waitForEcho("web") // A fix keeps the suspension.
}

func TestKnownBugUnreachableGatewayKeepsARevokedUsersSession(t *testing.T) {
	testenv.RequireRoot(t)
	test := startWebTest(t, "--gateways=1")
	_, session := test.openUserSession("alice")
	test.RunSim("fault", "partition", "gateways", "controls")
	if output, err := test.NewOvgateCommand("user", "revoke", "alice", "--tenant=demo").CombinedOutput(); !strings.Contains(string(output), "gateway-0") {
		t.Fatalf("the revocation printed %q with error %v, expected the name of gateway-0", output, err)
	}
	time.Sleep(revocationLimit)
	if err := harness.CheckEcho(session, harness.IOTimeout); err != nil {
		t.Errorf("the revoked user's session has ended with %v; %s", err, fixNotice)
	}
}

func TestKnownBugRetirementRevokesAGatewayWhosePeersAreCutOffToo(t *testing.T) {
	testenv.RequireRoot(t)
	test := startWebTest(t, "--gateways=1")
	session := test.OpenEchoSession("web", "gateway-0")
	adminDirectory := test.copyClusterDirectory()
	test.runRotationStep(adminDirectory, "add")
	test.logIn()
	test.RunSim("fault", "partition", "gateways,hosts", "controls")
	test.runRotationStep(adminDirectory, "activate")
	harness.RequireEcho(t, session)
	test.runRotationStep(adminDirectory, "retire")
	test.waitForLog("control-0", "revoking a node")
	test.RunSim("fault", "heal")
	select {
	case <-session.Done():
	case <-time.After(time.Minute):
		t.Errorf("the session is still open; %s", fixNotice)
	}
}

func TestKnownBugOldDiskAcceptsADeletedTokenWhileAllOtherNodesAreDown(t *testing.T) {
	test := startWebTest(t, "--gateways=1")
	deleted := test.createHolder(test.NewClient(client.Options{}), &ovgatev1.CreateTokenRequest{Tenant: "demo", User: "alice"})
	restartOnCopy := test.copyUnconfirmedDisk()
	test.RunOvgate("token", "delete", deleted.name)
	test.RunSim("node", "kill", "gateways", "hosts")
	restartOnCopy()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		if _, err := deleted.Admin().GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{}); err != nil {
			return fmt.Errorf("the deleted token's request returned %w, expected success; %s", err, fixNotice)
		}
		return nil
	})
}

func TestKnownBugEmptyStoreAcceptsTheDeletedFirstToken(t *testing.T) {
	test := startWebTest(t, "--gateways=1")
	first := test.NewClient(client.Options{})
	identity, err := first.Admin().GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{})
	requireSuccess(t, err)
	second := test.createHolder(first, &ovgatev1.CreateTokenRequest{Role: "operator"})
	_, err = second.Admin().DeleteToken(t.Context(), &ovgatev1.DeleteTokenRequest{Name: identity.Token.Name})
	requireSuccess(t, err)
	test.requireRefusal("unauthenticated", "tenant", "list")
	test.RunSim("node", "kill", "gateways", "hosts", "controls")
	requireSuccess(t, os.RemoveAll(test.GetNode("control-0").DataDirectory))
	requireSuccess(t, test.runControlCommand("create-store"))
	test.RunSim("node", "start", "controls")
	if _, err := harness.Run(test.NewOvgateCommand("tenant", "list")); err != nil {
		t.Errorf("the first token's request returned %v, expected success; %s", err, fixNotice)
	}
}

func TestKnownBugClientPortListsTheGatewaysWithoutAToken(t *testing.T) {
	test := startWebTest(t)
	socket, err := net.Dial("udp", test.GetNodeFlag("gateway-0", "listen"))
	requireSuccess(t, err)
	defer socket.Close()
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		datagram := make([]byte, 2048)
		_, writeErr := socket.Write(frame.PadQuery(frame.SessionQuery{Holder: 1}.Encode()))
		deadlineErr := socket.SetReadDeadline(time.Now().Add(time.Second))
		size, readErr := socket.Read(datagram)
		answer, err := frame.ParseSessionAnswer(datagram[:size])
		if !slices.ContainsFunc(answer.GetGateways(), func(gateway *ovgatev1.GatewayAddress) bool {
			return gateway.Endpoint == test.GetNodeFlag("gateway-1", "listen") && gateway.Incarnation != 0
		}) {
			return fmt.Errorf("the answer is %v with error %w, expected the address of gateway-1; %s", answer, errors.Join(writeErr, deadlineErr, readErr, err), fixNotice)
		}
		return nil
	})
}
