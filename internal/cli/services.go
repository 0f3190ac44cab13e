package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

func listServices(ctx context.Context, app *application) ([]*ovgatev1.Service, error) {
	return collectPages(compareByTenantAndName, func(token string) ([]*ovgatev1.Service, string, error) {
		response, err := callAdmin(ctx, app, adminClient.ListServices, &ovgatev1.ListServicesRequest{Tenant: app.tenant, PageSize: listingPageSize, PageToken: token})
		return response.GetServices(), response.GetNextPageToken(), err
	})
}

func (app *application) newServiceCommand() *cobra.Command {
	remove := newDeleteCommand(app, "service", "Delete a service; its open sessions continue", "web", listServices, func(ctx context.Context, name string) (proto.Message, error) {
		return callAdmin(ctx, app, adminClient.DeleteService, &ovgatev1.DeleteServiceRequest{Name: name, Tenant: app.tenant})
	})
	backend := newParentCommand("backend", "Change the backends of a service",
		app.newBackendCommand("add", "Add VMs to a service", func(vms []string) *ovgatev1.UpdateServiceBackendsRequest {
			return &ovgatev1.UpdateServiceBackendsRequest{Add: vms}
		}),
		app.newBackendCommand("remove", "Remove VMs from a service; their open sessions continue", func(vms []string) *ovgatev1.UpdateServiceBackendsRequest {
			return &ovgatev1.UpdateServiceBackendsRequest{Remove: vms}
		}))
	return newParentCommand("service", "Manage load-balanced services", app.newServiceCreateCommand(),
		newListCommand(app, "service", listServices, "name", "tenant", "overlay", "port", "backends", "publication", "unserved_reason"), remove, backend,
		app.newPublishCommand(), app.newUnpublishCommand())
}

func (app *application) newServiceCreateCommand() *cobra.Command {
	service := &ovgatev1.Service{}
	command := &cobra.Command{
		Use:   "create NAME --overlay OVERLAY --port PORT --backend VM...",
		Short: "Create a service, which clients reach as service/NAME",
		Example: `  ovgate service create web --overlay prod --port 80 --backend web-1 web-2
  ovgate forward service/web 8080:80`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("backend") {
				return expectArguments("NAME...")(command, arguments)
			}
			return expectArguments("NAME")(command, arguments)
		},
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			service.Name, service.Tenant, service.Backends = arguments[0], app.tenant, append(service.Backends, arguments[1:]...)
			response, err := callAdmin(ctx, app, adminClient.CreateService, &ovgatev1.CreateServiceRequest{Service: service})
			if err != nil {
				return err
			}
			return app.printResult(response.Service, "created service %s", service.Name)
		}),
	}
	command.Flags().StringVar(&service.Overlay, "overlay", "", "the `OVERLAY` of the backends")
	command.Flags().Uint32Var(&service.Port, "port", 0, "the `PORT` on which the backends listen")
	command.Flags().StringSliceVar(&service.Backends, "backend", nil, "a backend `VM`; further ones may follow")
	mustSucceed(command.MarkFlagRequired("overlay"))
	mustSucceed(command.MarkFlagRequired("port"))
	mustSucceed(command.RegisterFlagCompletionFunc("overlay", completeNames(app, listOverlays)))
	mustSucceed(command.RegisterFlagCompletionFunc("backend", completeNames(app, listVMs)))
	return command
}

func (app *application) newBackendCommand(verb, description string, newRequest func(vms []string) *ovgatev1.UpdateServiceBackendsRequest) *cobra.Command {
	return &cobra.Command{
		Use:               verb + " SERVICE VM...",
		Short:             description,
		Example:           "  ovgate service backend " + verb + " web web-3",
		Args:              expectArguments("SERVICE", "VM..."),
		ValidArgsFunction: completeFirstName(app, listServices),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			request := newRequest(arguments[1:])
			request.Name, request.Tenant = arguments[0], app.tenant
			service, err := app.updateBackends(ctx, request)
			if err != nil {
				return err
			}
			return app.printResult(service, "backends of service %s: %s", request.Name, formatField(service, "backends"))
		}),
	}
}

// updateBackends applies request, and then fails if it removes a name that was neither a backend nor a VM.
// The API ignores such a name, so that a request can be repeated.
func (app *application) updateBackends(ctx context.Context, request *ovgatev1.UpdateServiceBackendsRequest) (_ *ovgatev1.Service, err error) {
	var previous []*ovgatev1.Service
	if len(request.Remove) > 0 {
		if previous, err = listServices(ctx, app); err != nil {
			return nil, err
		}
	}
	response, err := callAdmin(ctx, app, adminClient.UpdateServiceBackends, request)
	if err != nil {
		return nil, err
	}
	updated := response.Service
	var listing *ovgatev1.ListVMsResponse
	for _, name := range request.Remove {
		if slices.ContainsFunc(previous, func(service *ovgatev1.Service) bool {
			return service.Tenant == updated.Tenant && service.Name == updated.Name && slices.Contains(service.Backends, name)
		}) {
			continue
		}
		if listing == nil {
			if listing, err = callAdmin(ctx, app, adminClient.ListVMs, &ovgatev1.ListVMsRequest{Tenant: updated.Tenant}); err != nil {
				return nil, err
			}
		}
		if !slices.ContainsFunc(listing.Vms, func(vm *ovgatev1.VM) bool { return vm.Name == name }) {
			return nil, newFailure(string(client.CodeNotFound), "its backends are now: "+formatField(updated, "backends"), "%q is neither a VM nor a backend of service %s", name, updated.Name)
		}
	}
	return updated, nil
}
