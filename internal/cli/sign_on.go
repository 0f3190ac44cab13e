package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/pkg/browser"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/sso"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const stepLogin = "run 'ovgate login'"

// signOn gets config's CA and token from its tenant's provider. previous is the configuration that it replaces.
func (app *application) signOn(ctx context.Context, config *client.Config, previous client.Config, options loginOptions) (*sso.Login, error) {
	if config.Tenant == "" {
		return nil, newUsageError("either --tenant, for single sign-on, or --token-stdin is required")
	}
	login, grant := &sso.Login{Tenant: config.Tenant}, sso.Grant{}
	var err error
	if options.idTokenFile != "" {
		if login.IDTokenFile, err = filepath.Abs(options.idTokenFile); err == nil {
			grant.IDToken, err = sso.ReadIDToken(login.IDTokenFile)
		}
		if err != nil {
			return nil, usageError{err}
		}
	}
	if config.CA, err = app.obtainTenantCA(ctx, *config, previous, options); err != nil {
		return nil, err
	}
	dialer, err := client.New(*config, app.getClientOptions())
	if err != nil {
		return nil, usageError{err}
	}
	defer dialer.Close()
	if options.idTokenFile == "" {
		if grant, err = app.authorizeUser(ctx, dialer, login, options); err != nil {
			return nil, err
		}
	}
	response, err := callBroker(ctx, app, dialer.Logins().Login, &ovgatev1.LoginRequest{Tenant: config.Tenant, IdToken: grant.IDToken})
	if err != nil {
		return nil, describeLoginError("", err)
	}
	config.Token, login.RefreshToken, login.Scopes = response.Secret, grant.RefreshToken, grant.Scopes
	login.SetToken(response.Secret, response.Lifetime.AsDuration())
	return login, nil
}

// obtainTenantCA needs a CA file, a pin, the CA of the previous login, or the user's confirmation of the broker's pin.
func (app *application) obtainTenantCA(ctx context.Context, config, previous client.Config, options loginOptions) (string, error) {
	if options.caFile != "" {
		ca, err := sizelimit.ReadFile(options.caFile)
		return string(ca), err
	}
	if slices.ContainsFunc(config.Brokers, previous.HasBroker) {
		config.CA = previous.CA
	}
	ca, unverifiedPin, err := client.FetchTenantCA(ctx, config, options.caPin, app.getClientOptions())
	switch {
	case client.GetCode(err) == client.CodeUnauthenticated:
		described := classifyError(err)
		described.nextStep = "check --broker, and get the value for --ca-pin from the tenant's admin"
		return "", described
	case client.GetCode(err) != "":
		return "", describeLoginError("", err)
	case err != nil:
		return "", usageError{err}
	case unverifiedPin != "":
		return ca, app.confirmPin(flattenText(unverifiedPin))
	}
	return ca, nil
}

// confirmPin fails unless a user at a terminal accepts pin, which only the broker itself has stated.
func (app *application) confirmPin(pin string) error {
	const nextStep = "get the pin from the tenant's admin, and pass it as --ca-pin"
	stdin, _ := app.In.(*os.File)
	stderr, _ := app.Err.(*os.File)
	if !term.IsTerminal(int(stdin.Fd())) || !term.IsTerminal(int(stderr.Fd())) {
		return newFailure(string(client.CodeUnauthenticated), nextStep, "a first login without a terminal needs --ca-pin or --ca-file")
	}
	fmt.Fprintf(stderr, "This machine does not know the cluster. Its server states the CA pin %s\nCompare it with the pin from the tenant's admin. Trust this cluster (yes/no)? ", pin)
	answer, _ := bufio.NewReader(stdin).ReadString('\n') // An error leaves no answer.
	if answer = strings.TrimSpace(answer); !strings.EqualFold(answer, "yes") && !strings.EqualFold(answer, "y") {
		return newFailure(string(client.CodeUnauthenticated), nextStep, "the CA pin %s was not confirmed", pin)
	}
	return nil
}

// authorizeUser also records in login where its grant is refreshed.
func (app *application) authorizeUser(ctx context.Context, dialer *client.Client, login *sso.Login, options loginOptions) (grant sso.Grant, err error) {
	named, err := callBroker(ctx, app, dialer.Logins().GetLoginProvider, &ovgatev1.GetLoginProviderRequest{Tenant: login.Tenant})
	if err != nil {
		return grant, describeLoginError("", err)
	}
	provider, err := sso.Discover(ctx, named.Issuer, named.ClientId)
	if err != nil {
		return grant, describeLoginError("", err)
	}
	login.ClientID, login.TokenURL = named.ClientId, provider.GetTokenURL()
	if options.usesDevice {
		grant, err = provider.AuthorizeDevice(ctx, func(location, code string) {
			fmt.Fprintf(app.Err, "On any device, open %s and enter the code %s\n", flattenText(location), flattenText(code))
		})
	} else {
		grant, err = provider.AuthorizeInBrowser(ctx, options.callbackPort, func(location string) {
			fmt.Fprintf(app.Err, "Log in with a browser on this machine, or use --device: %s\n", flattenText(location))
			browser.Stdout, browser.Stderr = io.Discard, io.Discard
			go browser.OpenURL(location) //nolint:errcheck // The user has the URL.
		})
	}
	if err != nil {
		return grant, describeLoginError("", err)
	}
	if grant.RefreshToken == "" {
		fmt.Fprintln(app.Err, "ovgate: the provider issued no refresh token, so this login cannot renew itself; the tenant's admin can allow offline access")
	}
	return grant, nil
}

// describeLoginError gives the errors of a provider and of LoginService their codes and next steps.
func describeLoginError(prefix string, err error) error {
	described := *classifyError(err)
	_, isRefusal := errors.AsType[*sso.RefusalError](err)
	switch {
	case isRefusal, described.code == string(client.CodeUnauthenticated):
		described.code, described.nextStep = string(client.CodeUnauthenticated), stepLogin+" again"
	case described.code == codeLocal:
		described.code, described.nextStep = string(client.CodeIngressUnavailable), "try again"
	case described.code == string(client.CodeNotFound), described.code == connect.CodePermissionDenied.String():
		described.nextStep = "ask the tenant's admin"
	}
	described.message = prefix + described.message
	return &described
}

// renewLogin does nothing for a token that is not from single sign-on.
func (app *application) renewLogin(path string, config client.Config) error {
	err := sso.GetFile(path).Renew(context.Background(), config.Token, app.connectTimeout, func(ctx context.Context, tenant, idToken string) (time.Duration, error) {
		dialer, err := client.New(config, app.getClientOptions())
		if err != nil {
			return 0, err
		}
		defer dialer.Close()
		response, err := callBroker(ctx, app, dialer.Logins().Login, &ovgatev1.LoginRequest{Tenant: tenant, IdToken: idToken, Secret: config.Token})
		return response.GetLifetime().AsDuration(), err
	})
	if err != nil {
		return describeLoginError("the login has expired and was not renewed: ", err)
	}
	return nil
}

func (app *application) newWhoamiCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "whoami",
		Short:   "Show the user, tenant, role and expiry of the token",
		Example: "  ovgate whoami --output json",
		Args:    cobra.NoArgs,
		RunE: app.runAdmin(func(ctx context.Context, _ []string) error {
			identity, err := callAdmin(ctx, app, adminClient.GetIdentity, &ovgatev1.GetIdentityRequest{})
			if err != nil {
				return err
			}
			return app.printResult(identity.Token, "%s", describeToken(identity.Token))
		}),
	}
}

// addProviderFlags defines the flags of single sign-on. The result returns the update that they make, or nil.
func addProviderFlags(command *cobra.Command) func() *ovgatev1.IdentityProviderUpdate {
	flags, update := command.Flags(), &ovgatev1.IdentityProviderUpdate{}
	issuer := flags.String("oidc-issuer", "", "let users log in with the OpenID Connect provider at `URL`, or with none if it is empty")
	clientID := flags.String("oidc-client-id", "", "the `ID` of a public client at that provider")
	groupClaim := flags.String("oidc-group-claim", "", "the `CLAIM` that has a user's groups (default: groups)")
	flags.StringArrayVar(&update.Groups, "oidc-group", nil, "admit a group, or every user of the provider as *: `GROUP=ROLE` with member, admin, or none to remove one; may be repeated")
	return func() *ovgatev1.IdentityProviderUpdate {
		selectChanged := func(name string, value *string) *string {
			if flags.Changed(name) {
				return value
			}
			return nil
		}
		update.Issuer, update.ClientId, update.GroupClaim = selectChanged("oidc-issuer", issuer), selectChanged("oidc-client-id", clientID), selectChanged("oidc-group-claim", groupClaim)
		if cmp.Or(update.Issuer, update.ClientId, update.GroupClaim) == nil && len(update.Groups) == 0 {
			return nil
		}
		return update
	}
}

// describeSignOn tells an admin who can log in after update, and how.
func (app *application) describeSignOn(update *ovgatev1.IdentityProviderUpdate, response *ovgatev1.UpdateTenantResponse) string {
	provider := response.GetTenant().GetIdentityProvider()
	if update == nil || provider == nil {
		return ""
	}
	users := "every user of the provider"
	if len(provider.Groups) > 0 && !provider.HasWildcardGroup {
		users = "a user in " + formatField(provider, "groups")
	}
	config, _, _ := app.readConfig() // The command has loaded it.
	return fmt.Sprintf("; %s can run: ovgate login --broker %s --tenant %s --ca-pin %s", users, append(config.Brokers, "URL")[0], response.Tenant.Name, response.CaPin)
}
