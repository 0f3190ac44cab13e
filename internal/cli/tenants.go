package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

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
		response, err := callAdmin(ctx, app, adminClient.DeleteTenant, &ovgatev1.DeleteTenantRequest{Name: name})
		app.warnAboutRevocation(response.GetLaggingGateways())
		return response, err
	})
	return newParentCommand("tenant", "Manage tenants", create, newListCommand(app, "tenant", listTenants, tenantColumns...), app.newTenantUpdateCommand(), remove)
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
