package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/sshconfig"
	"github.com/ovgate/ovgate/internal/cli/sso"
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const maxTokenSize = 4 << 10

type loginOptions struct {
	brokers                    []string
	caFile, caPin, idTokenFile string
	readsToken, usesDevice     bool
	callbackPort               uint16
}

func (app *application) newLoginCommand() *cobra.Command {
	var options loginOptions
	command := &cobra.Command{
		Use:   "login --broker URL {--tenant TENANT | --token-stdin}",
		Short: "Log in, and write the configuration file",
		Long: `Log in with the tenant's identity provider, or with a token from stdin, and write the configuration
file with the cluster's CA and all its brokers. Without --broker, the brokers and the tenant of the
existing file are used. A file that is replaced is kept as FILE.bak.

Single sign-on opens a browser. Its token lasts an hour, and later commands renew it. The first
login needs --ca-pin or --ca-file, or else your confirmation of the broker's pin on a terminal.

A token names the cluster's CA, which the broker proves before the token is sent. Only a token
of version 0.1.0 needs --ca-file.`,
		Example: `  ovgate login --broker https://ovgate.example.com:7443 --tenant acme --ca-pin PIN
  ovgate login --broker https://ovgate.example.com:7443 --token-stdin < token.txt
  pbpaste | ovgate login --token-stdin`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range []string{"ca-pin", "id-token-file"} {
				if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
					return newUsageError("--%s is empty", name)
				}
			}
			return app.runLogin(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.brokers, "broker", nil, "`URL` or HOST:PORT of a broker")
	flags.StringVar(&options.caFile, "ca-file", "", "trust the CA in this `FILE` instead of asking the broker for it")
	flags.StringVar(&options.caPin, "ca-pin", "", "trust only the CA with this `PIN`, which 'tenant update' prints")
	flags.BoolVar(&options.readsToken, "token-stdin", false, "read a token from stdin, which keeps it out of the process list and the shell history")
	flags.BoolVar(&options.usesDevice, "device", false, "approve the login on another device, for a machine without a browser")
	flags.StringVar(&options.idTokenFile, "id-token-file", "", "log in with the ID token in this `FILE`, as a build job does; renewals read it again")
	flags.Uint16Var(&options.callbackPort, "callback-port", 0, "local `PORT` for the browser's redirect (default: a free one)")
	command.MarkFlagsMutuallyExclusive("token-stdin", "device", "id-token-file", "callback-port")
	command.MarkFlagsMutuallyExclusive("token-stdin", "ca-pin")
	command.MarkFlagsMutuallyExclusive("ca-file", "ca-pin")
	return command
}

// readToken sets config's token from stdin, and its CA.
func (app *application) readToken(ctx context.Context, config *client.Config, caFile string) error {
	input, err := io.ReadAll(io.LimitReader(decodeText(app.In), maxTokenSize))
	if err != nil {
		return fmt.Errorf("read the token from stdin: %w", err)
	}
	config.Token = strings.TrimSpace(string(input))
	if err := checkToken(config.Token); err != nil {
		return err
	}
	config.CA, err = app.obtainCA(ctx, *config, caFile)
	return err
}

func (app *application) runLogin(ctx context.Context, options loginOptions) error {
	path, err := app.getConfigPath()
	if err != nil {
		return err
	}
	config := client.Config{Brokers: options.brokers, Tenant: app.tenant}
	previous, err := client.LoadConfig(path)
	config.Failover = previous.Failover
	if len(config.Brokers) == 0 {
		if err != nil {
			return newUsageError("--broker is required, because the configuration file cannot be used: %w", err)
		}
		config.Brokers, config.Tenant = previous.Brokers, cmp.Or(app.tenant, previous.Tenant)
	}
	var login *sso.Login
	if options.readsToken {
		err = app.readToken(ctx, &config, options.caFile)
	} else {
		login, err = app.signOn(ctx, &config, previous, options)
	}
	if err != nil {
		return err
	}
	dialer, err := client.New(config, app.getClientOptions())
	if err != nil {
		return usageError{err}
	}
	defer dialer.Close()
	app.admin = dialer.Admin()
	identity, err := callAdmin(ctx, app, adminClient.GetIdentity, &ovgatev1.GetIdentityRequest{})
	if err != nil {
		return err
	}
	if tenant := identity.GetToken().GetTenant(); tenant != "" && config.Tenant != tenant {
		if app.tenant != "" {
			return newUsageError("--tenant is %q, but the token belongs to tenant %q", app.tenant, tenant)
		}
		config.Tenant = ""
	}
	config.Brokers = mergeBrokers(config.Brokers, identity.Brokers)
	if err := copyToBackup(path); err != nil {
		return err
	}
	if err := config.Save(path); err != nil {
		return err
	}
	if err := sso.GetFile(path).Replace(ctx, login); err != nil {
		return err
	}
	if err := sshconfig.RemoveLegacySockets(getSSHHome(), path); err != nil {
		return err
	}
	return app.printResult(identity.Token, "logged in with %s; wrote %s", describeToken(identity.Token), path)
}

func (app *application) obtainCA(ctx context.Context, config client.Config, caFile string) (string, error) {
	if caFile != "" {
		ca, err := sizelimit.ReadFile(caFile)
		if err == nil {
			ca, err = io.ReadAll(decodeText(bytes.NewReader(ca)))
		}
		return string(ca), err
	}
	ca, err := client.FetchCA(ctx, config.Brokers, config.Token, app.getClientOptions())
	if err != nil && client.GetCode(err) == "" {
		return "", usageError{err}
	}
	return ca, err
}

// mergeBrokers keeps the addresses that the user gave, which may be the only reachable ones.
func mergeBrokers(given, advertised []string) (merged []string) {
	for _, broker := range slices.Concat(given, advertised) {
		if !slices.Contains(merged, broker) && !slices.Contains(merged, "https://"+broker) {
			merged = append(merged, broker)
		}
	}
	return merged
}

// copyToBackup preserves a configuration that may hold the only copy of another token.
func copyToBackup(path string) error {
	content, err := sizelimit.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(path+".bak", content, 0o600)
}

func describeToken(token *ovgatev1.Token) string {
	description := fmt.Sprintf("%s token %s", token.GetRole(), token.GetName())
	if token.GetUser() != "" {
		description += " of user " + token.User
	}
	if token.GetTenant() != "" {
		description += " in tenant " + token.Tenant
	}
	if token.GetExpiresAt() != nil {
		description += ", which expires at " + formatField(token, "expires_at")
	}
	return description
}
