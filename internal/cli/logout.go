package cli

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
	"github.com/ovgate/ovgate/internal/cli/sshconfig"
	"github.com/ovgate/ovgate/internal/cli/sso"
)

func (app *application) newLogoutCommand() *cobra.Command {
	var keepsSessions bool
	command := &cobra.Command{
		Use:   "logout",
		Short: "Remove the token from the configuration file",
		Long: `Remove the token from the configuration file. A token from single sign-on is also deleted, which
ends its sessions. Any other token stays valid, and the file with it is kept as FILE.bak.`,
		Example: "  ovgate logout --keep-sessions",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return app.runLogout(command.Context(), keepsSessions) },
	}
	command.Flags().BoolVar(&keepsSessions, "keep-sessions", false, "let the login's open sessions continue")
	return command
}

func (app *application) runLogout(ctx context.Context, keepsSessions bool) error {
	config, path, err := app.readConfig()
	if err != nil {
		return err
	}
	if config.Token == "" {
		return app.printResult(&ovgatev1.LogoutResponse{}, "%s has no token", path)
	}
	file, result := sso.GetFile(path), "deleted the login"
	if login, loadErr := file.Load(config.Token); login != nil || loadErr != nil {
		err = app.deleteLogin(ctx, config, keepsSessions)
	} else {
		result, err = "the token stays valid, and is in "+path+".bak", copyToBackup(path)
	}
	if err != nil {
		return err
	}
	config.Token = ""
	if err := cmp.Or(config.Save(path), file.Replace(ctx, nil), sshconfig.RemoveLegacySockets(getSSHHome(), path)); err != nil {
		return err
	}
	return app.printResult(&ovgatev1.LogoutResponse{}, "logged out; %s", result)
}

// deleteLogin succeeds if the login has already been deleted.
func (app *application) deleteLogin(ctx context.Context, config client.Config, keepsSessions bool) error {
	dialer, err := client.New(config, app.getClientOptions())
	if err != nil {
		return err
	}
	defer dialer.Close()
	response, err := callBroker(ctx, app, dialer.Logins().Logout, &ovgatev1.LogoutRequest{Secret: config.Token, KeepSessions: keepsSessions})
	app.warnAboutRevocation(response.GetLaggingGateways())
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return nil
	}
	return err
}
