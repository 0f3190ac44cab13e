package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/client"
)

// maxDescribedVMs keeps the status on one screen.
const maxDescribedVMs = 5

func (app *application) newVMPlaceCommand() *cobra.Command {
	request := &ovgatev1.PlaceVMRequest{}
	command := &cobra.Command{
		Use:   "place VM --host HOST",
		Short: "State on which host a VM runs",
		Long: `State on which host a VM runs, whatever any host has stated so far. VM is its name or ID.

Use it for a VM that has moved without its agents' knowledge, or whose host was removed. Its open
sessions continue as soon as HOST has the VM attached. Take HOST from the hypervisor's records:
it receives the VM's sessions.`,
		Example:           "  ovgate vm place web-1 --host host-8",
		Args:              expectArguments("VM"),
		ValidArgsFunction: completeFirstName(app, listVMs),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			request.Vm, request.Tenant = arguments[0], app.tenant
			response, err := callAdmin(ctx, app, adminClient.PlaceVM, request)
			if err != nil {
				return err
			}
			return app.printResult(response.Vm, "placed VM %s of tenant %s on host %s", response.Vm.Name, response.Vm.Tenant, response.Vm.Host)
		}),
	}
	command.Flags().StringVar(&request.Host, "host", "", "the `HOST` on which the VM runs")
	mustSucceed(command.MarkFlagRequired("host"))
	return command
}

// describeMisplacement explains a VM that is disowned or has an unplaced host.
func describeMisplacement(vm *ovgatev1.VM) (problem, nextStep string) {
	if vm.UnplacedHost == "" {
		return fmt.Sprintf("host %s does not have VM %s of tenant %s", vm.Host, vm.Name, vm.Tenant),
			fmt.Sprintf("attach it there, delete it, or run 'ovgate vm place %s --tenant %s --host HOST' as an operator", vm.Name, vm.Tenant)
	}
	return fmt.Sprintf("VM %s of tenant %s is recorded on host %s, and attached on host %s", vm.Name, vm.Tenant, vm.Host, vm.UnplacedHost),
		fmt.Sprintf("if the hypervisor's records confirm the move, run 'ovgate vm place %s --tenant %s --host %s' as an operator", vm.Name, vm.Tenant, vm.UnplacedHost)
}

// selectMisplacedVMs omits the VMs of removed hosts, which a listing of misplaced VMs also has.
func selectMisplacedVMs(vms []*ovgatev1.VM) []*ovgatev1.VM {
	return slices.DeleteFunc(vms, func(vm *ovgatev1.VM) bool { return !vm.Disowned && vm.UnplacedHost == "" })
}

// checkRecordedHost returns the failure of a target that its host does not have, or else nil.
func checkRecordedHost(ctx context.Context, dialer *client.Client, target client.Target) error {
	// If the listing fails, the caller has the result of its own dial.
	listing, _ := dialer.Admin().ListVMs(ctx, &ovgatev1.ListVMsRequest{Tenant: target.Tenant, Name: target.Name, Misplaced: true})
	vms := listing.GetVms()
	if len(vms) != 1 || !vms[0].Disowned {
		return nil
	}
	problem, nextStep := describeMisplacement(vms[0])
	return newFailure(string(client.CodeIngressUnavailable), nextStep, "%s", problem)
}

func listPlacementProblems(vms []*ovgatev1.VM) (problems []string) {
	for _, vm := range vms[:min(len(vms), maxDescribedVMs)] {
		problem, nextStep := describeMisplacement(vm)
		problems = append(problems, problem+"; "+nextStep)
	}
	if len(vms) > maxDescribedVMs {
		problems = append(problems, fmt.Sprintf("misplaced VMs: %d; see 'ovgate vm list --misplaced'", len(vms)))
	}
	return problems
}
