package controlplane

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

// revocationLimit is the time within which a deleted token's sessions end.
const revocationLimit = 5 * time.Second

var echoTarget = client.Target{Name: "web", Port: harness.EchoPort}

// tokenHolder is a client with its own token.
type tokenHolder struct {
	*client.Client
	name string
}

func (test webTest) createHolder(creator *client.Client, request *ovgatev1.CreateTokenRequest) tokenHolder {
	test.t.Helper()
	created, err := creator.Admin().CreateToken(test.t.Context(), request)
	requireSuccess(test.t, err)
	return tokenHolder{test.NewClient(client.Options{}).WithToken(created.Secret), created.Token.Name}
}

// openUserSession returns a new token of tenant demo with one session.
func (test webTest) openUserSession(user string) (tokenHolder, *client.Conn) {
	test.t.Helper()
	holder := test.createHolder(test.NewClient(client.Options{}), &ovgatev1.CreateTokenRequest{Tenant: "demo", User: user})
	conn, err := holder.Dial(test.t.Context(), echoTarget)
	requireSuccess(test.t, err)
	test.t.Cleanup(conn.Abort)
	harness.RequireEcho(test.t, conn)
	return holder, conn
}

func requireRevocation(t *testing.T, conn *client.Conn, deadline time.Time) {
	t.Helper()
	_ = conn.SetDeadline(deadline) // It fails if the session has ended.
	if _, err := io.Copy(io.Discard, conn); client.GetCode(err) != client.CodeConnectionReset || !strings.Contains(err.Error(), "token was deleted") {
		t.Errorf("the session ended with %v, expected connection_reset for its deleted token", err)
	}
}

func TestTokenDeletionEndsOnlyItsSessions(t *testing.T) {
	test := startWebTest(t)
	deleted, session := test.openUserSession("alice")
	replaced, keptSession := test.openUserSession("alice")
	_, otherSession := test.openUserSession("alice")
	test.RunOvgate("token", "delete", replaced.name, "--keep-sessions")

	// Some of these sessions get their ticket before the deletion, and open after it.
	var dialers sync.WaitGroup
	opened := make([][]*client.Conn, 4)
	for index := range opened {
		dialers.Go(func() {
			for len(opened[index]) < 500 {
				conn, err := deleted.DialOnce(t.Context(), echoTarget)
				if err != nil {
					return
				}
				opened[index] = append(opened[index], conn)
			}
		})
	}
	test.RunOvgate("token", "delete", deleted.name)
	deadline := time.Now().Add(revocationLimit)
	dialers.Wait()
	for _, conn := range append(slices.Concat(opened...), session) {
		requireRevocation(t, conn, deadline)
	}
	harness.RequireEcho(t, keptSession)
	harness.RequireEcho(t, otherSession)
	if _, err := replaced.DialOnce(t.Context(), echoTarget); client.GetCode(err) != client.CodeUnauthenticated {
		t.Errorf("a new session of the replaced token returned %v, expected unauthenticated", err)
	}
}

func TestTokenDeletionEndsASessionOfAStandbyConnection(t *testing.T) {
	test := startWebTest(t)
	holder, _ := test.openUserSession("alice")
	holder.PrepareSessions(echoTarget)
	time.Sleep(time.Second) // A session without a standby connection must end too.
	conn, err := holder.Dial(t.Context(), echoTarget)
	requireSuccess(t, err)
	test.RunOvgate("token", "delete", holder.name)
	requireRevocation(t, conn, time.Now().Add(revocationLimit))
}

func TestCutOffGatewayEndsRevokedSessionsWhenItReturns(t *testing.T) {
	testenv.RequireRoot(t)
	test := startWebTest(t)
	deleted, session := test.openUserSession("alice")
	_, otherSession := test.openUserSession("bob")
	test.RunSim("fault", "partition", "gateways", "controls")
	// The last probe of the listener can expire up to 1 s before the last report, whose age decides the warning.
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		gateways := test.ListGateways()
		if slices.ContainsFunc(gateways, func(gateway harness.Gateway) bool { return gateway.Reason != "no_recent_report" }) {
			return fmt.Errorf("the gateways are %v, expected the reason no_recent_report for each", gateways)
		}
		return nil
	})
	output, err := test.NewOvgateCommand("token", "delete", deleted.name).CombinedOutput()
	if err != nil || !strings.Contains(string(output), session.Info().Gateway) {
		t.Errorf("the deletion printed %q with error %v, expected a warning about %s", output, err, session.Info().Gateway)
	}
	// No process that has seen the deletion remains.
	test.RunSim("node", "kill", "controls")
	test.RunSim("fault", "heal")
	harness.RequireEcho(t, session)
	test.RunSim("node", "start", "controls")
	requireRevocation(t, session, time.Now().Add(harness.IOTimeout))
	harness.RequireEcho(t, otherSession)
}

func TestRollbackThatLosesATokenKeepsItsSessions(t *testing.T) {
	t.Parallel()
	for source, saveStore := range map[string]func(webTest) func(){"backup": webTest.takeBackup, "disk": webTest.copyDisk} {
		t.Run(source, func(t *testing.T) {
			test := startWebTest(t, "--gateways=1")
			deleted, deletedSession := test.openUserSession("bob")
			rollBack := saveStore(test)
			_, session := test.openUserSession("alice")
			rollBack()
			// The gateway applies this revocation after the snapshot that lacks the other token.
			test.RunOvgate("token", "delete", deleted.name)
			requireRevocation(t, deletedSession, time.Now().Add(harness.IOTimeout))
			harness.RequireEcho(t, session)
		})
	}
}

func TestTokenDeletionNamesTheTokensThatItCreated(t *testing.T) {
	test, start := startWebTest(t), time.Now()
	operator := test.NewClient(client.Options{})
	alice := test.createHolder(operator, &ovgatev1.CreateTokenRequest{Tenant: "demo", User: "alice", Role: "admin"})
	unrelated := test.createHolder(operator, &ovgatev1.CreateTokenRequest{Tenant: "demo", User: "bob"})
	child := test.createHolder(alice.Client, &ovgatev1.CreateTokenRequest{User: "deploy", Role: "admin"})
	grandchild := test.createHolder(child.Client, &ovgatev1.CreateTokenRequest{User: "ci"})
	output := test.RunOvgate("token", "delete", alice.name)
	if !strings.Contains(output, child.name) || !strings.Contains(output, grandchild.name) || strings.Contains(output, unrelated.name) {
		t.Errorf("the deletion printed %q, expected exactly the tokens %s and %s", output, child.name, grandchild.name)
	}
	identity, err := child.Admin().GetIdentity(t.Context(), &ovgatev1.GetIdentityRequest{})
	requireSuccess(t, err)
	if token := identity.Token; token.CreatorToken != alice.name || token.CreatorUser != "alice" || token.CreatedAt.AsTime().Before(start) {
		t.Errorf("the token is %v, expected the creator %s of user alice and a time after %s", token, alice.name, start)
	}
}

func TestUserNeedsItsTenant(t *testing.T) {
	test := startWebTest(t)
	test.RunOvgate("tenant", "create", "other")
	test.openUserSession("alice")
	test.requireRefusal("needs its tenant", "session", "list", "--user=alice")
	for tenant, expected := range map[string]int{"demo": 1, "other": 0} {
		if rows := harness.DecodeRows[harness.Session](t, test.RunOvgate("session", "list", "--user=alice", "--tenant", tenant, "--output=json")); len(rows) != expected {
			t.Errorf("alice of tenant %s has %d sessions, expected %d", tenant, len(rows), expected)
		}
	}
	admin := test.createHolder(test.NewClient(client.Options{}), &ovgatev1.CreateTokenRequest{Tenant: "demo", Role: "admin"})
	if listed, err := admin.Admin().ListSessions(t.Context(), &ovgatev1.ListSessionsRequest{User: "alice"}); len(listed.GetSessions()) != 1 {
		t.Errorf("the tenant's admin got %v with error %v, expected one session", listed, err)
	}
}

func TestImportNamesAnUnknownTenant(t *testing.T) {
	command := startWebTest(t).NewOvgateCommand("vm", "import", "-")
	command.Stdin = strings.NewReader("provider_id,name,tenant,overlay\ni-1,db,DEMO,default\n")
	if _, err := harness.Run(command); err == nil || !strings.Contains(err.Error(), `tenant "DEMO" does not exist`) {
		t.Errorf("the import ended with %v, expected it to name the tenant", err)
	}
}

func (test webTest) waitForServiceProblem(expected string) {
	test.t.Helper()
	harness.WaitUntil(test.t, harness.IOTimeout, func() error {
		var status struct{ Problems []string }
		err := json.Unmarshal([]byte(test.RunOvgate("status", "--output=json")), &status)
		problems := strings.Join(slices.DeleteFunc(status.Problems, func(problem string) bool { return !strings.Contains(problem, "unserved") }), "\n")
		if (problems == "") != (expected == "") || !strings.Contains(problems, expected) {
			return errors.Join(err, fmt.Errorf("the services' problems are %q, expected %q", problems, expected))
		}
		return err
	})
}

func TestPublicationSucceedsOnlyIfItIsServed(t *testing.T) {
	testenv.RequireRoot(t)
	test := startWebTest(t, "--publish", "--gateways=1", "--gateway-flag=--public-listeners=2")
	for _, name := range []string{"first", "second", "third"} {
		test.RunOvgate("service", "create", name, "--overlay=default", "--port=7", "--backend=web")
	}
	gateways, err := test.NewClient(client.Options{}).Admin().ListGateways(t.Context(), &ovgatev1.ListGatewaysRequest{})
	requireSuccess(t, err)
	publishAndConnect := func(name, port string) {
		test.RunOvgate("service", "publish", name, "--public-port", port)
		conn, err := net.Dial("tcp", net.JoinHostPort(gateways.Gateways[0].PublicAddress, port))
		requireSuccess(t, err)
		defer conn.Close()
		harness.RequireEcho(t, conn)
	}
	test.OpenEchoSession("web", "") // The gateway covers the backend.
	publishAndConnect("first", "20000")
	publishAndConnect("second", "20001")
	test.requireRefusal("serves at most 2 published services", "service", "publish", "third")
	// Neither new settings nor another port need a further listener.
	publishAndConnect("second", "20001")
	publishAndConnect("second", "20002")
	test.waitForServiceProblem("")

	test.RunOvgate("service", "unpublish", "first")
	occupant, err := net.Listen("tcp", net.JoinHostPort(gateways.Gateways[0].PublicAddress, "20003"))
	requireSuccess(t, err)
	defer occupant.Close()
	test.requireRefusal(`service "third" is not served`, "service", "publish", "third", "--public-port=20003")
	test.waitForServiceProblem("1 (demo/third); gateway gateway-0 does not listen")
	requireSuccess(t, occupant.Close())
	test.waitForServiceProblem("")
	test.RunOvgate("gateway", "drain", "gateway-0")
	test.waitForServiceProblem("2 (demo/second, demo/third); no gateway with a public address is ready")
}
