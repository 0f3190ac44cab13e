package policy

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

type tokenRow struct {
	Name, User  string
	Allow       []string
	CreatorUser string    `json:"creator_user"`
	CreatedAt   time.Time `json:"created_at"`
	ExpiresAt   time.Time `json:"expires_at"`
}

func (test policyTest) listTokens(token string) (rows map[string]tokenRow) {
	test.t.Helper()
	output, err := test.runAs(token, "token", "list", "--tenant=demo", "--output=json")
	requireSuccess(test.t, err)
	rows = map[string]tokenRow{}
	for _, row := range harness.DecodeRows[tokenRow](test.t, output) {
		rows[row.User] = row
	}
	return rows
}

func TestRulesLimitTargetsAndPorts(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=1")
	test.RunSim("vm", "create", "db-1")
	test.RunOvgate("service", "create", "api", "--overlay=default", "--port=9", "--backend=db-1")
	test.RunOvgate("service", "create", "hidden", "--overlay=default", "--port=7", "--backend=db-1")
	test.RunOvgate("service", "create", "mixed", "--overlay=default", "--port=79", "--backend", "web-1", "db-1")
	token := test.createToken("", "--user=contractor", "--ttl=30d", "--allow=WEB-*:7", "--allow=web-1:70-79", "--allow=service/ap*:9")
	for _, attempt := range []struct{ target, port, expected string }{
		{"web-1", "7", ""}, {"Web-1", "79", ""}, {"web-1", "9", "permission_denied"}, {"web-1", "80", "permission_denied"},
		{"db-1", "7", "not_found"}, {"db-1", "9", "not_found"},
		{"service/api", "9", ""}, {"service/api", "7", "permission_denied"}, {"service/hidden", "7", "permission_denied"},
	} {
		test.expectResult(attempt.expected, token, "connect", attempt.target, attempt.port)
	}
	test.expectResult("", token, "ping", "service/api", "9")
	for _, service := range []string{"", "hidden"} {
		_, err := test.NewControlClient("control-0", token).CheckHostPath(t.Context(), &ovgatev1.CheckHostPathRequest{Service: service, Vm: "db-1"})
		if connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("the check of db-1 as a backend of %q gave error %v, expected not_found", service, err)
		}
	}
	for range 8 {
		if greeting, err := test.runAs(token, "connect", "service/mixed", "79"); err != nil || !strings.HasPrefix(greeting, "web-1 ") {
			t.Fatalf("the service answered %q with the error %v, expected the one backend that the token allows", greeting, err)
		}
	}
	if listing, err := test.runAs(token, "vm", "list"); err != nil || !strings.Contains(listing, "web-1") || strings.Contains(listing, "db-1") {
		t.Errorf("the listing is %q with the error %v, expected only web-1", listing, err)
	}
	if row := test.listTokens("")["contractor"]; len(row.Allow) != 3 || row.ExpiresAt.Sub(row.CreatedAt).Round(time.Hour) != 30*24*time.Hour {
		t.Errorf("the token is %+v, expected 3 rules and a lifetime of 30 days", row)
	}
	for _, flag := range []string{"--allow=", "--allow=web-1", "--allow=web-1:0", "--allow=web-1:9-7", "--allow=web-1:65536", "--allow=web?:7", "--allow=:7", "--ttl=1.5d", "--ttl=-1h"} {
		test.expectResult("invalid_argument", "", "token", "create", "--tenant=demo", flag)
	}
	test.expectResult("invalid_argument", "", "token", "create", "--role=operator", "--allow=*:7")

	lead := test.createToken("", "--user=lead", "--role=admin", "--allow=web-*:7-9")
	test.expectResult("", test.createToken(lead, "--user=junior", "--allow=web-1*:7"), "connect", "web-1", "7")
	for _, flags := range [][]string{{}, {"--allow=w*:7"}, {"--allow=web-1:7-10"}, {"--vm=web-1"}, {"--allow=web-1:7", "--allow=service/api:9"}} {
		test.expectResult("permission_denied", lead, append([]string{"token", "create"}, flags...)...)
	}
	test.expectResult("permission_denied", token, "token", "create", "--allow=web-1:7")
	test.expectResult("permission_denied", lead, "service", "publish", "hidden")
	test.expectResult("not_found", lead, "token", "delete", test.listTokens("")["contractor"].Name)
	test.OpenEchoSession("db-1", "")
	test.OpenEchoSession("web-1", "")
	if listing, err := test.runAs(lead, "session", "list"); err != nil || !strings.Contains(listing, "web-1") || strings.Contains(listing, "db-1") {
		t.Errorf("the admin with rules lists the sessions %q with the error %v, expected only those to web-1", listing, err)
	}
	otherLead := test.createToken("", "--user=other", "--role=admin", "--allow=web-1:22")
	if listing, err := test.runAs(otherLead, "session", "list"); err != nil || strings.Contains(listing, "web-1") {
		t.Errorf("an admin with a rule for another port lists the sessions %q with the error %v, expected none", listing, err)
	}
	if rows := test.listTokens(lead); len(rows) != 2 || rows["junior"].CreatorUser != "lead" {
		t.Errorf("the admin with rules lists %+v, expected its own token and the one that it has created", rows)
	}
}

func TestUserRevocationEndsAllDescendants(t *testing.T) {
	test := startPolicyTest(t, "--controls=1", "--gateways=2")
	operator := strings.TrimSpace(test.RunOvgate("token", "create", "--role=operator", "--user=alice"))
	unrelated := test.createToken(operator, "--user=dave", "--role=admin")
	replaced := test.createToken("", "--user=alice")
	alice := test.createToken("", "--user=alice", "--role=admin")
	bob := test.createToken(alice, "--user=bob", "--role=admin")
	carol := test.createToken(bob, "--user=carol")
	kept, ended := test.openSessionAs(unrelated), []string{replaced, alice, carol}
	var sessions []*client.Conn
	for _, token := range ended {
		sessions = append(sessions, test.openSessionAs(token))
	}
	// The store then lacks the token of one session, and the link from alice to carol.
	for _, token := range []string{replaced, bob} {
		test.RunOvgate("token", "delete", test.getTokenName(token), "--keep-sessions")
	}

	test.expectResult("permission_denied", carol, "user", "revoke", "alice")
	test.expectResult("invalid_argument", "", "user", "revoke", "alice")
	test.expectResult("not_found", unrelated, "user", "revoke", "alise")
	test.expectResult("", unrelated, "user", "revoke", "alice")
	for index, token := range ended {
		expectReset(t, sessions[index], "token was deleted")
		test.expectResult("unauthenticated", token, "connect", "web-1", "7")
	}
	harness.RequireEcho(t, kept)
	test.expectResult("", operator, "tenant", "list")
	if rows := test.listTokens(""); len(rows) != 1 {
		t.Errorf("the tenant has the tokens %+v, expected only that of dave", rows)
	}
}

func TestLastReleaseNeverIgnoresRules(t *testing.T) {
	t.Parallel()
	release, current := harness.BuildRelease(t), filepath.Dir(harness.GetBinary(t, "ovgated"))
	test := policyTest{harness.StartWithSimulator(t, filepath.Join(release, "ovgate-sim"), "--controls=1", "--gateways=1", "--hosts=1", "--gateway-cores=2"), t}
	restartControl := func(directory string) {
		test.RunSim("node", "kill", "control-0")
		_, err := harness.Run(test.NewCommand(filepath.Join(directory, "ovgate-sim"), "--dir", test.Directory, "node", "start", "control-0"))
		requireSuccess(t, err)
	}
	test.RunSim("vm", "create", "web-1")
	test.expectResult("invalid_argument", "", "token", "create", "--tenant=demo", "--allow=web-1:7")

	restartControl(current)
	member, admin := test.createToken("", "--user=member", "--allow=web-1:7"), test.createToken("", "--user=admin", "--role=admin", "--allow=web-1:7")
	test.expectResult("", member, "connect", "web-1", "7")
	test.expectResult("permission_denied", member, "connect", "web-1", "9")
	if output, err := test.NewOvgateCommand("tenant", "update", "demo", "--max-sessions=5").CombinedOutput(); err != nil || !strings.Contains(string(output), "are upgraded: gateway-0\n") {
		t.Errorf("the update printed %q with the error %v, expected a warning about the outdated gateway", output, err)
	}

	restartControl(release)
	test.expectResult("", "", "connect", "web-1", "9")
	test.expectResult("unauthenticated", member, "connect", "web-1", "9")
	test.expectResult("unauthenticated", admin, "token", "create")
	test.RunOvgate("token", "delete", test.listTokens("")["admin"].Name)

	restartControl(current)
	test.expectResult("", member, "connect", "web-1", "7")
	test.expectResult("permission_denied", member, "connect", "web-1", "9")
	test.expectResult("unauthenticated", admin, "token", "list")
}
