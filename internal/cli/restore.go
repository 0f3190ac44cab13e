package cli

import (
	"context"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
)

func (app *application) newConfirmRestoreCommand() *cobra.Command {
	request := &ovgatev1.ConfirmRestoreRequest{}
	options := vmFileOptions{hasStates: true}
	command := &cobra.Command{
		Use:   "confirm-restore [INVENTORY]",
		Short: "Let a restored store admit sessions again",
		Long: `Let a store admit sessions again after 'ovgated restore'. First repeat the changes since the backup,
above all the removals of nodes, the deletions of tokens and the ends of publications.

INVENTORY is a current list of all VMs that have a provider ID, or "-" for stdin. It has the format
of 'vm import', and a tenant for each VM. A libvirt domain also needs its host, and a column "state"
with running, paused or stopped. The command fails, and names the differences, unless the store has
the same VMs. It takes the hosts and states from the inventory.

Free public ports then stay in quarantine, because the backup may lack their last use.`,
		Example: `  ovgate confirm-restore vms.csv
  ovgate confirm-restore --ports`,
		Args: func(_ *cobra.Command, arguments []string) error {
			switch {
			case len(arguments) > 1:
				return newUsageError("found %d arguments, expected only INVENTORY", len(arguments))
			case len(arguments) == 1 && request.Force:
				return newUsageError("found both INVENTORY and --force, expected one of them")
			case len(arguments) == 0 && !request.Force && !request.EndsPortQuarantine:
				return newUsageError("expected INVENTORY, --force or --ports")
			}
			return nil
		},
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			if len(arguments) == 1 {
				vms, err := app.readVMFile(arguments[0], options, "see 'ovgate confirm-restore --help'")
				if err != nil {
					return err
				}
				request.Inventory = &ovgatev1.VMInventory{Vms: vms}
			}
			response, err := callAdmin(ctx, app, adminClient.ConfirmRestore, request)
			if err != nil {
				return err
			}
			result := "no restore awaits confirmation"
			if response.Confirmed {
				result = "confirmed the restore"
			}
			if request.EndsPortQuarantine {
				result += "; free public ports can be assigned"
			}
			return app.printResult(response, "%s", result)
		}),
	}
	command.Flags().BoolVar(&request.Force, "force", false, "confirm without an inventory; a VM that has changed its tenant since the backup returns to the former one")
	command.Flags().BoolVar(&request.EndsPortQuarantine, "ports", false, "end the quarantine of the free public ports; the clients of a lost publication may then reach another service")
	command.Flags().StringSliceVar(&options.ignoredColumns, "ignore-column", nil, "`NAME` of a column to skip (repeatable)")
	return command
}
