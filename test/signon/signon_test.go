package signon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/sso"
	"github.com/ovgate/ovgate/test/harness"
)

// startCluster returns what `tenant update` has printed. Without flags, it admits every user of the provider.
func startCluster(t *testing.T, flags ...string) (*harness.Cluster, *provider, string) {
	cluster, p := harness.Start(t, "--controls", "1", "--gateways", "1", "--hosts", "2"), startProvider(t)
	cluster.RunSim("vm", "create", "web")
	if len(flags) == 0 {
		flags = []string{"--oidc-group", "*=member"}
	}
	return cluster, p, cluster.RunOvgate(append([]string{"tenant", "update", "demo", "--oidc-issuer", p.issuer, "--oidc-client-id", clientID}, flags...)...)
}

func (l *laptop) requireLogin(flags ...string) string {
	l.t.Helper()
	messages, err := l.logIn(flags...)
	if err != nil {
		l.t.Fatalf("login: %v: %s", err, messages)
	}
	return messages
}

// advanceClock makes the login look older by elapsed.
func (l *laptop) advanceClock(elapsed time.Duration) {
	path := string(sso.GetFile(l.path))
	content, err := os.ReadFile(path)
	check(l.t, err)
	var login sso.Login
	check(l.t, json.Unmarshal(content, &login))
	login.RenewAt, login.ExpiresAt = login.RenewAt.Add(-elapsed), login.ExpiresAt.Add(-elapsed)
	content, err = json.Marshal(login)
	check(l.t, errors.Join(err, os.WriteFile(path, content, 0o600)))
}

func (l *laptop) checkEcho() error {
	command := l.newCommand("connect", "web", "7")
	command.Stdin = strings.NewReader("payload")
	output, err := harness.Run(command)
	if err == nil && output != "payload" {
		err = fmt.Errorf("the echo is %q, expected %q", output, "payload")
	}
	return err
}

func (l *laptop) requireRole(expected string) {
	l.t.Helper()
	output, err := l.run("whoami")
	if check(l.t, err); !strings.HasPrefix(output, expected+" token") || !strings.Contains(output, "user "+email+" in tenant demo") {
		l.t.Fatalf("whoami printed %q, expected role %s, user %s and tenant demo", output, expected, email)
	}
}

func (l *laptop) openSession() net.Conn {
	line := harness.StartProcess(l.t, l.newCommand("forward", "web", "0:7"))
	conn, err := net.Dial("tcp", strings.TrimPrefix(line, "listening on "))
	check(l.t, err)
	l.t.Cleanup(func() { conn.Close() })
	harness.RequireEcho(l.t, conn)
	return conn
}

func requireError(t *testing.T, err error, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Fatalf("the error is %v, expected one with %q", err, text)
		}
	}
}

func TestLoginRenewsItselfAndOutlastsTheProvider(t *testing.T) {
	t.Parallel()
	cluster, p, instructions := startCluster(t)
	user := newLaptop(t, cluster)
	pin := regexp.MustCompile(`--ca-pin (\S+)`).FindStringSubmatch(instructions)[1]
	if messages, err := user.logIn("--ca-pin", strings.ToLower(pin)); err == nil || !strings.Contains(messages, "did not prove its CA") {
		t.Fatalf("a login with another pin gave %v and %q, expected a refusal", err, messages)
	}
	user.requireLogin("--ca-pin", pin)
	user.requireRole("member")
	session := user.openSession()

	// The provider accepts each refresh token once.
	user.advanceClock(2 * time.Hour)
	var commands sync.WaitGroup
	for range 20 {
		commands.Go(func() {
			if err := user.checkEcho(); err != nil {
				t.Error(err)
			}
		})
	}
	if commands.Wait(); p.refreshCount.Load() != 1 {
		t.Errorf("the commands refreshed %d times, expected once", p.refreshCount.Load())
	}
	if scope := *p.refreshScope.Load(); !strings.HasPrefix(scope, "openid email offline_access") {
		t.Errorf("the refresh request has scope %q, expected the login's scopes", scope)
	}

	p.isDown.Store(true)
	user.advanceClock(40 * time.Minute)
	check(t, user.checkEcho())
	user.advanceClock(time.Hour)
	requireError(t, user.checkEcho(), "ingress_unavailable", "status 503")
	cluster.RequireMigration("web", 50*time.Millisecond)
	harness.RequireEcho(t, session)
	p.isDown.Store(false)
	check(t, user.checkEcho())

	_, err := user.run("logout")
	check(t, errors.Join(err, session.SetReadDeadline(time.Now().Add(harness.IOTimeout))))
	if _, err := session.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after logout, the session read error %v, expected a reset", err)
	}
	requireError(t, user.checkEcho(), "unauthenticated")
	// The second login checks the known CA.
	user.pin = ""
	user.requireLogin()
}

func TestDeviceLogin(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startCluster(t)
	user := newLaptop(t, cluster)
	user.requireLogin("--device")
	check(t, user.checkEcho())
}

func TestUserRevocationEndsLoginsAndTheirRenewal(t *testing.T) {
	t.Parallel()
	cluster, _, _ := startCluster(t)
	current, former := newLaptop(t, cluster), newLaptop(t, cluster)
	current.requireLogin()
	former.requireLogin()
	sessions := []net.Conn{current.openSession(), former.openSession()}
	_, err := former.run("logout", "--keep-sessions")
	check(t, err)
	harness.RequireEcho(t, sessions[1])

	cluster.RunOvgate("user", "revoke", email, "--tenant", "demo")
	for index, session := range sessions {
		check(t, session.SetReadDeadline(time.Now().Add(harness.IOTimeout)))
		if _, err := session.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("session %d read error %v, expected a reset", index, err)
		}
	}
	current.advanceClock(2 * time.Hour)
	requireError(t, current.checkEcho(), "unauthenticated", "unknown or revoked")
}

func TestRenewalAppliesTheCurrentGroups(t *testing.T) {
	t.Parallel()
	const admins = "CN=Admins,DC=example"
	cluster, p, _ := startCluster(t, "--oidc-group", "developers=member", "--oidc-group", admins+"=admin")
	user := newLaptop(t, cluster)
	if messages, err := user.logIn(); err == nil || !strings.Contains(messages, `permission_denied: the ID token has no claim "groups"`) {
		t.Fatalf("a login without the claim gave %v and %q, expected a refusal that names it", err, messages)
	}
	groups := []string{admins, "developers"}
	for index := range 198 {
		groups = append(groups, fmt.Sprintf("%0200d", index))
	}
	p.setGroups(groups...)
	user.requireLogin()
	user.requireRole("admin")
	_, err := user.run("tenant", "update", "demo", "--oidc-group", "others=admin")
	requireError(t, err, "permission_denied", "the token expires")

	p.setGroups("developers")
	user.advanceClock(40 * time.Minute)
	user.requireRole("member")
	p.setGroups("sales")
	user.advanceClock(40 * time.Minute)
	requireError(t, user.checkEcho(), "permission_denied", "expired", "none of the 1 groups")
	// The broker also refuses the token to a client that does not renew it.
	config, err := client.LoadConfig(user.path)
	check(t, err)
	command := cluster.NewOvgateCommand("connect", "web", "7")
	command.Env = append(command.Env, "OVGATE_TOKEN="+config.Token)
	_, err = harness.Run(command)
	requireError(t, err, "unauthenticated", "expired")
	p.setGroups("developers")
	user.advanceClock(time.Hour)
	check(t, user.checkEcho())

	// A deleted login stays deleted, although its refresh token is valid.
	output, err := user.run("whoami", "--output", "json")
	var token struct{ Name string }
	check(t, errors.Join(err, json.Unmarshal([]byte(output), &token)))
	cluster.RunOvgate("token", "delete", token.Name)
	user.advanceClock(2 * time.Hour)
	requireError(t, user.checkEcho(), "unauthenticated", "unknown or revoked")
}

func TestIDTokenFileIsValidOnlyForItsTenantsProvider(t *testing.T) {
	t.Parallel()
	cluster, p, _ := startCluster(t)
	discovered, err := sso.Discover(t.Context(), p.issuer, clientID)
	check(t, err)
	grant, err := discovered.AuthorizeInBrowser(t.Context(), 0, newBrowser(t).submitPassword)
	path := filepath.Join(t.TempDir(), "id token")
	check(t, errors.Join(err, os.WriteFile(path, []byte("\uFEFF"+grant.IDToken+"\r\n"), 0o600)))
	job := newLaptop(t, cluster)
	job.requireLogin("--id-token-file", path)
	job.advanceClock(2 * time.Hour)
	check(t, job.checkEcho())

	cluster.RunOvgate("tenant", "create", "other")
	arguments := []string{"login", "--tenant", "other", "--id-token-file", path}
	_, err = job.run(arguments...)
	requireError(t, err, "not_found", "no single sign-on")
	cluster.RunOvgate("tenant", "update", "other", "--oidc-issuer", startProvider(t).issuer, "--oidc-client-id", clientID, "--oidc-group", "*=member")
	_, err = job.run(arguments...)
	requireError(t, err, "unauthenticated", "the ID token is invalid")
	job.requireRole("member")
}

func TestAdminsIssuerReachesNoInternalAddress(t *testing.T) {
	t.Parallel()
	cluster, p, _ := startCluster(t)
	var requestCount atomic.Int32
	internal := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer internal.Close()
	token := cluster.RunOvgate("token", "create", "--tenant", "demo", "--role", "admin")
	updateTenant := func(flags ...string) error {
		command := cluster.NewOvgateCommand(append([]string{"tenant", "update", "demo"}, flags...)...)
		command.Env = append(command.Env, "OVGATE_TOKEN="+token)
		_, err := harness.Run(command)
		return err
	}
	for _, issuer := range []string{internal.URL, strings.Replace(internal.URL, "127.0.0.1", "localhost", 1)} {
		requireError(t, updateTenant("--oidc-issuer", issuer), "only an operator")
	}
	if requestCount.Load() != 0 {
		t.Errorf("the internal server got %d requests, expected none", requestCount.Load())
	}
	// The operator's issuer stays usable.
	check(t, updateTenant("--oidc-issuer", p.issuer, "--oidc-group", "developers=member", "--oidc-group", "*=none"))
	requireError(t, updateTenant("--oidc-group", "developers=none"), "would admit every user")
	user := newLaptop(t, cluster)
	check(t, updateTenant("--oidc-issuer", ""))
	if messages, err := user.logIn(); err == nil || !strings.Contains(messages, "no single sign-on") {
		t.Errorf("a login after the provider's removal gave %v and %q, expected a refusal", err, messages)
	}
}
