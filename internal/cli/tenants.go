package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func listTenants(ctx context.Context, app *application) ([]*ovgatev1.Tenant, error) {
	response, err := callAdmin(ctx, app, adminClient.ListTenants, &ovgatev1.ListTenantsRequest{})
	return response.GetTenants(), err
}

func (app *application) newTenantCommand() *cobra.Command {
	create := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a tenant",
		Example: "  ovgate tenant create acme",
		Args:    expectArguments("NAME"),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := callAdmin(ctx, app, adminClient.CreateTenant, &ovgatev1.CreateTenantRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			return app.printResult(response.Tenant, "created tenant %s", arguments[0])
		}),
	}
	remove := newDeleteCommand(app, "tenant", "Delete a tenant that has no overlays, with its tokens", "acme", listTenants, func(ctx context.Context, name string) (proto.Message, error) {
		return callAdmin(ctx, app, adminClient.DeleteTenant, &ovgatev1.DeleteTenantRequest{Name: name})
	})
	return newParentCommand("tenant", "Manage tenants", create, newListCommand(app, "tenant", listTenants, "name"), remove)
}

func listOverlays(ctx context.Context, app *application) ([]*ovgatev1.Overlay, error) {
	response, err := callAdmin(ctx, app, adminClient.ListOverlays, &ovgatev1.ListOverlaysRequest{Tenant: app.tenant})
	return response.GetOverlays(), err
}

func (app *application) newOverlayCommand() *cobra.Command {
	overlay := &ovgatev1.Overlay{}
	create := &cobra.Command{
		Use:   "create NAME --cidr CIDR",
		Short: "Create an overlay network",
		Example: `  ovgate overlay create prod --tenant acme --cidr 10.0.0.0/24
  ovgate overlay create legacy --tenant acme --cidr 10.1.0.0/16 --vni 5001`,
		Args: expectArguments("NAME"),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			overlay.Name, overlay.Tenant = arguments[0], app.tenant
			response, err := callAdmin(ctx, app, adminClient.CreateOverlay, &ovgatev1.CreateOverlayRequest{Overlay: overlay})
			if err != nil {
				return err
			}
			return app.printResult(response.Overlay, "created overlay %s with VNI %d", overlay.Name, response.Overlay.GetVni())
		}),
	}
	create.Flags().StringVar(&overlay.Cidr, "cidr", "", "the overlay's IPv4 prefix, as `CIDR`")
	create.Flags().Uint32Var(&overlay.Vni, "vni", 0, "the `VNI` of an existing network (default: a free one)")
	mustSucceed(create.MarkFlagRequired("cidr"))
	remove := newDeleteCommand(app, "overlay", "Delete an overlay that has no VMs or services", "prod --tenant acme", listOverlays, func(ctx context.Context, name string) (proto.Message, error) {
		return callAdmin(ctx, app, adminClient.DeleteOverlay, &ovgatev1.DeleteOverlayRequest{Name: name, Tenant: app.tenant})
	})
	return newParentCommand("overlay", "Manage overlay networks", create, newListCommand(app, "overlay", listOverlays, "name", "tenant", "cidr", "vni"), remove)
}

func listTokens(ctx context.Context, app *application) ([]*ovgatev1.Token, error) {
	response, err := callAdmin(ctx, app, adminClient.ListTokens, &ovgatev1.ListTokensRequest{Tenant: app.tenant})
	return response.GetTokens(), err
}

func (app *application) newTokenCommand() *cobra.Command {
	request := &ovgatev1.CreateTokenRequest{}
	var role choice
	var lifetime time.Duration
	create := &cobra.Command{
		Use:   "create",
		Short: "Create a token and print it",
		Long: `Create a token and print only the token, which cannot be shown again. A member connects, an
admin also manages its tenant, and an operator manages the fleet.`,
		Example: `  ovgate token create --tenant acme --user alice --ttl 12h
  ovgate token create --tenant acme --user backup --vm db-1`,
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if role.value == "operator" && app.globalFlags.Changed("tenant") {
				return newUsageError("--tenant is %q, but an operator's token applies to all tenants; use --role admin, or omit --tenant", app.tenant)
			}
			return nil
		},
		RunE: app.runAdmin(func(ctx context.Context, _ []string) error {
			request.Tenant, request.Role, request.Ttl = app.tenant, role.value, durationpb.New(lifetime)
			response, err := callAdmin(ctx, app, adminClient.CreateToken, request)
			if err != nil {
				return err
			}
			return app.printResult(response, "%s", response.Secret)
		}),
	}
	create.Flags().StringVar(&request.User, "user", "", "the `USER` that audit records and session listings name")
	create.Flags().StringSliceVar(&request.Vms, "vm", nil, "restrict the token to this `VM` (repeatable)")
	create.Flags().DurationVar(&lifetime, "ttl", 0, "the token's lifetime (default: unlimited)")
	role.defineFlag(create, create.Flags(), "role", "", "the token's `ROLE`", "member", "admin", "operator")
	remove := newDeleteCommand(app, "token", "Revoke a token by its name in 'token list'; its open sessions continue", "NAME", listTokens, func(ctx context.Context, name string) (proto.Message, error) {
		if err := app.checkTokenTenant(ctx, name); err != nil {
			return nil, err
		}
		return callAdmin(ctx, app, adminClient.DeleteToken, &ovgatev1.DeleteTokenRequest{Name: name})
	})
	remove.Aliases = []string{"revoke"}
	return newParentCommand("token", "Manage tokens", create, newListCommand(app, "token", listTokens, "name", "tenant", "user", "role", "vms", "expires_at"), remove)
}
