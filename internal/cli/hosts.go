package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	ovgatev1 "github.com/ovgate/ovgate/api/ovgate/v1"
	"github.com/ovgate/ovgate/internal/util/wait"
)

const rebootPollInterval = 500 * time.Millisecond

func listHosts(ctx context.Context, app *application) ([]*ovgatev1.Host, error) {
	compareNames := func(left, right *ovgatev1.Host) int { return strings.Compare(left.Name, right.Name) }
	return collectPages(compareNames, func(token string) ([]*ovgatev1.Host, string, error) {
		response, err := callAdmin(ctx, app, adminClient.ListHosts, &ovgatev1.ListHostsRequest{PageSize: listingPageSize, PageToken: token})
		return response.GetHosts(), response.GetNextPageToken(), err
	})
}

func (app *application) newHostCommand() *cobra.Command {
	list := newListCommand(app, "host", listHosts, "name", "endpoint", "vm_count", "gateway_count", "version", zoneColumn)
	return newParentCommand("host", "List and reboot hosts", list, app.newWaitRebootSafeCommand())
}

func (app *application) newWaitRebootSafeCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait-reboot-safe NAME",
		Short: "Wait until no VM and no gateway depends on a host",
		Long: `Return once the host has no VM, and every live gateway knows where its VMs went. What the command
still waits for is printed on stderr. Stop placing VMs on the host first: the result does not reserve it.`,
		Example: `  ovgate host wait-reboot-safe host-7 && ssh host-7 reboot
  ovgate host wait-reboot-safe host-7 --timeout 0s --output json`,
		Args:              expectArguments("NAME"),
		ValidArgsFunction: completeFirstName(app, listHosts),
	}
	command.RunE = app.runAdmin(func(ctx context.Context, arguments []string) error {
		name, deadline := arguments[0], time.Now().Add(timeout)
		for lastProgress := ""; ; {
			response, err := callAdmin(ctx, app, adminClient.CheckHostReboot, &ovgatev1.CheckHostRebootRequest{Name: name})
			if err != nil {
				return err
			}
			if response.RebootSafe {
				return app.printResult(response, "host %s is safe to reboot", name)
			}
			progress := fmt.Sprintf("host %s is waiting for %s", name, describeRebootBlockers(response))
			if command.Flags().Changed("timeout") && !time.Now().Before(deadline) {
				if app.isJSON() {
					if err := app.printJSON(jsonMessage{response}); err != nil {
						return err
					}
				}
				return newFailure("deadline_exceeded", "do not reboot it yet", "%s", progress)
			}
			if progress != lastProgress {
				fmt.Fprintln(app.Err, flattenText(progress))
				lastProgress = progress
			}
			if err := wait.SleepOrFail(ctx, rebootPollInterval); err != nil {
				return err
			}
		}
	})
	command.Flags().DurationVar(&timeout, "timeout", 0, "fail after this duration; 0s checks once (default: no limit)")
	return command
}

func describeRebootBlockers(response *ovgatev1.CheckHostRebootResponse) string {
	var blockers []string
	if !response.AgentAnswered {
		blockers = append(blockers, "an answer from its agent")
	}
	if response.DomainsUnknown {
		blockers = append(blockers, "its agent's connection to libvirt")
	}
	if response.VmCount > 0 {
		blockers = append(blockers, fmt.Sprintf("VMs to leave: %d", response.VmCount))
	}
	if len(response.AwaitedGateways) > 0 {
		blockers = append(blockers, "gateways: "+strings.Join(response.AwaitedGateways, ", "))
	}
	return strings.Join(blockers, "; ")
}
