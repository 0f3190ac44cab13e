package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

var tenantColumns = []string{"name", "id", "max_sessions", "max_mbit", "suspended"}

func (app *application) newTenantUpdateCommand() *cobra.Command {
	request := &ovgatev1.UpdateTenantRequest{}
	var maxSessions, maxMbit uint32
	var suspends, resumes bool
	var getProviderUpdate func() *ovgatev1.IdentityProviderUpdate
	command := &cobra.Command{
		Use:   "update NAME",
		Short: "Change a tenant's settings",
		Long: `Change the settings that the flags name, and keep the others. Only an operator sets limits or
suspends a tenant. The limits cover all of the tenant's sessions in the fleet, also those of
published services.`,
		Example: `  ovgate tenant update acme --max-sessions 500 --max-mbit 1000
  ovgate tenant update acme --suspend
  ovgate tenant update acme --oidc-issuer https://id.example.com --oidc-client-id ovgate --oidc-group dev=member`,
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listTenants),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("max-sessions") {
				request.MaxSessions = &maxSessions
			}
			if command.Flags().Changed("max-mbit") {
				request.MaxMbit = &maxMbit
			}
			if suspends && resumes {
				return newUsageError("both --suspend and --resume are set, expected at most one")
			} else if suspends || resumes {
				request.Suspended = &suspends
			}
			request.IdentityProvider = getProviderUpdate()
			if proto.Size(request) == 0 {
				return newUsageError("no flag names a setting to change")
			}
			return nil
		},
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			request.Name = arguments[0]
			response, err := callAdmin(ctx, app, adminClient.UpdateTenant, request)
			if err != nil {
				return err
			}
			app.warnAboutNodes("these nodes ignore limits and suspensions until they are upgraded", response.OutdatedNodes)
			app.warnAboutNodes("these gateways apply the change only once they reach the control plane again", response.LaggingGateways)
			return app.printResult(response.Tenant, "updated tenant %s%s", request.Name, app.describeSignOn(request.IdentityProvider, response))
		}),
	}
	command.Flags().Uint32Var(&maxSessions, "max-sessions", 0, "allow `N` open sessions, or any number with 0")
	command.Flags().Uint32Var(&maxMbit, "max-mbit", 0, "allow `N` Mbit/s in each direction, or any rate with 0")
	command.Flags().BoolVar(&suspends, "suspend", false, "end the tenant's sessions, and refuse new ones and its admins' changes")
	command.Flags().BoolVar(&resumes, "resume", false, "end a suspension")
	getProviderUpdate = addProviderFlags(command)
	return command
}
