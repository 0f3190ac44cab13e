package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func listTokens(ctx context.Context, app *application) ([]*ovgatev1.Token, error) {
	return collectPages(compareByTenantAndName, func(token string) ([]*ovgatev1.Token, string, error) {
		response, err := callAdmin(ctx, app, adminClient.ListTokens, &ovgatev1.ListTokensRequest{Tenant: app.tenant, PageSize: listingPageSize, PageToken: token})
		return response.GetTokens(), response.GetNextPageToken(), err
	})
}

func (app *application) newTokenCommand() *cobra.Command {
	request := &ovgatev1.CreateTokenRequest{}
	var role choice
	var lifetime longDuration
	var rules []string
	create := &cobra.Command{
		Use:   "create",
		Short: "Create a token and print it",
		Long: `Create a token and print only the token, which cannot be shown again. A member connects, an
admin also manages its tenant, and an operator manages the fleet.

With --allow, the token reaches only the VMs and services whose names match a pattern, on the ports
of that rule. In a pattern, * matches any text. An admin's token with rules manages only the tokens
within those rules.`,
		Example: `  ovgate token create --tenant acme --user alice --ttl 12h
  ovgate token create --tenant acme --user backup --vm db-1
  ovgate token create --tenant acme --user contractor --ttl 30d --allow 'web-*:22' --allow service/api:8000-8099`,
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if role.value == "operator" && app.globalFlags.Changed("tenant") {
				return newUsageError("--tenant is %q, but an operator's token applies to all tenants; use --role admin, or omit --tenant", app.tenant)
			}
			for _, rule := range rules {
				if !strings.Contains(rule, ":") {
					return newUsageError("--allow is %q, expected [service/]PATTERN:PORT[-PORT]", rule)
				}
			}
			request.Vms = append(request.Vms, rules...)
			return nil
		},
		RunE: app.runAdmin(func(ctx context.Context, _ []string) error {
			request.Tenant, request.Role, request.Ttl = app.tenant, role.value, durationpb.New(time.Duration(lifetime))
			response, err := callAdmin(ctx, app, adminClient.CreateToken, request)
			if err != nil {
				return err
			}
			return app.printResult(response, "%s", response.Secret)
		}),
	}
	create.Flags().StringVar(&request.User, "user", "", "the `USER` that audit records and session listings name")
	create.Flags().StringSliceVar(&request.Vms, "vm", nil, "restrict the token to this `VM` (repeatable)")
	create.Flags().StringSliceVar(&rules, "allow", nil, "restrict the token to this `RULE`, which is [service/]PATTERN:PORT[-PORT] (repeatable)")
	create.Flags().Var(&lifetime, "ttl", "the token's lifetime, such as 12h or 30d (default: unlimited)")
	role.defineFlag(create, create.Flags(), "role", "", "the token's `ROLE`", "member", "admin", "operator")
	return newParentCommand("token", "Manage tokens", create, newListCommand(app, "token", listTokens, tokenColumns...), app.newTokenDeleteCommand())
}

var tokenColumns = []string{"name", "tenant", "user", "email", "role", "vms", "allow", "expires_at", "created_at", "creator_token", "creator_user"}

func (app *application) newTokenDeleteCommand() *cobra.Command {
	request := &ovgatev1.DeleteTokenRequest{}
	command := &cobra.Command{
		Use:     "delete NAME",
		Aliases: []string{"revoke"},
		Short:   "Revoke a token by its name in 'token list', and end its sessions",
		Long: `Revoke a token by its name in 'token list'. Its sessions end within 5 s. The tokens that it created
stay valid, and are listed.`,
		Example: `  ovgate token delete 3f9a1c07d2e4b856
  ovgate token delete 3f9a1c07d2e4b856 --keep-sessions`,
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listTokens),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			request.Name = arguments[0]
			if err := app.checkTokenTenant(ctx, request.Name); err != nil {
				return err
			}
			response, err := callAdmin(ctx, app, adminClient.DeleteToken, request)
			if err != nil {
				return err
			}
			app.warnAboutRevocation(response.LaggingGateways)
			if len(response.CreatedTokens) == 0 || app.isJSON() {
				return app.printResult(response, "deleted token %s", request.Name)
			}
			if err := app.printResult(response, "deleted token %s; these tokens were created with it, and remain valid:", request.Name); err != nil {
				return err
			}
			return printRows(app, response.CreatedTokens, tokenColumns)
		}),
	}
	command.Flags().BoolVar(&request.KeepSessions, "keep-sessions", false, "leave the token's sessions open, as when it is only being replaced")
	return command
}
