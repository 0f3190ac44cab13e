package cli

import (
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
	"github.com/ovgate/ovgate/internal/util/atomicfile"
	"github.com/ovgate/ovgate/internal/util/sizelimit"
)

const (
	maxTokenSize  = 4 << 10
	byteOrderMark = "\uFEFF"
)

func (app *application) newLoginCommand() *cobra.Command {
	var brokers []string
	var caFile string
	command := &cobra.Command{
		Use:   "login --broker URL --token-stdin",
		Short: "Check a token and write the configuration file",
		Long: `Read a token from stdin, check it with a broker, and write the configuration file with the
cluster's CA and all its brokers. Without --broker, the brokers of the existing file are used.

The token names the cluster's CA, which the broker proves before the token is sent. Only a token
of version 0.1.0 needs --ca-file. A file that is replaced is kept as FILE.bak.`,
		Example: `  ovgate login --broker https://ovgate.example.com:7443 --token-stdin < token.txt
  pbpaste | ovgate login --token-stdin`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runLogin(command.Context(), brokers, caFile)
		},
	}
	command.Flags().StringSliceVar(&brokers, "broker", nil, "`URL` or HOST:PORT of a broker")
	command.Flags().StringVar(&caFile, "ca-file", "", "trust the CA in this `FILE` instead of asking the broker for it")
	command.Flags().Bool("token-stdin", false, "read the token from stdin, which keeps it out of the process list and the shell history")
	mustSucceed(command.MarkFlagRequired("token-stdin"))
	return command
}

func (app *application) runLogin(ctx context.Context, brokers []string, caFile string) error {
	path, err := app.getConfigPath()
	if err != nil {
		return err
	}
	config := client.Config{Brokers: brokers, Tenant: app.tenant}
	if len(brokers) == 0 {
		previous, err := client.LoadConfig(path)
		if err != nil {
			return newUsageError("--broker is required, because the configuration file cannot be used: %w", err)
		}
		config.Brokers, config.Tenant = previous.Brokers, cmp.Or(app.tenant, previous.Tenant)
	}
	input, err := io.ReadAll(io.LimitReader(app.In, maxTokenSize))
	if err != nil {
		return fmt.Errorf("read the token from stdin: %w", err)
	}
	config.Token = strings.TrimSpace(strings.TrimPrefix(string(input), byteOrderMark))
	if err := checkToken(config.Token); err != nil {
		return err
	}
	if config.CA, err = app.obtainCA(ctx, config, caFile); err != nil {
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
	if err := sshconfig.RemoveControlSockets(getSSHHome(), app.getSSHScope().ConfigPath); err != nil {
		return err
	}
	return app.printResult(identity.Token, "logged in with %s; wrote %s", describeToken(identity.Token), path)
}

func (app *application) obtainCA(ctx context.Context, config client.Config, caFile string) (string, error) {
	if caFile != "" {
		ca, err := sizelimit.ReadFile(caFile)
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
