// Package signon tests single sign-on against the example provider of zitadel/oidc.
package signon

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/zitadel/oidc/v3/example/server/exampleop"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"

	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/test/harness"
)

const (
	clientID = "ovgate"
	// The example's account.
	username, password, email = "test-user2", "verysecure", "test-user2@zitadel.ch"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler)) // The provider logs each request.
	os.Exit(m.Run())
}

// provider adds groups, the device flow and outages to the example.
type provider struct {
	*storage.Storage
	issuer       string
	groups       atomic.Pointer[[]string]
	isDown       atomic.Bool
	refreshScope atomic.Pointer[string]
	refreshCount atomic.Int32
}

type deviceClient struct{ op.Client }

func (c deviceClient) GrantTypes() []oidc.GrantType {
	return append(slices.Clone(c.Client.GrantTypes()), oidc.GrantTypeDeviceCode)
}

func (deviceClient) IDTokenUserinfoClaimsAssertion() bool { return true }

func (p *provider) GetClientByClientID(ctx context.Context, id string) (op.Client, error) {
	native, err := p.Storage.GetClientByClientID(ctx, id)
	return deviceClient{native}, err
}

// CompleteDeviceAuthorization gets a username from the example's page, where the storage needs an ID.
func (p *provider) CompleteDeviceAuthorization(ctx context.Context, code, _ string) error {
	return p.Storage.CompleteDeviceAuthorization(ctx, code, "id2")
}

func (p *provider) SetUserinfoFromRequest(ctx context.Context, info *oidc.UserInfo, request op.IDTokenRequest, scopes []string) error {
	if groups := p.groups.Load(); groups != nil {
		info.AppendClaims("groups", *groups)
	}
	return p.Storage.SetUserinfoFromRequest(ctx, info, request, scopes)
}

func (p *provider) setGroups(groups ...string) { p.groups.Store(&groups) }

func startProvider(t *testing.T) *provider {
	server := httptest.NewUnstartedServer(nil)
	p := &provider{issuer: "http://" + server.Listener.Addr().String() + "/"}
	p.Storage = storage.NewStorageWithClients(storage.NewUserStore(p.issuer), map[string]*storage.Client{clientID: storage.NativeClient(clientID)})
	router := exampleop.SetupServer(p.issuer, p, nil, false)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if p.isDown.Load() {
			http.Error(writer, "down", http.StatusServiceUnavailable)
			return
		}
		if request.FormValue("grant_type") == "refresh_token" {
			p.refreshCount.Add(1)
			p.refreshScope.Store(new(request.FormValue("scope")))
		}
		router.ServeHTTP(writer, request)
	})
	server.Start()
	t.Cleanup(server.Close)
	return p
}

// laptop runs ovgate with a configuration file of its own.
type laptop struct {
	t       *testing.T
	cluster *harness.Cluster
	path    string
	broker  string
	// pin is the --ca-pin of logIn, unless it is empty. A later flag overrides it.
	pin string
}

func newLaptop(t *testing.T, cluster *harness.Cluster) *laptop {
	config, err := client.LoadConfig(cluster.ConfigFile)
	check(t, err)
	config.CA, config.Tenant = "", "demo"
	_, pin, err := client.FetchTenantCA(t.Context(), config, "", client.Options{})
	check(t, err)
	return &laptop{t: t, cluster: cluster, path: filepath.Join(t.TempDir(), "ovgate", "config.yaml"), broker: config.Brokers[0], pin: pin}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newCommand has an empty PATH, so that no browser starts.
func (l *laptop) newCommand(arguments ...string) *exec.Cmd {
	command := l.cluster.NewOvgateCommand(arguments...)
	command.Env = append(command.Env, "OVGATE_CONFIG="+l.path, "HOME="+filepath.Dir(l.path), "PATH=")
	return command
}

func (l *laptop) run(arguments ...string) (string, error) {
	return harness.Run(l.newCommand(arguments...))
}

var (
	browserPrompt = regexp.MustCompile(`--device: (\S+)`)
	devicePrompt  = regexp.MustCompile(`open (\S+) and enter the code (\S+)`)
)

// logIn does in a browser what the command asks for. It returns the command's stderr.
func (l *laptop) logIn(flags ...string) (string, error) {
	if l.pin != "" {
		flags = append([]string{"--ca-pin", l.pin}, flags...)
	}
	command := l.newCommand(append([]string{"login", "--broker", l.broker, "--tenant", "demo"}, flags...)...)
	errorOutput, err := command.StderrPipe()
	check(l.t, err)
	check(l.t, command.Start())
	var messages strings.Builder
	browser := newBrowser(l.t)
	for lines := bufio.NewScanner(errorOutput); lines.Scan(); {
		messages.WriteString(lines.Text() + "\n")
		if match := browserPrompt.FindStringSubmatch(lines.Text()); match != nil {
			browser.submitPassword(match[1])
		} else if match := devicePrompt.FindStringSubmatch(lines.Text()); match != nil {
			browser.requireSuccess(browser.PostForm(match[1]+"/login", url.Values{"user_code": {match[2]}, "username": {username}, "password": {password}}))
			browser.requireSuccess(browser.Get(match[1] + "/confirm?action=allowed"))
		}
	}
	return messages.String(), command.Wait()
}

type browser struct {
	*http.Client
	t *testing.T
}

func newBrowser(t *testing.T) browser {
	jar, err := cookiejar.New(nil)
	check(t, err)
	return browser{&http.Client{Jar: jar}, t}
}

// requireSuccess returns the URL after all redirects.
func (b browser) requireSuccess(response *http.Response, err error) *url.URL {
	b.t.Helper()
	check(b.t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		b.t.Fatalf("%s has status %d, expected 200: %s", response.Request.URL, response.StatusCode, body)
	}
	return response.Request.URL
}

func (b browser) submitPassword(location string) {
	form := b.requireSuccess(b.Get(location))
	b.requireSuccess(b.PostForm(form.String(), url.Values{"id": {form.Query().Get("authRequestID")}, "username": {username}, "password": {password}}))
}
