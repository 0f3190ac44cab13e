package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func (app *application) newUserCommand() *cobra.Command {
	revoke := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Delete a user's tokens and the ones that those created, and end their sessions",
		Long: `Delete the tokens that were created with --user NAME, the logins with that name or email address,
and every token that descends from one of them, also through a token that no longer exists. Their
sessions end within 5 s. An email address matches in any case.`,
		Example: "  ovgate user revoke alice --tenant acme",
		Args:    expectArguments("NAME"),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := callAdmin(ctx, app, adminClient.RevokeUser, &ovgatev1.RevokeUserRequest{User: arguments[0], Tenant: app.tenant})
			if err != nil {
				return err
			}
			app.warnAboutRevocation(response.LaggingGateways)
			if len(response.DeletedTokens) == 0 || app.isJSON() {
				return app.printResult(response, "revoked user %s", arguments[0])
			}
			if err := app.printResult(response, "revoked user %s, and deleted these tokens:", arguments[0]); err != nil {
				return err
			}
			return printRows(app, response.DeletedTokens, tokenColumns)
		}),
	}
	return newParentCommand("user", "Manage a tenant's users", revoke)
}

// warnAboutRevocation names the gateways that have not confirmed a revocation.
func (app *application) warnAboutRevocation(names []string) {
	app.warnAboutNodes("these gateways have not confirmed the end of the sessions; one that is cut off ends them when it returns, and one of an earlier version may need 'ovgate session delete'", names)
}

// warnAboutNodes prints nothing without names.
func (app *application) warnAboutNodes(warning string, names []string) {
	if len(names) > 0 {
		fmt.Fprintf(app.Err, "ovgate: warning: %s: %s\n", warning, flattenText(strings.Join(names, ", ")))
	}
}
