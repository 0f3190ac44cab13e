package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/control/enrollment"
)

func (app *application) newNodeCommand() *cobra.Command {
	return newParentCommand("node", "Enroll and remove control nodes, gateways and hosts", app.newEnrollCommand(), app.newRemoveNodeCommand())
}

func (app *application) newEnrollCommand() *cobra.Command {
	var config enrollment.Config
	command := &cobra.Command{
		Use:   "enroll",
		Short: "Issue or renew node credentials from a cluster's CA",
		Long: `Issue a new key and certificate for each named node, from the directory that "ovgated init" wrote.
It needs no broker. Copy DIR/nodes/NAME to the node. A running daemon reloads it within 5 s.`,
		Example: "  ovgate node enroll --dir cluster --hosts host-2,host-3",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := enrollment.Enroll(config); err != nil {
				return newFailure(codeLocal, "check --dir and the names", "%v", err)
			}
			_, err := fmt.Fprintf(app.Err, "copy %s to each node\n", enrollment.CredentialsDirectory(config.Directory, "NAME"))
			return err
		},
	}
	config.AddFlags(command.Flags())
	command.MarkFlagsOneRequired("controls", "gateways", "hosts")
	return command
}

func (app *application) newRemoveNodeCommand() *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Forget a node and revoke its certificates",
		Long: `Forget a node, and revoke the certificates that were issued to it so far. A host must have no VM,
and no longer counts in the majority for a verdict. A gateway must be drained or stopped. A control
node must be stopped, and not a member of the embedded store. "ovgate node enroll" readmits the node.

--force also removes a node that has never registered, a gateway with sessions, which are reset, a
host with VMs, which are unreachable until "ovgate vm place" names their host, and a member of the
embedded store, if a majority runs without it.`,
		Example:           "  ovgate node remove host-7\n  ovgate node remove host-7 --force",
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listHosts),
		RunE: app.runAdmin(func(ctx context.Context, arguments []string) error {
			response, err := callAdmin(ctx, app, adminClient.RemoveNode, &ovgatev1.RemoveNodeRequest{Name: arguments[0], Force: isForced})
			if err != nil {
				return err
			}
			return app.printResult(response, "removed node %s", arguments[0])
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, "revoke the node at once, whatever VMs or sessions it has")
	return command
}
