package policy

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
	"github.com/ovgate/ovgate/test/testenv"
)

func (test policyTest) getTokenName(token string) string {
	test.t.Helper()
	output, err := test.runAs(token, "whoami", "--output=json")
	requireSuccess(test.t, err)
	var identity struct{ Name string }
	requireSuccess(test.t, json.Unmarshal([]byte(output), &identity))
	return identity.Name
}

// openOrphanedSession returns a session whose token the store no longer has.
func (test policyTest) openOrphanedSession(token string) *client.Conn {
	test.t.Helper()
	conn := test.openSessionAs(token)
	test.RunOvgate("token", "delete", test.getTokenName(token), "--keep-sessions")
	return conn
}

// expectUnconfirmed runs ovgate, which must succeed and name the gateways without a confirmation.
func (test policyTest) expectUnconfirmed(gateways string, arguments ...string) {
	test.t.Helper()
	if output, err := test.NewOvgateCommand(arguments...).CombinedOutput(); err != nil || !strings.Contains(string(output), ": "+gateways+"\n") {
		test.t.Errorf("ovgate %s printed %q with the error %v, expected a warning about %s", strings.Join(arguments, " "), output, err, gateways)
	}
}

func TestUserRevocationSelectsMovedSessionsWithoutTokens(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=2")
	test.RunOvgate("gateway", "drain", "gateway-1")
	alice := test.createToken("", "--user=Alice@Example.com", "--role=admin")
	descendant := test.openOrphanedSession(test.createToken(alice, "--user=bob"))
	own := test.openOrphanedSession(alice)
	operator := test.openOrphanedSession(strings.TrimSpace(test.RunOvgate("token", "create", "--role=operator", "--user=alice@example.com")))
	other := test.openOrphanedSession(test.createToken("", "--user=bob"))
	test.RunOvgate("gateway", "undrain", "gateway-1")
	test.RunOvgate("gateway", "drain", "gateway-0", "--transfer", "--wait")

	test.RunOvgate("user", "revoke", "alice@example.com", "--tenant=demo")
	later := test.openSessionAs(test.createToken("", "--user=alice@example.com"))
	expectReset(t, descendant, "token was deleted")
	expectReset(t, own, "token was deleted")
	for _, conn := range []*client.Conn{operator, other, later} {
		harness.RequireEcho(t, conn)
	}
}

func TestShortSuspensionEndsSessions(t *testing.T) {
	testenv.RequireRoot(t)
	test := startPolicyTest(t, "--publish", "--controls=1", "--gateways=1")
	token, endpoints := test.createToken(""), test.publishEcho()
	session := test.openSessionAs(token)
	published, err := dialEcho(endpoints[0])
	requireSuccess(t, err)
	defer published.Close()
	config, err := client.LoadConfig(test.ConfigFile)
	requireSuccess(t, err)
	operator, err := client.New(config, client.Options{})
	requireSuccess(t, err)
	defer operator.Close()
	for _, isSuspended := range []bool{true, false} {
		_, err := operator.Admin().UpdateTenant(t.Context(), &ovgatev1.UpdateTenantRequest{Name: "demo", Suspended: &isSuspended})
		requireSuccess(t, err)
	}
	expectReset(t, session, "suspended")
	expectReset(t, published, "reset")

	test.waitForFeeds()
	test.openSessionAs(token)
	// The revocation outlasts this timeout.
	harness.WaitUntil(t, harness.IOTimeout, func() error {
		later, err := dialEcho(endpoints[0])
		if err == nil {
			later.Close()
		}
		return err
	})
}

func TestTokenDeletionNamesAGatewayThatHasJustBeenCutOff(t *testing.T) {
	testenv.RequireRoot(t)
	test := startPolicyTest(t, "--controls=1", "--gateways=1")
	token := test.createToken("")
	session, name := test.openSessionAs(token), test.getTokenName(token)
	test.RunSim("fault", "partition", "gateways", "controls")
	test.expectUnconfirmed("gateway-0", "token", "delete", name)
	test.RunSim("fault", "heal")
	expectReset(t, session, "token was deleted")
}

func TestRevocationsNameAGatewayOfTheLastRelease(t *testing.T) {
	t.Parallel()
	test := policyTest{harness.StartWithSimulator(t, filepath.Join(harness.BuildRelease(t), "ovgate-sim"), "--controls=1", "--gateways=1", "--hosts=1", "--gateway-cores=2"), t}
	test.RunSim("node", "kill", "control-0")
	_, err := harness.Run(test.NewCommand(harness.GetBinary(t, "ovgate-sim"), "--dir", test.Directory, "node", "start", "control-0"))
	requireSuccess(t, err)
	test.RunSim("vm", "create", "web-1")
	token := test.createToken("", "--user=alice")
	test.RunOvgate("tenant", "create", "other")

	test.expectUnconfirmed("gateway-0", "token", "delete", test.getTokenName(token))
	test.expectUnconfirmed("gateway-0", "user", "revoke", "alice", "--tenant=demo")
	test.expectUnconfirmed("gateway-0", "tenant", "delete", "other")
	session := test.openSessionAs(test.createToken(""))
	test.RunOvgate("session", "delete", session.Info().SessionID)
	expectReset(t, session, "deleted the session")
}
